package gateway

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// scriptCacheDivisor is the ratio of the gateway's memory to that of its compiled scripts.
const scriptCacheDivisor = 32

// splitScriptArguments returns KEYS and ARGV of an EVAL, or the text of an error reply.
func splitScriptArguments(arguments [][]byte) (keys, values [][]byte, problem string) {
	keyCount, isValid := resp.ParseInteger(arguments[2])
	rest := arguments[3:]
	switch {
	case !isValid:
		return nil, nil, errorNotInteger
	case keyCount > int64(len(rest)):
		return nil, nil, "ERR Number of keys can't be greater than number of args"
	case keyCount < 0:
		return nil, nil, "ERR Number of keys can't be negative"
	}
	return rest[:keyCount], rest[keyCount:], ""
}

// loadScript and findScript return nil if they have replied with an error.
func loadScript(c *scope, source []byte) *script.Script {
	compiled, err := c.server.scripts.Load(source)
	if err != nil {
		c.replyError("ERR " + err.Error())
	}
	return compiled
}

func findScript(c *scope, digest []byte) *script.Script {
	compiled := c.server.scripts.Find(digest)
	if compiled == nil {
		c.replyError("NOSCRIPT No matching script.")
	}
	return compiled
}

func newEvalHandler(getScript func(c *scope, argument []byte) *script.Script, isReadOnly bool) handler {
	return func(c *scope, arguments [][]byte) {
		keys, values, problem := splitScriptArguments(slices.Clone(arguments))
		if problem != "" {
			c.replyError(problem)
			return
		}
		compiled := getScript(c, arguments[1])
		if compiled == nil {
			return
		}
		c.queueJob(keys, func(c *scope) {
			outer := c.run
			host := newJobRun(outer.job, outer.view)
			defer host.recycle()
			host.isReadOnly = isReadOnly || compiled.IsReadOnly
			outer.view.Fail(c.server.scripts.Run(&script.Call{
				Script: compiled, Keys: keys, Arguments: values, Host: host, Seed: outer.job.seed,
				Timeout: outer.timeLimit - c.server.platform.Monotonic(),
			}, c.reply()))
		})
	}
}

// RunCommand implements [script.Host].
func (r *jobRun) RunCommand(arguments [][]byte) (reply []byte, err error) {
	r.output.Buffer = r.output.Buffer[:0]
	switch entry := findCommand(arguments[0]); {
	case entry == nil:
		r.output.WriteError("ERR Unknown command called from script")
	case !entry.acceptsArgumentCount(len(arguments)):
		r.output.WriteError("ERR Wrong number of args calling command from script")
	case entry.flags&notInScript != 0:
		r.output.WriteError("ERR This command is not allowed from script")
	case entry.role == transport.RoleWrite && r.isReadOnly:
		r.output.WriteError("ERR Write commands are not allowed from read-only scripts.")
	default:
		entry.run(&r.scope, arguments)
	}
	return r.output.Buffer, r.view.Err()
}

// scriptSubcommands has the arities of the subcommands of SCRIPT.
var scriptSubcommands = map[string]*command{
	"load": {arity: 3}, "exists": {arity: -3}, "flush": {arity: -2}, "kill": {arity: 2},
}

// checkScriptSubcommand returns false if it has replied with an error.
func checkScriptSubcommand(c *scope, arguments [][]byte) bool {
	switch name := getName(arguments[1]); {
	case scriptSubcommands[name] == nil:
		c.replyUnknownSubcommand(arguments)
	case !scriptSubcommands[name].acceptsArgumentCount(len(arguments)):
		c.replyArityError("script|" + name)
	default:
		return true
	}
	return false
}

func runScriptAdministration(c *scope, arguments [][]byte) {
	operands := arguments[2:]
	switch getName(arguments[1]) {
	case "load":
		if compiled := loadScript(c, operands[0]); compiled != nil {
			c.reply().WriteStrings(compiled.Digest)
		}
	case "exists":
		c.reply().WriteArrayHeader(len(operands))
		for _, digest := range operands {
			c.reply().WriteInteger(countIf(c.server.scripts.Find(digest) != nil))
		}
	case "flush":
		flushScripts(c, operands)
	case "kill":
		c.replyError("NOTBUSY No scripts in execution right now.") // The time limit stops a script instead.
	}
}

func flushScripts(c *scope, options [][]byte) {
	switch {
	case c.getRole() < transport.RoleWrite:
		c.replyNoPermission("script|flush")
	case len(options) > 1 || len(options) == 1 && getName(options[0]) != "sync" && getName(options[0]) != "async":
		c.replyError("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
	default:
		c.server.scripts.Flush()
		c.reply().WriteStatus("OK")
	}
}

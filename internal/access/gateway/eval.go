package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const errorNoScript = "NOSCRIPT No matching script."

var (
	errNoInterpreter = fmt.Errorf("%w: other scripts occupy all interpreters", dispatch.ErrOverloaded)
	// errLostScript aborts a transaction whose other commands would apply without its script. NOSCRIPT would make ioredis
	// run the script alone.
	errLostScript = errors.New(
		"the gateway lacks this script, or had no memory for it; send it with SCRIPT LOAD or EVAL, or reconnect")
)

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

// storeScriptSource lets EVALSHA find the script of a received command, whether or not that runs. ioredis sends a
// source once for each connection, and ignores NOSCRIPT within EXEC.
func (c *connection) storeScriptSource(arguments [][]byte, isInMulti bool) {
	hasSource := len(arguments) > 1 && resp.HasScriptSource(arguments[0])
	if hasSource && c.role != 0 && c.library.needsStoredSources(isInMulti) {
		c.server.getScriptPool(c.role).StoreSource(arguments[1])
	}
}

// storeDiscardedSource is storeScriptSource for a command that the parser discards.
func (c *connection) storeDiscardedSource(isInMulti bool) {
	source, isLost := c.input.parser.TakeDiscardedSource()
	if source != nil {
		c.storeScriptSource([][]byte{c.input.parser.GetDiscardedName(), source}, isInMulti)
	}
	c.hasLostScript = c.hasLostScript || isLost
}

// refuseMissingScript answers a queued EVALSHA whose script the client wrongly takes for cached, and reports whether it
// did. The transaction's other commands must not apply alone.
func (c *connection) refuseMissingScript(arguments [][]byte) (isRefused bool) {
	mayLoadScript := c.multi.flags&hasSubcommands != 0
	isAssumedCached := c.hasLostScript || (!mayLoadScript && (c.library.loadsScriptsFirst || c.library.mayBeIORedis()))
	if !isAssumedCached || !strings.HasPrefix(getName(arguments[0]), "evalsha") || c.hasScript(arguments[1]) {
		return false
	}
	c.pipeline.finishBatches() // An earlier command may load it.
	switch {
	case c.hasScript(arguments[1]):
		return false
	case c.library.loadsScriptsFirst:
		c.replyError(errorNoScript)
	default:
		c.scope.replyNotApplied(errLostScript)
	}
	return true
}

func (c *connection) hasScript(digest []byte) bool {
	return c.server.getScriptPool(c.role).FindSource(digest) != nil || c.server.findScript(digest) != nil
}

// loadScript and findScript return nil if they have replied with an error.
func loadScript(c *scope, source []byte) *script.Script {
	compiled, err := c.server.getScriptPool(c.getRole()).Load(source)
	if err != nil {
		c.replyError("ERR " + err.Error())
	}
	return compiled
}

func findScript(c *scope, digest []byte) *script.Script {
	// A concurrent Load replaces the source by the compiled script, so in this order one of the two is found.
	source := c.server.getScriptPool(c.getRole()).FindSource(digest)
	compiled := c.server.findScript(digest)
	if compiled != nil {
		return compiled
	}
	if source != nil {
		return loadScript(c, source)
	}
	c.replyError(errorNoScript)
	return nil
}

func newEvalHandler(getScript func(c *scope, argument []byte) *script.Script, isReadOnly bool) handler {
	return func(c *scope, arguments [][]byte) {
		arguments = slices.Clone(arguments)
		keys, values, problem := splitScriptArguments(arguments)
		if problem != "" {
			c.replyError(problem)
			return
		}
		if !c.admitScript() {
			return
		}
		sourceOrDigest := arguments[1]
		// The job gets its script when it runs. So it sees the cache as the earlier commands have left it, holds no
		// compiled script while it waits, and compiles nothing once it has expired.
		c.queueJob(scriptJob, keys, 0, func(c *scope) {
			outer := c.run
			pool := c.acquireScriptSlot()
			if pool == nil {
				return
			}
			defer pool.slots.releaseSlot()
			defer c.chargeScriptTime(c.server.platform.Monotonic())
			compiled := getScript(c, sourceOrDigest)
			if compiled == nil {
				return
			}
			host := newJobRun(outer.job, outer.view)
			defer host.recycle()
			host.isReadOnly = isReadOnly || compiled.IsReadOnly
			c.scriptCount++
			startTime := c.server.platform.Monotonic()
			outer.view.Fail(pool.Run(&script.Call{
				Script: compiled, Keys: keys, Arguments: values, Host: host,
				Seed:    outer.job.getScriptSeed(c.scriptCount),
				Timeout: outer.timeLimit - startTime,
			}, c.reply()))
			if outer.view.StartsRound() {
				pool.slots.recordRunTime(c.server.platform.Monotonic() - startTime)
			}
		})
		if c.run == nil {
			jobs := c.connection.pipeline.batch.jobs
			jobs[len(jobs)-1].eval = evalCommand{
				sourceOrDigest: sourceOrDigest,
				values:         values,
				hasSource:      resp.HasScriptSource(arguments[0]),
				isReadOnly:     isReadOnly,
			}
		}
	}
}

// acquireScriptSlot returns the pool in which it has acquired a slot, or nil if it has refused the command.
func (c *scope) acquireScriptSlot() *scriptPool {
	pool := c.server.getScriptPool(c.getRole())
	now := c.server.platform.Monotonic()
	var deadline time.Duration
	isBegun := false
	if c.run != nil {
		deadline = c.run.timeLimit
		// A first run mostly ends at its first key. It is so cheap that it would admit more work than the slots can finish.
		isBegun = c.run.view.IsShared() || c.scriptCount > 0 || c.run.job.runCount > 2
	} else {
		deadline = c.connection.backlog.getDeadline(now)
	}
	if deadline <= now {
		c.replyNotApplied(script.ErrTimeLimit)
		return nil
	}
	if !pool.slots.acquireSlot(deadline-now, isBegun, &c.getConnection().hasDeparted) {
		c.replyNotApplied(errNoInterpreter)
		return nil
	}
	if c.run != nil && c.run.view.StartsRound() {
		pool.slots.yieldIfBusy()
	}
	if c.run != nil { // A script that had only the rest of its time would use the slot for nothing.
		c.run.timeLimit = min(deadline+c.server.platform.Monotonic()-now, c.run.job.startLimit)
	}
	return pool
}

// RunCommand implements [script.Host].
func (r *jobRun) RunCommand(arguments [][]byte) (reply []byte, err error) {
	return r.runEntry(findCommand(arguments[0]), arguments)
}

// runEntry runs a command of a script. entry is nil if it is unknown.
func (r *jobRun) runEntry(entry *command, arguments [][]byte) (reply []byte, err error) {
	r.output.Buffer = r.output.Buffer[:0]
	switch {
	case entry == nil:
		r.output.WriteError(fmt.Sprintf("ERR Unknown command '%s' called from script",
			strings.ToUpper(truncateArgument(arguments[0]))))
	case !entry.acceptsArgumentCount(len(arguments)):
		r.output.WriteError("ERR Wrong number of args calling command from script")
	case entry.flags&notInScript != 0:
		r.output.WriteError("ERR This command is not allowed from script")
	case entry.role == transport.RoleWrite && r.isReadOnly:
		if r.scope.server != nil && !r.job.login.CanWrite() { // No leader runs a script of such a user.
			r.recordDenial(arguments[0])
		}
		r.output.WriteError("ERR Write commands are not allowed from read-only scripts.")
	case !entry.isWithinPrefixes(r.job.login.Prefixes, arguments):
		if r.scope.server == nil { // A leader knows neither the user nor its address.
			return nil, errNeedsGateway
		}
		r.recordDenial(arguments[0])
		r.output.WriteError(errorNoKeyPermission)
	default:
		entry.run(&r.scope, arguments)
	}
	return r.output.Buffer, r.view.Err()
}

// recordDenial is [scope.recordDenial] for a command of a script. A repeated run does not count it again.
func (r *jobRun) recordDenial(name []byte) {
	r.job.deniedCount++
	if r.job.deniedCount > r.job.recordedDeniedCount {
		r.job.recordedDeniedCount++
		r.scope.recordDenial(getName(name))
	}
}

// mustPrecede reports whether the order of b and a SCRIPT command matters. It does not for scripts that are cached.
func (b *batch) mustPrecede(arguments [][]byte) bool {
	if !b.hasScript {
		return false
	}
	isMissing := func(digest []byte) bool { return b.connection.server.findScript(digest) == nil }
	switch getName(arguments[1]) {
	case "load":
		return b.mayFlushScripts || isMissing(script.ComputeDigest(arguments[2]))
	case "exists":
		return b.mayFlushScripts || slices.ContainsFunc(arguments[2:], isMissing)
	default:
		return true
	}
}

func runScriptAdministration(c *scope, arguments [][]byte) {
	if c.run == nil && c.connection.pipeline.batch.mustPrecede(arguments) {
		c.connection.pipeline.runBatch() // The earlier scripts use the cache first.
	}
	operands := arguments[2:]
	switch getName(arguments[1]) {
	case "load":
		pool := c.acquireScriptSlot()
		if pool == nil {
			return
		}
		defer pool.slots.releaseSlot()
		defer c.chargeScriptTime(c.server.platform.Monotonic())
		if compiled := loadScript(c, operands[0]); compiled != nil {
			c.reply().WriteStrings(compiled.Digest)
		}
	case "exists":
		c.reply().WriteArrayHeader(len(operands))
		for _, digest := range operands {
			c.reply().WriteInteger(countIf(c.server.findScript(digest) != nil))
		}
	case "flush":
		flushScripts(c, operands)
	case "kill":
		c.replyError("NOTBUSY No scripts in execution right now.") // The time limit stops a script instead.
	}
}

func flushScripts(c *scope, options [][]byte) {
	switch {
	case !c.getLogin().CanWrite() || c.getLogin().Prefixes.IsLimited():
		c.replyNoPermission("script|flush")
	case len(options) > 1 || len(options) == 1 && getName(options[0]) != "sync" && getName(options[0]) != "async":
		c.replyError("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
	default:
		c.server.scripts.Flush()
		c.server.readerScripts.Flush()
		c.reply().WriteStatus("OK")
	}
}

package gateway

import (
	"fmt"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// handler runs a command whose argument count is valid. arguments[0] is the command's name.
type handler func(c *connection, arguments [][]byte)

// command is one row of the command table.
type command struct {
	// arity counts the name and the arguments. A negative arity is a minimum.
	arity int
	// role is the lowest role that may run the command. 0 permits it before AUTH.
	role transport.Role
	// lastKey is the index of the last key: 0 if there is none, and -1 if all arguments are keys.
	lastKey int
	run     handler
}

// commands is the command table, by lower-case name. init assigns it because COMMAND reads it.
var commands map[string]*command

func init() {
	const read, write = transport.RoleRead, transport.RoleWrite
	commands = map[string]*command{
		"hello": {-1, 0, 0, runHello}, "auth": {-2, 0, 0, runAuth}, "quit": {-1, 0, 0, runQuit},
		"ping": {-1, read, 0, runPing}, "echo": {2, read, 0, runPing}, "select": {2, read, 0, runSelect},
		"info": {-1, read, 0, runInfo}, "client": {-2, read, 0, runClient},
		"command": {-1, read, 0, runCommandInfo}, "config": {-2, read, 0, runConfig},

		"get":    {2, read, 1, newKeyHandler(wire.Operation{Opcode: wire.OpGet}, replyValue)},
		"strlen": {2, read, 1, newKeyHandler(wire.Operation{Opcode: wire.OpGet}, replyLength)},
		"type":   {2, read, 1, newKeyHandler(getMetadata, replyType)},
		"mget":   {-2, read, -1, runMultiGet},
		"exists": {-2, read, -1, newKeyCountHandler(wire.OpGet)},
		"scan":   {-2, read, 0, runScan},

		"set": {-3, write, 1, runSet}, "setnx": {3, write, 1, runSetIfAbsent}, "getset": {3, write, 1, runGetSet},
		"setex": {4, write, 1, newSetExpiringHandler(seconds)}, "psetex": {4, write, 1, newSetExpiringHandler(milliseconds)},
		"getex": {-2, write, 1, runGetExpiring},

		"del":    {-2, write, -1, newKeyCountHandler(wire.OpDelete)},
		"unlink": {-2, write, -1, newKeyCountHandler(wire.OpDelete)},
		"getdel": {
			2, write, 1, newKeyHandler(wire.Operation{Opcode: wire.OpDelete, Flags: wire.FlagReturnPrevious}, replyValue),
		},
		"delex": {-2, write, 1, runDeleteExtended}, "delifeq": {3, write, 1, runDeleteIfEqual},

		"incr": {2, write, 1, newIncrementHandler(1)}, "incrby": {3, write, 1, newIncrementHandler(1)},
		"decr": {2, write, 1, newIncrementHandler(-1)}, "decrby": {3, write, 1, newIncrementHandler(-1)},
		"increx": {-2, write, 1, runBoundedIncrement},

		"expire": {-3, write, 1, newExpireHandler(seconds)}, "expireat": {-3, write, 1, newExpireHandler(unixSeconds)},
		"pexpire":     {-3, write, 1, newExpireHandler(milliseconds)},
		"pexpireat":   {-3, write, 1, newExpireHandler(unixMilliseconds)},
		"persist":     {2, write, 1, newKeyHandler(clearExpiry, replyApplied)},
		"ttl":         {2, read, 1, newKeyHandler(getMetadata, newExpiryReply(seconds))},
		"pttl":        {2, read, 1, newKeyHandler(getMetadata, newExpiryReply(milliseconds))},
		"expiretime":  {2, read, 1, newKeyHandler(getMetadata, newExpiryReply(unixSeconds))},
		"pexpiretime": {2, read, 1, newKeyHandler(getMetadata, newExpiryReply(unixMilliseconds))},
	}
}

// maxKeywordSize exceeds the size of every command name and option.
const maxKeywordSize = 24

// keyword is a buffer for case-insensitive comparisons that allocate nothing.
type keyword [maxKeywordSize]byte

// fold returns word in lower case, truncated to maxKeywordSize.
func (k *keyword) fold(word []byte) []byte {
	folded := k[:copy(k[:], word)]
	for index, character := range folded {
		if 'A' <= character && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	return folded
}

func getName(word []byte) string { return string(new(keyword).fold(word)) }

func (c *connection) runCommand(arguments [][]byte) {
	var buffer keyword
	name := buffer.fold(arguments[0])
	switch entry := commands[string(name)]; {
	case entry == nil:
		c.refuseCommand(string(name), arguments)
	case len(arguments) != entry.arity && (entry.arity > 0 || len(arguments) < -entry.arity):
		c.replyArityError(string(name))
	case c.role == 0 && entry.role != 0:
		c.replyError(errorNoAuth)
	case c.role < entry.role:
		c.replyError(fmt.Sprintf("NOPERM User %s has no permissions to run the '%s' command", c.role, string(name)))
	case c.inTransaction && string(name) != "quit":
		c.replyError("ERR command refused after MULTI, which is not supported: nothing was applied")
	default:
		entry.run(c, arguments)
	}
}

func (c *connection) replyArityError(name string) {
	c.replyError("ERR wrong number of arguments for '" + name + "' command")
}

// refuseCommand answers a command that is not in the table.
func (c *connection) refuseCommand(name string, arguments [][]byte) {
	switch name {
	case "post", "host:":
		// A web page can make a browser send an HTTP request whose body holds inline commands.
		c.server.config.Logger.Warn("closed a connection that sent an HTTP request", "peer", c.socket.RemoteAddr().String())
		c.closeReason = reasonHTTP
	case "multi", "watch", "mset", "msetnx", "msetex", "rename", "renamenx", "copy",
		"eval", "eval_ro", "evalsha", "evalsha_ro", "script", "fcall", "fcall_ro":
		c.inTransaction = c.inTransaction || name == "multi"
		c.replyError("ERR " + strings.ToUpper(name) +
			" is not supported, because operations are not atomic across keys: nothing was applied")
	case "exec", "discard":
		switch {
		case !c.inTransaction:
			c.replyError("ERR " + strings.ToUpper(name) + " without MULTI")
		case name == "exec":
			c.replyError("EXECABORT Transaction discarded because of previous errors.")
		default:
			c.reply().WriteStatus("OK")
		}
		c.inTransaction = false
	default:
		var quoted []byte
		for index := 1; index < len(arguments) && len(quoted) < maxQuotedSize; index++ {
			quoted = fmt.Appendf(quoted, "'%s' ", arguments[index][:min(len(arguments[index]), maxQuotedSize-len(quoted))])
		}
		c.replyError(fmt.Sprintf("ERR unknown command '%s', with args beginning with: %s", truncateArgument(arguments[0]),
			quoted))
	}
}

// maxQuotedSize bounds the client's text in an error.
const maxQuotedSize = 128

func truncateArgument(argument []byte) string {
	return string(argument[:min(len(argument), maxQuotedSize)])
}

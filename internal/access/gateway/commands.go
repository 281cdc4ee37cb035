package gateway

import (
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// handler runs a command whose argument count is valid. arguments[0] is the command's name.
type handler func(c *scope, arguments [][]byte)

// commandFlags say where a command may run, and what its keys are.
type commandFlags uint16

const (
	// notInScript and notInMulti refuse the command there.
	notInScript commandFlags = 1 << iota
	notInMulti
	// notQueued makes the command run at once after MULTI.
	notQueued
	// needsView marks a command that decides what to write from what it reads, and so runs in a job.
	needsView
	// returnsCounter marks a plain get or increment of its only key, whose reply is the resulting value.
	returnsCounter
	// hasPairs marks a command whose keys alternate with values.
	hasPairs
	// hasKeyCount marks a command whose second argument counts the keys that follow it.
	hasKeyCount
	// hasSubcommands marks a command whose subcommand is checked before it is queued.
	hasSubcommands
	hasIdempotencyKey
	// readsClock marks a command that needs the cluster although it has no key.
	readsClock
)

// command is one row of the command table.
type command struct {
	// arity counts the name and the arguments. A negative arity is a minimum.
	arity int
	// role is the lowest role that may run the command. 0 permits it before AUTH.
	role transport.Role
	// lastKey is the index of the last key: 0 if there is none, and -1 if all arguments are keys.
	lastKey int
	flags   commandFlags
	run     handler
}

// commands is the command table, by lower-case name. init assigns it because COMMAND reads it.
var commands map[string]*command

func init() {
	const read, write = transport.RoleRead, transport.RoleWrite
	const scriptFlags = notInScript | needsView | hasKeyCount
	getValue := wire.Operation{Opcode: wire.OpGet}
	getAndDelete := wire.Operation{Opcode: wire.OpDelete, Flags: wire.FlagReturnPrevious}
	commands = map[string]*command{
		"hello":  newConnectionCommand(-1, 0, notInMulti, runHello),
		"auth":   newConnectionCommand(-2, 0, notInMulti, runAuth),
		"quit":   newConnectionCommand(-1, 0, notQueued, runQuit),
		"reset":  newConnectionCommand(1, 0, notQueued, runReset),
		"client": newConnectionCommand(-2, read, notInMulti, runClient),
		"scan":   newConnectionCommand(-2, read, notInMulti, runScan),

		"ping":    {arity: -1, role: read, run: runPing},
		"echo":    {arity: 2, role: read, run: runPing},
		"select":  {arity: 2, role: read, run: runSelect},
		"info":    {arity: -1, role: read, run: runInfo},
		"time":    {arity: 1, role: read, flags: readsClock, run: runTime},
		"role":    {arity: 1, role: read, flags: notInScript, run: runRole},
		"command": {arity: -1, role: read, flags: hasSubcommands, run: runCommandInfo},
		"config":  {arity: -2, role: read, flags: notInScript | hasSubcommands, run: runConfig},

		"multi":   newConnectionCommand(1, read, notInMulti, runMulti),
		"exec":    newConnectionCommand(1, read, notQueued, runExec),
		"discard": newConnectionCommand(1, read, notQueued, runDiscard),
		"watch":   newConnectionCommand(-2, read, notInMulti, runWatch),
		"unwatch": {arity: 1, role: read, flags: notInScript, run: runUnwatch},

		"publish":       newConnectionCommand(3, write, notInMulti, runPublish),
		"subscribe":     newConnectionCommand(-2, read, notInMulti, newSubscribeHandler(false)),
		"psubscribe":    newConnectionCommand(-2, read, notInMulti, newSubscribeHandler(true)),
		"unsubscribe":   newConnectionCommand(-1, read, notInMulti, newUnsubscribeHandler(false)),
		"punsubscribe":  newConnectionCommand(-1, read, notInMulti, newUnsubscribeHandler(true)),
		"pubsub":        newConnectionCommand(-2, read, notInMulti|hasSubcommands, runPubSub),
		"feed.snapshot": newConnectionCommand(2, read, notInMulti, runFeedSnapshot),
		"feed.read":     newConnectionCommand(-3, read, notInMulti, runFeedRead),

		"idempotent": {arity: -4, role: write, flags: notInScript | hasIdempotencyKey, run: runIdempotent},

		"eval":       {arity: -3, role: write, flags: scriptFlags, run: newEvalHandler(loadScript, false)},
		"eval_ro":    {arity: -3, role: read, flags: scriptFlags, run: newEvalHandler(loadScript, true)},
		"evalsha":    {arity: -3, role: write, flags: scriptFlags, run: newEvalHandler(findScript, false)},
		"evalsha_ro": {arity: -3, role: read, flags: scriptFlags, run: newEvalHandler(findScript, true)},
		"script":     {arity: -2, role: read, flags: notInScript | hasSubcommands, run: runScriptAdministration},

		"get":      {arity: 2, role: read, lastKey: 1, flags: returnsCounter, run: newKeyHandler(getValue, replyValue)},
		"mget":     {arity: -2, role: read, lastKey: -1, run: runMultiGet},
		"strlen":   {arity: 2, role: read, lastKey: 1, run: newKeyHandler(getValue, replyLength)},
		"getrange": {arity: 4, role: read, lastKey: 1, run: runGetRange},
		"type":     {arity: 2, role: read, lastKey: 1, run: newKeyHandler(getMetadata, replyType)},
		"exists":   {arity: -2, role: read, lastKey: -1, run: newKeyCountHandler(wire.OpGet)},
		"touch":    {arity: -2, role: read, lastKey: -1, run: newKeyCountHandler(wire.OpGet)},

		"set":    {arity: -3, role: write, lastKey: 1, run: runSet},
		"setnx":  {arity: 3, role: write, lastKey: 1, run: runSetIfAbsent},
		"getset": {arity: 3, role: write, lastKey: 1, run: runGetSet},
		"setex":  {arity: 4, role: write, lastKey: 1, run: newSetExpiringHandler(seconds)},
		"psetex": {arity: 4, role: write, lastKey: 1, run: newSetExpiringHandler(milliseconds)},
		"getex":  {arity: -2, role: write, lastKey: 1, run: runGetExpiring},
		"mset":   {arity: -3, role: write, lastKey: -1, flags: hasPairs, run: runMultiSet},

		"msetnx":      newViewCommand(-3, -1, hasPairs, runMultiSetIfAbsent),
		"append":      newViewCommand(3, 1, 0, runAppend),
		"setrange":    newViewCommand(4, 1, 0, runSetRange),
		"incrbyfloat": newViewCommand(3, 1, 0, runIncrementByFloat),
		"rename":      newViewCommand(3, 2, 0, runRename),
		"renamenx":    newViewCommand(3, 2, 0, runRenameIfAbsent),

		"del":     {arity: -2, role: write, lastKey: -1, run: newKeyCountHandler(wire.OpDelete)},
		"unlink":  {arity: -2, role: write, lastKey: -1, run: newKeyCountHandler(wire.OpDelete)},
		"getdel":  {arity: 2, role: write, lastKey: 1, run: newKeyHandler(getAndDelete, replyValue)},
		"delex":   {arity: -2, role: write, lastKey: 1, run: runDeleteExtended},
		"delifeq": {arity: 3, role: write, lastKey: 1, run: runDeleteIfEqual},

		"incr":   {arity: 2, role: write, lastKey: 1, flags: returnsCounter, run: newIncrementHandler(1)},
		"incrby": {arity: 3, role: write, lastKey: 1, flags: returnsCounter, run: newIncrementHandler(1)},
		"decr":   {arity: 2, role: write, lastKey: 1, flags: returnsCounter, run: newIncrementHandler(-1)},
		"decrby": {arity: 3, role: write, lastKey: 1, flags: returnsCounter, run: newIncrementHandler(-1)},
		"increx": {arity: -2, role: write, lastKey: 1, run: runBoundedIncrement},

		"expire":      {arity: -3, role: write, lastKey: 1, run: newExpireHandler(seconds)},
		"expireat":    {arity: -3, role: write, lastKey: 1, run: newExpireHandler(unixSeconds)},
		"pexpire":     {arity: -3, role: write, lastKey: 1, run: newExpireHandler(milliseconds)},
		"pexpireat":   {arity: -3, role: write, lastKey: 1, run: newExpireHandler(unixMilliseconds)},
		"persist":     {arity: 2, role: write, lastKey: 1, run: newKeyHandler(clearExpiry, replyApplied)},
		"ttl":         {arity: 2, role: read, lastKey: 1, run: newKeyHandler(getMetadata, newExpiryReply(seconds))},
		"pttl":        {arity: 2, role: read, lastKey: 1, run: newKeyHandler(getMetadata, newExpiryReply(milliseconds))},
		"expiretime":  {arity: 2, role: read, lastKey: 1, run: newKeyHandler(getMetadata, newExpiryReply(unixSeconds))},
		"pexpiretime": {arity: 2, role: read, lastKey: 1, run: newKeyHandler(getMetadata, newExpiryReply(unixMilliseconds))},
	}
}

// newConnectionCommand returns a command that needs the connection itself. flags has notInMulti or notQueued.
func newConnectionCommand(
	arity int, role transport.Role, flags commandFlags, run func(c *connection, arguments [][]byte),
) *command {
	runOnConnection := func(c *scope, arguments [][]byte) { run(c.connection, arguments) }
	return &command{arity: arity, role: role, flags: flags | notInScript, run: runOnConnection}
}

// newViewCommand returns a command whose handler may use the view of its scope.
func newViewCommand(arity, lastKey int, flags commandFlags, run handler) *command {
	entry := &command{arity: arity, role: transport.RoleWrite, lastKey: lastKey, flags: flags | needsView}
	entry.run = func(c *scope, arguments [][]byte) {
		if c.run != nil {
			run(c, arguments)
		} else {
			entry.queueAsJob(c, keyedJob, arguments, run)
		}
	}
	return entry
}

// queueAsJob queues a job that calls run with a copy of arguments.
func (entry *command) queueAsJob(c *scope, kind jobKind, arguments [][]byte, run handler) {
	arguments, ownedBytes := cloneArguments(arguments)
	c.queueJob(kind, entry.listKeys(arguments), ownedBytes, func(c *scope) { run(c, arguments) })
}

// runOutsideMulti runs a valid command, as a job if its pipeline combines commands.
func (entry *command) runOutsideMulti(c *connection, arguments [][]byte) {
	hasKeys := entry.flags&hasKeyCount != 0 || entry.lastKey != 0 && entry.flags&notInScript == 0
	if c.pipeline.refusalEndTime != 0 && hasKeys && c.pipeline.refuseSilentKeys(entry.listKeys(arguments)) {
		return
	}
	isCombinable := entry.flags&readsClock != 0 || (entry.lastKey != 0 && entry.flags&needsView == 0)
	if isCombinable && c.pipeline.combining.isActive && c.pipeline.canCombine(len(entry.listKeys(arguments))) {
		entry.queueAsJob(&c.scope, combinedJob, arguments, entry.run)
		if entry.flags&readsClock == 0 {
			c.pipeline.batch.markPlain()
		}
	} else {
		entry.run(&c.scope, arguments)
	}
}

func (entry *command) acceptsArgumentCount(count int) bool {
	return count == entry.arity || entry.arity < 0 && count >= -entry.arity
}

// listKeys returns the keys among arguments, whose number is valid.
func (entry *command) listKeys(arguments [][]byte) (keys [][]byte) {
	switch {
	case entry.flags&hasKeyCount != 0:
		keys, _, _ = splitScriptArguments(arguments)
	case entry.flags&hasPairs != 0:
		keys = selectKeys(arguments[1:], 2)
	case entry.lastKey < 0:
		keys = arguments[1:]
	default:
		keys = arguments[1 : 1+entry.lastKey]
	}
	return keys
}

// selectKeys returns the operands whose index is a multiple of step.
func selectKeys(operands [][]byte, step int) (keys [][]byte) {
	if step == 1 {
		return operands
	}
	for chunk := range slices.Chunk(operands, step) {
		keys = append(keys, chunk[0])
	}
	return keys
}

// findCommand returns the command called name, in either case, or nil.
func findCommand(name []byte) *command {
	var buffer keyword
	return commands[string(buffer.fold(name))]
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

// runCommand handles a command that the client has sent.
func runCommand(c *connection, arguments [][]byte) {
	if c.drain.isRefusing {
		c.replyError(errorShutdown)
		return
	}
	c.isPreparingScripts = c.library.loadsScriptsFirst && string(arguments[0]) == "SCRIPT"
	c.storeScriptSource(arguments, c.multi.isOpen)
	entry := findCommand(arguments[0])
	c.calls.countCall(entry)
	if entry != nil && (entry.role == transport.RoleWrite || c.multi.isOpen) && c.role >= transport.RoleWrite {
		c.hasPipelineWrite = true
		if !c.abort.admitWriteCommand() {
			return
		}
	}
	switch {
	case entry == nil:
		refuseUnknownCommand(c, arguments)
	case !entry.acceptsArgumentCount(len(arguments)) && getName(arguments[0]) == "exec":
		c.multi = multiState{}
		c.replyError("EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command")
	case !entry.acceptsArgumentCount(len(arguments)):
		c.scope.replyArityError(getName(arguments[0]))
	case entry.flags&hasSubcommands != 0 && len(arguments) > 1 && !checkSubcommand(&c.scope, arguments):
	case c.role == 0 && entry.role != 0:
		c.replyError(errorNoAuth)
	case !c.authorizeCommand(entry, arguments):
	case c.subscriber.isSubscribed() && !c.output.IsRESP3 && c.interceptSubscribedCommand(arguments):
	case !c.multi.isOpen || entry.flags&notQueued != 0:
		entry.runOutsideMulti(c, arguments)
		return
	case entry.flags&notInMulti != 0:
		c.replyError("ERR Command '" + getName(arguments[0]) + "' not allowed inside a transaction")
	default:
		queueCommand(c, entry, arguments)
		return
	}
	c.multi.abort()
}

// subcommands has the arities of the subcommands of the commands with hasSubcommands.
var subcommands = map[string]*command{
	"script|load":   {arity: 3},
	"script|exists": {arity: -3},
	"script|flush":  {arity: -2},
	"script|kill":   {arity: 2},
	"command|count": {arity: 2},
	"command|list":  {arity: -2},
	"command|docs":  {arity: -2},
	"command|info":  {arity: -2},
	"config|get":    {arity: -3},

	"pubsub|channels": {arity: -2},
	"pubsub|numpat":   {arity: 2},
	"pubsub|numsub":   {arity: -2},
}

// checkSubcommand returns false if it has replied with an error.
func checkSubcommand(c *scope, arguments [][]byte) bool {
	switch name := getName(arguments[0]) + "|" + getName(arguments[1]); {
	case subcommands[name] == nil:
		c.replyUnknownSubcommand(arguments)
	case !subcommands[name].acceptsArgumentCount(len(arguments)):
		c.replyArityError(name)
	default:
		return true
	}
	return false
}

func refuseUnknownCommand(c *connection, arguments [][]byte) {
	// A web page can make a browser send an HTTP request whose body holds inline commands.
	if name := getName(arguments[0]); name == "post" || name == "host:" {
		c.server.config.Logger.Warn("closed a connection that sent an HTTP request", "peer", c.socket.RemoteAddr().String())
		c.closeReason = reasonHTTP
		return
	}
	var quoted []byte
	for index := 1; index < len(arguments) && len(quoted) < maxQuotedSize; index++ {
		quoted = fmt.Appendf(quoted, "'%s' ", arguments[index][:min(len(arguments[index]), maxQuotedSize-len(quoted))])
	}
	c.replyError(fmt.Sprintf("ERR unknown command '%s', with args beginning with: %s", truncateArgument(arguments[0]),
		quoted))
}

// maxQuotedSize bounds the client's text in an error.
const maxQuotedSize = 128

func truncateArgument(argument []byte) string {
	return string(argument[:min(len(argument), maxQuotedSize)])
}

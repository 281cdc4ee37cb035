package gateway

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// multiState is what WATCH and MULTI have collected for the next EXEC.
type multiState struct {
	watched []watchedKey
	// hasFailedWatch is set if the revision of a watched key is unknown, so that it must count as changed.
	hasFailedWatch bool

	isOpen bool
	// isAborted is set once a command after MULTI has been refused.
	isAborted bool
	commands  []queuedCommand
	// flags is the union of those of commands.
	flags commandFlags
	// size is the memory of watched and commands.
	size int
	// operationCount is what commands take from the user's rate.
	operationCount int
	// record outlasts an abort.
	record queuedRecord
}

type watchedKey struct {
	key []byte
	// revision is 0 if the key was absent.
	revision uint64
}

type queuedCommand struct {
	entry     *command
	arguments [][]byte
}

// queuedCommandBytes is the memory of a queued command apart from its arguments, with the spare capacity of its slices.
const queuedCommandBytes = 48

func (m *multiState) getRetainedBytes() int { return m.size + queuedCommandBytes*len(m.commands) }

// abort makes the EXEC of an open transaction fail.
func (m *multiState) abort() {
	if m.isOpen {
		*m = multiState{isOpen: true, isAborted: true, record: m.record}
	}
}

// isActive reports whether the client relies on state that a new connection would lack.
func (m *multiState) isActive() bool { return m.isOpen || m.hasFailedWatch || len(m.watched) > 0 }

// invalidate frees the watched keys and the queued commands, and makes the next EXEC fail.
func (m *multiState) invalidate() {
	*m = multiState{isOpen: m.isOpen, isAborted: m.isOpen, hasFailedWatch: true}
}

// recordDiscarded follows the client's view of the transaction across the command called name, which has not run.
func (m *multiState) recordDiscarded(name string) {
	switch name {
	case "exec", "discard", "reset":
		*m = multiState{}
	case "watch":
		m.invalidate()
	case "multi":
		m.isOpen = true
	}
	m.abort()
}

// cloneArguments returns a deep copy of arguments, and its size in memory.
func cloneArguments(arguments [][]byte) (clones [][]byte, size int) {
	joined := bytes.Join(arguments, nil)
	size = len(joined) + len(arguments)*int(unsafe.Sizeof(joined))
	clones = make([][]byte, len(arguments))
	for index, argument := range arguments {
		clones[index] = joined[:len(argument):len(argument)]
		joined = joined[len(argument):]
	}
	return clones, size
}

func runMulti(c *connection, _ [][]byte) {
	c.multi.isOpen = true
	c.reply().WriteStatus("OK")
}

// queueCommand keeps a command for EXEC.
func queueCommand(c *connection, entry *command, arguments [][]byte) {
	m := &c.multi
	m.record.addCommand(entry, arguments)
	if !m.isAborted && c.refuseMissingScript(arguments) {
		m.abort()
		return
	}
	if !m.isAborted {
		clones, size := cloneArguments(arguments)
		var refusal error
		switch {
		case len(m.commands) == wire.MaxTransactionStepCount || m.size+size > wire.MaxEncodedTransactionSize:
			refusal = combiner.ErrTooLarge
		case !c.waitForMemory(size+queuedCommandBytes, getLevel(m.size+size)):
			refusal = errNoMemory
			m.record.isOverloaded = true
		}
		if refusal != nil {
			m.abort()
			c.scope.replyNotApplied(refusal)
			return
		}
		c.chargedBytes += size + queuedCommandBytes
		m.size += size
		m.flags |= entry.flags
		m.operationCount += entry.countOperations(arguments)
		m.commands = append(m.commands, queuedCommand{entry, clones})
	}
	c.reply().WriteStatus("QUEUED")
}

func runDiscard(c *connection, _ [][]byte) {
	if !c.multi.isOpen {
		c.replyError("ERR DISCARD without MULTI")
		return
	}
	c.multi = multiState{}
	c.reply().WriteStatus("OK")
}

func runExec(c *connection, _ [][]byte) {
	m := c.multi
	if !m.isOpen {
		c.replyError("ERR EXEC without MULTI")
		return
	}
	isAdmitted := m.hasFailedWatch || c.waitForRate(m.operationCount)
	c.multi = multiState{}
	switch {
	case !isAdmitted:
	case m.isAborted:
		if m.record.isOverloaded {
			m.record.renew(c)
		}
		c.replyError("EXECABORT Transaction discarded because of previous errors.")
	case m.hasFailedWatch:
		c.reply().WriteNullArray()
	case c.pipeline.refusalEndTime != 0 && m.flags&hasIdempotencyKey == 0 && c.pipeline.refuseSilentKeys(m.listKeys()):
	case m.flags&needsView != 0 || m.canCombine(&c.pipeline):
		kind := keyedJob
		if m.flags&(hasKeyCount|hasSubcommands) != 0 { // SCRIPT is ordered with the scripts.
			kind = scriptJob
		}
		c.scope.queueJob(kind, m.listKeys(), m.size, m.runOnView)
		if m.flags&hasSubcommands != 0 {
			c.pipeline.batch.mayFlushScripts = true
		} else if m.flags&(needsView|readsClock) == 0 && len(m.watched) == 0 {
			c.pipeline.batch.markPlain()
		}
	default:
		isJoinable := len(m.watched) == 0 && m.flags&hasIdempotencyKey == 0
		c.scope.queueTransaction(m.listKeys(), m.size, isJoinable, func() {
			c.pipeline.batch.transaction.isIdempotent = m.flags&hasIdempotencyKey != 0
			listBytes := queuedCommandBytes * len(m.commands) // Otherwise the reply could use their part of the budget.
			c.pipeline.batch.ownedBytes += listBytes
			m.queueChecks(c.pipeline.batch)
			m.runCommands(&c.scope)
			c.pipeline.batch.ownedBytes -= listBytes
		})
	}
}

// canCombine reports whether an EXEC that needs no view becomes a job.
func (m *multiState) canCombine(p *pipeline) bool {
	isCombinable := m.flags&(hasIdempotencyKey|hasSubcommands) == 0
	return isCombinable && p.combining.isActive && p.canCombine(len(m.listKeys()))
}

func (m *multiState) listKeys() (keys [][]byte) {
	for _, watched := range m.watched {
		keys = append(keys, watched.key)
	}
	for _, queued := range m.commands {
		keys = append(keys, queued.entry.listKeys(queued.arguments)...)
	}
	return keys
}

// queueChecks adds the only steps whose failure fails the transaction.
func (m *multiState) queueChecks(b *batch) {
	for _, watched := range m.watched {
		check := getMetadata
		check.Key = watched.key
		check.Condition = wire.ConditionRevision
		check.ExpectedRevision = watched.revision
		b.transaction.hasWatch = true
		b.addStep(&check, replyNothing)
	}
}

func (m *multiState) runOnView(c *scope) {
	for _, watched := range m.watched {
		if !c.getView().HasRevision(watched.key, watched.revision) {
			c.reply().WriteNullArray()
			return
		}
	}
	m.runCommands(c)
}

func (m *multiState) runCommands(c *scope) {
	replyStart := len(c.reply().Buffer)
	c.reply().WriteArrayHeader(len(m.commands))
	for _, queued := range m.commands {
		queued.entry.run(c, queued.arguments)
		if !c.reserveReply(replyStart) {
			if c.run == nil { // The command with IDEMPOTENT may not have run.
				m.record.renew(c.connection)
			}
			return
		}
	}
}

// runWatch reads the revisions of keys before any later command runs, which may rely on them.
func runWatch(c *connection, arguments [][]byte) {
	previous := c.multi
	switch {
	case c.watchKeys(arguments[1:]):
		c.reply().WriteStatus("OK")
	case c.library.raisesErrors: // It sends no UNWATCH, and returns the connection to its pool.
		c.multi = previous
	default:
		c.multi.hasFailedWatch = true
	}
}

// watchKeys returns false if it has replied with an error.
func (c *connection) watchKeys(keys [][]byte) bool {
	m := &c.multi
	if !c.scope.checkKeys(keys) || !c.authorizeKeys("watch", keys) {
		return false
	}
	var failure error
	firstIndex := len(m.watched)
	for _, key := range keys {
		if slices.ContainsFunc(m.watched, func(watched watchedKey) bool { return bytes.Equal(watched.key, key) }) {
			continue
		}
		index := len(m.watched)
		if index == wire.MaxTransactionKeyCount {
			c.scope.replyNotApplied(combiner.ErrTooLarge)
			c.pipeline.finishBatches()
			return false
		}
		m.watched = append(m.watched, watchedKey{key: bytes.Clone(key)})
		m.size += len(key) + int(unsafe.Sizeof(watchedKey{}))
		get := getMetadata
		get.Key = key
		c.pipeline.queueOperation(&get, func(_ *output, s *batchOperation) {
			m.watched[index].revision = s.result.Revision
			if s.err != nil {
				failure = s.err
			}
		})
	}
	c.pipeline.finishBatches()
	if failure == nil {
		failure = c.watchAbsentKeys(m.watched[firstIndex:])
	}
	if failure != nil {
		c.replyError(c.server.metrics.recordFailure(failure))
	}
	return failure == nil
}

// runUnwatch has no effect within EXEC, which has taken the watched keys.
func runUnwatch(c *scope, _ [][]byte) {
	if !c.isAtomic() {
		c.connection.multi = multiState{}
	}
	c.reply().WriteStatus("OK")
}

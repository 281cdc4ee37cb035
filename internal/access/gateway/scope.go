package gateway

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// scope is where a command runs. A handler turns its command into operations and literal replies, and its scope
// runs those in one of three ways:
//
//   - In the connection's pipeline, each operation is independent.
//   - Within queueTransaction, they are the steps of one transaction.
//   - Within queueJob, each runs at once on the job's view.
type scope struct {
	server *Server
	// Exactly one of connection and run is set.
	connection *connection
	run        *jobRun
	// isInTransaction is set within queueTransaction.
	isInTransaction bool
	// idempotencyKey is set within IDEMPOTENT, and firstAttempt if that has a time.
	idempotencyKey []byte
	firstAttempt   coordinator.FirstAttempt
	// scriptCount counts the scripts of run, each of which has its own random seed.
	scriptCount uint64
}

// isAtomic reports whether the operations of the current command apply together with those of others.
func (c *scope) isAtomic() bool { return c.isInTransaction || c.run != nil }

func (c *scope) getLogin() *users.Login {
	if c.run != nil {
		return c.run.job.login
	}
	return c.connection.login
}

func (c *scope) getRole() transport.Role { return c.getLogin().Role }

// getConnection returns the connection that has sent the command. A job may use only its fields that are atomic or
// never change.
func (c *scope) getConnection() *connection {
	if c.run != nil {
		return c.run.job.batch.connection
	}
	return c.connection
}

// reply returns the writer of replies that depend on no operation.
func (c *scope) reply() *resp.Writer {
	if c.run != nil {
		return &c.run.output.Writer
	}
	return c.connection.reply()
}

func (c *scope) replyError(message string) { c.reply().WriteError(message) }

func (c *scope) replyArityError(name string) {
	c.replyError("ERR wrong number of arguments for '" + name + "' command")
}

// replyNotApplied answers a command that the gateway refuses for cause. An atomic scope is refused as a whole.
func (c *scope) replyNotApplied(cause error) {
	switch {
	case c.run != nil:
		c.run.view.Fail(cause)
	case c.isInTransaction:
		c.connection.pipeline.batch.transaction.refuse(cause)
	default:
		c.replyError(c.server.metrics.recordFailure(&dispatch.Error{Cause: cause}))
	}
}

// queueOperation runs operation, and then reply. Its byte slices must stay valid until the batch is submitted.
func (c *scope) queueOperation(operation *wire.Operation, reply replyFunc) {
	if c.idempotencyKey != nil && operation.Opcode.IsWrite() && !c.isAtomic() {
		operation.IdempotencyKey = c.idempotencyKey
		c.firstAttempt.CopyTo(&operation.Options, 0)
	}
	switch err := operation.Validate(); {
	case err != nil:
		c.replyNotApplied(err)
	case c.run != nil:
		c.run.applyOperation(operation, reply)
	case c.isInTransaction:
		operation.Flags |= wire.FlagOptional // In Redis, a command that fails does not undo the others.
		c.connection.pipeline.batch.addStep(operation, reply)
	default:
		c.connection.pipeline.queueOperation(operation, reply)
	}
}

// queueTransaction makes the operations that queue queues, one for each of keys at most, one transaction. If that
// fails, one error replaces all the replies that queue wrote. ownedBytes is 0, or the size of the arguments if they
// are a copy. isJoinable requires such a copy, and no condition or idempotency key on the whole.
func (c *scope) queueTransaction(keys [][]byte, ownedBytes int, isJoinable bool, queue func()) {
	// Arguments of this size make no invalid operation, which would fail the other transactions too.
	isJoinable = isJoinable && ownedBytes <= wire.MaxKeySize
	c.connection.pipeline.combining.recordUncombinedCommand()
	b := c.connection.pipeline.batch
	if isJoinable && b.canJoin(keys) {
		b.transaction.earlierParts = append(b.transaction.earlierParts, b.transaction.transactionPart)
	} else {
		if len(b.operations) > 0 || !b.isPlain() {
			c.connection.pipeline.startBatch()
		}
		b = c.connection.pipeline.batch
		b.transaction = &transaction{idempotencyKey: c.idempotencyKey, firstAttempt: c.firstAttempt, isJoinable: isJoinable}
		if len(keys) > 0 {
			b.transaction.firstKey = keys[0]
		}
	}
	t := b.transaction
	t.transactionPart = transactionPart{literalStart: len(b.literals.Buffer)}
	b.ownedBytes += ownedBytes
	b.operations = slices.Grow(b.operations, min(len(keys), wire.MaxTransactionStepCount))
	c.isInTransaction = true
	queue()
	c.isInTransaction = false
	t.literalEnd = len(b.literals.Buffer)
	t.operationEnd = len(b.operations)
}

// queueAtomically calls queue with operands, or a copy of them, in an atomic scope. A key is at each multiple of step.
func (c *scope) queueAtomically(operands [][]byte, step int, queue func(operands [][]byte)) {
	if c.isAtomic() {
		queue(operands)
		return
	}
	size := 0
	for _, operand := range operands {
		size += len(operand)
	}
	// Only MSET can be larger. It returns no value, so it is never submitted again.
	ownedBytes := 0
	if size <= wire.MaxTransactionKeyCount*wire.MaxKeySize {
		operands, ownedBytes = cloneArguments(operands)
	}
	isJoinable := ownedBytes > 0 && c.idempotencyKey == nil
	c.queueTransaction(selectKeys(operands, step), ownedBytes, isJoinable, func() { queue(operands) })
}

// queueJob makes run an atomic job, which probably uses keys. run may be called several times, on another goroutine,
// and writes one reply. What it refers to must stay valid until the batch has finished. ownedBytes is the size of that
// if it is a copy.
func (c *scope) queueJob(kind jobKind, keys [][]byte, ownedBytes int, run func(c *scope)) {
	if c.run != nil {
		run(c)
	} else {
		c.connection.pipeline.queueJob(kind, keys, ownedBytes, run)
	}
}

// getView returns the view of the job that the scope belongs to.
func (c *scope) getView() *combiner.View { return c.run.view }

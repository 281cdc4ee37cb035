package gateway

import (
	"bytes"
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A command with IDEMPOTENT that may not run, because its key is busy or it has expired, still looks up its record.
// Otherwise a repeat that always follows a stalled command would be refused until its record has expired, and then
// apply again. A lookup changes nothing, so it may overtake earlier commands. Later commands on its keys wait for it,
// because they must see the write that it reports.
//
// A command may time out all the same: no time is left for the lookup, or its chain waits for a lock. Its record is
// then renewed, as after a refusal for overload, so it lasts for as long as repeats keep arriving. A command that
// states its first attempt needs no renewal, because it is refused once its record has expired.

// renewRecords renews the idempotency records of the commands of b that have timed out or were refused as overloaded.
func (b *batch) renewRecords() {
	c := b.connection
	renew := func(key, idempotencyKey []byte, firstAttemptTime int64, err error) {
		if len(idempotencyKey) > 0 && firstAttemptTime == 0 {
			c.renewRecord(key, idempotencyKey, err)
		}
	}
	if t := b.transaction; t != nil && len(b.operations) > 0 {
		renew(b.operations[0].request.Key, t.idempotencyKey, t.firstAttempt.Time, t.err)
	}
	for index := range b.operations {
		s := &b.operations[index]
		renew(s.request.Key, s.request.IdempotencyKey, s.request.FirstAttemptTime, s.err)
	}
}

// renewRecord renews the record of key and idempotencyKey, if failure has kept its command from finding it. Operations
// beyond a user's rate must reach no log.
func (c *connection) renewRecord(key, idempotencyKey []byte, failure error) {
	s := c.server
	finish := func(uint64, *wire.Result, error) {} // The next repeat tries again.
	switch {
	case errors.Is(failure, dispatch.ErrTimeout):
	case errors.Is(failure, dispatch.ErrOverloaded) && !errors.Is(failure, dispatch.ErrRateExceeded):
		token, isAdmitted := s.renewals.admitRenewal(key, idempotencyKey, s.platform.Monotonic())
		if !isAdmitted {
			return
		}
		finish = func(_ uint64, _ *wire.Result, err error) {
			if err != nil {
				s.renewals.recordFailure(token)
			}
		}
	default:
		return
	}
	renewal := wire.NewRecordRenewal(key, idempotencyKey)
	// All renewals have the engine's own caller, so together they get one connection's share of an overloaded route.
	if err := c.engine.Submit(&renewal, s.platform.Monotonic()+s.config.Timeout, finish, 0); err != nil {
		finish(0, nil, err)
	}
}

// queuedRecord identifies the idempotency record of a transaction that may be refused before it has operations.
type queuedRecord struct {
	// firstKey is nil until a command has a key. idempotencyKey stays nil if the first attempt is stated.
	firstKey, idempotencyKey []byte
	// isOverloaded is set once a command has been refused for memory.
	isOverloaded bool
}

// addCommand follows each command after MULTI.
func (r *queuedRecord) addCommand(entry *command, arguments [][]byte) {
	if entry.flags&hasIdempotencyKey != 0 {
		timeText, wrapped := splitIdempotentArguments(arguments)
		if timeText == nil && len(arguments[1]) <= wire.MaxIdempotencyKeySize {
			r.idempotencyKey = bytes.Clone(arguments[1])
		}
		entry = findCommand(wrapped[0])
		arguments = wrapped
	}
	hasKey := entry != nil && entry.lastKey != 0 && len(arguments) > 1
	if r.firstKey == nil && hasKey && len(arguments[1]) <= wire.MaxKeySize {
		r.firstKey = append([]byte{}, arguments[1]...)
	}
}

// renew follows a refusal of the transaction for memory.
func (r *queuedRecord) renew(c *connection) {
	if r.firstKey != nil && len(r.idempotencyKey) > 0 {
		c.renewRecord(r.firstKey, r.idempotencyKey, errNoMemory)
	}
}

// getLookupDeadline returns the deadline of the lookup for a command with deadline, and whether it is in the future.
// A script or a WATCH can use up the whole timeout of the commands behind it, so an expired one gets a little more.
func (c *connection) getLookupDeadline(deadline time.Duration) (lookupDeadline time.Duration, hasTime bool) {
	s := c.server
	now := s.platform.Monotonic()
	if now > s.getStartLimit(deadline) {
		deadline = min(deadline+s.getSlowAge()/2, c.backlog.getMaxDeadline())
	}
	return deadline, now < deadline
}

// refuseOperation fails the operation of token with refusal, unless its idempotency record answers it.
func (b *batch) refuseOperation(token int, deadline time.Duration, refusal error) {
	c := b.connection
	s := &b.operations[b.indexByToken[token]]
	if len(s.request.IdempotencyKey) > 0 {
		s.lookupRefusal = refusal
		lookup := s.request
		lookup.SetAttemptAge(wire.MaxAttemptAge) // It exceeds every retention, so no group applies the write.
		lookupDeadline, hasTime := c.getLookupDeadline(deadline)
		if hasTime && c.caller.Submit(&lookup, lookupDeadline, b.callback, uint64(token)) == nil {
			return
		}
	}
	b.storeResult(uint64(token), nil, refusal)
}

// findLookup returns the oldest batch with an unfinished lookup on the key with keyHash, or nil.
func (p *pipeline) findLookup(keyHash uint64) *batch {
	lookups, found := p.lookupsByKey[keyHash]
	if !found {
		return nil
	}
	for len(lookups) > 0 && lookups[0].operation.isFinished.Load() {
		lookups[0] = busyKey{}
		lookups = lookups[1:]
	}
	if len(lookups) == 0 {
		delete(p.lookupsByKey, keyHash)
		return nil
	}
	p.lookupsByKey[keyHash] = lookups
	return lookups[0].batch
}

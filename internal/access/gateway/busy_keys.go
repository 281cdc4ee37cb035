package gateway

import (
	"cmp"
	"hash/maphash"
	"iter"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// busyKey is an operation that was unfinished when a later batch began.
type busyKey struct {
	batch     *batch
	operation *batchOperation
	// repeatTime is when repeatEarly submitted the operation again, or 0.
	repeatTime time.Duration
}

// listKeyHashes returns the hashes of the keys that order the operation at index with those of other batches.
func (b *batch) listKeyHashes(index int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if len(b.jobs) == 0 {
			yield(b.operations[index].keyHash)
			return
		}
		for _, key := range b.jobs[index].keys {
			if !yield(maphash.Bytes(keySeed, key)) {
				return
			}
		}
	}
}

// findBlocker returns the earlier batch that has an unfinished operation on the key with keyHash, or nil.
func (b *batch) findBlocker(keyHash uint64) *batch {
	p := &b.connection.pipeline
	if b.isRepeated {
		return nil
	}
	earlier := p.busyKeys[keyHash]
	if earlier.batch == nil || earlier.operation.isFinished.Load() {
		return p.findLookup(keyHash)
	}
	return earlier.batch
}

// hasBusyKey reports whether the operation at index has a blocker.
func (b *batch) hasBusyKey(index int) bool {
	if len(b.connection.pipeline.queue) == 0 {
		return false
	}
	for keyHash := range b.listKeyHashes(index) {
		if b.findBlocker(keyHash) != nil {
			return true
		}
	}
	return false
}

func (p *pipeline) recordBusyKeys(b *batch) {
	if p.busyKeys == nil {
		p.busyKeys = map[uint64]busyKey{}
		p.lookupsByKey = map[uint64][]busyKey{}
	}
	for index := range b.operations {
		switch s := &b.operations[index]; {
		case s.source != index || s.isFinished.Load() || s.readsClock():
		case s.lookupRefusal != nil:
			p.lookupsByKey[s.keyHash] = append(p.lookupsByKey[s.keyHash], busyKey{batch: b, operation: s})
		default:
			for keyHash := range b.listKeyHashes(index) {
				p.busyKeys[keyHash] = busyKey{batch: b, operation: s}
			}
		}
	}
}

// releaseBusyKeys undoes recordBusyKeys for b, which has finished.
func (p *pipeline) releaseBusyKeys(b *batch) {
	for index := range b.operations {
		s := &b.operations[index]
		for keyHash := range b.listKeyHashes(index) {
			if p.busyKeys[keyHash].operation == s {
				delete(p.busyKeys, keyHash)
			} else if s.lookupRefusal != nil {
				p.findLookup(keyHash) // It removes s, which is the oldest.
			}
		}
	}
}

// waitForKeys waits for the earlier operations on the keys of b.
func (p *pipeline) waitForKeys(b *batch) {
	hasWaited := false
	waitForKey := func(key []byte, keyHash uint64) {
		for p.waitForKey(b, key, keyHash) {
			hasWaited = true
		}
	}
	for index := 0; index < len(b.operations) && len(p.queue) > 0; index++ {
		if len(b.jobs) == 0 {
			waitForKey(b.operations[index].request.Key, b.operations[index].keyHash)
			continue
		}
		for _, key := range b.jobs[index].keys {
			waitForKey(key, maphash.Bytes(keySeed, key))
		}
	}
	if hasWaited {
		p.combining.recordDependency()
	}
}

// waitForKey waits a short time if the key is busy, and reports whether it did. The waits end once the oldest batch has
// used half of its timeout. The other half is left to the operations of b on other keys. An operation that began only
// recently is awaited for longer, while b has a quarter of its timeout left, unless its group is silent.
func (p *pipeline) waitForKey(b *batch, key []byte, keyHash uint64) (hasWaited bool) {
	blocker := b.findBlocker(keyHash)
	if blocker == nil {
		return false
	}
	startTime := blocker.submitTime
	if blocker == p.busyKeys[keyHash].batch {
		p.repeatEarly(keyHash)
		startTime = cmp.Or(p.busyKeys[keyHash].repeatTime, blocker.submitTime)
	}
	timeout := p.server.config.Timeout
	now := p.server.platform.Monotonic()
	age := now - startTime
	isRecent := age < timeout/4 && p.connection.backlog.getDeadline(now)-now > timeout/4
	switch {
	case p.isBlockerSilent(blocker, key, keyHash):
		return false
	case isRecent: // Nothing signals the end of one operation in a batch that has a stalled one.
		p.waitForProgress(min(age+time.Millisecond, pollInterval))
	case p.queue[0].getAge() < timeout/2:
		p.waitForProgress(pollInterval)
	default:
		return false
	}
	return true
}

// repeatEarly submits the operation on a busy key again if it only lacks the memory for its values. It would get that
// at the front of the queue, and so keep its key busy for as long as an earlier batch stalls.
func (p *pipeline) repeatEarly(keyHash uint64) {
	c := p.connection
	busy := p.busyKeys[keyHash]
	b := busy.batch
	if t := b.transaction; t != nil {
		// A part of a joined transaction runs after the earlier parts, and only the front of the queue divides one.
		isRepeatable := b.pendingCount.Load() == 0 && t.isTooLarge && !t.isPart && !t.needsSplit &&
			(!t.isReserved || len(t.earlierParts) == 0)
		if isRepeatable && p.hasQueueCapacity(wire.MaxTransactionSize) &&
			p.server.budget.HasCapacity(wire.MaxTransactionSize, budget.Optional) {
			b.repeatTransaction()
		}
		return
	}
	s := busy.operation
	if head := &b.operations[s.chainStart]; head.isDeferredChain() {
		s = head
	}
	size := int(s.deferredSize.Load())
	if size == 0 || !p.hasQueueCapacity(size) || !p.server.budget.Reserve(size, getLevel(size)) {
		return
	}
	busy.repeatTime = p.server.platform.Monotonic()
	p.busyKeys[keyHash] = busy
	if s.isDeferredChain() {
		b.repeatChain(int(s.chainStart), busy.repeatTime, nil)
		return
	}
	s.deferredSize.Store(0)
	s.isDeferrable = false
	s.request.Limit = 0
	b.addValueBytes(size)
	b.pendingCount.Add(1)
	storeResult := func(_ uint64, result *wire.Result, err error) {
		b.reservedBytes += size // The engine's executor owns it.
		b.storeOperationResult(s, result, err)
	}
	deadline := c.backlog.getRepeatDeadline(busy.repeatTime, s.remainingTimeout)
	if c.caller.Submit(&s.request, deadline, storeResult, 0) != nil {
		s.isDeferrable = true
		s.deferredSize.Store(int32(size))
		b.releaseValueBytes(size)
		b.pendingCount.Add(-1)
	}
}

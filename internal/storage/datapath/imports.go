package datapath

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// maxImportBatchSize is the size at which a parked batch is closed. It bounds the work of one fetch.
	maxImportBatchSize = 16 << 10
	// maxFetchDelay is the wait for a fetch from which a route's further operations are shed. They would
	// otherwise expire in the queue, and the fetches would serve no one.
	maxFetchDelay = timing.MaxParkTime / 3
)

// handoffWait is what a batch of waitsForHandoff waits for. Its operations are in one span.
type handoffWait struct {
	// key and generation are those of the first operation.
	key        []byte
	generation keyspace.Generation
	// state is the latest one in which the batch was found to wait, and phase and spanGeneration are those of its span.
	state          *ownership.State
	phase          ownership.Phase
	spanGeneration keyspace.Generation
	// isScan is true for a scan or a span deletion in an importing span. It is alone in its batch, and waits for a
	// pull.
	isScan     bool
	route      keyspace.RouteID
	chainCount int
	// holdCount is the chains that begin with a put on the condition that the key is absent.
	holdCount int
	// fetch is set for other operations in such a span.
	fetch *fetch
	// isKeyMissing is set if key was not imported. A transaction may wait for its other keys alone.
	isKeyMissing bool
}

// fetch is one call of Config.Fetch. Server.mutex guards it.
type fetch struct {
	startTime time.Duration
	isDone    bool
	// isPostponed is set by [handoff.FetchRequest.Postpone].
	isPostponed bool
	// generation is the argument of [handoff.FetchRequest.Done].
	generation keyspace.Generation
}

// getGeneration returns 0 if f is nil.
func (f *fetch) getGeneration() keyspace.Generation {
	if f == nil {
		return 0
	}
	return f.generation
}

func (w *handoffWait) getCompletedFetch() *fetch {
	if w.fetch != nil && w.fetch.isDone {
		return w.fetch
	}
	return nil
}

// hasHandoffAdvanced reports whether another dispatch of a batch is useful. One with a fetch waits for it
// until the import ends, because each chunk of the sweep changes the state and releases few operations. If the fetch is
// postponed, it waits for the import of its first key.
func (s *Server) hasHandoffAdvanced(wait *handoffWait, state *ownership.State) bool {
	if wait.getCompletedFetch() != nil {
		return true
	}
	if wait.state == state {
		return false
	}
	wait.state = state
	span := state.Find(wait.key)
	switch {
	case span.Phase != wait.phase || span.Generation != wait.spanGeneration:
		return true
	case wait.fetch != nil:
		return wait.fetch.isPostponed && wait.isKeyMissing && span.CanServe(wait.key)
	case span.CheckArrival(wait.key, wait.generation) != ownership.Wait:
		return true
	case wait.isScan:
		s.config.Pull(wait.key) // The handoff serves a bounded number of pulls at a time, and drops the others.
	}
	return false
}

// dispatchMovingChain admits or parks a chain whose span is not acquired, or whose key is not imported.
func (d *dispatcher) dispatchMovingChain(chain *operationChain, span *ownership.SpanState) {
	s := d.server
	first := &chain.first
	isImporting := span.Phase == ownership.Importing
	isScan := first.Opcode.HasSpan()
	if isImporting && !isScan && d.canPrecedeImport(chain) {
		d.admitChain(chain, span)
		return
	}
	d.countOffered(chain)
	if isScan {
		s.config.Pull(first.Key)
	}
	needsAdmission := isImporting && !isScan && !d.context.isRepeated
	if needsAdmission && !d.canFetch(chain, span) || !s.canPark(len(chain.encoded), s.config.QueueBytes) {
		d.shedChain(chain)
		return
	}
	d.parkMovingChain(chain, span)
}

// canPrecedeImport reports whether the store can probably run chain although its interval is not imported.
func (d *dispatcher) canPrecedeImport(chain *operationChain) bool {
	first := &chain.first
	filter := &d.server.fetchedKeys
	switch {
	case chain.count == 1 && first.IsBlindPut(), first.Opcode.IsCleanup(), d.context.wasHeld:
		return true
	case d.context.completedFetch != nil:
		filter.add(first.Key)
		return true
	case d.context.run != nil: // Its evaluation has read these records, and a wait would fail its conditions.
		return d.context.run.Outcome != wire.RunBlocked
	case d.context.isRepeated: // The store may just have returned it.
		return false
	default: // A new idempotency key needs a fetch, whatever its key.
		return len(first.IdempotencyKey) == 0 && filter.mayContain(first.Key)
	}
}

// canFetch is the admission of a chain that needs a fetch, because nothing sheds it after that.
func (d *dispatcher) canFetch(chain *operationChain, span *ownership.SpanState) bool {
	s := d.server
	route := d.getRoute(span)
	route.Offer(chain.cost)
	if d.importBatch != nil && d.importSpan == span {
		return true // The first chain of the batch has been admitted.
	}
	if startTime, found := s.parked.oldestFetchTimes[span.ID]; found && d.now-startTime >= s.getMaxFetchDelay() {
		return false
	}
	return s.admission.HasCapacity(route, chain.getClass())
}

// getMaxFetchDelay adds the round trips of a fetch to maxFetchDelay: one to the source, and one to commit the records.
func (s *Server) getMaxFetchDelay() time.Duration {
	return maxFetchDelay + min(2*s.log.Status().NetworkDelay, maxFetchDelay)
}

// recordPendingFetch adds the fetch of wait, if it has an unfinished one, to oldestFetchTimes.
func (q *parkedQueue) recordPendingFetch(wait *handoffWait) {
	if wait.fetch == nil || wait.fetch.isDone || wait.fetch.isPostponed {
		return
	}
	if startTime, found := q.oldestFetchTimes[wait.route]; !found || wait.fetch.startTime < startTime {
		q.oldestFetchTimes[wait.route] = wait.fetch.startTime
	}
}

// forgetFetchedKeys frees the filter once no span imports. The caller holds the mutex.
func (s *Server) forgetFetchedKeys() {
	isImporting := func(span *ownership.SpanState) bool { return span.Phase == ownership.Importing }
	if s.fetchedKeys.keyCount > 0 && !slices.ContainsFunc(s.config.Store.Ownership().SpanStates(), isImporting) {
		s.fetchedKeys = keyFilter{}
	}
}

func (d *dispatcher) parkMovingChain(chain *operationChain, span *ownership.SpanState) {
	s := d.server
	open := d.importBatch
	first := &chain.first
	isImporting := span.Phase == ownership.Importing
	isScan := isImporting && first.Opcode.HasSpan()
	holdCount := 0
	if first.Opcode == wire.OpPut && first.Condition == wire.ConditionAbsent {
		holdCount = 1
	}
	hasCapacity := open != nil && len(open.operations) < maxImportBatchSize
	if hasCapacity && !isScan && d.importSpan == span {
		s.parked.extendBatch(open, chain.encoded)
		open.handoff.chainCount++
		open.handoff.holdCount += holdCount
		return
	}
	batch := s.parkBatch(waitsForHandoff, &d.context.origin, chain.encoded)
	batch.handoff = handoffWait{
		key: bytes.Clone(first.Key), generation: first.Generation, state: d.state, phase: span.Phase, isScan: isScan,
		spanGeneration: span.Generation, route: span.ID, chainCount: 1, holdCount: holdCount,
		isKeyMissing: !span.CanServe(first.Key),
	}
	if !isScan {
		d.closeImportBatch()
		batch.operations = append(d.importBuffer[:0], batch.operations...)
		d.importBatch = batch
		d.importSpan = span
	}
}

// closeImportBatch ends the open batch, and requests its records if its span is importing.
func (d *dispatcher) closeImportBatch() {
	s := d.server
	batch := d.importBatch
	d.importBatch = nil
	if batch == nil {
		return
	}
	if cap(batch.operations) <= 4*maxImportBatchSize {
		d.importBuffer = batch.operations
	}
	batch.operations = bytes.Clone(batch.operations)
	if batch.handoff.phase != ownership.Importing {
		return
	}
	started := &fetch{startTime: d.now}
	batch.handoff.fetch = started
	s.parked.recordPendingFetch(&batch.handoff)
	s.config.Fetch(handoff.FetchRequest{
		Key: batch.handoff.key, Operations: batch.operations, OperationCount: batch.handoff.chainCount,
		Generation: batch.handoff.spanGeneration, HoldCount: batch.handoff.holdCount,
		Done: func(generation keyspace.Generation) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			started.isDone = true
			started.generation = generation
			s.queueHandoffCheck()
		},
		Postpone: func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			started.isPostponed = true
			batch.handoff.state = nil // A chunk may have imported its key already.
		},
	})
}

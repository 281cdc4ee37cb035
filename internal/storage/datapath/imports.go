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

// handoffWait is what a batch of waitsForHandoff waits for. Its operations are in one segment.
type handoffWait struct {
	// key and generation are those of the first operation.
	key        []byte
	generation keyspace.Generation
	// state is the latest one in which the batch was found to wait, and phase that of its segment.
	state *ownership.State
	phase ownership.Phase
	// isScan is true for a scan in an importing segment. It is alone in its batch, and waits for a pull.
	isScan     bool
	route      keyspace.RouteID
	chainCount int
	// fetch is set for other operations in such a segment.
	fetch *fetch
}

// fetch is one call of Config.Fetch. Server.mutex guards it.
type fetch struct {
	startTime time.Duration
	isDone    bool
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
// until the import ends, because each chunk of the sweep changes the state and releases few operations.
func (s *Server) hasHandoffAdvanced(wait *handoffWait, state *ownership.State) bool {
	if wait.getCompletedFetch() != nil {
		return true
	}
	if wait.state == state {
		return false
	}
	wait.state = state
	segment := state.Find(wait.key)
	switch {
	case segment.Phase != wait.phase:
		return true
	case wait.fetch != nil:
		return false
	case segment.CheckArrival(wait.key, wait.generation) != ownership.Wait:
		return true
	case wait.isScan:
		s.config.Pull(wait.key) // The handoff serves a bounded number of pulls at a time, and drops the others.
	}
	return false
}

// dispatchMovingChain admits or parks a chain whose segment is not acquired, or whose key is not imported.
func (d *dispatcher) dispatchMovingChain(chain *operationChain, segment *ownership.SpanState) {
	s := d.server
	first := &chain.first
	isImporting := segment.Phase == ownership.Importing
	isScan := first.Opcode == wire.OpScan
	if isImporting && !isScan && d.canPrecedeImport(chain) {
		d.admitChain(chain, segment)
		return
	}
	d.countOffered(chain)
	if isScan {
		s.config.Pull(first.Key)
	}
	needsAdmission := isImporting && !isScan && !d.context.isRepeated
	if needsAdmission && !d.hasRoomToFetch(chain, segment) || !s.hasRoomToPark(len(chain.encoded), s.config.QueueBytes) {
		d.shedChain(chain)
		return
	}
	d.parkMovingChain(chain, segment)
}

// canPrecedeImport reports whether the store can probably run chain although its interval is not imported.
func (d *dispatcher) canPrecedeImport(chain *operationChain) bool {
	first := &chain.first
	filter := &d.server.fetchedKeys
	switch {
	case chain.count == 1 && first.IsBlindPut():
		return true
	case d.context.completedFetch != nil:
		filter.add(first.Key)
		return true
	case d.context.isRepeated: // The store may just have returned it.
		return false
	default: // A new idempotency key needs a fetch, whatever its key.
		return len(first.IdempotencyKey) == 0 && filter.mayContain(first.Key)
	}
}

// hasRoomToFetch is the admission of a chain that needs a fetch, because nothing sheds it after that.
func (d *dispatcher) hasRoomToFetch(chain *operationChain, segment *ownership.SpanState) bool {
	s := d.server
	route := d.getRoute(segment)
	route.Offer(chain.cost)
	if d.importBatch != nil && d.importSegment == segment {
		return true // The first chain of the batch has been admitted.
	}
	for _, batch := range s.parked.lists[waitsForHandoff] {
		pending := batch.handoff.fetch
		if pending != nil && d.now-pending.startTime < maxFetchDelay {
			break
		}
		if pending != nil && !pending.isDone && batch.handoff.route == segment.ID {
			return false
		}
	}
	return s.admission.HasRoom(route, chain.getClass())
}

// forgetFetchedKeys frees the filter once no segment imports. The caller holds the mutex.
func (s *Server) forgetFetchedKeys() {
	isImporting := func(segment *ownership.SpanState) bool { return segment.Phase == ownership.Importing }
	if s.fetchedKeys.keyCount > 0 && !slices.ContainsFunc(s.config.Store.Ownership().SpanStates(), isImporting) {
		s.fetchedKeys = keyFilter{}
	}
}

func (d *dispatcher) parkMovingChain(chain *operationChain, segment *ownership.SpanState) {
	s := d.server
	open := d.importBatch
	first := &chain.first
	isImporting := segment.Phase == ownership.Importing
	isScan := isImporting && first.Opcode == wire.OpScan
	hasRoom := open != nil && len(open.operations) < maxImportBatchSize
	if hasRoom && !isScan && d.importSegment == segment {
		s.parked.extendBatch(open, chain.encoded)
		open.handoff.chainCount++
		return
	}
	batch := s.parkBatch(waitsForHandoff, &d.context.origin, chain.encoded)
	batch.handoff = handoffWait{
		key: bytes.Clone(first.Key), generation: first.Generation, state: d.state, phase: segment.Phase, isScan: isScan,
		route: segment.ID, chainCount: 1,
	}
	if !isScan {
		d.closeImportBatch()
		batch.operations = append(d.importBuffer[:0], batch.operations...)
		d.importBatch = batch
		d.importSegment = segment
	}
}

// closeImportBatch ends the open batch, and requests its records if its segment is importing.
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
	s.config.Fetch(handoff.FetchRequest{
		Key: batch.handoff.key, Operations: batch.operations, OperationCount: batch.handoff.chainCount,
		Done: func(generation keyspace.Generation) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			started.isDone = true
			started.generation = generation
			s.queueHandoffCheck()
		},
	})
}

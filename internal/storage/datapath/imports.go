package datapath

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// maxImportBatchSize is the size at which a parked batch is closed. It bounds the work of one fetch.
const maxImportBatchSize = 16 << 10

// handoffWait is what a batch of waitsForHandoff waits for. Its operations are in one segment.
type handoffWait struct {
	// key and generation are those of the first operation.
	key        []byte
	generation keyspace.Generation
	// state is the latest one in which the batch was found to wait, and phase that of its segment.
	state *ownership.State
	phase ownership.Phase
	// isScan is true for a scan in an importing segment. It is alone in its batch, and waits for a pull.
	isScan bool
	// fetch is set for other operations in such a segment.
	fetch *fetch
}

// fetch is one call of Config.Fetch. Server.mutex guards it.
type fetch struct{ isDone bool }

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
func (d *dispatcher) dispatchMovingChain(chain *operationChain, segment *ownership.Segment) {
	isBlindPut := chain.count == 1 && chain.first.IsBlindPut()
	needsNoImport := isBlindPut || d.context.completedFetch != nil
	if segment.Phase == ownership.Importing && needsNoImport {
		d.admitChain(chain, segment)
		return
	}
	s := d.server
	d.countOffered(chain)
	if chain.first.Opcode == wire.OpScan {
		s.config.Pull(chain.first.Key)
	}
	if !s.hasRoomToPark(len(chain.encoded), s.config.QueueBytes) {
		d.refuseChain(chain, wire.StatusOverloaded)
		return
	}
	d.parkMovingChain(chain, segment)
}

func (d *dispatcher) parkMovingChain(chain *operationChain, segment *ownership.Segment) {
	s, open, first := d.server, d.importBatch, &chain.first
	isImporting := segment.Phase == ownership.Importing
	isScan := isImporting && first.Opcode == wire.OpScan
	hasRoom := open != nil && len(open.operations) < maxImportBatchSize
	if hasRoom && !isScan && d.importSegment == segment {
		s.parked.extendBatch(open, chain.encoded)
		return
	}
	batch := s.parkBatch(waitsForHandoff, &d.context.origin, chain.encoded)
	batch.handoff = handoffWait{
		key: bytes.Clone(first.Key), generation: first.Generation, state: d.state, phase: segment.Phase, isScan: isScan,
	}
	if !isScan {
		d.closeImportBatch()
		d.importBatch = batch
		d.importSegment = segment
	}
}

// closeImportBatch ends the open batch, and requests its records if its segment is importing.
func (d *dispatcher) closeImportBatch() {
	s, batch := d.server, d.importBatch
	d.importBatch = nil
	if batch == nil || batch.handoff.phase != ownership.Importing {
		return
	}
	started := &fetch{}
	batch.handoff.fetch = started
	s.config.Fetch(batch.handoff.key, batch.operations, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		started.isDone = true
		s.queueHandoffCheck()
	})
}

package datapath

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const (
	// maxEntrySize is the size at which an entry is closed although the log has not asked for it. A
	// larger entry saves nothing, and delays the answers to its first operations.
	maxEntrySize = 256 << 10
	// maxFreeEntries and maxRetainedSize bound the buffers that are kept for reuse.
	maxFreeEntries  = 16
	maxRetainedSize = 2 * maxEntrySize
	// An entry lingers while the connections that wait for a flush exceed minLingerBacklog plus its
	// requests. lingerPerResponse is about the time of one flush. See journal/client-connections.md.
	minLingerBacklog  = 64
	lingerPerResponse = 4 * time.Microsecond
	maxEntryLinger    = 15 * time.Millisecond
	// prefetchCount is the connections that are loaded together before their responses are queued.
	prefetchCount = 32
)

// Entry is the tag of a proposal of client operations. Either the store applies it and calls
// Complete, or the caller calls Fail.
type Entry struct {
	server  *Server
	builder store.EntryBuilder
	batches []batch
	admitted
	// deferredReads run again once this entry has advanced log time.
	deferredReads []heldBatch
	// sharingReads arrived before the log took this entry, and run once it is applied.
	sharingReads []*readTask
}

// writeQueue is the entries that the log has not taken.
type writeQueue struct {
	entries []*Entry // Oldest first. Only the last one is open.
	free    []*Entry
	// open has a batch for the request that is being dispatched, with openCost so far.
	open     *Entry
	openCost admission.Cost
	// isTimerActive is true while a timer will notify the log of a lingering entry.
	isTimerActive bool
	// frame belongs to the apply executor.
	frame []byte
}

func (q *writeQueue) take() *Entry {
	if len(q.entries) == 0 {
		return nil
	}
	entry := q.entries[0]
	q.entries = slices.Delete(q.entries, 0, 1)
	return entry
}

func (s *Server) getOpenEntry() *Entry {
	q := &s.writes
	if count := len(q.entries); count > 0 && q.entries[count-1].builder.Len() < maxEntrySize {
		return q.entries[count-1]
	}
	var entry *Entry
	if last := len(q.free) - 1; last >= 0 {
		entry, q.free = q.free[last], q.free[:last]
	} else {
		entry = &Entry{server: s}
	}
	q.entries = append(q.entries, entry)
	return entry
}

func (s *Server) appendWrites(from *origin, operations []byte, cost admission.Cost, now time.Duration) {
	q := &s.writes
	if q.open == nil {
		q.open = s.getOpenEntry()
		q.open.builder.BeginBatch(from.session, from.watermark)
		q.open.batches = append(q.open.batches, batch{origin: *from, start: q.open.builder.Len()})
	}
	q.open.builder.AppendOperations(operations)
	q.openCost += cost
	if q.open.builder.Len() >= maxEntrySize {
		s.finishWriteBatch(now)
	}
}

func (s *Server) finishWriteBatch(now time.Duration) {
	q := &s.writes
	if q.open == nil {
		return
	}
	q.open.batches[len(q.open.batches)-1].end = q.open.builder.Len()
	q.open.add(q.openCost, s.admission.InFlight(admission.Writes), now)
	q.open, q.openCost = nil, 0
	if !s.lingerEntry(now) {
		s.log.NotifyProposal()
	}
}

// lingerEntry reports whether the only queued entry should keep filling, and if so starts a timer that
// notifies the log. An entry costs as much processor time as dozens of requests. While its responses
// would wait behind many others, proposing it sooner only takes that time from them.
func (s *Server) lingerEntry(now time.Duration) bool {
	q := &s.writes
	if len(q.entries) != 1 || len(q.entries[0].batches) == 0 || !s.isServing() {
		return false
	}
	entry := q.entries[0]
	excessCount := entry.batches[len(entry.batches)-1].conn.GetFlushBacklog() - minLingerBacklog - len(entry.batches)
	delay := min(time.Duration(excessCount)*lingerPerResponse, entry.firstArrival+maxEntryLinger-now)
	if delay <= 0 || entry.builder.Len() >= maxEntrySize {
		return false
	}
	if !q.isTimerActive {
		q.isTimerActive = true
		s.timers.After(delay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			q.isTimerActive = false
			s.log.NotifyProposal()
		})
	}
	return true
}

// deferReads runs operations again after the next entry, which may be empty. The caller holds the mutex.
func (s *Server) deferReads(from *origin, operations []byte) {
	if !s.isServing() || s.held.size+len(operations) > s.config.QueueBytes {
		_ = s.refuseAll(from, operations, wire.StatusRetry)
		return
	}
	entry := s.getOpenEntry()
	deferred := heldBatch{origin: *from, operations: bytes.Clone(operations)}
	deferred.wasDeferred = true
	entry.deferredReads = append(entry.deferredReads, deferred)
	s.held.size += len(operations)
	s.log.NotifyProposal()
}

// TakeProposal implements [replication.ProposalSource]. It drops the entries that no client waits for.
func (s *Server) TakeProposal() (replication.Proposal, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.config.Platform.Monotonic()
	if s.lingerEntry(now) {
		return replication.Proposal{}, false
	}
	for {
		isShared := s.canShareEntry()
		entry := s.writes.take()
		if isShared {
			entry.sharingReads, s.reads.tasks = s.reads.tasks, nil
		} else {
			s.startReadRound() // The reads may have waited for an entry that has since grown too large or too old.
		}
		if entry == nil {
			return replication.Proposal{}, false
		}
		if len(entry.deferredReads) > 0 || slices.ContainsFunc(entry.batches, func(b batch) bool { return now <= b.deadline }) {
			return replication.Proposal{Data: entry.builder.Bytes(), Tag: entry}, true
		}
		s.refuseEntry(entry, wire.StatusRetry)
	}
}

// Respond implements [store.Responder].
func (e *Entry) Respond(batchIndex int, outcome *store.Outcome) {
	s, to := e.server, &e.batches[batchIndex].origin
	if batchIndex%prefetchCount == 0 {
		for index := batchIndex; index < min(batchIndex+prefetchCount, len(e.batches)); index++ {
			conn := e.batches[index].conn
			_ = conn.QueuedBytes() + conn.GetFlushBacklog() // Prefetches, so that the cache misses overlap.
		}
	}
	s.writes.frame = s.sendResults(to, wire.Response{Results: outcome.Results}, s.writes.frame)
	if len(outcome.Unserved) > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.redispatch(to, outcome.Unserved)
	}
}

// Complete implements [store.Completer].
func (e *Entry) Complete([]byte, error) {
	s := e.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.complete(admission.Writes, &e.admitted)
	s.runOrRefuseReads(e.sharingReads, nil)
	for index := range e.deferredReads {
		s.redispatch(&e.deferredReads[index].origin, e.deferredReads[index].operations)
	}
	s.recycleEntry(e)
	s.advanceWaitingWrites()
}

// Fail reports that the entry will not reach the store with this tag, as
// [replication.Observer.HandleProposalFailure] does.
func (e *Entry) Fail(err error) {
	s := e.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !errors.Is(err, replication.ErrDropped):
		// No status means "not known yet". The clients send again, and deduplication answers them.
		for _, batch := range e.batches {
			batch.conn.Close()
		}
		e.batches = e.batches[:0]
		s.refuseEntry(e, wire.StatusNotLeader)
	case errors.Is(err, replication.ErrLogUnwritable):
		s.refuseEntry(e, wire.StatusDiskFull)
	default:
		s.refuseEntry(e, getRefusal(err))
	}
}

// getRefusal returns the status of work that the log has certainly dropped with err.
func getRefusal(err error) wire.Status {
	if errors.Is(err, replication.ErrOverloaded) {
		return wire.StatusOverloaded
	}
	return wire.StatusNotLeader
}

// refuseEntry answers the operations of an entry that never applies. The caller holds the mutex.
func (s *Server) refuseEntry(entry *Entry, status wire.Status) {
	s.admission.Cancel(admission.Writes, entry.cost)
	if len(entry.sharingReads) > 0 {
		s.reads.tasks = append(entry.sharingReads, s.reads.tasks...)
		s.startReadRound()
	}
	for index := range entry.batches {
		batch := &entry.batches[index]
		_ = s.refuseAll(&batch.origin, entry.builder.Bytes()[batch.start:batch.end], status)
	}
	for index := range entry.deferredReads {
		_ = s.refuseAll(&entry.deferredReads[index].origin, entry.deferredReads[index].operations, wire.StatusRetry)
	}
	s.recycleEntry(entry)
}

func (s *Server) recycleEntry(entry *Entry) {
	for _, deferred := range entry.deferredReads {
		s.held.size -= len(deferred.operations)
	}
	if buffer := entry.builder.Bytes(); len(s.writes.free) < maxFreeEntries && cap(buffer) <= maxRetainedSize {
		clear(entry.batches)
		*entry = Entry{server: s, batches: entry.batches[:0]}
		entry.builder.Reset(buffer)
		s.writes.free = append(s.writes.free, entry)
	}
}

package datapath

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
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
)

// Entry is the tag of a proposal of client operations. Either the caller calls MarkCommitted, and the store
// applies it and calls Complete, or the log calls Fail.
type Entry struct {
	server *Server
	// number counts the server's entries from 1.
	number  uint64
	builder store.EntryBuilder
	batches []batch
	admissionRecord
	logTimes
	// responses is nil until the first result, which was ready at applyTime. These three belong to the
	// apply executor.
	responses *outbox
	applyTime time.Duration
	unserved  unservedList
	// resultSizes is nil until the entry has a large result. It belongs to the apply executor.
	resultSizes connResultSizes
	// advancesLogTime is true if parked reads wait for this entry, so it is proposed even without operations.
	advancesLogTime bool
	// sharingReads arrived before the log took this entry, and run once it is applied.
	sharingReads []*readTask
	runs         []proposedRun
}

// writeQueue is the entries that the log has not taken.
type writeQueue struct {
	entries []*Entry // Oldest first. Only the last one is open.
	free    []*Entry
	// open has a batch for the request that is being dispatched, with openCost so far.
	open     *Entry
	openCost admission.Cost
	// unfinishedCount is the entries that the log has taken, and that have neither completed nor failed.
	unfinishedCount int
	// lastNumber is the number of the newest entry, and appliedNumber that of the last one applied.
	lastNumber, appliedNumber uint64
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
		entry = q.free[last]
		q.free = q.free[:last]
	} else {
		entry = &Entry{server: s}
	}
	if version.Stamps.IsEnabled(s.config.Store.Settings().ClusterVersion) {
		entry.builder.ReserveStampFloor()
	}
	q.lastNumber++
	entry.number = q.lastNumber
	q.entries = append(q.entries, entry)
	return entry
}

func (s *Server) appendWrites(from *dispatchContext, operations []byte, cost admission.Cost, now time.Duration) {
	q := &s.writes
	if q.open == nil {
		q.open = s.getOpenEntry()
		if from.stamp > s.dispatcher.stamp {
			q.open.builder.RaiseStampFloor(from.stamp)
		}
		q.open.builder.BeginFetchedBatch(from.session, from.watermark, from.completedFetch.getGeneration())
		q.open.batches = append(q.open.batches, batch{origin: from.origin, start: q.open.builder.Len()})
		q.open.takeRun(from)
	}
	q.open.builder.AppendOperations(operations)
	q.openCost += cost
	if q.open.builder.Len() >= maxEntrySize {
		s.closeWriteBatch(now)
	}
}

func (s *Server) closeWriteBatch(now time.Duration) {
	q := &s.writes
	if q.open == nil {
		return
	}
	last := &q.open.batches[len(q.open.batches)-1]
	last.end = q.open.builder.Len()
	last.cost = q.openCost
	s.recordBatch(admission.Writes, &q.open.admissionRecord, last, q.openCost, now)
	q.open = nil
	q.openCost = 0
}

// notifyLog tells the log of the queued entries. The caller holds the mutex.
func (s *Server) notifyLog() {
	if len(s.writes.entries) > 0 && !s.isEntryWithheld() {
		s.log.NotifyProposal()
	}
}

// isEntryWithheld reports whether the open entry should keep filling. With one entry being answered and
// the log's pipeline full, another would only wait for the apply executor, and each entry costs as much
// as dozens of requests. So entries grow exactly when answering is the bottleneck, without a timer.
func (s *Server) isEntryWithheld() bool {
	q := &s.writes
	mustWait := s.pacer.isDelaying || q.unfinishedCount >= s.getMaxUnfinishedEntries()
	return mustWait && len(q.entries) == 1 && s.isServing()
}

// getMaxUnfinishedEntries returns the number of entries in the log from which the open one keeps filling.
func (s *Server) getMaxUnfinishedEntries() int {
	return 1 + replication.GetPipelineDepth(s.log.Status().NetworkDelay)
}

// TakeProposal implements [replication.ProposalSource]. It drops the entries that no client waits for.
func (s *Server) TakeProposal() (replication.Proposal, bool) {
	s.mutex.Lock()
	defer s.unlockAndSend()
	now := s.config.Platform.Monotonic()
	for !s.isEntryWithheld() {
		isShared := s.canShareEntry()
		entry := s.writes.take()
		if isShared {
			entry.sharingReads = s.takeReadTasks(now)
		} else {
			s.startReadRound() // The reads may have waited for an entry that has since grown too large or too old.
		}
		if entry == nil {
			return replication.Proposal{}, false
		}
		if entry.advancesLogTime || slices.ContainsFunc(entry.batches, func(b batch) bool { return now <= b.deadline }) {
			entry.startTime = now
			s.recordRoundStart(&entry.admissionRecord)
			s.reads.sharing.lastEntryTime = now
			s.pacer.recordRoundStart(now)
			s.writes.unfinishedCount++
			return replication.Proposal{Data: entry.builder.GetEntry(), Tag: entry}, true
		}
		s.refuseEntry(entry, wire.StatusRetry)
	}
	return replication.Proposal{}, false
}

// MarkCommitted ends the entry's log stage. Only the first call has an effect.
func (e *Entry) MarkCommitted() {
	if e.confirmTime == 0 {
		e.confirmTime = e.server.config.Platform.Monotonic()
	}
}

// Respond implements [store.Responder].
func (e *Entry) Respond(batchIndex int, outcome *store.Outcome) {
	s := e.server
	to := &e.batches[batchIndex].origin
	if e.responses == nil {
		e.responses = s.newOutbox()
		e.responses.isAddingWrites = true
		e.applyTime = s.config.Platform.Monotonic()
	}
	e.recordRunResult(batchIndex, outcome.Results)
	operations := e.builder.Bytes()[e.batches[batchIndex].start:e.batches[batchIndex].end]
	s.priceReads(operations, min(len(operations), maxPricedWriteRunSize), outcome)
	e.responses.addResponse(to, &wire.Response{Stages: e.getStages(to, e.applyTime), Results: outcome.Results})
	e.resultSizes.addResults(to.conn, len(outcome.Results))
	if len(outcome.Unserved) > 0 {
		e.unserved.addOperations(&e.batches[batchIndex], outcome.Unserved, e.resultSizes.getUnservedCause(to.conn))
	}
	e.unserved.addLocked(&e.batches[batchIndex], outcome.Locked)
}

// Complete implements [store.Completer].
func (e *Entry) Complete([]byte, error) {
	s := e.server
	if e.responses == nil {
		e.responses = s.newOutbox()
	}
	e.responses.isAddingWrites = false
	s.runConfirmedReads(e.sharingReads, s.config.Platform.Monotonic(), e.responses)
	e.responses.flush()
	s.mutex.Lock()
	defer s.unlockAndSend()
	s.requeueUnserved(e.unserved, &e.admissionRecord)
	s.recordCompletion(admission.Writes, &e.admissionRecord)
	s.writes.unfinishedCount--
	s.writes.appliedNumber = e.number
	s.recycleEntry(e)
	s.checkParked(waitsForLogTime)
	s.checkParked(waitsForLock)
	s.checkParked(waitsForAdmission)
	s.notifyLog()
}

// Fail implements [statemachine.Tag].
func (e *Entry) Fail(err error) {
	s := e.server
	s.mutex.Lock()
	defer s.unlockAndSend()
	s.writes.unfinishedCount--
	defer s.notifyLog()
	switch {
	case !errors.Is(err, replication.ErrDropped):
		// No status means "not known yet". The clients send again, and deduplication answers them.
		for _, batch := range e.batches {
			batch.conn.Close()
		}
		e.batches = e.batches[:0]
		s.refuseEntry(e, wire.StatusNotLeader)
	case errors.Is(err, replication.ErrLogUnwritable):
		s.refuseEntry(e, s.getDiskRefusal())
	default:
		s.refuseEntry(e, getRefusal(err))
	}
}

// getDiskRefusal returns the status of a write that lacks disk space. A client takes StatusDiskFull as final, so a
// leader that is about to hand over to a replica with space asks for a retry.
func (s *Server) getDiskRefusal() wire.Status {
	status := s.log.Status()
	if status.OthersHaveDiskSpace && (status.LogError != nil || s.config.Store.GetWritableBytes() < 0) {
		return wire.StatusRetry
	}
	return wire.StatusDiskFull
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
	s.recordCancellation(admission.Writes, &entry.admissionRecord)
	if len(entry.sharingReads) > 0 {
		s.reads.tasks = append(entry.sharingReads, s.reads.tasks...)
		s.startReadRound()
	}
	for index := range entry.batches {
		batch := &entry.batches[index]
		_ = s.refuseAll(&batch.origin, entry.builder.Bytes()[batch.start:batch.end], status)
	}
	s.recycleEntry(entry)
}

func (s *Server) recycleEntry(entry *Entry) {
	s.finishRuns(entry)
	if buffer := entry.builder.Bytes(); len(s.writes.free) < maxFreeEntries && cap(buffer) <= maxRetainedSize {
		clear(entry.batches)
		*entry = Entry{server: s, batches: entry.batches[:0]}
		entry.builder.Reset(buffer)
		s.writes.free = append(s.writes.free, entry)
	}
}

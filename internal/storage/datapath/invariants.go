package datapath

import "github.com/hollowbrook/hollowbrook/internal/base/invariants"

// checkInvariants checks what holds at the end of every critical section. The caller holds the mutex.
func (s *Server) checkInvariants() {
	parkedSize := 0
	for _, batches := range s.parked.lists {
		for _, batch := range batches {
			parkedSize += parkedBatchOverhead + len(batch.operations)
		}
	}
	hasOpenBatch := s.writes.open != nil || s.reads.open != nil || s.dispatcher.importBatch != nil
	switch {
	case parkedSize != s.parked.size || parkedSize > s.config.QueueBytes:
		invariants.Fail("the parked batches have %d bytes, their count is %d and the limit %d",
			parkedSize, s.parked.size, s.config.QueueBytes)
	case parkedSize > 0 && !s.isServing():
		invariants.Fail("a replica that does not serve has parked %d bytes", parkedSize)
	case parkedSize > 0 && !s.parked.isTimerActive:
		invariants.Fail("%d parked bytes have no timer", parkedSize)
	case hasOpenBatch || len(s.dispatcher.refusals) > 0:
		invariants.Fail("a request is unfinished, with %d bytes of refusals", len(s.dispatcher.refusals))
	case min(s.admittedBytes[0], s.admittedBytes[1]) < 0:
		invariants.Fail("work has ended twice: admittedBytes is %v", s.admittedBytes)
	case s.writes.unfinishedCount < 0:
		invariants.Fail("an entry has ended twice: unfinishedCount is %d", s.writes.unfinishedCount)
	}
}

package datapath

import (
	"bytes"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
)

const (
	// minWaitingSize is the encoded size from which a write waits for admission instead of being
	// shed. Receiving it again would take a material share of the capacity; see journal/admission.md.
	minWaitingSize = 64 << 10
	// maxWaitTime is below the time after which a client sends an unanswered operation again.
	maxWaitTime = timing.MaxParkTime
	// waitingInterval is the period at which the queue is checked while no entry completes.
	waitingInterval = 5 * time.Millisecond
)

// waitingWrite is one large unit that admission had no room for.
type waitingWrite struct {
	origin
	key, encoded []byte
	cost         admission.Cost
	arrivalTime  time.Duration
}

// waitingQueue is the large writes that wait for admission, oldest first. Their bytes count towards
// heldQueue.size.
type waitingQueue struct {
	writes        []waitingWrite
	isTimerActive bool
}

func (q *waitingQueue) countBytes(conn transport.Conn) (size int) {
	for index := range q.writes {
		if q.writes[index].conn == conn {
			size += len(q.writes[index].encoded)
		}
	}
	return size
}

// addWaitingWrite queues u, or returns false if it must be shed.
func (in *intake) addWaitingWrite(u *unit) bool {
	if len(u.encoded) < minWaitingSize || !u.needsLog() {
		return false
	}
	// Half of the queue is reserved for retries from connections that have little in it. Otherwise a
	// client would refill each slot that it frees, and starve those that were shed.
	s, maxSize := in.server, in.server.config.QueueBytes
	if u.first.Flags&wire.FlagCounted == 0 || s.waiting.countBytes(in.from.conn) > wire.MaxValueSize*3/2 {
		maxSize /= 2
	}
	if s.held.size+len(u.encoded) > maxSize {
		return false
	}
	s.held.size += len(u.encoded)
	s.waiting.writes = append(s.waiting.writes, waitingWrite{in.from, bytes.Clone(u.first.Key), bytes.Clone(u.encoded), u.cost, in.now})
	s.startWaitingTimer()
	return true
}

func (s *Server) startWaitingTimer() {
	if s.waiting.isTimerActive || len(s.waiting.writes) == 0 {
		return
	}
	s.waiting.isTimerActive = true
	s.timers.After(waitingInterval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.waiting.isTimerActive = false
		s.advanceWaitingWrites()
		s.startWaitingTimer()
	})
}

// advanceWaitingWrites dispatches the oldest writes while there is room, and sheds those that have
// waited for maxWaitTime. The caller holds the mutex.
func (s *Server) advanceWaitingWrites() {
	for q := &s.waiting; len(q.writes) > 0; {
		write, now := q.writes[0], s.config.Platform.Monotonic()
		s.advanceAdmission(now, write.deadline)
		route := s.admission.GetRoute(s.config.Store.Ownership().Find(write.key).ID)
		canDispatch := !s.isServing() || s.admission.HasRoom(route, admission.Writes)
		if !canDispatch && now < min(write.arrivalTime+maxWaitTime, write.deadline) {
			return
		}
		q.writes[0], q.writes = waitingWrite{}, q.writes[1:]
		s.held.size -= len(write.encoded)
		if canDispatch {
			s.redispatch(&write.origin, write.encoded)
			continue
		}
		recorder := s.config.Sampler.StartFrame()
		recorder.RecordShed(write.cost)
		recorder.Finish()
		_ = s.refuseAll(&write.origin, write.encoded, wire.StatusOverloaded)
	}
}

package datapath

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
)

const (
	// roundInterval is the time from the start of one paced round to the next. An operation waits half of it on average.
	roundInterval = 1500 * time.Microsecond
	// fullRoundSize is the number of operations, or their cost if that is higher, at which a round starts at once.
	fullRoundSize = 32
	// maxLoneDelayCount is the number of rounds that are delayed after two requests have last shared one.
	maxLoneDelayCount = 2
	// maxSharedSyncLatency is the longest log sync that the reads of a paced round wait for.
	maxSharedSyncLatency = 500 * time.Microsecond
)

// roundPacer delays the next entry and quorum round until roundInterval after the last, so that they carry more
// operations. A round costs three processes their wake-ups, messages and syncs: as much as a hundred operations.
// A leader that starts one whenever it can therefore uses most of a core at a hundredth of its capacity.
//
// A delay gains nothing if the senders wait for its end. So rounds are delayed only while requests overlap, which those
// of a lone client never do, and only while a [pacingTrial] permits it.
type roundPacer struct {
	trial pacingTrial
	// remainingDelayCount is at most maxLoneDelayCount.
	remainingDelayCount int
	// dueTime is roundInterval after the start of the last entry or quorum round.
	dueTime  time.Duration
	hasTimer bool

	// The following describe the queued operations. isDelaying is set while those must wait, and isPaced if they have
	// waited and none is urgent.
	isDelaying, isPaced bool
	size                admission.Cost
	firstArrivalTime    time.Duration
}

// isUrgent reports whether a delay of operation could prolong a lock, or the time in which a transaction or script can
// meet a conflict.
func isUrgent(operation *wire.Operation) bool {
	const transactionFlags = wire.FlagWatch | wire.FlagReturnAbsence | wire.FlagLockHolder
	isOfBulkRead := operation.ReturnsPosition || operation.ListsWrites
	return operation.Opcode.IsTransactional() || operation.Opcode == wire.OpWatch ||
		operation.Flags.Has(transactionFlags) || isOfBulkRead
}

// addRun accounts for operations that join the queues at now. isFirst is set if those were empty.
func (p *roundPacer) addRun(run *operationRun, isFirst bool, now time.Duration) {
	p.trial.addArrivals(run.count, now)
	if isFirst {
		p.size = 0
		p.firstArrivalTime = now
		p.isDelaying = now < p.dueTime && p.remainingDelayCount > 0 && p.trial.permitsPacing()
		p.isPaced = p.isDelaying
		p.remainingDelayCount = max(p.remainingDelayCount-1, 0)
	} else if now > p.firstArrivalTime && !run.isUrgent {
		p.remainingDelayCount = maxLoneDelayCount
	}
	p.size += max(admission.Cost(run.count), run.cost)
	p.isPaced = p.isPaced && !run.isUrgent
	p.isDelaying = p.isDelaying && !run.isUrgent && p.size < fullRoundSize
}

func (p *roundPacer) recordRoundStart(now time.Duration) { p.dueTime = now + roundInterval }

// startRounds passes the queued operations to the log, now or when their delay ends. The caller holds the mutex.
func (s *Server) startRounds(now time.Duration) {
	p := &s.pacer
	// On a slow network, the log spaces its rounds further apart by itself.
	p.isDelaying = p.isDelaying && now < p.dueTime && s.log.Status().NetworkDelay == 0
	if p.isDelaying && !p.hasTimer {
		p.hasTimer = true
		s.timers.After(p.dueTime-now, s.handlePacingTimer)
	}
	s.notifyLog()
	s.startReadRound()
}

func (s *Server) handlePacingTimer() {
	s.mutex.Lock()
	defer s.unlockAndSend()
	s.pacer.hasTimer = false
	s.startRounds(s.config.Platform.Monotonic())
}

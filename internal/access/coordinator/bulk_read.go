package coordinator

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// After maxChangeCount attempts in which a key has changed, a read locks all keys, if it can.
	maxChangeCount = 2
	// It does so earlier if it lacks the time for lockCostFactor more attempts, about the cost of those locks.
	lockCostFactor = 8
	// maxReadBackoff bounds the wait after an attempt that has lost its locks.
	maxReadBackoff = 10 * time.Millisecond
)

var errKeysKeepChanging = fmt.Errorf("%w: others kept writing the keys", dispatch.ErrTimeout)

// BulkRead is the gets of any number of keys at one instant.
type BulkRead struct {
	BulkRequest
	// Gets have distinct keys. The coordinator owns them until the outcome, and their keys also afterwards.
	Gets []BulkGet
	// HasReadRole is set for a client that may only read. Its locks have their own, smaller quota.
	HasReadRole bool
}

// BulkGet is one key of a [BulkRead].
type BulkGet struct {
	Key        []byte
	OmitsValue bool
	// Result is the latest result, and after a success that of the instant.
	Result wire.Result

	hasChanged bool
	// isValueMissing is set while Result is that of a lock. hasChanged is then set too.
	isValueMissing bool
	absence        wire.Absence
	// lockedRevision is the revision that its last lock has seen.
	lockedRevision uint64
	// withheldSize is the size of a value that has to be read again, or 0.
	withheldSize int
	// position is that of Result, and nextWithHash another get whose key has the same hash; see [changeTracker].
	position     wire.WritePosition
	nextWithHash *BulkGet
}

// bulkRead runs a [BulkRead].
//
// It reads all keys, and a [changeTracker] then finds their instant. The rest serves an earlier cluster version, and
// a network that is too slow for that.
//
// Each attempt locks some of them, reads again those whose revision the lock does not confirm,
// and releases the locks. The instant is the time at which it held them all. Afterwards it checks that the other keys
// still have the revisions that they had before. A key that has changed is locked in the next attempt. An absent key
// has no revision, and may have existed between two reads. Its [wire.Absence] rules that out, and without one it is
// locked.
//
// If the keys that need a lock exceed maxLockBytes, it reads them again instead. Without an instant, it fails.
type bulkRead struct {
	bulkCall
	gets []*BulkGet
	done func(valueBytes int, err error)
	// tracksChanges is set while gets return their positions.
	tracksChanges bool
	// valueBytes is the size of the values of gets, which the budget counts.
	valueBytes int
	lockQuota  *quota
	// maxLockBytes bounds the size of the locks of one attempt.
	maxLockBytes int
	// changeCount counts the attempts that have found a change. With prefersAll, the next one locks all keys if it can.
	changeCount int
	prefersAll  bool
	// The wait at the gate from arrivalTime on extends the deadline by up to maxExtension.
	arrivalTime  time.Duration
	maxExtension time.Duration
	// initialShedCount is the submitter's count of shed operations at the start.
	initialShedCount uint64
	renewalTimer     platform.Timer
}

// ReadBulk starts request, and runs done on Config.Executor. It needs Config.BulkLimits. err is nil or a
// [*dispatch.Error]. In both cases, the budget counts valueBytes for the results, which the caller must release.
func (c *Coordinator) ReadBulk(request BulkRead, done func(valueBytes int, err error)) {
	limits := c.config.BulkLimits
	r := &bulkRead{
		bulkCall:         c.newBulkCall(request.BulkRequest, limits.config.StallThreshold),
		gets:             make([]*BulkGet, len(request.Gets)),
		done:             done,
		lockQuota:        &limits.writerLocks,
		maxLockBytes:     wire.MaxBulkSize,
		initialShedCount: c.countShed(),
	}
	if getClusterVersion := limits.config.GetClusterVersion; getClusterVersion != nil {
		r.tracksChanges = version.WriteLists.IsEnabled(getClusterVersion())
	}
	if request.HasReadRole {
		r.lockQuota = &limits.readerLocks
		r.maxLockBytes = maxReadLockBytes
	}
	for index := range request.Gets {
		r.gets[index] = &request.Gets[index]
	}
	c.executor.Submit(r.waitAtGate)
}

// waitAtGate lets a read of many windows wait for longer, as much as they could extend its deadline.
func (r *bulkRead) waitAtGate() {
	r.ticket = &ticket{holder: r, weight: min(len(r.gets), windowLength), slots: []slot{{group: bulkReadGroup}}}
	if len(r.gets) <= maxEqualReadKeyCount {
		for _, get := range r.gets {
			r.ticket.keysHash = crc32.Update(r.ticket.keysHash, crc32.IEEETable, get.Key)
		}
	}
	r.arrivalTime = r.now()
	r.maxExtension = min(time.Duration(len(r.gets)/windowLength)*r.stallThreshold, r.MaxDeadline-r.Deadline)
	r.coordinator.admit(r.ticket, r.arrivalTime, getLastStartTime(r.Deadline, r.arrivalTime)+r.maxExtension)
}

func (r *bulkRead) startAdmitted(int) {
	r.Deadline += min(r.now()-r.arrivalTime, r.maxExtension)
	r.keepSlotWhileShed(r.coordinator.countShed())
	r.fetchValues(r.gets, false, onSuccess(r.fail, func() {
		r.MaxDeadline = r.Deadline
		r.markAsBegun()
		if r.tracksChanges {
			r.trackChanges()
			return
		}
		if r.ticket.hasWaited || r.hasMetOverload() {
			r.predictChanges()
		}
		r.runAttempt()
	}))
}

// keepSlotWhileShed reports each period of r in which the count of shed operations rises from shedCount. A client whose
// operations are shed makes no progress, and would otherwise start further reads that all time out.
func (r *bulkRead) keepSlotWhileShed(shedCount uint64) {
	r.renewalTimer = r.coordinator.executor.After(gatePeriod, func() {
		currentCount := r.coordinator.countShed()
		if currentCount > shedCount {
			r.coordinator.reportShedAttempt(r.ticket, r.now())
		}
		r.keepSlotWhileShed(currentCount)
	})
}

// predictChanges makes the first attempt lock the keys that have often changed during other reads, if they are few. On
// an overloaded group they will probably change again, and each change costs another check of all other keys.
func (r *bulkRead) predictChanges() {
	var changing []*BulkGet
	for _, get := range r.gets {
		if r.coordinator.changingKeys.countConflicts(get.Key) > 1 {
			changing = append(changing, get)
		}
	}
	for index := 0; index < len(changing) && len(changing)*lockCostFactor < len(r.gets); index++ {
		changing[index].hasChanged = true
	}
}

// reportError ends r, which has not passed its gate.
func (r *bulkRead) reportError(err error) { r.done(0, err) }

func (r *bulkRead) fail(err error) { r.finish(newNotAppliedError(err)) }

func (r *bulkRead) finish(err error) {
	r.renewalTimer.Stop()
	r.coordinator.releaseSlots(r.ticket)
	r.done(r.valueBytes, err)
}

// continueWithLocks follows a [changeTracker].
func (r *bulkRead) continueWithLocks() {
	r.tracksChanges = false
	r.prefersAll = true
	r.runAttempt()
}

func (r *bulkRead) runAttempt() {
	startTime := r.now()
	if startTime >= r.Deadline {
		r.fail(errKeysKeepChanging)
		return
	}
	locked, unlocked := r.selectLockedGets()
	if measureLocks(locked) > r.maxLockBytes {
		for _, get := range locked {
			get.hasChanged = false
		}
		r.fetchValues(locked, false, onSuccess(r.fail, r.runAttempt))
		return
	}
	minInstant := int64(0)
	for _, get := range unlocked {
		minInstant = max(minInstant, get.absence.Time)
	}
	r.readUnderLocks(locked, minInstant, func(instant int64, err error) {
		switch {
		case errors.Is(err, errLockLost):
			r.continueAfter(r.coordinator.drawBackoff(maxChangeCount, maxReadBackoff), r.runAttempt, r.fail)
		case err != nil:
			r.fail(err)
		default:
			r.checkRevisions(unlocked, instant, func() { r.retryAfterChange(r.now() - startTime) })
		}
	})
}

// retryAfterChange follows an attempt that took duration. An attempt is slow on a network with latency, where locks on
// all keys save round trips, but also on an overloaded group, where their cost would only slow it further.
func (r *bulkRead) retryAfterChange(duration time.Duration) {
	r.changeCount++
	lacksTime := r.Deadline-r.now() < lockCostFactor*duration
	r.prefersAll = !r.hasMetOverload() && (r.changeCount >= maxChangeCount || lacksTime)
	r.runAttempt()
}

func (r *bulkRead) hasMetOverload() bool { return r.coordinator.countShed() > r.initialShedCount }

// selectLockedGets selects all gets if r.prefersAll is set and they can be locked, or else those that need a lock.
func (r *bulkRead) selectLockedGets() (locked, unlocked []*BulkGet) {
	if r.prefersAll && measureLocks(r.gets) <= r.maxLockBytes {
		return slices.Clone(r.gets), nil
	}
	for _, get := range r.gets {
		if get.needsLock() {
			locked = append(locked, get)
		} else {
			unlocked = append(unlocked, get)
		}
	}
	return locked, unlocked
}

// checkRevisions ends r if gets are unchanged, and had not expired at instant. Otherwise it marks the others, and runs
// retry.
func (r *bulkRead) checkRevisions(gets []*BulkGet, instant int64, retry func()) {
	hasChanged := false
	checkResult := func(get *BulkGet, result *wire.Result) error {
		absence := wire.DecodeAbsence(result)
		mayHaveExisted := get.absence.Sequence != 0 && !absence.Continues(get.absence)
		if result.Revision != get.Result.Revision || mayHaveExisted || get.hasExpired(instant) {
			get.hasChanged = true
			hasChanged = true
			r.coordinator.changingKeys.add(get.Key)
		}
		return nil
	}
	runWindows(&r.bulkCall, gets, newMetadataGet, checkResult, onSuccess(r.fail, func() {
		if hasChanged {
			retry()
		} else {
			r.finish(nil)
		}
	}))
}

func newMetadataGet(get *BulkGet) wire.Operation {
	return wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagOmitValues | wire.FlagReturnAbsence, Key: get.Key}
}

func (g *BulkGet) needsLock() bool {
	hasUnconfirmedAbsence := !g.Result.Found && g.absence.Sequence == 0
	return g.hasChanged || hasUnconfirmedAbsence
}

func (g *BulkGet) hasExpired(instant int64) bool {
	return g.Result.ExpiresAt != 0 && g.Result.ExpiresAt <= instant
}

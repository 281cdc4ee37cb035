package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	renewalInterval = timing.ResolveDelay / 5
	// These bound the prepares or finishes that an attempt runs at a time. The attempts of a process share
	// maxWindowLength, because a window that a group sheds can outlast its locks.
	minWindowLength   = windowLength / 4
	maxWindowLength   = 4 * windowLength
	maxWindowKeyBytes = 256 << 10
)

var (
	// errLockLost ends an attempt that a lock conflict or a leader has aborted. Another attempt may succeed.
	errLockLost = errors.New("the attempt has lost its locks")
	// errBulkConflict is the errLockLost of an attempt whose quota or keys other bulk transactions hold.
	errBulkConflict = fmt.Errorf("%w: %w to other large commands", dispatch.ErrOverloaded, errLockLost)
)

// bulkAttempt is one attempt of a bulk transaction; see [wire.MaxBulkKeyCount]. Unlike an attempt of a
// [twoPhaseCommit], it locks its anchor too, sends its prepares in windows, and renews its locks.
type bulkAttempt struct {
	*bulkCall
	id wire.TransactionID
	// keys is distinct, and begins with the anchor. The first requestedCount may have a lock, and preparedCount
	// of them are known to have got one.
	keys           []lockedKey
	requestedCount int
	preparedCount  int
	// instant is the latest log time of a prepare.
	instant int64
	// canContinue may be nil. Otherwise prepareKeys times out after a window if it returns false.
	canContinue func() bool

	// windowLength is the most operations of the window that began at windowStartTime, or 0 before the first.
	windowLength    int
	windowStartTime time.Duration

	// hasPrimary is set once the anchor has a primary intent. That is renewed until renewalDeadline, which for a read
	// counts from the start, and otherwise from the last window.
	hasPrimary      bool
	renewalDeadline time.Duration
	renewalTimer    platform.Timer
	// isDecided is set once a renewal has found that a leader has ended the primary intent.
	isDecided bool
	// handleEnd runs once the attempt has released its locks, or left them to the leaders.
	handleEnd func()
	// commitStamp is 0 until the attempt has committed.
	commitStamp wire.Stamp
}

// startAttempt returns an attempt on keys, which the caller must release or abandon.
func (c *bulkCall) startAttempt(keys [][]byte, isWrite bool) *bulkAttempt {
	a := &bulkAttempt{bulkCall: c, keys: make([]lockedKey, len(keys)), handleEnd: func() {}}
	a.id = wire.TransactionID{StartTime: c.idStartTime, Random: c.coordinator.config.Platform.Random()}
	for index, key := range keys {
		a.keys[index] = lockedKey{key: key, isWrite: isWrite}
	}
	a.extendRenewals()
	c.limits.attemptCount.Add(1)
	c.coordinator.addLockHolders(1)
	a.renewalTimer = c.coordinator.executor.After(renewalInterval, a.renewPrimary)
	return a
}

func (a *bulkAttempt) getAnchor() []byte { return a.keys[0].key }

func (a *bulkAttempt) extendRenewals() { a.renewalDeadline = a.now() + a.getTimeout()/4 }

func (a *bulkAttempt) renewPrimary() {
	a.renewalTimer = a.coordinator.executor.After(renewalInterval, a.renewPrimary)
	if now := a.now(); a.hasPrimary && now < a.renewalDeadline {
		renewal := a.newOperation(wire.OpRenew, a.getAnchor(), wire.Transaction{})
		handleResult := func(_ uint64, result *wire.Result, err error) {
			a.isDecided = a.isDecided || (err == nil && result.Status == wire.StatusOK)
		}
		_ = a.Sender.Submit(&renewal, now+timing.ResolveDelay, handleResult, 0) // The next timer repeats it.
	}
}

func (a *bulkAttempt) newOperation(opcode wire.Opcode, key []byte, body wire.Transaction) wire.Operation {
	body.ID = a.id
	return wire.Operation{Opcode: opcode, Key: key, Value: body.Append(nil)}
}

// startWindow returns how many of keys the next window has. Windows grow while they take little time, because each
// round trip prolongs the locks. A key counts as at least anchorSize, the size of the anchor in its operation.
func (a *bulkAttempt) startWindow(keys []lockedKey, anchorSize int) (count int) {
	switch {
	case a.windowLength == 0:
		a.windowLength = windowLength
	case a.now()-a.windowStartTime < renewalInterval:
		a.windowLength = max(2*a.windowLength, windowLength)
	default:
		a.windowLength = max(a.windowLength/2, windowLength)
	}
	a.windowLength = min(a.windowLength, max(maxWindowLength/int(a.limits.attemptCount.Load()), minWindowLength))
	a.windowStartTime = a.now()
	for size := 0; count < min(a.windowLength, len(keys)) && size < maxWindowKeyBytes; count++ {
		size += max(len(keys[count].key), anchorSize)
	}
	return count
}

// stepHandler receives the result of the step on the key at index, and the expiry of the record that it saw.
type stepHandler func(index int, step *wire.Result, expiresAt int64)

// prepareKeys prepares a step with opcode on each key. All then have their locks at a.instant.
func (a *bulkAttempt) prepareKeys(opcode wire.Opcode, handleStep stepHandler, done func(error)) {
	size := 0
	for _, locked := range a.keys {
		size += getIntentSize(locked.key, a.getAnchor())
	}
	a.prepareWindows(opcode, size, handleStep, func(err error) {
		if errors.Is(err, dispatch.ErrDiskFull) && a.preparedCount == 0 {
			a.requestedCount = 0 // Finishes would only fill the log. The leaders end a lock whose result was lost.
		}
		done(err)
	})
}

// getIntentSize returns the size of an intent without its value.
func getIntentSize(key, anchor []byte) int { return wire.IntentOverhead + len(key) + len(anchor) }

func (a *bulkAttempt) prepareWindows(opcode wire.Opcode, bulkSize int, handleStep stepHandler, done func(error)) {
	offset := a.preparedCount
	if offset == len(a.keys) {
		done(nil)
		return
	}
	count := 1 // A call that waits for others thus costs its group little.
	if offset > 0 || !a.wasRefused {
		count = a.startWindow(a.keys[offset:], len(a.getAnchor()))
	}
	newPrepare := func(index int) wire.Operation {
		a.requestedCount = offset + index + 1
		step := wire.Operation{Opcode: opcode, Flags: wire.FlagOmitValues, Key: a.keys[offset+index].key}
		prepare := a.newOperation(wire.OpPrepare, step.Key, wire.Transaction{Anchor: a.getAnchor(), Steps: step.Append(nil)})
		prepare.BulkSize = bulkSize
		return prepare
	}
	handleResult := func(index int, result *wire.Result) error {
		if err := a.checkStatus(result); err != nil {
			return err
		}
		a.preparedCount++
		prepared, step, err := decodeSingleStep(result)
		if err != nil {
			return err
		}
		a.hasPrimary = a.hasPrimary || offset+index == 0
		a.instant = max(a.instant, prepared.Time)
		handleStep(offset+index, &step, result.ExpiresAt)
		return nil
	}
	a.runWindow(count, newPrepare, handleResult, onSuccess(done, func() {
		if opcode.IsWrite() {
			a.extendRenewals()
		}
		switch {
		case a.isDecided || a.now()-a.renewalDeadline > timing.ResolveDelay:
			done(errLockLost)
		case a.canContinue != nil && !a.canContinue():
			done(dispatch.ErrTimeout)
		default:
			a.prepareWindows(opcode, bulkSize, handleStep, done)
		}
	}))
}

// decodeSingleStep decodes the successful result of a prepare or commit that has the result of one step.
func decodeSingleStep(result *wire.Result) (header wire.TransactionResult, step wire.Result, err error) {
	if err := header.Decode(result.Value); err != nil {
		return header, step, err
	}
	_, err = step.Decode(header.Steps)
	return header, step, err
}

// checkStatus returns the error with which the result of a prepare or commit ends the attempt, or nil.
func (a *bulkAttempt) checkStatus(result *wire.Result) error {
	switch {
	case result.Status == wire.StatusOK:
		return nil
	case result.Status == wire.StatusConflict && result.Found:
		a.wasRefused = true
		return errBulkConflict
	case result.Status == wire.StatusAborted:
		a.idStartTime = a.coordinator.getStartTime() // The groups may have refused it.
	}
	return errLockLost
}

// abandon leaves the locks to the leaders, because the attempt may have committed. It replaces release.
func (a *bulkAttempt) abandon() {
	a.coordinator.addLockHolders(-1)
	a.end()
}

// release writes the intents with commitTime, or discards them if that is 0. It runs next after that or at the call's
// deadline, or at once if it writes only one window.
func (a *bulkAttempt) release(commitTime int64, next func()) {
	c := &cleanup{coordinator: a.coordinator, sender: a.Sender, id: a.id, anchor: a.getAnchor(), bulk: a}
	c.commitStamp = a.commitStamp
	c.remainingKeys = slices.Clone(a.keys[:a.requestedCount])
	a.windowLength = 0
	if commitTime != 0 { // The anchor comes last, because the leaders would then finish all keys too.
		c.remainingKeys = append(c.remainingKeys[1:], c.remainingKeys[0])
	}
	if commitTime != 0 && len(a.keys) <= windowLength {
		c.start(commitTime)
		next()
		return
	}
	hasContinued := false
	continueOnce := func() {
		if !hasContinued {
			hasContinued = true
			next()
		}
	}
	timer := a.coordinator.executor.After(a.Deadline-a.now(), continueOnce)
	handleEnd := a.handleEnd
	a.handleEnd = func() {
		handleEnd()
		timer.Stop()
		continueOnce()
	}
	c.start(commitTime)
}

// startFinishWindow returns how many of keys the next window of the cleanup has.
func (a *bulkAttempt) startFinishWindow(keys []lockedKey) int {
	a.extendRenewals()
	return a.startWindow(keys, 0)
}

func (a *bulkAttempt) end() {
	a.renewalTimer.Stop()
	a.limits.attemptCount.Add(-1)
	a.handleEnd()
}

package gateway

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	renewalInterval = timing.ResolveDelay / 5
	// These bound the prepares or finishes that an attempt runs at a time. The attempts of a gateway share
	// maxWindowLength, because a window that a group sheds can outlast its locks.
	minWindowLength, maxWindowLength, maxWindowKeyBytes = windowLength / 4, 4 * windowLength, 256 << 10
)

var (
	// errLockLost ends an attempt that a lock conflict or a leader has aborted. Another attempt may succeed.
	errLockLost = errors.New("the attempt has lost its locks")
	// errBulkConflict is the errLockLost of an attempt whose room or keys other bulk transactions hold.
	errBulkConflict    = fmt.Errorf("%w: %w to other large commands", dispatch.ErrOverloaded, errLockLost)
	errBulkUnsupported = errors.New("the group is below cluster version 3")
)

// bulkAttempt is one attempt of a bulk transaction; see [wire.MaxBulkKeyCount].
type bulkAttempt struct {
	*largeCommand
	id wire.TransactionID
	// keys is distinct, and begins with the anchor. The first requestedCount may have a lock, and preparedCount
	// of them are known to have got one.
	keys                          [][]byte
	requestedCount, preparedCount int
	// hasPrimary is set once the anchor has a primary intent. That is renewed until renewalDeadline.
	hasPrimary      atomic.Bool
	renewalDeadline atomic.Int64
	// isDecided is set once a renewal has found that a leader has ended the primary intent.
	isDecided atomic.Bool
	// canContinue may be nil. Otherwise prepareKeys times out after a window if it returns false.
	canContinue func() bool
	// stopRenewals is closed by release.
	stopRenewals chan struct{}
}

// moveShortestToFront selects the anchor with which the intents of items are smallest.
func moveShortestToFront[Item any](items []Item, getKey func(Item) []byte) {
	for index, item := range items {
		if len(getKey(item)) < len(getKey(items[0])) {
			items[0], items[index] = item, items[0]
		}
	}
}

// startBulkAttempt returns an attempt that the caller must release.
func startBulkAttempt(command *largeCommand, keys [][]byte) *bulkAttempt {
	a := &bulkAttempt{
		largeCommand: command, keys: keys, stopRenewals: make(chan struct{}),
		id: wire.TransactionID{Birth: command.birth, Random: command.server.platform.Random()},
	}
	a.extendRenewals()
	a.server.bulkAttemptCount.Add(1)
	go a.renewPrimary()
	return a
}

func (a *bulkAttempt) extendRenewals() {
	a.renewalDeadline.Store(int64(a.server.platform.Monotonic() + a.renewalTimeout))
}

func (a *bulkAttempt) renewPrimary() {
	defer a.server.bulkAttemptCount.Add(-1)
	ticker := time.NewTicker(renewalInterval)
	defer ticker.Stop()
	handleResult := func(_ uint64, result *wire.Result, err error) {
		if err == nil && result.Status == wire.StatusOK {
			a.isDecided.Store(true)
		}
	}
	for {
		select {
		case <-a.stopRenewals:
			return
		case <-ticker.C:
		}
		if now := a.server.platform.Monotonic(); a.hasPrimary.Load() && int64(now) < a.renewalDeadline.Load() {
			renewal := a.newOperation(wire.OpRenew, a.keys[0], wire.Transaction{})
			_ = a.renewalSender.Submit(&renewal, now+timing.ResolveDelay, handleResult, 0) // The next tick repeats it.
		}
	}
}

func (a *bulkAttempt) newOperation(opcode wire.Opcode, key []byte, body wire.Transaction) wire.Operation {
	body.ID = a.id
	return wire.Operation{Opcode: opcode, Key: key, Value: body.Append(nil)}
}

// prepareKeys prepares a step with opcode on each key, and returns a log time at which all have their locks. With
// needsBulk, it fails with errBulkUnsupported unless the anchor gets a primary intent. handleStep receives the result
// of each step, and from cluster version 3 the expiry of the record that it saw.
func (a *bulkAttempt) prepareKeys(
	opcode wire.Opcode, needsBulk bool, handleStep func(index int, step *wire.Result, expiresAt int64),
) (instant int64, err error) {
	size := getBulkSize(a.keys, a.keys[0])
	offset := 0
	newPrepare := func(index int) wire.Operation {
		a.requestedCount++
		step := wire.Operation{Opcode: opcode, Flags: wire.FlagOmitValues, Key: a.keys[offset+index]}
		prepare := a.newOperation(wire.OpPrepare, step.Key, wire.Transaction{Anchor: a.keys[0], Steps: step.Append(nil)})
		prepare.BulkSize = size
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
		if offset+index == 0 {
			a.hasPrimary.Store(result.Found)
		}
		instant = max(instant, prepared.Time)
		handleStep(offset+index, &step, result.ExpiresAt)
		return nil
	}
	err = a.visitWindows(a.keys, len(a.keys[0]), a.wasRefused, func(window [][]byte) error {
		err := a.runWindow(len(window), newPrepare, handleResult)
		overdueTime := a.server.platform.Monotonic() - time.Duration(a.renewalDeadline.Load())
		switch {
		case err != nil:
			return err
		case needsBulk && !a.hasPrimary.Load():
			return errBulkUnsupported
		case a.isDecided.Load():
			return errLockLost
		case a.canContinue != nil && !a.canContinue():
			return dispatch.ErrTimeout
		case opcode.IsWrite():
			a.extendRenewals()
		case overdueTime > timing.ResolveDelay:
			return errLockLost
		}
		offset += len(window)
		return nil
	})
	if errors.Is(err, dispatch.ErrDiskFull) && a.preparedCount == 0 {
		a.requestedCount = 0 // Finishes would only fill the log. The leaders end a lock whose result was lost.
	}
	return instant, err
}

// visitWindows calls visit for consecutive parts of keys, until it fails. The parts grow while they take little time,
// because each round trip prolongs the locks. With startsWithProbe, the first has one key, so that a command that waits
// for others costs its group little. A key counts as at least anchorSize, the size of the anchor in its operation.
func (a *bulkAttempt) visitWindows(
	keys [][]byte, anchorSize int, startsWithProbe bool, visit func(window [][]byte) error,
) error {
	length := windowLength
	if startsWithProbe {
		length = 1
	}
	for len(keys) > 0 {
		length = min(length, max(maxWindowLength/max(int(a.server.bulkAttemptCount.Load()), 1), minWindowLength))
		var count, size int
		for ; count < min(length, len(keys)) && size < maxWindowKeyBytes; count++ {
			size += max(len(keys[count]), anchorSize)
		}
		startTime := a.server.platform.Monotonic()
		if err := visit(keys[:count]); err != nil {
			return err
		}
		keys = keys[count:]
		if a.server.platform.Monotonic()-startTime < renewalInterval {
			length *= 2
		} else {
			length /= 2
		}
		length = max(length, windowLength)
	}
	return nil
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
		a.birth = max(a.engine.GetClusterTime(), 1) // The groups may have refused it.
	}
	return errLockLost
}

// abandon leaves the locks to the leaders, because the attempt may have committed. It replaces release.
func (a *bulkAttempt) abandon() { close(a.stopRenewals) }

// release writes the intents with commitTime, or discards them if that is 0, and then runs done. It waits for that
// until the command's deadline, unless it writes only one window. After a failure, the leaders do the rest.
func (a *bulkAttempt) release(commitTime int64, done func()) {
	cleanup := *a.largeCommand
	cleanup.maxDeadline = math.MaxInt64
	hasEnded := make(chan struct{})
	go func() {
		err := a.finishKeys(&cleanup, commitTime)
		close(a.stopRenewals)
		if err == nil && commitTime != 0 {
			forget := a.newOperation(wire.OpForget, a.keys[0], wire.Transaction{})
			_ = cleanup.submitOperation(&forget, func(uint64, *wire.Result, error) {}, 0)
		}
		done()
		close(hasEnded)
	}()
	if commitTime != 0 && len(a.keys) <= windowLength {
		return
	}
	select {
	case <-hasEnded:
	case <-time.After(a.deadline - a.server.platform.Monotonic()):
	}
}

// finishKeys writes the anchor last, because the leaders would then finish all keys too.
func (a *bulkAttempt) finishKeys(cleanup *largeCommand, commitTime int64) error {
	checkResult := func(_ int, result *wire.Result) error {
		if result.Status != wire.StatusOK {
			return fmt.Errorf("a finish has status %s", result.Status)
		}
		return nil
	}
	keys := a.keys[:a.requestedCount]
	if commitTime != 0 {
		keys = slices.Concat(keys[1:], keys[:1])
	}
	return a.visitWindows(keys, 0, false, func(window [][]byte) error {
		a.extendRenewals()
		cleanup.deadline = a.server.platform.Monotonic() + max(timing.ResolveDelay, a.server.config.Timeout/2)
		return cleanup.runWindow(len(window), func(index int) wire.Operation {
			return a.newOperation(wire.OpFinish, window[index], wire.Transaction{CommitTime: commitTime})
		}, checkResult)
	})
}

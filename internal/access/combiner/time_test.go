package combiner

import (
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

const stallTime = 1000

// newStalledFixture returns a fixture whose log time advances by stallTime before the transaction with stallNumber.
func newStalledFixture(t *testing.T, stallNumber int) fixture {
	store := &memoryStore{}
	store.beforeTransaction = func(number int) error {
		if number == stallNumber {
			store.elapsedTime = stallTime
		}
		return nil
	}
	return newFixture(t, store)
}

func newExpiringPut(key string, expiry int64, flags wire.Flags) *wire.Operation {
	put := newPut(key, "1")
	put.Expiry = expiry
	put.Flags = flags
	return put
}

func TestMovedTimeToLiveCountsFromTheCommit(t *testing.T) {
	f := newStalledFixture(t, 1)
	require.NoError(t, <-f.submitJob(func(view *View) {
		view.Apply(newExpiringPut("draft", 800, 0))
		view.MoveRecord([]byte("draft"), []byte("hold"))
	}))
	require.EqualValues(t, startTime+stallTime+800, f.store.getRecord("hold").ExpiresAt)
}

func TestObservedExpiryIsStoredAndALateCommitRunsAgain(t *testing.T) {
	f := newStalledFixture(t, 2)
	var observed int64
	require.NoError(t, <-f.submitJob(func(view *View) {
		view.Apply(newExpiringPut("k", 800, 0))
		observed = view.GetRecord([]byte("k")).ExpiresAt - view.GetExpiryOrigin([]byte("k"), true)
	}))
	require.EqualValues(t, startTime+stallTime+800, observed)
	require.Equal(t, observed, f.store.getRecord("k").ExpiresAt)
}

func TestTimeOfTheStoreDecidesExpiries(t *testing.T) {
	f := newStalledFixture(t, 1)
	f.store.applyOperations(*newExpiringPut("lease", stallTime+300, 0))
	var isPastPresent, isFuturePresent bool
	require.NoError(t, <-f.submitJob(func(view *View) {
		options := wire.Options{Expiry: 600, ExpiryCondition: wire.ExpiryIfLater}
		view.Apply(&wire.Operation{Opcode: wire.OpExpire, Key: []byte("lease"), Options: options})
		view.Apply(newExpiringPut("past", startTime+stallTime, wire.FlagAbsoluteExpiry))
		view.Apply(newExpiringPut("future", startTime+stallTime+1, wire.FlagAbsoluteExpiry))
		isPastPresent = view.GetRecord([]byte("past")).Present
		isFuturePresent = view.GetRecord([]byte("future")).Present
	}))
	require.EqualValues(t, startTime+stallTime+600, f.store.getRecord("lease").ExpiresAt)
	require.False(t, isPastPresent)
	require.True(t, isFuturePresent)
}

func TestIncrementKeepsAPendingTimeToLive(t *testing.T) {
	f := newFixture(t, &memoryStore{})
	require.NoError(t, <-f.submitJob(func(view *View) {
		view.GetRecord([]byte("k"))
		view.Apply(newExpiringPut("k", 800, 0))
		view.Apply(&wire.Operation{Opcode: wire.OpIncrement, Key: []byte("k")})
	}))
	require.EqualValues(t, startTime+800, f.store.getRecord("k").ExpiresAt)
}

func TestObservedExpiryIsStoredByACommitWithinItsBounds(t *testing.T) {
	store := &memoryStore{}
	store.beforeTransaction = func(number int) error {
		store.elapsedTime = int64(number-1) * initialCommitDelay.Milliseconds() / 2
		return nil
	}
	require.NoError(t, <-newFixture(t, store).submitJob(func(view *View) {
		view.Apply(newExpiringPut("k", 800, 0))
		view.GetExpiryOrigin([]byte("k"), true)
	}))
	require.EqualValues(t, startTime+800, store.getRecord("k").ExpiresAt)
}

// readTimestamp returns the time of a job, and the timestamp that it reads from an undeclared key. Before every second
// transaction up to lastNumber, the time advances, and another client stores it in the job's latest key.
func readTimestamp(t *testing.T, lastNumber int, getKey func(now int64) string) (now, stored int64) {
	store := &memoryStore{}
	store.beforeTransaction = func(number int) error {
		if number <= lastNumber && number%2 == 0 {
			store.elapsedTime++
			store.applyOperations(*newPut(getKey(now), strconv.FormatInt(startTime+store.elapsedTime, 10)))
		}
		return nil
	}
	require.NoError(t, <-newFixture(t, store).submitJob(func(view *View) {
		now = view.Time()
		stored, _ = strconv.ParseInt(string(view.GetRecord([]byte(getKey(now))).Value), 10, 64)
	}))
	return now, stored
}

func TestTimeFollowsTheWritesOfUndeclaredKeys(t *testing.T) {
	now, stored := readTimestamp(t, 2, func(int64) string { return "last" })
	require.Equal(t, stored, now)
}

func TestTimeFollowsTheWritesOfKeysComputedFromIt(t *testing.T) {
	var violation error
	if now, stored := readTimestamp(t, 20, func(now int64) string { return strconv.FormatInt(now, 10) }); now < stored {
		violation = errors.New("the time precedes a write that the job has read")
	}
	knownbug.ExpectFailure(t, "script-time-precedes-read", "precedes a write", violation)
}

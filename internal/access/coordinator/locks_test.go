package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// submitUnderLocks locks a, b and unused exclusively, and then submits puts of a and b.
func (s *script) submitUnderLocks() (locks *Reservation, commit *request) {
	lock := newGets("a b unused")
	lock.Lock = &LockRequest{IsExclusive: true}
	require.NoError(s.t, s.submit(lock))
	prepares := s.accept("prepare a: a", "prepare b: b", "prepare unused: unused")
	for _, prepare := range prepares {
		require.True(s.t, prepare.IsExclusive)
		require.Equal(s.t, "a", string(prepare.body.Anchor))
	}
	s.requireValues("a b unused")
	require.Equal(s.t, s.clusterTime, s.outcome.Time)
	s.callbackCount = 0

	write := newPuts("a b")
	write.Reservation = s.outcome.Reservation
	require.NoError(s.t, s.submit(write))
	commit = s.expect("commit a: a b")[0]
	require.Equal(s.t, prepares[0].body.ID, commit.body.ID)
	return write.Reservation, commit
}

func TestCommitReplacesItsExclusiveLocks(t *testing.T) {
	s := newScript(t)
	locks, commit := s.submitUnderLocks()
	commit.succeed()
	s.requireValues("a b")
	locks.Release()
	s.accept("discard unused")
}

func TestPreparesReplaceExclusiveLocksOnOtherGroups(t *testing.T) {
	s := newScript(t)
	locks, commit := s.submitUnderLocks()
	commit.answer(wire.StatusNotOwned, wire.Result{Sequence: 1, Status: wire.StatusNotOwned})
	require.Equal(t, commit.body.ID, s.accept("prepare b: b")[0].body.ID)
	require.Equal(t, commit.body.ID, s.accept("discard unused", "commit a: a")[1].body.ID)
	locks.Release()
	s.accept("finish b")
	s.accept("forget a")
}

func TestCommitWhoseLocksWereAbortedIsNotRepeated(t *testing.T) {
	for _, isDivided := range []bool{false, true} {
		s := newScript(t)
		locks, commit := s.submitUnderLocks()
		expectedDiscards := []string{"discard a", "discard b", "discard unused"}
		if isDivided {
			commit.answer(wire.StatusNotOwned, wire.Result{Sequence: 1, Status: wire.StatusNotOwned})
			s.expect("prepare b: b")[0].answer(wire.StatusAborted)
			s.accept("discard unused")
			expectedDiscards = expectedDiscards[:2]
		} else {
			commit.answer(wire.StatusAborted)
		}
		require.NoError(t, s.err)
		require.Equal(t, wire.StatusConflict, s.outcome.Status)
		locks.Release()
		s.accept(expectedDiscards...)
	}
}

func TestCommitWithoutAnAnswerKeepsItsExclusiveLocks(t *testing.T) {
	s := newScript(t)
	locks, commit := s.submitUnderLocks()
	commit.fail(dispatch.ErrTimeout, true)
	s.requireErrors(dispatch.ErrUnknownOutcome)
	locks.Release()
	s.accept("discard unused")
}

// addLocks locks a exclusively, and then submits the locks of b and c for that reservation.
func (s *script) addLocks() (held *Reservation, prepares []*request) {
	lock := newGets("a")
	lock.Lock = &LockRequest{IsExclusive: true, HoldTime: timing.ResolveDelay}
	require.NoError(s.t, s.submit(lock))
	first := s.accept("prepare a: a")[0]
	require.NotZero(s.t, first.ResolveTime)
	s.requireValues("a")
	s.callbackCount = 0

	added := newGets("b c")
	added.Lock = lock.Lock
	added.Reservation = s.outcome.Reservation
	require.NoError(s.t, s.submit(added))
	prepares = s.expect("prepare b: b", "prepare c: c")
	for _, prepare := range prepares {
		require.True(s.t, prepare.IsExclusive)
		require.False(s.t, prepare.body.HoldsNoLock)
		require.Equal(s.t, first.body.ID, prepare.body.ID)
		require.Equal(s.t, first.ResolveTime, prepare.ResolveTime)
		require.Equal(s.t, "a", string(prepare.body.Anchor))
	}
	return added.Reservation, prepares
}

func TestCommitReplacesAddedLocks(t *testing.T) {
	s := newScript(t)
	_, prepares := s.addLocks()
	prepares[0].succeed()
	prepares[1].succeed()
	s.requireValues("b c")
	s.callbackCount = 0

	write := newPuts("a c")
	write.Reservation = s.outcome.Reservation
	require.NoError(t, s.submit(write))
	require.Equal(t, prepares[0].body.ID, s.accept("commit a: a c")[0].body.ID)
	write.Reservation.Release()
	s.accept("discard b")
}

func TestFailureToAddLocksReleasesOnlyThose(t *testing.T) {
	s := newScript(t)
	held, prepares := s.addLocks()
	prepares[0].succeed()
	prepares[1].answer(wire.StatusConflict)
	s.accept("discard b", "discard c")
	require.NoError(t, s.err)
	require.Equal(t, wire.StatusConflict, s.outcome.Status)
	held.Release()
	s.accept("discard a")
}

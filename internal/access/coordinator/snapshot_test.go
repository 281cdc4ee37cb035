package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestUnchangedKeysAreReadWithoutLocks(t *testing.T) {
	s := newScript(t)
	s.start(newGets("a1 b a2"))
	s.accept("multi_get a1: a1 a2", "multi_get b: b")
	require.Zero(t, s.callbackCount)
	check := s.accept("multi_get a1: a1 a2", "multi_get b: b")[0].listSteps()[1]
	require.Equal(t, wire.Options{Condition: wire.ConditionRevision, ExpectedRevision: 3, ExpectedValue: []byte{}},
		check.Options)
	s.requireValues("a1 b a2")
}

func TestTheGroupWithAnAbsentKeyIsCheckedFirst(t *testing.T) {
	s := newScript(t)
	s.start(newGets("a b? c"))
	s.accept("multi_get a: a", "multi_get b?: b?", "multi_get c: c")
	s.accept("multi_get b?: b?")
	s.accept("multi_get a: a", "multi_get c: c")
	s.requireValues("a - c")
}

func TestAbsentKeysOnTwoGroupsAreLocked(t *testing.T) {
	s := newScript(t)
	s.start(newGets("a? b?"))
	s.accept("multi_get a?: a?", "multi_get b?: b?")
	s.accept("prepare b?: b?")
	require.Empty(t, s.accept("commit a?: a?")[0].body.Participants)
	s.accept("discard b?")
	s.requireValues("- -")
}

// The changed key may be hot, so it is the anchor.
func TestAChangedKeyIsReadAgainUnderLocksOfTheOthers(t *testing.T) {
	s := newScript(t)
	s.start(newGets("a b"))
	s.accept("multi_get a: a", "multi_get b: b")
	checks := s.expect("multi_get a: a", "multi_get b: b")
	checks[0].succeed()
	checks[1].answer(wire.StatusConditionFailed, wire.Result{Sequence: 1})
	s.accept("prepare a: a")
	s.expect("commit b: b")[0].answer(wire.StatusOK, wire.Result{Sequence: 1, Value: []byte("changed")})
	s.accept("discard a")
	s.requireValues("a changed")
}

func TestAReadOnlyTransactionHasNoUnknownOutcome(t *testing.T) {
	s := newScript(t)
	s.start(newGets("a b1 b2"))
	reads := s.expect("multi_get a: a", "multi_get b1: b1 b2")
	reads[0].succeed()
	reads[1].answer(wire.StatusNotOwned, wire.Result{Sequence: 2})
	s.accept("prepare a: a")
	s.expect("commit b1: b1 b2")[0].fail(dispatch.ErrTimeout, true)
	s.accept("discard a")
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrTimeout)
}

func TestAFailedCheckEndsARead(t *testing.T) {
	s := newScript(t)
	s.start(newGets("a b"))
	reads := s.expect("multi_get a: a", "multi_get b: b")
	reads[0].succeed()
	reads[1].answer(wire.StatusConditionFailed, wire.Result{Sequence: 1})
	require.Equal(t, wire.StatusConditionFailed, s.outcome.Status)
	require.Equal(t, 1, s.outcome.FailedIndex)
}

func TestAKeyThatHasExpiredByTheTimeOfAnotherGroupIsReadAgain(t *testing.T) {
	s := newScript(t)
	s.start(newGets("a? b"))
	present := wire.Result{Sequence: 1, Status: wire.StatusOK, Found: true, Revision: 1, ExpiresAt: commitTime}
	earlier := wire.TransactionResult{Time: commitTime - 1, Steps: present.Append(nil)}
	reads := s.expect("multi_get a?: a?", "multi_get b: b")
	reads[0].succeed()
	reads[1].answerWith(wire.StatusOK, earlier)
	s.accept("multi_get a?: a?")

	prepare := s.expect("prepare b: b")[0]
	prepare.callback(0, &wire.Result{Status: wire.StatusOK, ExpiresAt: commitTime, Value: earlier.Append(nil)}, nil)
	commit := s.expect("commit a?: a?")[0]
	require.Equal(t, wire.TimeBounds{Min: commitTime - 1, End: commitTime}, commit.TimeBounds)
	commit.answer(wire.StatusConflict)
	s.accept("discard b")
	s.world.RunFor(maxBackoff)
	s.expect("prepare b: b")[0].answer(wire.StatusOK, wire.Result{Sequence: 1})
	s.accept("commit a?: a?")
	s.accept("discard b")
	s.requireValues("- -")
}

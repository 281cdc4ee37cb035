package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// timeOutCommit returns the resolve that follows a commit without an answer.
func timeOutCommit(s *script) *request {
	s.start(newPuts("a b"))
	s.accept("prepare b: b")
	s.expect("commit a: a")[0].fail(dispatch.ErrTimeout, true)
	s.requireErrors(dispatch.ErrUnknownOutcome, dispatch.ErrTimeout)
	return s.expect("resolve a")[0]
}

func TestALiveCoordinatorEndsTheLocksOfATimedOutCommit(t *testing.T) {
	s := newScript(t)
	timeOutCommit(s).answer(wire.StatusOK)
	require.EqualValues(t, commitTime, s.accept("finish b")[0].body.CommitTime)
	s.accept("forget a")
}

func TestALiveCoordinatorDiscardsTheIntentsOfAPreventedCommit(t *testing.T) {
	s := newScript(t)
	timeOutCommit(s).answerWith(wire.StatusOK, wire.TransactionResult{})
	s.accept("discard b")
}

package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The time follows the last response. While the groups' log times stand still, the participant's may stay below the
// floor of the anchor's group.
func TestAttemptAfterAnAbortStartsAtTheTimeOfTheRefusal(t *testing.T) {
	s := newScript(t)
	s.start(newIdempotentPuts("a b"))
	s.accept("prepare b: b")
	participantTime := s.clusterTime
	s.clusterTime += 1000
	s.expect("commit a: a")[0].answer(wire.StatusAborted)
	discard := s.expect("discard b")[0]
	s.clusterTime = participantTime
	discard.answer(wire.StatusOK)
	s.world.RunFor(maxBackoff)
	require.Equal(t, participantTime+1000, s.accept("prepare b: b")[0].body.ID.StartTime)
	s.accept("commit a: a")
	s.requireValues("a b")
	s.accept("finish b")
	s.accept("forget a")
}

package handoff

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceOfAReplicaSpansItsRefusalsUntilTheyAreOld(t *testing.T) {
	var replica sourceReplica
	for _, startTime := range []time.Duration{time.Second, 2 * time.Second} {
		replica.recordAttempt(startTime)
		replica.recordAnswer(startTime, startTime, errors.New("refused"))
	}
	require.Equal(t, 2*time.Second, replica.getSilence(3*time.Second))
	require.Zero(t, replica.getSilence(time.Minute))

	replica.recordAttempt(time.Minute)
	require.Equal(t, time.Second, replica.getSilence(time.Minute+time.Second))
	replica.recordAnswer(time.Minute, time.Minute+time.Second, nil)
	require.Zero(t, replica.getSilence(time.Minute+2*time.Second))
}

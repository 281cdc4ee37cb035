package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func TestPauseTakesPrecedenceAmongCurrentSkips(t *testing.T) {
	t.Parallel()
	now := time.Unix(1000, 0)
	explanation := documents.Explanation{Decisions: []documents.Decision{
		{Action: "skip", Reason: "paused", Time: now},
		{Action: "skip", Reason: "incomplete_evidence", Time: now},
	}}
	for isPaused, expected := range map[bool]string{true: "paused", false: "incomplete_evidence"} {
		skip, isFound := findCurrentSkip(explanation, isPaused, now)
		require.True(t, isFound)
		require.Equal(t, expected, skip.Reason)
	}
	_, isFound := findCurrentSkip(explanation, true, now.Add(time.Minute))
	require.False(t, isFound)
}

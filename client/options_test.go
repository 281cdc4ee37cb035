package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/option"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestFirstAttemptInTheFutureIsOlderThanAnyRetention(t *testing.T) {
	for lead, isUnknown := range map[time.Duration]bool{-time.Minute: false, time.Second: false, time.Hour: true} {
		var operation wire.Operation
		startTime := time.Now().Add(lead).Round(0)
		options := []Option{WithIdempotencyKey("id"), WithFirstAttempt(startTime)}
		require.NoError(t, applyOptions(&operation, option.Put, options))
		require.Equal(t, startTime.UnixMilli(), operation.FirstAttemptTime)
		age := time.Duration(operation.AttemptAge) * time.Millisecond
		require.Equal(t, isUnknown, age > wire.MaxIdempotencyRetention, "start time in %s", lead)
	}
}

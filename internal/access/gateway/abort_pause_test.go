package gateway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The gateway makes its last check, and then stops for pauseDuration, during which go-redis times out and resends.
func TestPauseAcrossTheClientsTimeoutCausesNoResend(t *testing.T) {
	const pauseDuration = 2 * time.Second
	server, clock := startWithManualClock(t, Config{})
	commands := encodeCommands(slices.Repeat([][]string{{"ping"}}, 10_000)...)
	c, _ := receiveStart(t, server, goRedisHandshake, commands)
	clock.advance(goRedisTimeout - pauseDuration)
	c.abort.checkPipeline()
	var violation error
	if !c.abort.isStarted() {
		violation = errors.New("the pipeline is unfinished when the pause begins")
	}
	clock.advance(pauseDuration)
	c.abort.checkPipeline()
	require.True(t, c.abort.isStarted(), "the first attempt must end after the pause")
	knownbug.ExpectFailure(t, "gateway-pause-causes-resend", "the pipeline is unfinished", violation)
}

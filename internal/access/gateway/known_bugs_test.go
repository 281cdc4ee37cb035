package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestForgottenWatchDelaysNoShutdown(t *testing.T) {
	server, shutDown := startWithoutCluster(t, Config{Timeout: time.Millisecond})
	watching := dial(t, server.Address())
	watching.requireReplies("WATCH seat", notApplied)
	idle := dial(t, server.Address())
	idle.requireReplies("PING", `\+PONG`)
	hasEnded := make(chan struct{})
	go func() {
		shutDown()
		close(hasEnded)
	}()
	idle.requireClosed()
	_ = idle.socket.Close()
	server.drainStart.Add(-int64(time.Hour))

	var violation error
	select {
	case <-hasEnded:
	case <-time.After(10 * retentionTime):
		violation = errors.New("a shutdown that began an hour ago still waits")
		watching.requireReplies("UNWATCH", ok)
		_ = watching.socket.Close()
		select {
		case <-hasEnded:
		case <-time.After(testTimeout):
			require.Fail(t, "the shutdown does not end after UNWATCH")
		}
	}
	knownbug.ExpectFailure(t, "forgotten-watch-blocks-shutdown", "still waits", violation)
}

// A pool reuses the connection without UNWATCH, and the client has not announced its library.
func TestFailedWatchDiscardsNoLaterTransaction(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Millisecond})
	c := dial(t, server.Address())
	c.requireReplies("WATCH seat", notApplied, "MULTI", ok, "PING", queued)
	var violation error
	if reply := c.runCommand("EXEC"); reply != "*1 +PONG" {
		violation = fmt.Errorf("EXEC returned %s", reply)
	}
	knownbug.ExpectFailure(t, "clients-failed-watch-fails-next-exec", "EXEC returned *-1", violation)
}

// The pipeline has begun at once after a reply. Its pause ends just as the gateway releases the next one.
func TestShutdownCutsNoPipelineThatResumesAtAReply(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := newConnection(server, nil, nil, 0)
	c.hasPipelineWrite = true
	var violation error
	for range maxPromptInputCount {
		c.drain.isPaused = true
		c.drain.releaseTime = server.platform.Monotonic() + time.Hour
		if c.drain.recordInput() {
			violation = errors.New("the shutdown cuts the pipeline")
		}
	}
	knownbug.ExpectFailure(t, "clients-sigterm-short-delay-applies-twice", "cuts the pipeline", violation)
}

// Two gaps that exceed the pause can cut a pipeline with a write, so Config.Timeout must not shorten the pause.
func TestShortTimeoutKeepsTheShutdownPause(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 10 * time.Millisecond})
	var violation error
	if server.getPipelinePause() < lineFeedDelay {
		violation = errors.New("a gap below lineFeedDelay counts as a pause")
	}
	knownbug.ExpectFailure(t, "clients-sigterm-short-delay-applies-twice", "counts as a pause", violation)
}

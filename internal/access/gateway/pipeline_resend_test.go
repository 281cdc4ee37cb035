package gateway

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// go-redis 8 sends no handshake, and resends a pipeline that has no replies after 3 s.
func TestPipelineOfGoRedis8ExpiresBeforeItsResend(t *testing.T) {
	checkExpiry := func(firstCommand string) error {
		server, _ := startWithoutCluster(t, Config{
			Timeout: DefaultTimeout, platform: &tickingPlatform{Platform: platform.New()},
		})
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, firstCommand+"\r\nping\r\n")
		if c.backlog.getMaxDeadline() >= c.arrivals.backlogStart+3*time.Second {
			return errors.New("the pipeline still runs when the client resends it")
		}
		return nil
	}
	require.NoError(t, checkExpiry("hello 3"))
	knownbug.ExpectFailure(t, "old-go-redis-resends-long-pipeline", "still runs", checkExpiry("ping"))
}

// The gateway has been paused since the signal, and the rest of the pipeline waits in the socket.
func TestShutdownOfAPausedGatewayCutsNoPipeline(t *testing.T) {
	checkShutdown := func(library string) error {
		server, _ := startWithoutCluster(t, Config{
			Timeout: DefaultTimeout, platform: &tickingPlatform{Platform: platform.New()},
		})
		c, _ := newUnservedConnection(t, server)
		if library != "" {
			setClientInfo(c, []byte("lib-name"), []byte(library))
		}
		c.hasPipelineWrite = true
		c.input.overflow = []byte("INCR")
		require.True(t, c.input.readInput())
		server.drainStart.Store(int64(server.platform.Monotonic() - drainReadTimeout))
		server.draining.Store(true)
		c.rawSocket.readTime -= drainReadTimeout
		c.socket = bufferedSocket{c.socket, strings.NewReader(" a\r\n")}
		if c.drain.isDrained() {
			return errors.New("the shutdown cuts the pipeline")
		}
		return nil
	}
	require.NoError(t, checkShutdown("redis-py"))
	knownbug.ExpectFailure(t, "sigterm-read-limit-counts-gateway-time", "cuts the pipeline", checkShutdown(""))
}

// redis-py still encodes its pipeline. After a close, it sends that to the next gateway without loading the script.
func TestLateShutdownSeparatesNoPipelineFromItsScript(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{platform: &tickingPlatform{Platform: platform.New()}})
	c, _ := newUnservedConnection(t, server)
	server.draining.Store(true)
	server.drainStart.Add(-int64(maxPipelinePause))
	runInput(t, c, "CLIENT SETINFO LIB-NAME redis-py\r\nSCRIPT EXISTS a\r\n")
	require.False(t, c.drain.isDrained())
	c.rawSocket.readTime -= lineFeedDelay
	var violation error
	if c.drain.isDrained() {
		violation = errors.New("the shutdown closes between SCRIPT EXISTS and its pipeline")
	}
	knownbug.ExpectFailure(t, "sigterm-redis-py-script-transaction", "closes between SCRIPT EXISTS", violation)
}

package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The commands arrive separately, and no byte is withheld within MULTI.
func TestShutdownWithholdsNothingFromASlowTransactionOfGoRedis(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, _ := newUnservedConnection(t, server)
	setClientInfo(c, []byte("lib-name"), []byte("go-redis(,go1.26)"))
	server.draining.Store(true)
	for _, command := range []string{"MULTI", "PING", "EXEC"} {
		c.arrivals.backlogStart -= maxPipelineTime / 2
		c.input.overflow = []byte(command + "\r\n")
		require.True(t, c.readInput())
		c.runCommands()
		c.finishBatches()
		c.checkBacklog()
		c.writeOutput()
	}
	var violation error
	if c.output.isLineFeedWithheld {
		violation = errors.New("the last byte is withheld beyond the timeout of go-redis")
	}
	knownbug.ExpectFailure(t, "sigterm-delays-slow-transaction", "the last byte is withheld", violation)
}

// go-redis before 9.22 resends after 3 s, and the refusal of a long backlog can take a second.
func TestPipelineOfOldGoRedisExpiresBeforeItsResend(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"": DefaultTimeout, "go-redis": 2900 * time.Millisecond} {
		server, _ := startWithoutCluster(t, Config{Timeout: timeout})
		c, _ := newUnservedConnection(t, server)
		if name != "" {
			setClientInfo(c, []byte("lib-name"), []byte(name))
			setClientInfo(c, []byte("lib-ver"), []byte("9.21.0"))
		}
		var violation error
		if c.getMaxDeadline() > c.arrivals.backlogStart+legacyMaxPipelineTime {
			violation = errors.New("the pipeline expires too late")
		}
		knownbug.ExpectFailure(t, "old-go-redis-resends-long-pipeline", "expires too late", violation)
	}
}

// The pipeline has begun after the shutdown, and is too young for errorShutdown.
func TestNewCommandOfGoRedisKeepsItsTimeoutDuringAShutdown(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	c, _ := newUnservedConnection(t, server)
	setClientInfo(c, []byte("lib-name"), []byte("go-redis(,go1.26)"))
	now := server.platform.Monotonic()
	server.drainStart.Store(int64(now - drainRunTimeout))
	server.draining.Store(true)
	c.arrivals.restart(now-2*time.Second, now)
	c.output.isLineFeedWithheld = true
	c.restartArrivals(now, now)
	require.Equal(t, now+DefaultTimeout, c.getMaxDeadline())
}

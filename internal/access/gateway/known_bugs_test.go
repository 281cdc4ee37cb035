package gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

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

// No scan visits an unserved connection, as on a gateway whose scan waits for the CPU.
func TestResendBeforeAScanIsRefused(t *testing.T) {
	clock := &manualClock{Platform: platform.New()}
	clock.now.Store(int64(time.Hour))
	server, _ := startWithoutCluster(t, Config{platform: clock})
	startAttempt := func() *connection {
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, strings.Repeat("PING\r\n", minPrefixSize))
		c.resend.recordWrite()
		return c
	}
	first := startAttempt()
	clock.now.Add(int64(3 * time.Second))
	first.writer.isBroken = true
	first.resend.recordEnd()
	var violation error
	if !startAttempt().resend.isRefusing() {
		violation = errors.New("the resend runs")
	}
	knownbug.ExpectFailure(t, "resend-before-scan", "the resend runs", violation)
}

package gateway

import (
	"fmt"
	"testing"
	"time"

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

//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A gateway of cluster version 4 whose lease has ended reports version 0 to its combiner.
func TestFeedHasEachWriteOfAGatewayThatHasYetToLearnTheVersion(t *testing.T) {
	t.Parallel()
	const scriptCount = 8
	c, _ := startContendedCluster(t, 0)
	c.operator.createFeed(wire.MaxFeedRetention)
	reader := c.newFeedClient(transport.RoleRead, "").startAtPresent()
	k := c.newScriptClient()
	k.combiner.GetClusterVersion = func() uint32 { return 0 }
	keys := []string{formatKey(0) + "/counter", formatKey(0) + "/hold"}
	for index := range scriptCount {
		job := newScriptJob(holdScript, keys, fmt.Sprint(index)) // It runs in the gateway.
		job.done = func(*scriptJob) { require.NoError(t, job.err) }
		k.submitJobs(time.Minute, job)
	}
	c.waitUntil("the scripts", func() bool { return len(k.jobs) == 0 })
	end := c.newFeedClient(transport.RoleRead, "").takeSnapshot(feedSpan).Cursor
	reader.stream.Advance(end.Stamp)
	c.waitUntil("the last event", func() bool { return reader.cursor.Stamp >= end.Stamp || reader.err != nil })
	require.NoError(t, reader.err)
	eventCount := 0
	for _, event := range reader.events {
		if string(event.Key) == keys[0] {
			eventCount++
		}
	}
	require.Equal(t, scriptCount, eventCount)
}

//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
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
	require.Equal(t, scriptCount, c.countKeyEvents(reader, keys[0]))
}

// countKeyEvents returns the number of events of key that reader gets up to the present.
func (c *cluster) countKeyEvents(reader *feedReader, key string) (eventCount int) {
	end := c.newFeedClient(transport.RoleRead, "").takeSnapshot(feedSpan).Cursor
	reader.stream.Advance(end.Stamp)
	c.waitUntil("the last event", func() bool { return reader.cursor.Stamp >= end.Stamp || reader.err != nil })
	require.NoError(c.t, reader.err)
	for _, event := range reader.events {
		if string(event.Key) == key {
			eventCount++
		}
	}
	return eventCount
}

// The gateways and the group are cut off from the catalog at the step, so the leader evaluates scripts at version 4.
func TestFeedHasEachWriteOfALeaderThatHasYetToLearnTheVersion(t *testing.T) {
	t.Parallel()
	const scriptCount = 64
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1, maxClusterVersion: version.Cluster4})
	c.operator.createFeed(wire.MaxFeedRetention)
	gateways := []*scriptClient{c.newScriptClient(), c.newScriptClient()}
	for _, k := range gateways {
		c.waitUntil("the gateway's routes", k.engine.LoadRoutes)
		c.disconnect([]string{k.name}, c.endpoints)
		k.combiner.GetClusterVersion = func() uint32 { return 0 } // Its lease has ended.
	}
	c.maxClusterVersion = 0
	forEach(c.machines, (*machine).kill)
	forEach(c.machines, (*machine).start)
	c.waitUntil("the step", func() bool {
		view := c.findView()
		return view != nil && view.Settings().GetClusterVersion() == version.Cluster5
	})
	c.disconnect(getNames(c.groups[sourceGroup]), c.endpoints)

	reader := c.newFeedClient(transport.RoleRead, "").startAtPresent()
	keys := []string{formatKey(0) + "/counter", formatKey(0) + "/log"}
	for index := range scriptCount {
		job := newScriptJob(logScript, keys, fmt.Sprint(index))
		job.done = func(*scriptJob) { require.NoError(t, job.err) }
		gateways[index%2].submitJobs(time.Minute, job)
	}
	c.waitUntil("the scripts", func() bool { return len(gateways[0].jobs)+len(gateways[1].jobs) == 0 })
	require.Greater(t, gateways[0].countLeaderJobs()+gateways[1].countLeaderJobs(), scriptCount/4)
	require.Equal(t, scriptCount, c.countKeyEvents(reader, keys[0]))
}

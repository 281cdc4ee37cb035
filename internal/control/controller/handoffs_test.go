package controller

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// blockGroups keeps the nodes of group source from reaching those of group target.
func (c *testCluster) blockGroups(source, target string) {
	for _, sourceZone := range "abc" {
		for _, targetZone := range "abc" {
			c.SetBlocked("n"+source+string(sourceZone), "n"+target+string(targetZone), true)
		}
	}
}

func TestStalledHandoffIsCancelledWhileItsTargetReceivesOtherRoutes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	c.split(3, "y")
	c.waitUntilHealthy()
	c.blockGroups("2", "3")
	version := c.split(2, "z")
	keys := formatKeys(int(planning.StallTimeout/time.Second) + 2)
	for index := range keys {
		c.split(2, keys[len(keys)-1-index])
		c.RunFor(time.Second)
	}
	require.Len(t, mustCall(c, api.GetChangeProgress, &pb.GetChangeProgressRequest{Version: version}).Cancelled, 1)
}

func TestChangeProgressOutlastsTheHistoryRetention(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{false, true} {
		c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true, HistoryRetentionMs: 1000})
		c.blockGroups("2", "1")
		request := &pb.GetChangeProgressRequest{Version: c.split(2, "m")}
		progress := mustCall(c, api.GetChangeProgress, request)
		for pollCount := 0; progress.PendingCount > 0; pollCount++ {
			require.Less(t, pollCount, 100)
			if pollCount == 20 && !isCancelled {
				c.Heal()
			}
			c.RunFor(200 * time.Millisecond)
			request.KnownVersion = progress.CatalogVersion
			progress = mustCall(c, api.GetChangeProgress, request)
		}
		require.Equal(t, isCancelled, len(progress.Cancelled) == 1)
		require.EqualValues(t, 1, progress.HandoffCount)
	}
}

// newWriter returns a function that stores the largest value under a key.
func (c *testCluster) newWriter() func(key string) error {
	process := c.NewProcess("client", transport.RoleWrite)
	client := dispatch.New(dispatch.Config{Platform: process, Network: process, Endpoints: catalogNames})
	return func(key string) (putErr error) {
		isDone := false
		put := &wire.Operation{Opcode: wire.OpPut, Key: []byte(key), Value: make([]byte, wire.MaxValueSize)}
		require.NoError(c.t, client.Submit(put, process.Monotonic()+5*time.Second, func(_ uint64, _ *wire.Result, err error) {
			putErr = err
			isDone = true
		}, 0))
		require.True(c.t, c.RunUntil(func() bool { return isDone }, waitTimeout))
		return putErr
	}
}

// setFreeDiskBytes gives each node of group a disk of 600 MiB, whose base reserve is 60 MiB.
func (c *testCluster) setFreeDiskBytes(group string, size uint64) {
	for _, zone := range "abc" {
		c.processes["n"+group+string(zone)].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: size, TotalBytes: 600 << 20})
	}
}

// interruptImport moves the keys from start on to group 2, and cuts that group off from group 1 during their import.
func (c *testCluster) interruptImport(start string) {
	setExportsStalled := func(isStalled bool) {
		for _, zone := range "abc" {
			if source := c.processes["n1"+string(zone)]; source != nil {
				source.SetStalled("export", isStalled)
			}
		}
	}
	setExportsStalled(true)
	c.split(2, start)
	c.RunFor(100 * time.Millisecond)
	c.blockGroups("1", "2")
	setExportsStalled(false)
}

func TestTargetRefusesWritesThatWouldTakeTheSpaceOfAnImport(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	put := c.newWriter()
	for _, key := range formatKeys(10) {
		require.NoError(t, put("m"+key))
	}
	c.setFreeDiskBytes("2", 100<<20)
	c.RunFor(15 * time.Second)
	c.interruptImport("m")
	require.NoError(t, put("y"))
	c.setFreeDiskBytes("2", 65<<20)
	c.RunFor(15 * time.Second)
	require.ErrorContains(t, put("z"), "disk")
	c.Heal()
	c.RunFor(40 * time.Second)
	require.NoError(t, put("z"))
}

func TestDrainPassesOverATargetOnWhichItsRouteDoesNotFit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	c.split(3, "w", "x", "y", "z") // Group 2 is the emptier target.
	put := c.newWriter()
	for _, key := range []string{"a", "b", "c"} {
		require.NoError(t, put(key))
	}
	c.setFreeDiskBytes("2", 62<<20)
	c.RunFor(15 * time.Second)
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 1})
	status := c.waitForStatus(func(status documents.Status) bool { return len(status.Groups) == 2 })
	require.Zero(t, status.Groups[0].RouteCount)
	var cancellations []string
	for _, decision := range mustCall(c, api.ListDecisions, &pb.ListDecisionsRequest{}).Decisions {
		if decision.Action == catalog.ActionCancel {
			cancellations = append(cancellations, decision.Detail)
		}
	}
	require.Equal(t, []string{
		"the route stays on its source: it does not fit on the target's disk, or the source had a forced recovery",
	}, cancellations)
}

func TestDrainAvoidsTheTargetOfACancelledHandoff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	c.split(3, formatKeys(5)...)
	c.waitUntilHealthy()
	c.blockGroups("2", "1")
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 1})
	c.RunFor(2 * planning.StallTimeout)
	_, isListed := c.getStatus().FindGroup(1)
	require.False(t, isListed, "the drain has not ended")
}

func TestPieceOfAnImportingRouteCountsTheBytesAtItsOrigin(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	put := c.newWriter()
	for _, key := range formatKeys(20) {
		require.NoError(t, put("m"+key))
	}
	c.setFreeDiskBytes("3", 84<<20) // It offers 12 MiB.
	c.RunFor(15 * time.Second)
	c.split(2, "l")
	c.RunFor(50 * time.Millisecond)
	c.setFreeDiskBytes("2", 30<<20) // The sweep pauses at the next measurement.
	c.RunFor(3 * time.Second)
	request := &pb.GetChangeProgressRequest{Version: c.split(3, "m")}
	require.NotZero(t, request.Version)
	c.RunFor(3 * time.Second)
	require.Len(t, mustCall(c, api.GetChangeProgress, request).Cancelled, 1)
}

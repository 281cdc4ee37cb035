package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestGroupAppliesMoreMissedRoutesThanFitInALogEntry(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const commandCount, cutsPerCommand = 9, replication.MaxProposalSize / wire.MaxKeySize / 16
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	// The harness's limits would write a checkpoint of the catalog for each command.
	c.configure = func(config *serverconfig.Config) { config.LogLimits = replication.Limits{} }
	c.restart(catalogNames...)
	c.waitUntilHealthy()
	c.split(2, "z")
	c.waitUntilHealthy()
	knownVersion := c.getStatus().Catalog.Version
	members := []string{"n1a", "n1b", "n1c"}
	c.kill(members...)
	for command := range commandCount {
		var cuts []string
		for index := range cutsPerCommand {
			cuts = append(cuts, fmt.Sprintf("%d%03d%0*d", command, index, wire.MaxKeySize-4, 0))
		}
		c.split(0, cuts...)
	}
	c.start(members...)

	// The leaders of the group and of the catalog fail between two steps.
	catalogLeader := c.getLeader(keyspace.CatalogGroup)
	var report *pb.GroupReport
	require.True(t, c.RunUntil(func() bool {
		report = c.processes[catalogLeader].controller.leader.groups.getRecentReport(1)
		return report.GetRouteVersion() > knownVersion
	}, waitTimeout), "the group has applied none of the missed routes")
	require.Less(t, report.RouteVersion, knownVersion+commandCount)
	c.restart(append(members, catalogLeader)...)
	c.waitUntilHealthy()

	version := c.split(1, "zz")
	c.waitUntilHealthy()
	require.Empty(t, mustCall(c, api.GetChangeProgress, &pb.GetChangeProgressRequest{Version: version}).Cancelled)
}

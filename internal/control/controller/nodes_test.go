package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestGroupIsShortOfDiskOnlyIfStatusWarns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{})
	monitor := newLeader(c.processes[c.getLeader(keyspace.CatalogGroup)].controller, 1).nodes
	group := &pb.GroupRecord{Id: 1, Members: []*pb.Member{{Name: "replica"}}}
	for _, disk := range []struct {
		freeGiB, totalGiB uint64
		expectsShort      bool
	}{{8, 252, false}, {4, 252, false}, {3, 252, true}, {3, 20, false}, {1, 20, true}} {
		node := documents.Node{DiskFreeBytes: disk.freeGiB << 30, DiskTotalBytes: disk.totalGiB << 30}
		monitor.states["replica"] = nodeState{
			heartbeat: &pb.RegisterNodeRequest{DiskFreeBytes: node.DiskFreeBytes, DiskTotalBytes: node.DiskTotalBytes},
		}
		_, isShort := monitor.checkHealth(group)
		require.Equal(t, disk.expectsShort, isShort, "%+v", disk)
		require.True(t, !isShort || node.IsDiskLow(), "%+v", disk)
	}
}

func TestGroupWhoseLeaderIsListedAsDownIsADegradedTarget(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{})
	name := c.getLeader(1)
	checkDegraded := func() bool {
		l := newLeader(c.processes[c.getLeader(keyspace.CatalogGroup)].controller, 1)
		record := l.view.GetGroup(1)
		report := &pb.GroupReport{}
		for _, member := range record.Members {
			report.Replicas = append(report.Replicas, &pb.ReplicaReport{ReplicaId: member.ReplicaId, Reachable: true})
			if member.Name == name {
				report.LeaderReplicaId = member.ReplicaId
			}
		}
		*l.groups.getGroup(1) = groupState{report: report, reportedAt: l.now()}
		isDegraded, _ := l.handoffs.checkTargetHealth(record)
		return isDegraded
	}
	require.False(t, checkDegraded())
	c.kill(name)
	c.waitForStatus(func(documents.Status) bool {
		return newLeader(c.processes[c.getLeader(keyspace.CatalogGroup)].controller, 1).view.GetNode(name).DownSinceMs != 0
	})
	require.True(t, checkDegraded(), "the leader still reports that all replicas are healthy")
}

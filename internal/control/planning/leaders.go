package planning

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// LeaderLocation is where a group is led, and where it could be.
type LeaderLocation struct {
	Group  keyspace.GroupID
	Leader *pb.NodeRecord
	// Alternatives holds the followers that may take over now.
	Alternatives []*pb.NodeRecord
}

// SelectLeaderTransfer returns the transfer that best evens out the leaders per host, and then per zone,
// or a nil node. Each transfer lowers the sum of the hosts' squared counts, or keeps it and lowers that
// of the zones, so a sequence of them ends.
func SelectLeaderTransfer(locations []LeaderLocation) (group keyspace.GroupID, target *pb.NodeRecord) {
	hostCounts := map[string]int{}
	zoneCounts := map[string]int{}
	for _, location := range locations {
		hostCounts[location.Leader.Host]++
		zoneCounts[location.Leader.Zone]++
	}
	// A transfer across a gap of 1 only swaps two counts.
	bestGaps := []int{1, 1}
	for _, location := range locations {
		for _, node := range location.Alternatives {
			gaps := []int{
				hostCounts[location.Leader.Host] - hostCounts[node.Host],
				zoneCounts[location.Leader.Zone] - zoneCounts[node.Zone],
			}
			if slices.Compare(gaps, bestGaps) > 0 {
				group = location.Group
				target = node
				bestGaps = gaps
			}
		}
	}
	return group, target
}

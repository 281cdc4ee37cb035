package planning

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestLeadersOnSeparateHostsSpreadOverZones(t *testing.T) {
	locations := make([]LeaderLocation, 6)
	for index := range locations {
		var nodes []*pb.NodeRecord
		for _, zone := range []string{"a", "b", "c"} {
			nodes = append(nodes, &pb.NodeRecord{Host: fmt.Sprint(zone, index), Zone: zone})
		}
		locations[index] = LeaderLocation{Group: keyspace.GroupID(index), Leader: nodes[0], Alternatives: nodes}
	}
	for range 4 {
		group, target := SelectLeaderTransfer(locations)
		locations[group].Leader = target
	}
	_, target := SelectLeaderTransfer(locations)
	require.Nil(t, target)
	counts := map[string]int{}
	for _, location := range locations {
		counts[location.Leader.Zone]++
	}
	require.Equal(t, map[string]int{"a": 2, "b": 2, "c": 2}, counts)
}

package controller

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// One group was forced from the replaced replica 8, and another has since taken its node for a spare.
func TestNodeThatTwoGroupsListKeepsItsReplica(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		reportedID uint64
		isLearner  bool
		expectedID uint64
	}{
		{reportedID: 8, isLearner: true, expectedID: 8},
		{reportedID: 8, isLearner: false, expectedID: 8},
		{reportedID: 16, isLearner: true, expectedID: 16},
		{reportedID: 0, isLearner: true, expectedID: 8},
	} {
		inventories := []*pb.GroupInventory{
			{Members: []*pb.Member{{Name: "node", ReplicaId: 16, Learner: test.isLearner}}},
			{Members: []*pb.Member{{Name: "node", ReplicaId: 8}}},
		}
		for range 2 {
			selected := selectMemberOfEachNode(inventories, func(string) uint64 { return test.reportedID })
			require.Equal(t, test.expectedID, selected["node"].ReplicaId, "%+v", test)
			slices.Reverse(inventories)
		}
	}
}

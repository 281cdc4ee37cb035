//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The forced catalog has lost the removal of a drained group, of which only one node had erased its replica.
func TestErasedMemberRejoinsAGroupWhoseRemovalTheCatalogHasLost(t *testing.T) {
	c, client := startWithValue(t, "free")
	erased := c.getFollowers(targetGroup)[0]
	c.loseLogEntries(keyspace.CatalogGroup, func() {
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			isPeer := c.isMember(frame.From, targetGroup) && frame.From != erased.name
			return simworld.Fate{Drop: isPeer && matchCall(api.RegisterNode.Name)(c, frame)}
		}
		invoke(c, c.operator.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(targetGroup)})
		c.waitUntil("the erasure", func() bool { return erased.getOwnership() == nil })
	})
	c.endFaults()
	c.recoverCluster()
	client.requireValue(movedKey, "free")
	require.True(t, c.world.RunUntil(erased.isReady, time.Minute), "the member has no replica")
	c.waitUntil("three voters", func() bool {
		members := erased.server.(*node.Node).GetLogStatus().Members
		listed := c.findView().GetGroup(targetGroup).GetMembers()
		return len(members) == 3 && !slices.ContainsFunc(listed, (*pb.Member).GetLearner)
	})
}

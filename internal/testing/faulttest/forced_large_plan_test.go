//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The source's old log has one span, whose keys now alternate between two other groups. The inventories take several
// pages, its Install several entries, and the discard several commands.
func TestRecoveryOfACopyWithManyOwners(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const cutCount = 600
	formatBound := func(index int) string { return fmt.Sprintf("k%0*d", wire.MaxKeySize-1, index) }
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	client := c.newClient()
	c.loseLogEntries(sourceGroup, func() {
		var cuts []*pb.RouteCut
		for index := range cutCount {
			cuts = append(cuts, newCut(formatBound(index), targetGroup+keyspace.GroupID(index%2)))
		}
		c.operator.finishChange(newSplit(cuts...))
		client.execute(newPut(formatBound(cutCount-2), "sold"))
	})
	c.runFor(5 * time.Second)

	// The source restarts between two entries of its Install.
	installCount := 0
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if matchCall(api.InstallPlan.Name)(c, frame) && c.isMember(frame.To, sourceGroup) {
			installCount++
			return simworld.Fate{Drop: installCount > 1}
		}
		return simworld.Fate{}
	}
	request := c.newRecoveryRequest()
	c.pollUntil(func() string {
		if response := c.requestRecovery(request); installCount < 2 {
			return response.String()
		}
		return ""
	})
	require.True(t, c.waitForLeader(sourceGroup).getOwnership().IsSealed())
	forEach(c.groups[sourceGroup], (*machine).powerOff)
	c.endFaults()
	require.EqualValues(t, cutCount, c.runRecovery(request).GetOldCopyCount())

	c.loseLogEntries(keyspace.CatalogGroup, func() {})
	response := c.recoverCluster()
	require.Empty(t, response.GetLossySpans())
	require.EqualValues(t, cutCount, response.GetOldCopyCount())
	c.discardOldCopies()
	client.requireValue(formatBound(cutCount-2), "sold")
}

//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The forced catalog lists the erased group as the owner of a route.
func TestBackupSucceedsAfterAForcedCatalogHasLostADrain(t *testing.T) {
	c, writer := startWithValue(t, "value")
	writer.execute(newPut("a", "value"))
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	survivor := c.getFollowers(keyspace.CatalogGroup)[0]
	c.runFor(time.Second)
	survivor.kill()
	invoke(c, c.operator.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(targetGroup)})
	for _, m := range c.groups[targetGroup] {
		c.waitUntil("the erasure of "+m.name, func() bool { return m.getOwnership() == nil })
	}
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	survivor.start()
	c.runFor(4 * time.Second)
	survivor.forceLog()
	request := c.newRecoveryRequest()
	request.LostGroups = []uint32{uint32(targetGroup)}
	require.Empty(t, c.runRecovery(request).GetLossySpans())
	require.Equal(t, map[string]string{"a": "value", movedKey: "value"}, c.waitForBackup(c.startBackup(nil)).values)
}

//go:build !race

package faulttest

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (o *operator) listTransfers() []documents.Transfer {
	var status documents.Status
	document := invoke(o.cluster, o.catalog, api.GetStatus, &pb.AdminQuery{})
	require.NoError(o.cluster.t, json.Unmarshal(document.GetJson(), &status))
	return status.Transfers
}

func TestStatusPredictsTheEndOfATransfer(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize, linkRate = 200, 64 << 10, 1 << 20
	starts := map[documents.TransferKind]func(c *cluster) (expected documents.Transfer){
		documents.TransferRebuild: func(c *cluster) documents.Transfer {
			follower := c.getFollowers(sourceGroup)[0]
			follower.replaceDisk(vfs.NewCrashableMem())
			follower.start()
			return documents.Transfer{Group: sourceGroup, Node: follower.name}
		},
		documents.TransferDrain: func(c *cluster) documents.Transfer {
			invoke(c, c.operator.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(sourceGroup)})
			return documents.Transfer{Group: sourceGroup}
		},
		documents.TransferRebalance: func(c *cluster) documents.Transfer {
			c.operator.commitChange(newMove("", targetGroup))
			return documents.Transfer{}
		},
	}
	for kind, start := range starts {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1, logLimits: tinyLogLimits})
			c.loadBulkData(keyCount, valueSize)
			c.runFor(15 * time.Second)
			require.Empty(t, c.operator.listTransfers())
			c.limitNodeLinks(linkRate, 0)
			expected := start(c)

			var transfer documents.Transfer
			var predictedEnd, actualEnd time.Duration
			for deadline := c.world.Now() + 2*waitTimeout; c.world.Now() < deadline; c.runFor(500 * time.Millisecond) {
				transfers := c.operator.listTransfers()
				if len(transfers) > 0 && transfers[0].RemainingBytes > 0 && predictedEnd != 0 {
					continue
				} else if predictedEnd != 0 {
					actualEnd = c.world.Now()
					break
				}
				if len(transfers) > 0 && transfers[0].RemainingSeconds != nil &&
					transfers[0].RemainingBytes < keyCount*valueSize*2/3 {
					transfer = transfers[0]
					predictedEnd = c.world.Now() + time.Duration(*transfer.RemainingSeconds*float64(time.Second))
				}
			}
			require.Equal(t, kind, transfer.Kind)
			require.Equal(t, expected.Group, transfer.Group)
			require.Equal(t, expected.Node, transfer.Node)
			require.Greater(t, transfer.RemainingBytes, uint64(keyCount*valueSize/2))
			require.InDelta(t, actualEnd.Seconds(), predictedEnd.Seconds(), 0.4**transfer.RemainingSeconds)
			c.verify()
		})
	}
}

//go:build !race

package controller

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// lostHistory makes random changes that a forced catalog then lacks. It stops at a random moment of the last one.
type lostHistory struct {
	*testCluster
	random     *rand.Rand
	spareCount int
}

func (h *lostHistory) startSpare(zone string) (name string) {
	h.spareCount++
	name = fmt.Sprint("spare", h.spareCount, zone)
	h.start(name)
	return name
}

// makeChange ignores refusals, which earlier changes may cause.
func (h *lostHistory) makeChange() {
	groups := h.getStatus().Groups
	group := groups[h.random.IntN(len(groups))]
	switch h.random.IntN(4) {
	case 0:
		replica := group.Replicas[h.random.IntN(len(group.Replicas))]
		spare := h.startSpare(replica.Zone)
		h.RunFor(time.Second)
		_, _ = callGroup(h.testCluster, h.catalog, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: replica.Name, Spare: spare})
	case 1:
		for _, zone := range []string{"a", "b", "c"} {
			h.startSpare(zone)
		}
		h.RunFor(time.Second)
		_, _ = callGroup(h.testCluster, h.catalog, api.AddGroups, &pb.AddGroupsRequest{Count: 1})
	case 2:
		_, _ = callGroup(h.testCluster, h.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(group.ID)})
	default:
		cut := &pb.RouteCut{Key: []byte{'a' + byte(h.random.IntN(26))}, Group: uint32(group.ID)}
		split := &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: []*pb.RouteCut{cut}}}
		_, _ = callGroup(h.testCluster, h.catalog, api.ChangeManually, &pb.ManualChangeRequest{Action: split})
	}
	h.RunFor(time.Duration(h.random.Int64N(int64(time.Millisecond << h.random.IntN(14)))))
}

func TestForcedCatalogLosesNoKeyAfterRandomChanges(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for historySeed := range uint64(suite.Select(5, 100)) {
		t.Run(fmt.Sprint(historySeed), func(t *testing.T) {
			c := newCluster(t, 2, pausedSettings)
			h := &lostHistory{testCluster: c, random: rand.New(rand.NewPCG(*seed, historySeed))}
			put := c.newWriter()
			keys := []string{"a", "g", "n", "t", "z"}
			for _, key := range keys {
				require.NoError(t, put(key))
			}
			for range h.random.IntN(3) {
				h.makeChange()
			}
			c.kill("catalog-a")
			for range 1 + h.random.IntN(6) {
				h.makeChange()
			}
			lastStatus := c.getStatus()
			c.kill("catalog-b", "catalog-c")
			c.start("catalog-a")
			c.forceLog("catalog-a")

			request := &pb.RecoverClusterRequest{}
			if response := c.requestRecovery(request); !response.IsDone {
				for _, id := range response.AwaitedGroups { // Only a drained or half-created group may lack a leader.
					group, isListed := lastStatus.FindGroup(keyspace.GroupID(id))
					require.True(t, !isListed || group.State == documents.GroupCreating, "%v", response)
				}
				c.recoverCluster(&pb.RecoverClusterRequest{LostGroups: response.AwaitedGroups})
			}
			c.start("catalog-b", "catalog-c")
			status := c.waitUntilHealthy()
			require.Empty(t, status.OldCopyGroups)
			for _, group := range status.Groups {
				require.Len(t, group.Replicas, catalog.GroupSize)
			}
			for _, key := range keys {
				require.True(t, c.hasKey(key), key)
			}
		})
	}
}

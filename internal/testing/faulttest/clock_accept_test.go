//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The target group is down for as long as the cluster time is ahead.
func TestRestartDoesNotUndoAnAcceptedStepBack(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*cluster, []*machine, time.Duration){
		"of the machines": (*cluster).rebootUnderClockOffset,
		"of the processes": func(c *cluster, machines []*machine, offset time.Duration) {
			c.runFor(timing.AnchorUpdateDelay) // The command waits for that long.
			c.restartUnderClockOffset(machines, offset)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithHoldsAndAnchors(t)
			forEach(c.groups[targetGroup], (*machine).kill)
			c.setClockOffsets(c.machines, day)
			c.runFor(time.Second)
			c.operator.acceptClock()
			c.runFor(25 * time.Second) // The catalog records the time.
			c.setClockOffsets(c.machines, 0)
			c.runFor(time.Second)
			invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{AllowLaggingGroups: true})
			restart(c, c.machines, 0)
			c.waitUntilSettled()
			require.True(t, client.isFound(heldKeys[1]))
		})
	}
}

func TestForcedCatalogWaitsForClockAccept(t *testing.T) {
	c, client := startWithHoldsAndAnchors(t)
	survivor := c.groups[keyspace.CatalogGroup][0]
	forEach(c.machines, (*machine).kill)
	c.rebootUnderClockOffset(slices.Concat([]*machine{survivor}, c.machines[len(c.endpoints):]), day)
	c.runFor(4 * time.Second)
	survivor.forceLog()
	c.requireWaitForClockAccept()
	c.operator.acceptClock()
	c.waitForLeader(keyspace.CatalogGroup)
	c.recoverCluster()
	require.False(t, client.isFound(heldKeys[0]))
}

func TestForcedGroupDoesNotConfirmFastClocks(t *testing.T) {
	c, _ := startWithHoldsAndAnchors(t)
	survivor := c.groups[sourceGroup][0]
	forEach(c.machines, (*machine).kill)
	c.rebootUnderClockOffset(slices.Concat([]*machine{survivor}, c.groups[keyspace.CatalogGroup]), day)
	c.runFor(4 * time.Second)
	survivor.forceLog()
	c.requireWaitForClockAccept()
}

//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// rebootUnderClockOffset does not wait for leaders. Under a positive offset, machines cannot tell it from an outage.
func (c *cluster) rebootUnderClockOffset(machines []*machine, offset time.Duration) {
	forEach(machines, func(m *machine) { m.powerOff(); m.bootID += "+" })
	c.setClockOffsets(machines, offset)
	forEach(machines, (*machine).start)
}

// restartAfterOutage restarts machines on the same boot, duration after they have stopped.
func (c *cluster) restartAfterOutage(machines []*machine, duration time.Duration) {
	forEach(machines, func(m *machine) { m.kill(); m.uptimeOffset = duration })
	c.setClockOffsets(machines, duration)
	forEach(machines, (*machine).start)
}

func callCatalogForError[Request, Response proto.Message](
	c *cluster, method rpc.Method[Request, Response], request Request,
) (failure error) {
	isDone := false
	rpc.CallGroup(c.operator.catalog, method, request, time.Second, func(_ Response, err error) {
		failure = err
		isDone = true
	})
	c.waitUntil(method.Name, func() bool { return isDone })
	return failure
}

func (c *cluster) requireWaitForClockAccept() {
	c.t.Helper()
	hasLeader := func() bool {
		return slices.ContainsFunc(c.machines, func(m *machine) bool { return m.server != nil && m.server.IsLeader() })
	}
	require.False(c.t, c.world.RunUntil(hasLeader, 5*time.Second))
	err := callCatalogForError(c, api.GetStatus, &pb.AdminQuery{})
	require.ErrorContains(c.t, err, "after the catalog's last entry")
	require.ErrorContains(c.t, err, `run "hollowbrook clock accept"`)
	times := invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{DryRun: true})
	require.True(c.t, times.AwaitsAcceptance)
	require.False(c.t, c.world.RunUntil(hasLeader, 2*time.Second), "a dry run has ended the wait")
}

func (k *client) requireTransactionAcrossGroups() {
	c := k.cluster
	c.t.Helper()
	submitted := c.newTransactionClient("").startTransaction(newPut("a/key", "value"), newPut("t/key", "value"))
	c.waitUntil("the transaction", func() bool { return submitted.isDone })
	require.NoError(c.t, submitted.err)
	require.Equal(c.t, wire.StatusOK, submitted.Status)
}

func startWithHoldsAndAnchors(t *testing.T) (*cluster, *client) {
	c, client := startWithHolds(t)
	c.enableBootIDs()
	return c, client
}

func TestRebootOfEverythingUnderFastClocksExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) (*cluster, *client){
		"with anchors of the former boot": startWithHoldsAndAnchors,
		"without anchors":                 startWithHolds,
	} {
		t.Run(name, func(t *testing.T) {
			c, client := start(t)
			c.rebootUnderClockOffset(c.machines, day)
			c.requireWaitForClockAccept()
			// A waiting process has stored no anchor that could confirm its next start.
			forEach(c.machines, func(m *machine) { m.kill(); m.start() })
			c.requireWaitForClockAccept()

			c.setClockOffsets(c.machines, 0)
			c.runFor(time.Second)
			c.operator.acceptClock()
			c.waitUntilSettled()
			client.requireTimelyExpiry()
			c.verify()
		})
	}
}

// Until the operator acts, the processes have the same inputs as after a reboot under fast clocks.
func TestOutageOfADayExpiresKeys(t *testing.T) {
	c, client := startWithHoldsAndAnchors(t)
	c.rebootUnderClockOffset(c.machines, day)
	c.requireWaitForClockAccept()
	times := invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{})
	require.InDelta(t, day.Milliseconds(), times.WallTimeMs-times.ClusterTimeMs, float64(time.Minute.Milliseconds()))
	c.waitUntilSettled()
	for _, key := range heldKeys {
		require.False(t, client.execute(newGet(key)).Found, key)
		client.putWithTTL(key, time.Hour)
	}

	c.runFor(time.Second)
	forEach(c.machines, func(m *machine) { m.maxUnattendedOutage = time.Minute })
	c.rebootUnderClockOffset(c.machines, day) // The accepted outage does not count again.
	c.waitUntilSettled()
	client.requireTimelyExpiry()
	c.verify()
}

// The processes have the same inputs as after a reboot under clocks that are ahead by the outage.
func TestShortPowerLossNeedsNoOperatorIfConfigured(t *testing.T) {
	const outage = 14 * time.Minute
	c, client := startWithHoldsAndAnchors(t)
	forEach(c.machines, func(m *machine) { m.maxUnattendedOutage = outage + time.Minute })
	client.putWithTTL("a/due", outage-time.Second)
	c.rebootUnderClockOffset(c.machines, outage)
	c.waitUntilSettled()
	require.False(t, client.execute(newGet("a/due")).Found)
	client.requireTimelyExpiry()
	c.verify()
}

func TestRebootUnderSlightlyFastClocksExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{20 * time.Second, 14 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			c, client := startWithHoldsAndAnchors(t)
			client.putWithTTL("a/short", offset-time.Second)
			c.rebootUnderClockOffset(c.machines, offset)
			c.requireWaitForClockAccept()
			c.setClockOffsets(c.machines, 0)
			c.runFor(time.Second)
			c.operator.acceptClock()
			require.True(t, client.isFound("a/short"))
		})
	}
}

func TestAcceptedRebootUnderSlowClocksDoesNotStopExpiry(t *testing.T) {
	c, client := startWithHoldsAndAnchors(t)
	c.rebootUnderClockOffset(c.machines, -day)
	c.requireWaitForClockAccept()
	c.operator.acceptClock()
	c.waitUntilSettled()
	c.runFor(20 * time.Second)
	client.requireTimelyExpiry()
}

// The wall clocks are near enough to the only anchor to be confirmed by it.
func TestAnchorCorrectsTheClocksThatItConfirms(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]keyspace.GroupID{"catalog": keyspace.CatalogGroup, "storage": sourceGroup} {
		t.Run(name, func(t *testing.T) {
			const offset = 25 * time.Second
			c, client := startWithHoldsAndAnchors(t)
			client.putWithTTL("a/short", offset-time.Second)
			anchored := c.groups[group][0]
			anchored.kill()
			isAnchored := func(m *machine) bool { return m == anchored }
			c.rebootUnderClockOffset(slices.DeleteFunc(slices.Clone(c.machines), isAnchored), offset)
			anchored.setClockOffset(offset)
			anchored.start()
			c.waitUntilSettled()
			require.True(t, client.isFound("a/short"))
		})
	}
}

func TestAnyAnchorConfirmsAnOutageOfADay(t *testing.T) {
	t.Parallel()
	for name, selectAnchored := range map[string]func(c *cluster) []*machine{
		"all machines":     func(c *cluster) []*machine { return c.machines },
		"the groups":       func(c *cluster) []*machine { return c.machines[len(c.endpoints):] },
		"one storage node": func(c *cluster) []*machine { return c.groups[targetGroup][:1] },
		"one catalog node, whose log is the oldest": func(c *cluster) []*machine {
			follower := c.getFollowers(keyspace.CatalogGroup)[0]
			c.block(c.endpoints, []string{follower.name})
			c.operator.finishChange(newSplit(newCut("m", targetGroup)))
			return []*machine{follower}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithHoldsAndAnchors(t)
			anchored := selectAnchored(c)
			forEach(c.machines, (*machine).kill)
			c.world.Heal()
			c.restartAfterOutage(anchored, day)
			c.rebootUnderClockOffset(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
				return slices.Contains(anchored, m)
			}), day)
			c.waitUntilSettled()
			require.False(t, client.isFound(heldKeys[0]))
			c.verify()
		})
	}
}

func TestAnchorThatContradictsTheWallClocksConfirmsNothing(t *testing.T) {
	c, _ := startWithHoldsAndAnchors(t)
	anchored := c.groups[keyspace.CatalogGroup][0]
	anchored.kill()
	c.rebootUnderClockOffset(c.machines[1:], day)
	anchored.setClockOffset(day)
	anchored.start()
	c.requireWaitForClockAccept()
}

// The group has no entry with a time yet.
func TestNewGroupDoesNotConfirmFastClocks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	c.enableBootIDs()
	c.rebootUnderClockOffset(c.machines, day)
	c.requireWaitForClockAccept()
}

// One group is down while the others reboot under fast clocks, and returns after the clocks have been corrected.
func TestTransactionSpansAGroupThatMissedARebootUnderFastClocks(t *testing.T) {
	c, client := startWithHolds(t)
	forEach(c.machines, (*machine).kill)
	rebooted := slices.Concat(c.groups[keyspace.CatalogGroup], c.groups[sourceGroup])
	c.rebootUnderClockOffset(rebooted, day)
	c.requireWaitForClockAccept()
	c.setClockOffsets(rebooted, 0)
	c.waitForLeader(sourceGroup)
	forEach(c.groups[targetGroup], (*machine).start)
	c.waitUntilSettled()
	client.requireTimelyExpiry()
	client.requireTransactionAcrossGroups()
}

func TestStepBackLeavesNoGroupBehind(t *testing.T) {
	c, client := startWithHolds(t)
	forEach(c.groups[targetGroup], (*machine).kill)
	c.setClockOffsets(c.machines, 30*time.Minute)
	c.runFor(time.Second)
	c.operator.acceptClock()
	c.runFor(time.Second)
	client.execute(newPut(heldKeys[0], "advances the log time"))
	c.setClockOffsets(c.machines, 0)
	c.runFor(time.Second)
	require.ErrorContains(t, callCatalogForError(c, api.AcceptClock, &pb.AcceptClockRequest{}),
		"the groups [2] have not reached the cluster time")

	forEach(c.groups[targetGroup], (*machine).start)
	c.waitUntilSettled()
	c.runFor(15 * time.Second)
	c.operator.acceptClock()
	c.runFor(time.Second)
	client.requireTransactionAcrossGroups()
}

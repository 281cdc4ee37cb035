package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestReplicaThatStoresNothingIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: 5000})
	c.start("spare-b")
	c.processes["n1b"].SetStalled("log", true)
	c.split(0, "m")
	c.RunFor(20 * time.Second)
	require.Equal(t, []string{"n1a", "spare-b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))
}

func TestSpareThatAcceptsNoConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: 5000})
	c.start("second-b")
	c.configure = func(config *serverconfig.Config) { config.AdvertiseAddress = "wrong" }
	c.start("first-b")
	c.kill("n1b")
	c.RunFor(30 * time.Second)
	require.Equal(t, []string{"n1a", "second-b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))
}

func TestEmptyCatalogVoterWithOutdatedEndpointsRejoins(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("catalog-c")
	c.RunFor(8 * time.Second)
	c.wipe("catalog-b")
	c.configure = func(config *serverconfig.Config) { config.Endpoints = []string{"catalog-c"} }
	c.start("catalog-b")
	require.Positive(t, c.split(0, "m"))
}

func TestPlacementIsRepairedByReplacingEitherReplicaOfAHost(t *testing.T) {
	t.Parallel()
	for spare, expected := range map[string][]string{
		"spare-a": {"spare-a", "n1b", "n1c"}, "spare-c": {"n1a", "n1b", "spare-c"},
	} {
		c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: time.Hour.Milliseconds()})
		c.startOnHost("host-"+spare, spare)
		c.kill("n1a")
		c.startOnHost("host-c", "n1a")
		c.RunFor(5 * time.Second)
		status := c.waitUntilHealthy()
		require.ElementsMatch(t, expected, listMemberNames(status, 1))
		require.Empty(t, status.ListWarnings(time.Now()))
	}
}

func TestLearnersOfGroupsWithoutALeaderDelayNoOtherReplacement(t *testing.T) {
	t.Parallel()
	const lastGroup = maxConcurrentReplacements + 1
	c := newCluster(t, lastGroup, &pb.ClusterSettings{ReplacementDelayMs: 5000})
	for group := 1; group < lastGroup; group++ {
		name := fmt.Sprint("n", group)
		c.start("spare-" + name + "a")
		c.RunFor(200 * time.Millisecond)
		c.kill(name+"a", name+"b")
		mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: name + "a", Spare: "spare-" + name + "a"})
	}
	name := fmt.Sprint("n", lastGroup)
	c.start("spare-a")
	c.kill(name + "a")
	c.RunFor(12 * time.Second)
	require.ElementsMatch(t, []string{"spare-a", name + "b", name + "c"}, listMemberNames(c.getStatus(), lastGroup))
}

package raftadapter

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// listLeaderConfigurations returns every configuration of the three members in which node 1 is an incoming voter.
func listLeaderConfigurations() (configurations []*pb.Membership) {
	incomingSets := [][]uint64{{1}, {1, 2}, {1, 3}, {1, 2, 3}}
	for _, voters := range incomingSets {
		for _, outgoing := range slices.Concat(incomingSets, [][]uint64{nil, {2}, {3}, {2, 3}}) {
			configurations = append(configurations, newConfiguration(membership.Roles{Voters: voters, OutgoingVoters: outgoing}))
		}
	}
	return configurations
}

// newGroupWith returns a group that node 1 leads under configuration, with all entries committed.
func newGroupWith(t *testing.T, configuration *pb.Membership) testGroup {
	g := newGroup(t)
	g[1].StepDown()
	for _, n := range g {
		n.SetConfiguration(configuration)
		n.takeMessages()
	}
	g[1].CampaignWithoutPreVote()
	g.deliverAmong(1, 2, 3)
	require.Equal(t, raft.StateLeader, g[1].Role)
	require.Equal(t, g[1].Last.Index, g[1].CommitIndex)
	return g
}

func TestChangeOfConfigurationCommitsOnlyUnderThePreviousOrTheNext(t *testing.T) {
	for _, previous := range listLeaderConfigurations() {
		for _, next := range listLeaderConfigurations() {
			for _, holders := range [][]uint64{{1}, {1, 2}, {1, 3}} {
				g := newGroupWith(t, previous)
				g[1].Propose(&raftpb.Entry{})
				g.deliverAmong(holders...)
				g[1].SetConfiguration(next)
				g[1].takeMessages()
				isHolder := func(id uint64) bool { return slices.Contains(holders, id) }
				if !membership.IsQuorum(previous, isHolder) && !membership.IsQuorum(next, isHolder) {
					require.Less(t, g[1].CommitIndex, g[1].Last.Index, fmt.Sprint(previous, " to ", next, " with ", holders))
				}
			}
		}
	}
}

func TestLeaderKeepsItsRoleThroughTheStepsOfAMembershipChange(t *testing.T) {
	g := newGroup(t)
	for _, roles := range []membership.Roles{
		{Voters: []uint64{1, 2}, OutgoingVoters: []uint64{1, 2, 3}},
		{Voters: []uint64{1, 2}, OutgoingVoters: []uint64{1, 2, 3}},
		{Voters: []uint64{1, 2}},
		{Voters: []uint64{1, 2}},
		{Voters: []uint64{1, 3}, OutgoingVoters: []uint64{1, 2, 3}}, // From the survivors of a declaration.
		{Voters: []uint64{1, 2, 3}},
	} {
		g[1].SetConfiguration(newConfiguration(roles))
		g[1].takeMessages()
		require.Equal(t, raft.StateLeader, g[1].Role, "%+v", roles)
	}
}

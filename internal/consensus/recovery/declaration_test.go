package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// replicaSet has bit id-1 for each of its replica IDs.
type replicaSet uint8

func (s replicaSet) contains(id uint64) bool { return s>>(id-1)&1 != 0 }

func (s replicaSet) listIDs() (ids []uint64) {
	for id := uint64(1); s>>(id-1) != 0; id++ {
		if s.contains(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s replicaSet) listMembers() (members []*pb.Member) {
	for _, id := range s.listIDs() {
		members = append(members, &pb.Member{ReplicaId: id})
	}
	return members
}

// listNextConfigurations returns what a leader may propose after current, with five replica IDs.
func listNextConfigurations(current *pb.Membership, desiredCount int) map[string]*pb.Membership {
	const all = replicaSet(0b11111)
	configurations := map[string]*pb.Membership{}
	for desired := range all + 1 {
		for silent := range all {
			situation := membership.Situation{
				Current: current, Desired: desired.listMembers(), SilentIDs: silent.listIDs(),
				HeardIDs: (all &^ silent).listIDs(), ReadyIDs: (all &^ silent).listIDs(),
			}
			if len(situation.Desired) != desiredCount || len(situation.SilentIDs) > desiredCount/2 {
				continue
			}
			if next := situation.PlanNext(); next != nil {
				configurations[string(membership.Encode(next))] = next
			}
		}
	}
	return configurations
}

// Raft is safe if any two quorums of one configuration, or of two consecutive ones, intersect. Each replica may or may
// not have been told of the declaration, and the declared member may still vote.
func TestQuorumsIntersectUnderEveryDeclaration(t *testing.T) {
	t.Parallel()
	checkConfigurations(t, membership.New(1, replicaSet(0b111).listMembers()), 3)
}

func TestQuorumsIntersectWhileAForcedGroupGrows(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	checkConfigurations(t, membership.New(1, replicaSet(0b1).listMembers()), 3)
	checkConfigurations(t, membership.New(1, replicaSet(0b1).listMembers()), 5)
}

// checkConfigurations visits the successors of first. If first has three voters, each must tolerate a declared loss.
func checkConfigurations(t *testing.T, first *pb.Membership, desiredCount int) {
	visited := map[string]bool{}
	for queue := []*pb.Membership{first}; len(queue) > 0; queue = queue[1:] {
		for key, next := range listNextConfigurations(queue[0], desiredCount) {
			for _, lost := range queue[0].Members {
				declared := New(0, false)
				declared.DeclareLost(lost.ReplicaId)
				acting := declared.GetActingMembership(next)
				isSurvivor := func(id uint64) bool { return id != lost.ReplicaId }
				if len(first.Voters) == membership.DemotingVoterCount {
					require.True(t, membership.IsQuorum(acting, isSurvivor), "%v needs replica %d", next, lost.ReplicaId)
				}
				requireQuorumsIntersect(t, queue[0], declared.GetActingMembership(queue[0]), next, acting)
			}
			if !visited[key] {
				visited[key] = true
				queue = append(queue, next)
			}
		}
	}
	t.Log(len(visited), "configurations")
}

func requireQuorumsIntersect(t *testing.T, configurations ...*pb.Membership) {
	t.Helper()
	for side := range replicaSet(1 << 5) {
		var hasQuorum, hasOtherQuorum bool
		for _, configuration := range configurations {
			hasQuorum = hasQuorum || membership.IsQuorum(configuration, side.contains)
			hasOtherQuorum = hasOtherQuorum || membership.IsQuorum(configuration, (^side).contains)
		}
		if hasQuorum && hasOtherQuorum {
			t.Fatalf("replicas %v and the others are both quorums among %v", side.listIDs(), configurations)
		}
	}
}

package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
)

// declarationSearch is one run in which a declaration reaches some replicas, the declared one becomes a voter again,
// and one other disk then loses data.
type declarationSearch struct {
	*testGroup
	// third is the member that is, or is about to be, demoted or promoted.
	declared, voter, third *testNode
}

// startDeclarationSearch stops at a random point of a demotion and the following promotion.
func startDeclarationSearch(t *testing.T, seed uint64) *declarationSearch {
	g := newGroup(t, seed, 3, Limits{})
	random := g.world.Rand()
	leader, followers := g.getRoles()
	s := &declarationSearch{g, leader, followers[0], followers[1]}
	if random.IntN(2) == 0 {
		s.declared, s.voter = s.voter, s.declared
	}
	s.third.setIsolated(true)
	observer := s.voter
	stage := random.IntN(4)
	if stage > 0 {
		g.waitForVoterCount(2)
		g.world.RunFor(time.Second)
	}
	if stage > 1 {
		s.third.setIsolated(false)
		observer = s.third
	}
	if stage != 1 {
		oldIndex := leader.replica.membership.Index
		g.waitUntil("the voters change", settleTimeout, func() bool { return observer.replica.membership.Index > oldIndex })
		g.world.RunFor(time.Duration(random.IntN(2)*random.IntN(1500)) * time.Microsecond)
	}
	return s
}

// isolateOnly connects the two nodes other than isolated.
func (s *declarationSearch) isolateOnly(isolated *testNode) {
	s.connectAll()
	isolated.setIsolated(true)
}

func (s *declarationSearch) connectAll() {
	for _, node := range s.nodes {
		node.setIsolated(false)
	}
}

// declareToSubset tells a non-empty subset of the survivors, while no replica reaches another.
func (s *declarationSearch) declareToSubset() {
	random := s.world.Rand()
	subset := 1 + random.IntN(3)
	var recipients, paused []*testNode
	for index, node := range []*testNode{s.voter, s.third, s.declared} {
		node.setIsolated(true)
		if random.IntN(4) == 0 {
			node.restart()
		}
		if subset>>index&1 != 0 {
			recipients = append(recipients, node)
		} else if random.IntN(4) > 0 { // A paused leader keeps its term.
			node.process.Pause()
			paused = append(paused, node)
		}
	}
	s.world.RunFor(2 * time.Second)
	s.declareLostOnce(s.declared, recipients...)
	for _, node := range paused {
		node.process.Resume()
	}
}

// isVoterAgain reports whether the declared disk no longer counts as faulty.
func (s *declarationSearch) isVoterAgain() bool {
	leader := s.findLeader()
	r := s.declared.replica
	if leader == nil || !leader.replica.isEstablishedLeader() ||
		!membership.IsVoter(leader.replica.newestMembership, r.id) {
		return false
	}
	isFollowing := func(id uint64) bool { return s.nodes[id-1].replica.raft.LeaderID == leader.id }
	return membership.IsQuorum(leader.replica.membership, isFollowing) && isFollowing(r.id) &&
		!r.recovery.IsSuspect() && r.applied.Index == leader.replica.raft.CommitIndex
}

// reconnectDeclared requires that the group serves with the declared replica again.
func (s *declarationSearch) reconnectDeclared() {
	random := s.world.Rand()
	if random.IntN(4) == 0 { // The survivors may begin an election first.
		s.isolateOnly(s.declared)
		s.world.RunUntil(func() bool { return s.voter.replica.isLeader() || s.third.replica.isLeader() }, time.Second)
	}
	s.isolateOnly(s.third)
	if random.IntN(4) == 0 {
		s.connectAll()
		s.declared.setDisconnected(s.voter, true)
	}
	if !s.world.RunUntil(s.isVoterAgain, 5*time.Second) {
		s.connectAll()
		s.waitUntil("the declared replica is a voter again", settleTimeout, s.isVoterAgain)
	}
	s.world.RunFor(time.Duration(random.IntN(2)) * time.Second)
}

// tryWrite proposes on each leader that the current partition yields.
func (g *testGroup) tryWrite() {
	g.world.RunFor(3 * time.Second)
	for _, node := range g.nodes {
		node.read()
		node.propose(1)
	}
	g.world.RunFor(time.Second)
}

func (s *declarationSearch) loseOneDisk() {
	random := s.world.Rand()
	faulty := s.voter
	intact := s.third
	if random.IntN(4) == 0 {
		faulty, intact = intact, faulty
	}
	replacement := faulty.clone()
	if random.IntN(2) == 0 {
		replacement = newDisk()
	}
	s.isolateOnly(s.declared)
	s.tryWrite()
	s.isolateOnly(intact)
	faulty.restartWith(replacement)
	s.tryWrite()
	s.connectAll()
	require.Empty(s.t, s.checker.violations)
	s.waitUntilConverged()
}

func TestOneDiskFaultAfterADeclaredVoterReturnsLosesNoWrite(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startDeclarationSearch(t, seed)
			s.declareToSubset()
			s.reconnectDeclared()
			s.loseOneDisk()
		})
	}
}

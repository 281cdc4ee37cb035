//go:build !race

package recovery

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// This model adds a replacement and the catalog to that of wait_model_test.go. The group begins with the replicas 1
// to 3, and 4 replaces any of them. One member's disk may be an old copy, and also that of the former member. The
// catalog answers a replica at any time or never, and learns of the end of the replacement at any time.

const (
	firstMembers             replicaSet = 0b0111
	spareReplica             replicaSet = 0b1000
	maxReplacementEntryCount            = 4
	// maxDeclaredEntryCount bounds the log that ends with the swap of a declared voter.
	maxDeclaredEntryCount = 3
)

type replacementEntry struct{ holders, voters, members replicaSet }

type replacementState struct {
	entries             [maxReplacementEntryCount]replacementEntry
	entryCount          uint8
	logLengths          [4]uint8
	restarted, restored replicaSet
	// learnerLogLength is 0, or the length of the logs whose configuration has the spare as a learner.
	learnerLogLength uint8
	// listed holds the catalog's members, and departing the one among them that it replaces.
	listed, departing replicaSet
	// confirmed holds what the catalog has told each replica since its start.
	confirmed [4]replicaSet
	// knownListed holds the value of listed in that answer.
	knownListed [4]replicaSet
}

// confirmation returns the members that the catalog confirms to the replica id.
type confirmation func(s replacementState, id uint64) replicaSet

func (s replicaSet) count() int { return bits.OnesCount8(uint8(s)) }

func (s replacementState) getLastEntry() replacementEntry { return s.entries[s.entryCount-1] }

func (s replacementState) getLongestLog(running replicaSet) (length uint8) {
	for _, id := range running.listIDs() {
		length = max(length, s.logLengths[id-1])
	}
	return length
}

func (s replacementState) withEntry(entry replacementEntry) replacementState {
	s.entries[s.entryCount] = entry
	s.entryCount++
	s.restarted &^= entry.holders
	s.restored &^= entry.holders
	for _, id := range entry.holders.listIDs() {
		s.logLengths[id-1] = s.entryCount
		s.confirmed[id-1] = 0
		s.knownListed[id-1] = 0
	}
	return s
}

// withoutListedIDs returns s for replicas that ignore which voters the catalog has retired.
func (s replacementState) withoutListedIDs() replacementState {
	s.knownListed = [4]replicaSet{}
	return s
}

// hasCurrentList reports whether one of replicas has the catalog's current list.
func (s replacementState) hasCurrentList(replicas replicaSet) bool {
	return slices.ContainsFunc(replicas.listIDs(), func(id uint64) bool { return s.knownListed[id-1] == s.listed })
}

func (s replacementState) hasRetiredVoter() bool { return s.departing == 0 && s.listed != firstMembers }

// mayAwaitCatalog reports whether most members have restarted or are demoted and down, and a restarted voter lacks the
// catalog's current answer, or the spare of a replacement is down.
func (s replacementState) mayAwaitCatalog(running replicaSet) bool {
	voters := s.getLastEntry().voters
	restarted := voters & running & s.restarted
	lacksAnswer := slices.ContainsFunc(restarted.listIDs(), func(id uint64) bool {
		return s.confirmed[id-1] != s.listed&^s.departing
	})
	unreliableDemoted := s.getLastEntry().members &^ voters &^ (running &^ s.restarted)
	return (restarted|unreliableDemoted).count() >= 2 && (lacksAnswer || s.departing != 0 && running&spareReplica == 0)
}

// canServe asks the production code whether the running replicas elect the one with the newest log.
func (s replacementState) canServe(running replicaSet, requiresCatalog bool) bool {
	length := s.getLongestLog(running)
	if length == 0 {
		return false
	}
	entry := s.entries[length-1]
	newest := &pb.Membership{Index: 1, Voters: entry.voters.listIDs()}
	newest.RemovedIds = (firstMembers &^ entry.members).listIDs()
	for _, id := range (entry.members &^ entry.voters).listIDs() {
		newest.DemotedId = id
	}
	if length == s.learnerLogLength {
		newest.Members = []*pb.Member{{ReplicaId: spareReplica.listIDs()[0], Learner: true}}
	}
	var confirmed replicaSet
	newVoter := func(id uint64) *State {
		voter := New(id, false)
		voter.SetRequiresCatalog(requiresCatalog)
		voter.RecordConfirmedIDs(s.confirmed[id-1].listIDs())
		voter.RecordListedIDs(s.knownListed[id-1].listIDs())
		for _, peerID := range running.listIDs() {
			log := statemachine.EntryID{Index: uint64(s.logLengths[peerID-1])}
			reply := Reply{Log: log, IsSuspect: s.restarted.contains(peerID)}
			if entry.members.contains(peerID) { // Nothing ensures that the voter queries another replica.
				reply.ListedIDs = s.knownListed[peerID-1].listIDs()
			}
			if confirmed.contains(peerID) {
				reply.ConfirmedIndex = newest.Index
			}
			voter.RecordReply(peerID, reply)
		}
		return voter
	}
	for _, id := range running.listIDs() {
		if requiresCatalog && newVoter(id).IsConfirmed(newest) {
			confirmed |= 1 << (id - 1)
		}
	}
	return membership.IsQuorum(newest, func(id uint64) bool {
		if !running.contains(id) || !s.restarted.contains(id) {
			return running.contains(id)
		}
		voter := newVoter(id)
		return voter.CanJoin(newest) && voter.CanVoteFor(newest, statemachine.EntryID{Index: uint64(length)})
	})
}

// electionCache holds the results of [replacementState.canServe], by the fields of the state that it reads.
type electionCache map[electionInput]bool

type electionInput struct {
	entry                  replacementEntry
	running, restarted     replicaSet
	logLengths             [4]uint8
	confirmed, knownListed [4]replicaSet
	requiresCatalog        bool
	hasLearner             bool
}

func (c electionCache) canServe(s replacementState, running replicaSet, requiresCatalog bool) bool {
	input := electionInput{running: running, restarted: s.restarted & running, requiresCatalog: requiresCatalog}
	if length := s.getLongestLog(running); length > 0 {
		input.entry = s.entries[length-1]
		input.hasLearner = length == s.learnerLogLength
	}
	for _, id := range running.listIDs() {
		input.logLengths[id-1] = s.logLengths[id-1]
		input.confirmed[id-1] = s.confirmed[id-1]
		input.knownListed[id-1] = s.knownListed[id-1]
	}
	result, isCached := c[input]
	if !isCached {
		result = s.canServe(running, requiresCatalog)
		c[input] = result
	}
	return result
}

// visitCommits calls visit with the state after each entry that running can commit.
func (s replacementState) visitCommits(running replicaSet, visit func(replacementState)) {
	last := s.getLastEntry()
	holders := running & last.members
	visit(s.withEntry(replacementEntry{holders, last.voters, last.members}))
	visit(s.withEntry(replacementEntry{holders, holders, last.members})) // A demotion or a promotion.
	next := last.members&^s.departing | spareReplica
	if s.departing&last.members != 0 && running&spareReplica != 0 {
		visit(s.withEntry(replacementEntry{holders | spareReplica, next, next}))
	}
}

// visitDeclaredSwap calls visit with the states in which one of two voters was declared lost, and the other has
// replaced it. The declared voter may still run, and knows of neither step. If it has acknowledged the learner and the
// joint configuration first, the demoted member has no part in the swap.
func (s replacementState) visitDeclaredSwap(visit func(replacementState)) {
	last := s.getLastEntry()
	survivor := last.voters &^ s.departing
	if survivor.count() == 1 && s.getLongestLog(survivor) == s.entryCount && s.entryCount < maxDeclaredEntryCount {
		next := last.members&^s.departing | spareReplica
		visit(s.withEntry(replacementEntry{next, next, next}))
		if s.getLongestLog(s.departing) == s.entryCount {
			s.learnerLogLength = s.entryCount
			visit(s.withEntry(replacementEntry{survivor | spareReplica, next, next}))
		}
	}
}

// visitFaults calls visit with the state after each step of the catalog, restart and restore.
func (s replacementState) visitFaults(confirm confirmation, visit func(replacementState)) {
	if s.departing != 0 && s.departing&s.getLastEntry().members == 0 {
		next := s
		next.listed &^= s.departing
		next.departing = 0
		visit(next)
	}
	for _, id := range (firstMembers | spareReplica).listIDs() {
		self := replicaSet(1) << (id - 1)
		if s.listed == firstMembers && self != spareReplica {
			next := s
			next.listed |= spareReplica
			next.departing = self
			visit(next)
		}
		next := s
		if s.restarted.contains(id) && s.listed.contains(id) {
			next.confirmed[id-1] = confirm(s, id)
			next.knownListed[id-1] = s.listed
			visit(next)
		} else if s.hasRetiredVoter() && s.listed.contains(id) { // An earlier list has no effect.
			next.knownListed[id-1] = s.listed
			visit(next)
		}
		next.restarted |= self
		next.confirmed[id-1] = 0
		if s.hasRetiredVoter() && s.knownListed[id-1] == s.listed { // The node has stored the list.
			visit(next)
		}
		next.knownListed[id-1] = 0
		visit(next)
		next.restored |= self
		for length := uint8(1); length < s.logLengths[id-1]; length++ {
			if s.entries[length-1].holders.contains(id) && (next.restored&s.getLastEntry().members).count() <= 1 {
				next.logLengths[id-1] = length
				visit(next)
			}
		}
	}
}

// lossCounts counts the sets of running replicas that serve without an acknowledged write.
type lossCounts struct {
	// whole counts the sets that are a whole configuration, and partial the others.
	whole   int
	partial int
	// Of whole, these count the sets in which a member has the catalog's current list: while that has a departing
	// member, and after the catalog has retired it.
	answeredWhileDeparting  int
	answeredAfterRetirement int
}

// record counts the loss of a write by the replicas running, whose newest entry is entry.
func (c *lossCounts) record(t *testing.T, s replacementState, entry replacementEntry, running replicaSet) {
	if entry.members&^running != 0 {
		c.partial++
		return
	}
	if (entry.voters & s.restored).count() < 2 {
		t.Fatalf("fewer than two voters are copies: %+v", s)
	}
	c.whole++
	switch {
	case !s.hasCurrentList(entry.members):
	case s.departing != 0:
		c.answeredWhileDeparting++
	default:
		c.answeredAfterRetirement++
	}
}

// replacementRules selects the variant of the protocol.
type replacementRules struct {
	confirm          confirmation
	ignoresListedIDs bool
	requiresCatalog  bool
	hasDeclarations  bool
	// isDone may be nil. It ends the search early.
	isDone func(lossCounts) bool
}

// countLosses searches all states, or until rules.isDone. It fails if the list of retired voters blocks replicas
// that have every entry, or if they wait for the catalog without a reason.
func countLosses(t *testing.T, rules replacementRules) (counts lossCounts) {
	first := replacementState{listed: firstMembers}.withEntry(replacementEntry{firstMembers, firstMembers, firstMembers})
	visited := map[replacementState]bool{first: true}
	queue := []replacementState{first}
	cache := electionCache{}
	// go test logs each read of the environment, so this one is outside the loop.
	finalEntryCount := suite.Select[uint8](3, maxReplacementEntryCount)
	addState := func(s replacementState) {
		if !visited[s] {
			visited[s] = true
			queue = append(queue, s)
		}
	}
	for ; len(queue) > 0 && (rules.isDone == nil || !rules.isDone(counts)); queue = queue[1:] {
		s := queue[0]
		s.visitFaults(rules.confirm, addState)
		if rules.hasDeclarations {
			s.visitDeclaredSwap(addState)
		}
		for running := range (firstMembers | spareReplica) + 1 {
			length := s.getLongestLog(running)
			isCurrent := length == s.entryCount
			isFinal := isCurrent && length == finalEntryCount
			switch {
			case running.count() < 2 || isFinal && !s.hasRetiredVoter() || !cache.canServe(s.withoutListedIDs(), running, false):
			case !rules.ignoresListedIDs && !cache.canServe(s, running, rules.requiresCatalog):
				if isCurrent && (!rules.requiresCatalog || !s.mayAwaitCatalog(running)) {
					t.Fatalf("the replicas %v have every entry, but elect no leader: %+v", running.listIDs(), s)
				}
			case isFinal:
			case isCurrent:
				s.visitCommits(running, addState)
			default:
				counts.record(t, s, s.entries[length-1], running)
			}
		}
	}
	t.Logf("%d states; losses: %+v", len(visited), counts)
	return counts
}

func confirmStayingMembers(s replacementState, _ uint64) replicaSet { return s.listed &^ s.departing }

func TestNoOldConfigurationLosesAWrite(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	rules := replacementRules{confirm: confirmStayingMembers, requiresCatalog: true, hasDeclarations: true}
	require.Zero(t, countLosses(t, rules))
}

// The catalog's own group does not wait for a witness. A write is then lost only if all three members of an
// old configuration run, two of its voters are copies, and none has heard that the catalog has retired one.
func TestOnlyAWholeOldConfigurationLosesAWriteWithoutAWitness(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	counts := countLosses(t, replacementRules{confirm: confirmStayingMembers})
	require.Zero(t, counts.partial)
	require.Zero(t, counts.answeredAfterRetirement)
	require.Positive(t, counts.answeredWhileDeparting)
	require.Greater(t, counts.whole, counts.answeredWhileDeparting)
}

func TestVoteBesideARetiredVoterLosesAWrite(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	hasLoss := func(counts lossCounts) bool { return counts.answeredAfterRetirement > 0 }
	rules := replacementRules{confirm: confirmStayingMembers, ignoresListedIDs: true, isDone: hasLoss}
	require.True(t, hasLoss(countLosses(t, rules)))
}

func TestWeakerConfirmationsLoseAWrite(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for name, confirm := range map[string]confirmation{
		"a departing member counts": func(s replacementState, _ uint64) replicaSet { return s.listed },
		"each voter checks only its own ID": func(s replacementState, id uint64) replicaSet {
			if s.departing.contains(id) {
				return 0
			}
			return firstMembers | spareReplica
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasLoss := func(counts lossCounts) bool { return counts.partial > 0 }
			rules := replacementRules{confirm: confirm, ignoresListedIDs: true, isDone: hasLoss}
			require.True(t, hasLoss(countLosses(t, rules)))
		})
	}
}

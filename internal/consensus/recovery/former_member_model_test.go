package recovery

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// This model adds a replacement and the catalog to that of wait_model_test.go. The group begins with the replicas 1
// to 3, and 4 replaces any of them. One member's disk may be an old copy, and also that of the former member. The
// catalog answers a restarted replica at any time or never, and learns of the end of the replacement at any time.

const (
	firstMembers             replicaSet = 0b0111
	spareReplica             replicaSet = 0b1000
	maxReplacementEntryCount            = 4
)

type replacementEntry struct{ holders, voters, members replicaSet }

type replacementState struct {
	entries             [maxReplacementEntryCount]replacementEntry
	entryCount          uint8
	logLengths          [4]uint8
	restarted, restored replicaSet
	// listed holds the catalog's members, and departing the one among them that it replaces.
	listed, departing replicaSet
	// confirmed holds what the catalog has told each replica since its start.
	confirmed [4]replicaSet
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
	}
	return s
}

// canServe asks the production code whether the running replicas elect the one with the newest log.
func (s replacementState) canServe(running replicaSet) bool {
	length := s.getLongestLog(running)
	if length == 0 {
		return false
	}
	entry := s.entries[length-1]
	newest := &pb.Membership{Index: 1, Voters: entry.voters.listIDs()}
	for _, id := range (entry.members &^ entry.voters).listIDs() {
		newest.DemotedId = id
	}
	return membership.IsQuorum(newest, func(id uint64) bool {
		if !running.contains(id) || !s.restarted.contains(id) {
			return running.contains(id)
		}
		voter := New(id, false)
		voter.RecordConfirmedIDs(s.confirmed[id-1].listIDs())
		for _, peerID := range running.listIDs() {
			log := statemachine.EntryID{Index: uint64(s.logLengths[peerID-1])}
			voter.RecordReply(peerID, Reply{Log: log, IsSuspect: s.restarted.contains(peerID)})
		}
		return voter.CanJoin(newest) && voter.CanVoteFor(newest, statemachine.EntryID{Index: uint64(length)})
	})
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
			visit(next)
		}
		next.restarted |= self
		next.confirmed[id-1] = 0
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

// countLosses searches all states in which the catalog answers with confirm. It counts the sets of running replicas
// that serve without an acknowledged write: those that are a whole configuration, and the others.
func countLosses(t *testing.T, confirm confirmation) (wholeCount, partialCount int) {
	first := replacementState{listed: firstMembers}.withEntry(replacementEntry{firstMembers, firstMembers, firstMembers})
	visited := map[replacementState]bool{first: true}
	queue := []replacementState{first}
	addState := func(s replacementState) {
		if !visited[s] {
			visited[s] = true
			queue = append(queue, s)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		s.visitFaults(confirm, addState)
		for running := range (firstMembers | spareReplica) + 1 {
			length := s.getLongestLog(running)
			isFinal := length == s.entryCount && length == suite.Select[uint8](3, maxReplacementEntryCount)
			switch {
			case running.count() < 2 || isFinal || !s.canServe(running):
			case length == s.entryCount:
				s.visitCommits(running, addState)
			case s.entries[length-1].members&^running == 0:
				require.GreaterOrEqual(t, (s.entries[length-1].voters & s.restored).count(), 2, "%+v", s)
				wholeCount++
			default:
				partialCount++
			}
		}
	}
	t.Logf("%d states; %d losses by a whole configuration, %d by a part", len(visited), wholeCount, partialCount)
	return wholeCount, partialCount
}

// A write is lost only if all three members of an old configuration run, and two of its voters are copies. They have
// the disks and messages of a restart of the whole group, which must serve without the catalog.
func TestOnlyAWholeOldConfigurationLosesAWrite(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	wholeCount, partialCount := countLosses(t, func(s replacementState, _ uint64) replicaSet {
		return s.listed &^ s.departing
	})
	require.Zero(t, partialCount)
	require.Positive(t, wholeCount)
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
			_, partialCount := countLosses(t, confirm)
			require.Positive(t, partialCount)
		})
	}
}

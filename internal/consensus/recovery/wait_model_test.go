package recovery

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// This model asks when a majority that cannot reach the other replicas may serve. It leaves out how: the majority
// shares all that its disks hold, and commits an entry on all of them in one step. Any replica may restart at any
// time, and a minority of the disks may be restored from any earlier copy.

const maxModelEntryCount = 6

// modelEntry is an acknowledged write, with the replicas that committed it and the voters from then on.
type modelEntry struct{ holders, voters replicaSet }

// majorityView is all that the running replicas know. Each log is a prefix of entries.
type majorityView struct {
	running, restarted replicaSet
	entries            [maxModelEntryCount]modelEntry
	logLengths         [5]uint8
}

func (v majorityView) countEntries() (count uint8) {
	for _, length := range v.logLengths {
		count = max(count, length)
	}
	return count
}

// groupState has the view of all replicas, in which entries holds every acknowledged write.
type groupState struct {
	majorityView
	entryCount uint8
	restored   replicaSet
}

func (s groupState) getView(running replicaSet) majorityView {
	view := majorityView{running: running, restarted: s.restarted & running}
	for index, length := range s.logLengths {
		if running.contains(uint64(index + 1)) {
			view.logLengths[index] = length
		}
	}
	copy(view.entries[:], s.entries[:view.countEntries()])
	return view
}

func (s groupState) withEntry(entry modelEntry) groupState {
	s.entries[s.entryCount] = entry
	s.entryCount++
	s.restarted &^= entry.holders
	s.restored &^= entry.holders
	for _, id := range entry.holders.listIDs() {
		s.logLengths[id-1] = s.entryCount
	}
	return s
}

type waitModel struct {
	all              replicaSet
	maxEntryCount    uint8
	maxRestoredCount int
	canServe         func(majorityView) bool
}

// canServeByTheRules asks the production code whether the replicas of view elect the one with the newest log.
func canServeByTheRules(view majorityView) bool {
	length := view.countEntries()
	newest := &pb.Membership{Index: 1, Voters: view.entries[length-1].voters.listIDs()}
	return membership.IsQuorum(newest, func(id uint64) bool {
		if !view.restarted.contains(id) {
			return view.running.contains(id)
		}
		voter := New(id, false)
		for _, peerID := range view.running.listIDs() {
			log := statemachine.EntryID{Index: uint64(view.logLengths[peerID-1])}
			voter.RecordReply(peerID, Reply{Log: log, IsSuspect: view.restarted.contains(peerID)})
		}
		return voter.CanJoin(newest) && voter.CanVoteFor(newest, statemachine.EntryID{Index: uint64(length)})
	})
}

// visitViews calls visit for each majority of each reachable state, until it returns false. lacksWrite is true if no
// disk of that majority has the last acknowledged write.
func (m waitModel) visitViews(visit func(view majorityView, lacksWrite bool) bool) {
	ids := m.all.listIDs()
	visited := map[groupState]bool{}
	var queue []groupState
	addState := func(s groupState) {
		if !visited[s] && bits.OnesCount8(uint8(s.restored)) <= m.maxRestoredCount {
			visited[s] = true
			queue = append(queue, s)
		}
	}
	addState(groupState{}.withEntry(modelEntry{holders: m.all, voters: m.all}))
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		for running := range m.all + 1 {
			if 2*bits.OnesCount8(uint8(running)) < len(ids) {
				continue
			}
			view := s.getView(running)
			lacksWrite := view.countEntries() < s.entryCount
			if !visit(view, lacksWrite) {
				return
			}
			if lacksWrite || s.entryCount == m.maxEntryCount || !m.canServe(view) {
				continue
			}
			addState(s.withEntry(modelEntry{holders: running, voters: s.entries[s.entryCount-1].voters}))
			if len(ids) == membership.DemotingVoterCount { // A demotion or a promotion.
				addState(s.withEntry(modelEntry{holders: running, voters: running}))
			}
		}
		for _, id := range ids {
			next := s
			next.restarted |= 1 << (id - 1)
			addState(next)
			next.restored |= 1 << (id - 1)
			for length := uint8(1); length < s.logLengths[id-1]; length++ {
				if s.entries[length-1].holders.contains(id) {
					next.logLengths[id-1] = length
					addState(next)
				}
			}
		}
	}
}

// findLoss returns one of views that serves although it lacks an acknowledged write.
func (m waitModel) findLoss(views map[majorityView]bool) (losing majorityView, found bool) {
	m.visitViews(func(view majorityView, lacksWrite bool) bool {
		losing = view
		found = lacksWrite && views[view] && m.canServe(view)
		return !found
	})
	return losing, found
}

// Each view in which a majority of intact disks waits is of one of two kinds. Either the same view occurs with a
// restored disk, and then lacks a write. Or it has a voter and the demoted member, and if that one view served, the two
// voters would lose its write: they would have to wait after a restart instead.
func TestNoWaitOfAnIntactMajorityCanBeRemoved(t *testing.T) {
	t.Parallel()
	for _, size := range []struct {
		replicaCount                  int
		waitEntryCount, maxEntryCount uint8
	}{{3, 3, 4}, {5, 2, 3}} {
		model := waitModel{
			all: 1<<size.replicaCount - 1, maxEntryCount: size.maxEntryCount, maxRestoredCount: size.replicaCount / 2,
			canServe: canServeByTheRules,
		}
		mayLackWrite := map[majorityView]bool{}
		model.visitViews(func(view majorityView, lacksWrite bool) bool {
			if lacksWrite {
				mayLackWrite[view] = true
			}
			return true
		})
		for view := range mayLackWrite {
			require.False(t, canServeByTheRules(view), "the rules lose a write in %+v", view)
		}

		intactViews := map[majorityView]bool{}
		intact := waitModel{all: model.all, maxEntryCount: size.waitEntryCount, canServe: canServeByTheRules}
		intact.visitViews(func(view majorityView, _ bool) bool {
			intactViews[view] = true
			return true
		})
		var ambiguousCount, exclusiveCount int
		for waiting := range intactViews {
			switch {
			case canServeByTheRules(waiting):
			case mayLackWrite[waiting]:
				ambiguousCount++
			default:
				exclusiveCount++
				model.canServe = func(view majorityView) bool { return view == waiting || canServeByTheRules(view) }
				losing, found := model.findLoss(intactViews) // Those show no sign of a restored disk.
				require.True(t, found, "the wait in %+v is unnecessary", waiting)
				require.Equal(t, waiting.entries[waiting.countEntries()-1].voters, losing.running)
			}
		}
		require.Positive(t, ambiguousCount)
		require.Equal(t, size.replicaCount == membership.DemotingVoterCount, exclusiveCount > 0)
		t.Logf("%d replicas: of %d views, %d wait because they may lack a write, and %d so that two voters may serve",
			size.replicaCount, len(intactViews), ambiguousCount, exclusiveCount)
	}
}

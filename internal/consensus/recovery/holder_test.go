package recovery

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// modelDirectory is a data directory that claims the modelled replica ID.
type modelDirectory struct {
	address   string // Empty while no process runs on it.
	isGranted [2]bool
	hasJoined bool
	lastTerm  uint64
	// grantTerm is the second voter's term at its last grant. Only the search with an unwritable voter sets it.
	grantTerm uint64
}

// modelVoter is one of the two other voters.
type modelVoter struct {
	recorded  Holder
	term      uint64
	isSuspect bool
}

type holderModel struct {
	directories [3]modelDirectory
	voters      [2]modelVoter
	hasLostDisk bool
	// isUnwritable is true if the first voter stores no holder, so that each restart restores its first one.
	isUnwritable bool
}

const maxModelTerm = 3

var firstModelVoter = modelVoter{recorded: Holder{Address: "x", DirectoryID: 1}, term: 1}

func (m holderModel) listSuccessors(replaces func(Claim, Holder) bool) (successors []holderModel) {
	addStep := func(isEnabled bool, change func(next *holderModel)) {
		if next := m; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	usedAddresses := map[string]bool{}
	for _, directory := range m.directories {
		usedAddresses[directory.address] = true
	}
	nextTerm := max(m.voters[0].term, m.voters[1].term) + 1
	for index, directory := range m.directories {
		isRunning := directory.address != ""
		for _, address := range []string{"x", "y"} {
			addStep(!isRunning && !usedAddresses[address], func(next *holderModel) { next.directories[index].address = address })
		}
		addStep(isRunning, func(next *holderModel) { next.directories[index] = modelDirectory{lastTerm: directory.lastTerm} })
		addStep(directory.isGranted == [2]bool{true, true}, func(next *holderModel) {
			next.directories[index].hasJoined = true
		})
		claim := Claim{Holder{directory.address, uint64(index + 1)}, directory.hasJoined, directory.lastTerm}
		for voterIndex, voter := range m.voters {
			isReplacement := replaces(claim, voter.recorded)
			isOutdated := (&State{isSuspect: voter.isSuspect}).IsOutdatedBy(claim, voter.term)
			isUnstored := m.isUnwritable && voterIndex == 0 && isReplacement && claim.Holder != firstModelVoter.recorded
			isCovered := directory.isGranted[1] && CoversUnstoredAdmission(directory.grantTerm, voter.term)
			addStep(isRunning && (isReplacement || isOutdated), func(next *holderModel) {
				next.directories[index].isGranted[voterIndex] = directory.isGranted[voterIndex] || !isUnstored || isCovered
				if m.isUnwritable && voterIndex == 1 {
					next.directories[index].grantTerm = voter.term
				}
				if isReplacement {
					next.voters[voterIndex].recorded = claim.Holder
				}
			})
			addStep(directory.hasJoined && nextTerm <= maxModelTerm, func(next *holderModel) { // The two commit an entry.
				next.directories[index].lastTerm = nextTerm
				next.voters[voterIndex] = modelVoter{recorded: voter.recorded, term: nextTerm}
			})
		}
	}
	for index := range m.voters {
		addStep(true, func(next *holderModel) {
			next.voters[index].isSuspect = true
			if index == 0 && m.isUnwritable {
				next.voters[index].recorded = firstModelVoter.recorded
			}
		})
		// A directory that has not caught up is the one lost disk that a group of three tolerates.
		for _, disk := range []modelVoter{{}, firstModelVoter} {
			addStep(!m.hasLostDisk && m.hasCurrentHolder(), func(next *holderModel) {
				next.voters[index] = modelVoter{recorded: disk.recorded, term: disk.term, isSuspect: true}
				next.hasLostDisk = true
			})
		}
	}
	return successors
}

// hasCurrentHolder reports whether a running holder and both voters are in one term.
func (m holderModel) hasCurrentHolder() bool {
	for _, directory := range m.directories {
		if directory.hasJoined && directory.lastTerm == m.voters[0].term && directory.lastTerm == m.voters[1].term {
			return true
		}
	}
	return false
}

// searchHolders visits every order of starts, moves, queries and restarts, with one empty, rolled-back or
// unwritable voter.
func searchHolders(replaces func(Claim, Holder) bool) (stateCount int, hasTwoHolders bool) {
	unwritable := newHolderModel()
	unwritable.isUnwritable = true
	unwritable.hasLostDisk = true
	return searchHoldersFrom(replaces, newHolderModel(), unwritable)
}

func newHolderModel() holderModel {
	first := holderModel{voters: [2]modelVoter{firstModelVoter, firstModelVoter}}
	first.directories[0].lastTerm = 1
	return first
}

func searchHoldersFrom(replaces func(Claim, Holder) bool, queue ...holderModel) (stateCount int, hasTwoHolders bool) {
	visited := map[holderModel]bool{}
	for _, first := range queue {
		visited[first] = true
	}
	for ; len(queue) > 0; queue = queue[1:] {
		joinedCount := 0
		for _, directory := range queue[0].directories {
			if directory.hasJoined {
				joinedCount++
			}
		}
		if joinedCount > 1 {
			return len(visited), true
		}
		for _, next := range queue[0].listSuccessors(replaces) {
			if !visited[next] {
				visited[next] = true
				queue = append(queue, next)
			}
		}
	}
	return len(visited), false
}

func TestNoTwoDirectoriesJoinUnderOneID(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	stateCount, hasTwoHolders := searchHolders(Claim.Replaces)
	require.False(t, hasTwoHolders)
	t.Log(stateCount, "states")

	for name, replaces := range map[string]func(Claim, Holder) bool{
		"any claim":               func(Claim, Holder) bool { return true },
		"any directory with data": func(c Claim, recorded Holder) bool { return c.LastTerm > 0 || c.Replaces(recorded) },
	} {
		_, hasTwoHolders = searchHolders(replaces)
		require.True(t, hasTwoHolders, name)
	}
}

func TestNoTwoDirectoriesJoinBesideAnUnwritableAndARolledBackVoter(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	first := newHolderModel()
	first.isUnwritable = true
	var violation error
	if _, hasTwoHolders := searchHoldersFrom(Claim.Replaces, first); hasTwoHolders {
		violation = errors.New("two directories run one replica")
	}
	knownbug.ExpectFailure(t, "unwritable-voter-forgets-holder", "two directories", violation)
}

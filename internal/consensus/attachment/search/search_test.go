//go:build !race

package search

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The rules of the log need three replicas, and those of the records a long log.
var (
	replicationBounds = protocol{replicaCount: 3, logLength: 2, kinds: []entryKind{importFile, put}}
	recordBounds      = protocol{
		replicaCount: 1, logLength: maxLogLength,
		kinds: []entryKind{importFile, importRecord, put, deleteKey, increment, moveAwayAndBack},
	}
)

func (p *protocol) checkState(s *state) error {
	for id, r := range s.replicas[:p.replicaCount] {
		if actual, expected := r.applied.getLogicalState(), s.getExpectedState(r.applied.index); actual != expected {
			return fmt.Errorf("replica %d has %+v at index %d, expected %+v", id, actual, r.applied.index, expected)
		}
	}
	index := s.findImport()
	hasRecords := func(r *replica) bool {
		return index != 0 && (r.checkpoint.index >= index || r.length >= index && r.file == syncedFile)
	}
	if s.isSourceDeleted && !s.hasDiskFault && !p.isMajority(s, hasRecords) {
		return errors.New("the source has deleted its copy, which no majority stores")
	}
	return p.checkCatchUp(*s)
}

// checkCatchUp returns an error unless each replica can apply the leader's log, with no help from the source.
func (p *protocol) checkCatchUp(s state) error {
	leader := &s.replicas[s.leader]
	s.commitIndex = leader.length
	for id := range p.replicaCount {
		r := &s.replicas[id]
		if leader.file != noFile {
			r.file = syncedFile
		}
		for hasAdvanced := true; hasAdvanced; {
			hasAdvanced = s.installSnapshot(r) || p.appendNext(&s, r) || p.applyNext(&s, r)
		}
		if r.applied.index < s.commitIndex {
			return fmt.Errorf("replica %d cannot advance from index %d to %d", id, r.applied.index, s.commitIndex)
		}
	}
	return nil
}

// search visits every reachable state, and returns the first violation.
func (p *protocol) search() (stateCount int, err error) {
	visited := map[state]bool{}
	var pending []state
	addState := func(s state) {
		if !visited[s] {
			visited[s] = true
			pending = append(pending, s)
		}
	}
	addState(state{})
	if p.replicaCount == 1 {
		addState(state{fileGeneration: 1})
	}
	for ; len(pending) > 0; pending = pending[1:] {
		s := pending[0]
		if err := p.checkState(&s); err != nil {
			return len(visited), err
		}
		p.visitLeaderSteps(&s, addState)
		for id := range p.replicaCount {
			p.visitReplicaSteps(&s, id, addState)
		}
	}
	return len(visited), nil
}

func TestEveryStateOfAnImportByFilesIsCorrect(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, p := range []protocol{replicationBounds, recordBounds} {
		stateCount, err := p.search()
		require.NoError(t, err)
		t.Logf("%d states of %d replicas", stateCount, p.replicaCount)
	}
}

func TestEveryGuardIsNeeded(t *testing.T) {
	t.Parallel()
	checkGuards := func(p protocol, guards ...guard) {
		for _, p.omitted = range guards {
			stateCount, err := p.search()
			require.Error(t, err, p.omitted)
			t.Logf("without %q, after %d states: %v", p.omitted, stateCount, err)
		}
	}
	checkGuards(replicationBounds, proposalNeedsFile, appendNeedsFile, fileNeedsSync, fileStaysWithEntry,
		deleteNeedsCommit)
	checkGuards(recordBounds, tableIsOldest, tableIsCutToGaps, importNeedsGeneration, tableAwaitsCheckpoint,
		absenceIsReplaced, spanDeletionForcesCopy)
}

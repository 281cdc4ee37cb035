//go:build !race

package search

import (
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var (
	groupCount  = flag.Uint("groups", 3, "the number of groups, at most 4")
	changeCount = flag.Uint("changes", 2, "the number of cuts, moves and merges, at most 5")
	moveCount   = flag.Uint("leading-moves", 1, "the number of changes before the first that may cut")
	writeCount  = flag.Uint("writes", 1, "the number of puts and deletes")
)

// checkReads returns an error if a key has two owners, or its owner can return anything but its latest write.
func (p *protocol) checkReads(s *state) error {
	for key, expected := range s.values {
		ownerCount := 0
		for id := range s.groups {
			k := &s.groups[id].keys[key]
			if k.phase != importing && k.phase != owned {
				continue
			}
			ownerCount++
			isFetched := slices.ContainsFunc(s.messages, func(m message) bool {
				isCurrent := m.version == k.route.generation || !p.has(fetchNeedsGeneration)
				return m.kind == fetchDone && int(m.group) == id && int(m.key) == key && isCurrent
			})
			record := k.record
			exists := true
			if k.phase == importing && !k.isImported && record == noRecord && !isFetched {
				record, exists = p.readCopy(s, k.origin, key)
			}
			if record == tombstone {
				record = noRecord
			}
			if !exists || record != expected || ownerCount > 1 {
				return fmt.Errorf("group %d is owner %d of key %d, with record %d instead of %d (copy exists: %t)",
					id, ownerCount, key, record, expected, exists)
			}
		}
	}
	return nil
}

// isSettled reports whether all handoffs have ended, and only the group of its route stores a key.
func (s *state) isSettled() bool {
	for key, r := range s.routes {
		for id := range s.groups {
			k := &s.groups[id].keys[key]
			isOwner := k.phase == owned && k.route.generation == r.generation
			if r.source != 0 || (id == int(r.group)) != isOwner || !isOwner && k.phase != absent {
				return false
			}
		}
	}
	return len(s.listSuperseded()) == 0
}

// search visits every reachable state, and returns the first wrong answer or dead end. States are compared by a
// 64-bit hash.
func (p *protocol) search() (stateCount int, err error) {
	seed := maphash.MakeSeed()
	visited := map[uint64]struct{}{}
	var pending []state
	var buffer []message
	addState := func(s state) {
		s.messages = append(buffer[:0], s.messages...)
		p.sendMessages(&s)
		s.messages = slices.DeleteFunc(s.messages, func(m message) bool { return p.isObsolete(&s, m) })
		buffer = s.messages
		hash := maphash.Comparable(seed, s.replicated)
		for _, m := range s.messages {
			hash += maphash.Comparable(seed, m)
		}
		if _, found := visited[hash]; !found {
			visited[hash] = struct{}{}
			s.messages = slices.Clip(slices.Clone(s.messages))
			pending = append(pending, s)
		}
	}
	addState(newState())
	for len(pending) > 0 {
		s := pending[0]
		pending = pending[1:]
		if err := p.checkReads(&s); err != nil {
			return len(visited), err
		}
		canProgress := false
		for _, m := range s.messages {
			next := s
			p.deliverMessage(&next, m)
			if next.replicated != s.replicated || len(next.messages) > len(s.messages) {
				canProgress = canProgress || m.kind != cancel
				addState(next)
			}
		}
		if !canProgress && !s.isSettled() {
			return len(visited), errors.New("a handoff cannot end")
		}
		addSuccessor := func(next replicated) { addState(state{next, s.messages}) }
		if s.changeCount < p.maxChangeCount {
			p.visitChanges(&s, addSuccessor)
		}
		if s.writeCount < p.maxWriteCount {
			p.visitWrites(&s, addSuccessor)
		}
	}
	return len(visited), nil
}

func TestEveryStateIsCorrectAndEveryHandoffCanEnd(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	p := protocol{groupCount: uint8(*groupCount), maxChangeCount: uint8(*changeCount), maxWriteCount: uint8(*writeCount)}
	p.leadingMoveCount = uint8(*moveCount)
	stateCount, err := p.search()
	require.NoError(t, err)
	t.Logf("%d states", stateCount)
}

func TestEveryGuardIsNeeded(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, omitted := range allGuards {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			p := protocol{groupCount: 3, maxChangeCount: 2, maxWriteCount: 1, leadingMoveCount: 1}
			switch omitted {
			case noMergeDuringImport:
				p = protocol{groupCount: 2, maxChangeCount: 3, leadingMoveCount: 1}
			case importNeedsGeneration:
				p = protocol{groupCount: 2, maxChangeCount: 3, maxWriteCount: 1, leadingMoveCount: 3}
			}
			p.omitted = omitted
			stateCount, err := p.search()
			require.Error(t, err)
			t.Logf("after %d states: %v", stateCount, err)
		})
	}
}

package runs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// coldStore has every key, whose value is the key with "'" appended. It counts the waits for its disk.
type coldStore struct {
	Store
	cached               map[string]bool
	readCount, waitCount uint64
}

func (s *coldStore) CountDiskReads() uint64 { return s.readCount }

func (s *coldStore) PeekRecord(key, _ []byte) (semantics.Record, bool) {
	return semantics.Record{Present: true, Value: []byte(string(key) + "'"), Revision: 7}, s.cached[string(key)]
}

func (s *coldStore) PreloadReads(operations []byte) {
	startCount := s.readCount
	for operation := (wire.Operation{}); len(operations) > 0; {
		size, _ := operation.Decode(operations)
		operations = operations[size:]
		if !s.cached[string(operation.Key)] {
			s.cached[string(operation.Key)] = true
			s.readCount++
		}
	}
	s.waitCount += min(s.readCount-startCount, 1)
}

func (s *coldStore) Read(get []byte, _ int64, outcome *store.Outcome) ([]byte, error) {
	s.PreloadReads(get)
	var operation wire.Operation
	_, err := operation.Decode(get)
	record, _ := s.PeekRecord(operation.Key, nil)
	outcome.Results = (&wire.Result{Found: true, Value: record.Value, Revision: record.Revision}).Append(nil)
	return nil, err
}

// pointerInterpreter reads each word of a program as a key, and then the key in its value, which it returns.
type pointerInterpreter struct{ cost float64 }

func (i pointerInterpreter) Evaluate(program []byte, records semantics.RecordSource) semantics.Effects {
	effects := semantics.Effects{Outcome: wire.RunCommitted, Cost: i.cost}
	for _, key := range strings.Fields(string(program)) {
		pointer, _ := records.ReadRecord([]byte(key))
		target, _ := records.ReadRecord([]byte(string(pointer.Value)))
		effects.Replies = append(effects.Replies, target.Value...)
	}
	return effects
}

func newRuns(count int) (operations []*wire.Operation) {
	for index := range count {
		run := wire.Run{Program: fmt.Appendf(nil, "a%d b%d", index, index)}
		operations = append(operations, &wire.Operation{Opcode: wire.OpRun, Key: []byte("a"), Value: run.Append(nil)})
	}
	return operations
}

func TestPreloadOverlapsTheReadsOfRunsAndKeepsTheirResults(t *testing.T) {
	operations := newRuns(20)
	serialStore := &coldStore{cached: map[string]bool{}}
	serial := NewEvaluator(serialStore, pointerInterpreter{})
	preloadedStore := &coldStore{cached: map[string]bool{}}
	preloaded := NewEvaluator(preloadedStore, pointerInterpreter{})
	require.Equal(t, len(operations), preloaded.Preload(operations))
	for _, operation := range operations {
		require.Equal(t, serial.Evaluate(operation, 0), preloaded.Evaluate(operation, 0))
	}
	require.EqualValues(t, 4*len(operations), serialStore.waitCount)
	require.EqualValues(t, 2, preloadedStore.waitCount)
}

func TestPreloadsStartWithDiskReadsAndEndWithoutThem(t *testing.T) {
	evaluator := NewEvaluator(&coldStore{cached: map[string]bool{}}, pointerInterpreter{})
	operation := newRuns(1)[0]
	require.False(t, evaluator.ShouldPreload())
	evaluator.Evaluate(operation, 0)
	require.True(t, evaluator.ShouldPreload())
	for range maxPreloadCredit {
		evaluator.Evaluate(operation, 0)
	}
	require.False(t, evaluator.ShouldPreload())
}

func TestPreloadStopsAtItsCostLimit(t *testing.T) {
	evaluator := NewEvaluator(&coldStore{cached: map[string]bool{}}, pointerInterpreter{cost: maxPreloadCost / 4})
	require.Equal(t, 4, evaluator.Preload(newRuns(20)))
}

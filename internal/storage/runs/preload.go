package runs

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// A preload evaluates each run up to maxPreloadRoundCount more times. That pays if one in runsPerDiskRead waits for
	// the disk.
	runsPerDiskRead      = 4
	maxPreloadRoundCount = 3
	// maxPreloadCredit is the runs without a disk read after which preloads end.
	maxPreloadCredit = 256
	// maxPreloadCost bounds the evaluations of one round, in puts.
	maxPreloadCost = 4096
)

// guessedRecord stands for an uncached one. Most scripts continue with it, whether they expect a number or a string.
var guessedRecord = semantics.Record{Present: true, Value: []byte("1"), Revision: 1}

// missRecorder is a [semantics.RecordSource] that never waits for the disk.
type missRecorder struct {
	*Evaluator
	// gets has an encoded get of each uncached key.
	gets  []byte
	value []byte
}

func (m *missRecorder) ReadRecord(key []byte) (semantics.Record, wire.RunOutcome) {
	if written := m.pending[string(key)]; written != nil {
		return written.record, 0
	}
	record, isCached := m.store.PeekRecord(key, m.value[:0])
	if isCached {
		m.value = record.Value
		return record, 0
	}
	m.gets = (&wire.Operation{Opcode: wire.OpGet, Key: key}).Append(m.gets)
	return guessedRecord, 0
}

// ShouldPreload reports whether recent runs have often waited for the disk.
func (e *Evaluator) ShouldPreload() bool { return e.preloadCredit > 0 }

// Preload caches the records that the first count of operations, which are valid runs, are likely to read. It finds
// them by evaluations that have no effect, so that their disk reads overlap. Evaluate would wait for each in turn.
func (e *Evaluator) Preload(operations []*wire.Operation) (count int) {
	var programs [][]byte
	for _, operation := range operations {
		var run wire.Run
		_ = run.Decode(operation.Value) // Validate has decoded it.
		programs = append(programs, run.Program)
	}
	programs, count = e.preloadRound(programs)
	for round := 1; round < maxPreloadRoundCount && len(programs) > 0; round++ {
		programs, _ = e.preloadRound(programs) // Their records may name further keys.
	}
	return count
}

// preloadRound covers the first count of programs, and returns those of them that have missed the cache.
func (e *Evaluator) preloadRound(programs [][]byte) (missed [][]byte, count int) {
	source := missRecorder{Evaluator: e}
	for cost := 0.0; count < len(programs) && cost < maxPreloadCost; count++ {
		size := len(source.gets)
		cost += e.interpreter.Evaluate(programs[count], &source).Cost
		if len(source.gets) > size {
			missed = append(missed, programs[count])
		}
	}
	if len(missed) > 0 {
		defer e.creditDiskReads(e.store.CountDiskReads())
		e.store.PreloadReads(source.gets)
	}
	return missed, count
}

// creditDiskReads counts the store's reads since it had startCount, which may include a few of other work.
func (e *Evaluator) creditDiskReads(startCount uint64) {
	e.preloadCredit = min(e.preloadCredit+runsPerDiskRead*int(e.store.CountDiskReads()-startCount), maxPreloadCredit)
}

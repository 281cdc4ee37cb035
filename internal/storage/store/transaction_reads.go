package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// multiGet is the state of one [wire.OpMultiGet]. All its steps see the state at one log index.
type multiGet struct {
	runner transactions.Runner
	step   wire.Operation
	// refused is the encoded steps that the group cannot run.
	refused []byte
	// absenceRevisions has those that are not 0, by the Sequence of their steps.
	absenceRevisions map[uint64]uint64
	// These have the meanings of the fields of [Outcome].
	isUnserved, isDeferred bool
	// blocker is the oldest of the intents for which a step must wait.
	blocker *transactions.Intent
}

// runMultiGet runs the first operation of operations, which is a multi-get.
func (r *reader) runMultiGet(operations []byte) (remaining []byte, err error) {
	size, err := r.operation.Decode(operations)
	if err != nil {
		return nil, err
	}
	m := &r.multiGet
	err = r.readCachedSteps()
	loadErr := r.loader.LoadAll(func(encoded []byte, record *engine.Record) {
		_, _ = m.step.Decode(encoded) // readCachedSteps decoded it.
		r.answerStep(&m.step, encoded, record)
	})
	encoded := operations[:size]
	switch transaction := r.operation.GetTransaction(); {
	case err != nil || loadErr != nil:
		return nil, errors.Join(err, loadErr)
	case m.isUnserved:
		r.outcome.Unserved = append(r.outcome.Unserved, encoded...)
	case m.blocker != nil && !transaction.MayWaitFor(m.blocker.ID):
		conflict := wire.Result{Sequence: r.operation.Sequence, Status: wire.StatusConflict}
		r.outcome.Results = conflict.Append(r.outcome.Results)
	case m.blocker != nil:
		r.outcome.Locked = append(r.outcome.Locked, LockedOperations{Key: m.blocker.Key, Operations: encoded})
	case m.isDeferred:
		r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
	default:
		for refused := (wire.Transaction{Steps: m.refused}); refused.NextStep(&m.step); {
			m.runner.RefuseStep(&m.step)
		}
		result := m.runner.GetResult()
		if len(transaction.Reply) > 0 && result.Status == wire.StatusOK {
			result.Value = (&wire.TransactionResult{Time: max(r.logTime, r.now), Steps: transaction.Reply}).Append(nil)
		}
		result.Found = result.Status == wire.StatusOK // See [wire.TransactionResult.Time].
		r.outcome.Results = result.Append(r.outcome.Results)
	}
	return operations[size:], nil
}

// readCachedSteps runs the steps that hit the cache, and passes the others to the loader.
func (r *reader) readCachedSteps() error {
	s := r.store
	m := &r.multiGet
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	r.loader.Begin()
	if err := s.engine.Err(); err != nil {
		return err
	}
	r.logTime = s.state.logTime
	r.ownership = s.state.ownership
	m.runner.Begin(&r.operation, max(r.logTime, r.now), 0) // A key that expires between the two defers the read.
	m.absenceRevisions = nil
	m.refused = m.refused[:0]
	m.isUnserved = !r.ownership.Find(r.operation.Key).IsAcquired()
	m.isDeferred = false
	m.blocker = nil
	for rest := r.operation.GetTransaction().Steps; len(rest) > 0; {
		steps, err := r.prefetched.decode(rest, &r.loader.Reader)
		if err != nil {
			return err
		}
		for index := range steps {
			step := &steps[index]
			rest = rest[len(step.encoded):]
			if revision := s.state.transactions.GetAbsenceRevision(&step.Operation); revision != 0 {
				if m.absenceRevisions == nil {
					m.absenceRevisions = map[uint64]uint64{}
				}
				m.absenceRevisions[step.Sequence] = revision
			}
			switch blocker := s.state.transactions.FindBlocker(step.Key, false, r.logTime); {
			case !r.ownership.Find(step.Key).IsAcquired():
				m.refused = append(m.refused, step.encoded...)
			case blocker != nil:
				if m.blocker == nil || blocker.ID.Compare(m.blocker.ID) < 0 {
					m.blocker = blocker
				}
			case r.loader.LookUp(step.dataKey, step.encoded, &r.record):
				r.answerStep(&step.Operation, step.encoded, &r.record)
			}
		}
	}
	return r.loader.EndLookUps()
}

func (r *reader) answerStep(step *wire.Operation, encoded []byte, record *engine.Record) {
	m := &r.multiGet
	span := r.ownership.Find(step.Key)
	isMissing := !record.Present && !span.CanServe(step.Key)
	switch {
	case isMissing && span.Contains(r.operation.Key):
		m.isUnserved = true
	case isMissing: // A fetch covers only the span of the anchor.
		m.refused = append(m.refused, encoded...)
	case !record.Present || record.IsExpired(r.logTime):
		m.runner.RunStep(step, nil, &engine.Record{Revision: m.absenceRevisions[step.Sequence]})
	case record.IsExpired(r.now):
		m.isDeferred = true
	default:
		m.runner.RunStep(step, nil, record)
	}
}

// endAtLock returns the part of a scan's span before its first locked key. If that is the first key of the span, it
// sets r.scanBlocker instead. The caller holds the mutex.
func (r *reader) endAtLock(span keyspace.Span) (prefix keyspace.Span, canServe bool) {
	s := &r.store.state
	switch blocker := s.transactions.FindFirstBlocker(span, s.logTime); {
	case blocker == nil:
	case bytes.Equal(blocker.Key, span.Start):
		r.scanBlocker = blocker
	default:
		span.End = blocker.Key
	}
	return span, r.scanBlocker == nil
}

// deferIfLocked adds get to [Outcome.Locked] if it must wait, and reports whether it did. The caller holds the mutex.
func (r *reader) deferIfLocked(get *decodedOperation) bool {
	blocker := r.store.state.transactions.FindBlocker(get.Key, false, r.logTime)
	if blocker == nil {
		return false
	}
	if !blocker.IsWrite && get.Flags.Has(wire.FlagLockHolder) {
		if blocker.Record.IsExpired(r.logTime) {
			r.dueLockedKeys = append(r.dueLockedKeys, get.Key)
		}
		return false
	}
	r.outcome.Locked = append(r.outcome.Locked, LockedOperations{Key: blocker.Key, Operations: get.encoded})
	return true
}

func (r *reader) isDueAndLocked(key []byte) bool {
	return slices.ContainsFunc(r.dueLockedKeys, func(locked []byte) bool { return bytes.Equal(locked, key) })
}

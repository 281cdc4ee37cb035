// Package runs turns each [wire.Run] into the commit of its effects, at a leader.
//
// A run sees the applied records, and over them the writes of the earlier runs whose commits are in flight. So the
// runs on one key follow each other without waiting for the log. Correctness rests only on the conditions of each
// commit: after a wrong prediction, or at a deposed leader, it fails and changes nothing.
package runs

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// Store is the part of [store.Store] that an [Evaluator] uses.
type Store interface {
	Ownership() *ownership.State
	Settings() store.Settings
	Read(operations []byte, now int64, outcome *store.Outcome) (remaining []byte, err error)
	PreloadReads(operations []byte)
	PeekRecord(key, buffer []byte) (record semantics.Record, isCached bool)
	CountDiskReads() uint64
}

// pendingRecord is what the commits in flight will leave in key.
type pendingRecord struct {
	key    string
	record semantics.Record
	// commitCount counts those commits, and is positive.
	commitCount int
	// isDraining keeps runs from the key until they have all ended, and the store has its record.
	isDraining bool
}

// Proposal is the commit that replaces a run.
type Proposal struct {
	Commit wire.Operation
	// Outcome and Cost are those of the [semantics.Effects].
	Outcome wire.RunOutcome
	Cost    float64
	// HasApplied is for the caller to set once the commit has wire.StatusOK.
	HasApplied bool
	writes     []*pendingRecord
}

// Evaluator belongs to one executor.
type Evaluator struct {
	// GetAnnouncedVersion, if set, returns the highest cluster version that the node has stored.
	GetAnnouncedVersion func() uint32

	store       Store
	interpreter semantics.Interpreter
	pending     map[string]*pendingRecord
	// preloadCredit is the runs that recent disk reads justify preloading.
	preloadCredit int

	// These describe the current run. blockedKey accompanies wire.RunBlocked.
	now            int64
	hasReadPending bool
	mustWait       bool
	blockedKey     []byte

	get     []byte
	outcome store.Outcome
}

// NewEvaluator returns an evaluator. If interpreter is nil, it declines every run.
func NewEvaluator(store Store, interpreter semantics.Interpreter) *Evaluator {
	return &Evaluator{store: store, interpreter: interpreter, pending: map[string]*pendingRecord{}}
}

// Evaluate returns the commit for a valid OpRun, which the caller must pass to Finish once it has ended or was refused.
// It returns nil if the run must be evaluated again after such a call. now is the cluster time in Unix milliseconds.
func (e *Evaluator) Evaluate(operation *wire.Operation, now int64) *Proposal {
	var run wire.Run
	_ = run.Decode(operation.Value) // Validate has decoded it.
	e.preloadCredit = max(e.preloadCredit-1, 0)
	e.now = now
	e.mustWait = false
	e.hasReadPending = false
	e.blockedKey = nil
	effects := semantics.Effects{Outcome: wire.RunDeclined}
	if anchor := e.pending[string(operation.Key)]; anchor != nil && anchor.isDraining {
		return nil
	} else if run.TimeBounds.End != 0 && now >= run.TimeBounds.End { // Its commit would also fail all later ones.
		effects.Outcome = wire.RunDiverged
	} else if e.interpreter != nil {
		effects = e.interpreter.Evaluate(run.Program, e)
	}
	// A later call that must wait only ends the run before it.
	if effects.Outcome == wire.RunBlocked && e.mustWait || !e.canVerify(effects.Steps) {
		return nil
	}
	if run.MustNotWrite && slices.ContainsFunc(effects.Steps, func(s wire.Operation) bool { return s.Opcode.IsWrite() }) {
		effects.Outcome = wire.RunWrites
	}
	proposal := &Proposal{Outcome: effects.Outcome, Cost: effects.Cost}
	reply := wire.RunReply{Outcome: effects.Outcome}
	transaction := wire.Transaction{ID: run.ID}
	var steps []wire.Operation
	switch effects.Outcome {
	case wire.RunCommitted:
		steps = effects.Steps
		reply.Replies = effects.Replies
		transaction.Participants = run.Participants
		proposal.writes = e.addWrites(steps)
	case wire.RunBlocked: // This step waits for the lock or the import.
		steps = []wire.Operation{{Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: e.blockedKey}}
	}
	transaction.Reply = reply.Append(nil)
	value := transaction.Append(nil)
	for index := range steps {
		steps[index].Sequence = uint64(index)
		value = steps[index].Append(value)
	}
	proposal.Commit = wire.Operation{
		Sequence:   operation.Sequence,
		Generation: operation.Generation,
		Opcode:     wire.OpCommit,
		Key:        operation.Key,
		Value:      value,
		Options:    wire.Options{TimeBounds: run.TimeBounds},
	}
	if run.MustNotWrite && run.ID.IsZero() && effects.Outcome == wire.RunCommitted && !e.hasReadPending {
		proposal.Commit.Opcode = wire.OpMultiGet // It verifies the reads after a quorum round, without the log.
	}
	return proposal
}

// canVerify reports whether the log can check the conditions of steps. If not, it drains their keys.
func (e *Evaluator) canVerify(steps []wire.Operation) bool {
	canVerify := true
	for index := range steps {
		if steps[index].ExpectedRevision == semantics.UncommittedRevision {
			e.pending[string(steps[index].Key)].isDraining = true
			canVerify = false
		}
	}
	return canVerify
}

func (e *Evaluator) addWrites(steps []wire.Operation) (writes []*pendingRecord) {
	for index := range steps {
		step := &steps[index]
		if !step.Opcode.IsWrite() {
			continue
		}
		written := e.pending[string(step.Key)]
		if written == nil {
			written = &pendingRecord{key: string(step.Key)}
			e.pending[written.key] = written
		}
		written.commitCount++
		written.record = semantics.Record{}
		if step.Opcode == wire.OpPut {
			written.record = semantics.Record{
				Present: true, Value: bytes.Clone(step.Value), Revision: semantics.UncommittedRevision,
			}
		}
		// Whether the key still exists then depends on the log time.
		written.isDraining = written.isDraining || step.Flags.Has(wire.FlagAbsoluteExpiry)
		writes = append(writes, written)
	}
	return writes
}

// Finish ends the predictions of proposal. If it has not applied, the later ones on its keys are wrong too.
func (e *Evaluator) Finish(proposal *Proposal) {
	for _, written := range proposal.writes {
		written.commitCount--
		written.isDraining = written.isDraining || !proposal.HasApplied
		if written.commitCount == 0 {
			delete(e.pending, written.key)
		}
	}
}

// IsOwned implements [semantics.RecordSource].
func (e *Evaluator) IsOwned(key []byte) bool { return e.store.Ownership().Find(key).IsAcquired() }

// GetClusterVersion implements [semantics.RecordSource]. It returns 0, so that no writes are merged, if the cluster may
// have reached [version.MergedWrites] before the group. Each node stores a version before the catalog raises it.
func (e *Evaluator) GetClusterVersion() uint32 {
	groupVersion := e.store.Settings().ClusterVersion
	if !version.MergedWrites.IsEnabled(groupVersion) && e.GetAnnouncedVersion != nil &&
		version.MergedWrites.IsEnabled(e.GetAnnouncedVersion()) {
		return 0
	}
	return groupVersion
}

// IsInFeed implements [semantics.RecordSource].
func (e *Evaluator) IsInFeed(key []byte) bool {
	_, isInFeed := e.store.Settings().Feeds.FindWatchedPrefix(key)
	return isInFeed
}

// ReadRecord implements [semantics.RecordSource].
func (e *Evaluator) ReadRecord(key []byte) (record semantics.Record, refusal wire.RunOutcome) {
	if written := e.pending[string(key)]; written != nil && written.isDraining {
		e.mustWait = true
		return record, wire.RunBlocked
	} else if written != nil {
		e.hasReadPending = true
		return written.record, 0
	}
	e.get = (&wire.Operation{Opcode: wire.OpGet, Key: key}).Append(e.get[:0])
	defer e.creditDiskReads(e.store.CountDiskReads())
	if _, err := e.store.Read(e.get, 0, &e.outcome); err != nil {
		return record, wire.RunDeclined
	}
	if len(e.outcome.Results) == 0 {
		e.blockedKey = bytes.Clone(key)
		return record, wire.RunBlocked
	}
	var result wire.Result
	_, _ = result.Decode(e.outcome.Results) // The store has encoded it.
	record = semantics.Record{
		Present: result.Found, Value: result.Value, Revision: result.Revision, ExpiresAt: result.ExpiresAt,
	}
	if record.IsExpired(e.now) { // The applied log time is a round behind that of the commit.
		return semantics.Record{}, 0
	}
	return record, 0
}

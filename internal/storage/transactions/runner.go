package transactions

import (
	"bytes"
	"encoding/binary"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxResultHeaderSize is what the stored results of a commit may have beyond one value of the maximum size.
	maxResultHeaderSize = 40
	// maxRetainedBytes bounds the buffers that a large transaction leaves behind.
	maxRetainedBytes = 256 << 10
)

// Write is the last record that the steps have given one key.
type Write struct {
	Key    []byte
	Record semantics.Record
	// hasRelativeExpiry is set if Record.ExpiresAt is a duration after the log time at which the steps ran.
	hasRelativeExpiry bool
	// needsEvent is set if the key is in a feed, and Record is the last one of a merged transaction.
	needsEvent bool
}

// Feeds is the feeds of the cluster.
type Feeds interface {
	FindWatchedPrefix(key []byte) (prefix []byte, isFound bool)
}

// Runner evaluates the steps of one operation, and collects their results and writes. It changes no record, so a
// failure needs no rollback. It keeps its buffers between operations.
type Runner struct {
	operation *wire.Operation
	logTime   int64
	// Revision is the last revision that has been used.
	Revision uint64
	// Writes has one element for each changed key. It aliases the steps.
	Writes []Write
	// Superseded has the earlier writes of those keys that need an event, in order. See [wire.Options.IsSeparateWrite].
	Superseded []Write
	// TimeBounds has the instants from the log time on at which the steps have the same results.
	TimeBounds wire.TimeBounds
	// ClusterVersion selects the rules. The caller sets it after Begin.
	ClusterVersion uint32
	// Feeds is needed for the steps of merged writes. The caller sets it after Begin.
	Feeds Feeds

	evaluation semantics.Evaluation
	// status is StatusOK, or the reason why the operation has no effect. failedIndex accompanies a step's status.
	status      wire.Status
	failedIndex uint64
	// results is an encoded [wire.TransactionResult], whose steps begin at headerSize.
	results    []byte
	headerSize int
	// valueBytes is the size of the values in results.
	valueBytes int
	copies     []byte
}

// Begin starts the steps of operation. New revisions exceed revision.
func (r *Runner) Begin(operation *wire.Operation, logTime int64, revision uint64) {
	if cap(r.results)+cap(r.copies) > maxRetainedBytes {
		*r = Runner{}
	}
	r.operation = operation
	r.logTime = logTime
	r.Revision = revision
	r.TimeBounds = wire.TimeBounds{Min: logTime}
	r.Writes = r.Writes[:0]
	r.Superseded = nil
	r.status = wire.StatusOK
	r.results = (&wire.TransactionResult{Time: logTime}).Append(r.results[:0])
	r.headerSize = len(r.results)
	r.valueBytes = 0
	r.copies = r.copies[:0]
}

// HasFailed reports whether the operation must have no effect.
func (r *Runner) HasFailed() bool { return r.status != wire.StatusOK }

// AddPreparedResults includes the results of the steps that other groups have run.
func (r *Runner) AddPreparedResults(transaction *wire.Transaction) {
	var result wire.Result
	for rest := transaction.PreparedResults; len(rest) > 0; {
		size, _ := result.Decode(rest) // Operation.Validate has decoded it.
		rest = rest[size:]
		if transaction.HasFailed && result.Status == wire.StatusValueTooLarge {
			reader := wire.NewReader(result.Value)
			r.status = wire.StatusValueTooLarge
			r.valueBytes = int(reader.Uint32())
			return
		}
		r.addResult(&result, transaction.HasFailed)
	}
}

// FindWrite returns what earlier steps have written to key, or nil.
func (r *Runner) FindWrite(key []byte) *Write {
	for index := range r.Writes {
		if bytes.Equal(r.Writes[index].Key, key) {
			return &r.Writes[index]
		}
	}
	return nil
}

// uncommittedRevisionMark puts a revision above all stored ones, which a restore raises to 2^62 at most. A group cannot
// reserve the plain number: during a loan, another assigns the key's revisions.
const uncommittedRevisionMark = 3 << 61

// RunStep evaluates step, and reports whether it changes its key. earlier is FindWrite of that key. If it is nil,
// stored is the key's record, which has not expired, and which need only stay valid during the call.
func (r *Runner) RunStep(step *wire.Operation, earlier *Write, stored *semantics.Record) (isChanged bool) {
	if (step.OmitsWrites || step.IsSeparateWrite) && !r.checkMergedWrite(step, earlier) {
		return false
	}
	var current semantics.Record
	switch {
	case step.IsBlindPut():
	case earlier == nil:
		current = *stored
	case !earlier.Record.IsExpired(r.logTime):
		current = earlier.Record
	}
	if current.ExpiresAt != 0 && (earlier == nil || !earlier.hasRelativeExpiry) {
		r.TimeBounds.LimitEnd(current.ExpiresAt)
		r.TimeBounds.LimitEnd(semantics.GetComparisonEnd(step, current.ExpiresAt, r.logTime))
	}
	e := &r.evaluation
	isChanged = e.Evaluate(step, &current, r.logTime, r.Revision+1)
	if step.Opcode == wire.OpGet && !semantics.IsConditionMet(step, &current) {
		e.Result.Status = wire.StatusConditionFailed
	}
	write := earlier
	if isChanged {
		write = r.stageWrite(step, earlier, &current)
	}
	if write != nil && e.Result.ExpiresAt != 0 {
		e.Result.ExpiresAt = r.getPublishedExpiry(write)
	}
	isFailure := e.Result.Status != wire.StatusOK && step.Flags&wire.FlagOptional == 0
	if isFailure && earlier != nil && e.Result.Revision != 0 && version.UncommittedRevisions.IsEnabled(r.ClusterVersion) {
		e.Result.Revision |= uncommittedRevisionMark
	}
	r.addResult(&e.Result, isFailure)
	return isChanged
}

// checkMergedWrite reports whether the feeds permit step. If not, it fails the operation.
func (r *Runner) checkMergedWrite(step *wire.Operation, earlier *Write) (isPermitted bool) {
	prefix, isInFeed := r.Feeds.FindWatchedPrefix(step.Key)
	switch {
	case !isInFeed || !version.MergedWrites.IsEnabled(r.ClusterVersion):
	case step.OmitsWrites:
		r.addResult(&wire.Result{Sequence: step.Sequence, Status: wire.StatusInFeed, Value: prefix}, true)
		return false
	case earlier != nil:
		earlier.needsEvent = true
	}
	return true
}

// stageWrite stores the record that the evaluation of step has produced from current.
func (r *Runner) stageWrite(step *wire.Operation, earlier *Write, current *semantics.Record) *Write {
	r.Revision++
	write := earlier
	if write == nil {
		r.Writes = append(r.Writes, Write{Key: step.Key})
		write = &r.Writes[len(r.Writes)-1]
	}
	// Each event repeats the value, so that the limit of rewritten values must apply to it.
	isRewrite := step.Opcode == wire.OpExpire && (earlier == nil || write.needsEvent)
	if write.needsEvent {
		write.needsEvent = false
		r.Superseded = append(r.Superseded, *write)
	}
	write.Record = r.evaluation.Next
	isDeletion := step.Opcode == wire.OpExpire && write.Record.IsExpired(r.logTime)
	if isDeletion && version.ExpiredPuts.IsEnabled(r.ClusterVersion) {
		write.Record.ExpiresAt = wire.PastExpiry
	}
	if semantics.SetsExpiry(step, current, r.logTime) {
		write.hasRelativeExpiry = step.Expiry != 0 && step.Flags&wire.FlagAbsoluteExpiry == 0
	}
	if isTransient := step.Opcode == wire.OpIncrement || isRewrite; isTransient {
		start := len(r.copies)
		r.copies = append(r.copies, write.Record.Value...)
		write.Record.Value = r.copies[start:]
	}
	return write
}

// GetRewrittenSize returns the bytes of the values that the steps write without having sent them.
func (r *Runner) GetRewrittenSize() int { return len(r.copies) }

// getPublishedExpiry returns the expiry of write as results and intents have it. That of a prepared step counts
// from the commit, so that all keys of a transaction get the same one although their groups' log times differ.
func (r *Runner) getPublishedExpiry(write *Write) int64 {
	if write.hasRelativeExpiry && write.Record.ExpiresAt != 0 && r.operation.Opcode == wire.OpPrepare {
		return r.logTime - write.Record.ExpiresAt
	}
	return write.Record.ExpiresAt
}

// addResult keeps the failure with the lowest index, because a read gives the steps in any order.
func (r *Runner) addResult(result *wire.Result, isFailure bool) {
	hasStepFailure := r.status.IsStepFailure()
	switch {
	case isFailure && (!hasStepFailure || result.Sequence < r.failedIndex):
		r.status = result.Status
		r.failedIndex = result.Sequence
		r.results = r.results[:r.headerSize]
		r.valueBytes = 0
	case hasStepFailure:
		return
	}
	r.valueBytes += len(result.Value)
	if r.valueBytes <= r.getValueLimit() {
		r.results = result.Append(r.results)
	}
	if !r.HasFailed() && r.isTooLarge() {
		r.status = wire.StatusValueTooLarge
	}
}

func (r *Runner) getValueLimit() int {
	if r.operation.Limit != 0 {
		return int(min(r.operation.Limit, wire.MaxTransactionSize))
	}
	return wire.MaxTransactionSize
}

func (r *Runner) isTooLarge() bool {
	maxRecordSize := wire.MaxValueSize
	if version.TransactionSizeResults.IsEnabled(r.ClusterVersion) {
		maxRecordSize += maxResultHeaderSize
	}
	exceedsRecord := len(r.operation.IdempotencyKey) > 0 && len(r.results) > maxRecordSize
	return r.valueBytes > r.getValueLimit() || exceedsRecord || len(r.copies) > wire.MaxRewrittenSize
}

// RefuseStep makes the result a list of the steps that the group cannot run, and adds step to it.
func (r *Runner) RefuseStep(step *wire.Operation) {
	if r.status != wire.StatusNotOwned {
		r.status = wire.StatusNotOwned
		r.results = r.results[:r.headerSize]
	}
	r.results = (&wire.Result{Sequence: step.Sequence, Status: wire.StatusNotOwned}).Append(r.results)
}

// GetResult returns the operation's result. It is valid until the next Begin.
func (r *Runner) GetResult() wire.Result {
	result := wire.Result{Sequence: r.operation.Sequence, Status: r.status, Value: r.results}
	if r.status == wire.StatusValueTooLarge || r.status != wire.StatusNotOwned && r.isTooLarge() {
		result.Status = wire.StatusValueTooLarge
		result.Value = binary.AppendUvarint(nil, uint64(max(r.valueBytes, len(r.results), len(r.copies))))
		result.Found = version.TransactionSizeResults.IsEnabled(r.ClusterVersion) && len(r.copies) > wire.MaxRewrittenSize
	}
	if r.operation.Opcode != wire.OpPrepare || result.Status != wire.StatusOK {
		return result
	}
	if version.TransactionTimeBounds.IsEnabled(r.ClusterVersion) {
		result.ExpiresAt = r.TimeBounds.End
	}
	if version.TransactionSizeResults.IsEnabled(r.ClusterVersion) {
		result.Revision = uint64(len(r.copies))
	}
	result.Found = r.getBulkSize() > 0
	return result
}

// getBulkSize returns [Intent.BulkSize] for a prepare.
func (r *Runner) getBulkSize() int {
	if !version.BulkTransactions.IsEnabled(r.ClusterVersion) || r.operation.Flags.Has(wire.FlagReadRole) {
		return 0
	}
	return r.operation.BulkSize
}

// GetIntent returns the intent of a prepare whose steps have succeeded. storedExpiry is that of the key's record.
func (r *Runner) GetIntent(transaction *wire.Transaction, storedExpiry int64) Intent {
	intent := Intent{ID: transaction.ID, Key: r.operation.Key, Anchor: transaction.Anchor, IsWrite: len(r.Writes) > 0}
	intent.Record.ExpiresAt = storedExpiry
	intent.IsExclusive = r.operation.IsExclusive && !intent.IsWrite
	intent.BulkSize = r.getBulkSize()
	if version.ResolveTimes.IsEnabled(r.ClusterVersion) {
		intent.ResolveTime = r.operation.ResolveTime
	}
	intent.HasReadRole = !intent.IsWrite && r.operation.Flags.Has(wire.FlagReadRole) &&
		version.ReadRoleIntents.IsEnabled(r.ClusterVersion)
	if intent.IsWrite {
		intent.Record = r.Writes[0].Record
		intent.Record.ExpiresAt = r.getPublishedExpiry(&r.Writes[0])
	}
	for index := range r.Superseded {
		record := r.Superseded[index].Record
		record.ExpiresAt = r.getPublishedExpiry(&r.Superseded[index])
		intent.superseded = appendSupersededRecord(intent.superseded, &record)
	}
	return intent
}

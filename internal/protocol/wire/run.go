package wire

import (
	"encoding/binary"
	"fmt"
)

// Limits of one [Run].
const (
	MaxProgramSize = 512 << 10
	// MaxReplySize bounds [Transaction.Reply], which its session keeps until the client has acknowledged it.
	MaxReplySize = 64 << 10
)

// Run is the Value of [OpRun]. The leader evaluates Program on the records of its group, and replaces the operation by
// an [OpCommit] with the same session, sequence and key. The steps of that commit have a condition on each record that
// was read, and the effects. Its Reply is a [RunReply]. No log contains an OpRun.
//
// So a run has the results of a commit. It has applied if and only if its status is StatusOK and its reply has
// [RunCommitted]. Every other final result has passed the log too, so that it holds for all attempts.
type Run struct {
	// ID, Participants and TimeBounds are those of the commit, if the run decides a two-phase commit.
	ID           TransactionID
	Participants []byte
	TimeBounds   TimeBounds
	// MustNotWrite makes every attempt harmless, so that an OpMultiGet may take the place of the commit.
	MustNotWrite bool
	// Program is opaque to the storage layer.
	Program []byte
}

// Append appends the encoded run to buffer. The program comes last, so a caller may append it to the result.
func (r *Run) Append(buffer []byte) []byte {
	buffer = append(AppendBytes(r.ID.Append(buffer), r.Participants), bitIf(r.MustNotWrite, 1))
	return append(binary.AppendVarint(binary.AppendVarint(buffer, r.TimeBounds.Min), r.TimeBounds.End), r.Program...)
}

// Decode overwrites r with the run in encoded, which it aliases.
func (r *Run) Decode(encoded []byte) error {
	reader := NewReader(encoded)
	r.ID = reader.TransactionID()
	r.Participants = reader.Bytes()
	r.MustNotWrite = reader.readMask(1) != 0
	r.TimeBounds = TimeBounds{Min: reader.Varint(), End: reader.Varint()}
	r.Program = reader.Rest()
	return reader.Err()
}

func (o *Operation) validateRun() error {
	var run Run
	switch err := run.Decode(o.Value); {
	case err != nil:
		return fmt.Errorf("%w: run: %w", ErrInvalidOperation, err)
	case o.Condition != ConditionNone || len(o.IdempotencyKey) > 0:
		return newInvalidError("a run has condition %d or an idempotency key", int64(o.Condition))
	case run.ID.StartTime <= 0 && (len(run.Participants) > 0 || !run.ID.IsZero()):
		return newInvalidError("transaction ID has start time %d, expected a positive time", run.ID.StartTime)
	case len(run.Program) > MaxProgramSize:
		return newInvalidError("program has %d bytes, the limit is %d", int64(len(run.Program)), MaxProgramSize)
	}
	return validateParticipants(run.Participants, MaxTransactionKeyCount)
}

// DecidesTwoPhases reports whether a valid OpRun has an ID.
func DecidesTwoPhases(run *Operation) bool {
	reader := NewReader(run.Value)
	return !reader.TransactionID().IsZero()
}

// hasReply reports whether o has a [Transaction.Reply].
func (o *Operation) hasReply() bool {
	if o.Opcode != OpCommit && o.Opcode != OpMultiGet {
		return false
	}
	mask, _ := decodeUvarint(o.Value, 0)
	return mask&transactionHasReply != 0
}

// RunOutcome is what a leader has made of a [Run].
type RunOutcome uint8

// The outcomes. With all but the first, nothing has changed.
const (
	// RunCommitted: the first calls of the program have applied, at least one. With prepared keys, all have.
	RunCommitted RunOutcome = iota + 1
	// RunBlocked: a key was locked or not yet imported. The reply has waited for it.
	RunBlocked
	// RunSpansGroups: the first call needs a key of another group that the program lacks.
	RunSpansGroups
	// RunWrites: a call would write, which [Run.MustNotWrite] forbids.
	RunWrites
	// RunDeclined: the first call uses the time or exceeds a limit of the leader, or a call writes another value than
	// the prepared one.
	RunDeclined
	// RunDiverged: a call takes another branch than the prepared one, a prepared record has expired, or the calls that
	// have prepared keys exceed a limit together. Fewer calls may succeed on current records.
	RunDiverged
)

// RunReply is the [Transaction.Reply] of the commit that replaces a [Run].
type RunReply struct {
	Outcome RunOutcome
	// Replies has that of each call that has applied, written by [AppendBytes].
	Replies []byte
}

// encodedDivergence is the reply with [RunDiverged]. A gateway of protocol version 4 takes it for [RunDeclined].
const encodedDivergence = string(rune(RunDeclined)) + "\x00"

// Append appends the encoded reply to buffer.
func (r *RunReply) Append(buffer []byte) []byte {
	if r.Outcome == RunDiverged {
		return append(buffer, encodedDivergence...)
	}
	return append(append(buffer, byte(r.Outcome)), r.Replies...)
}

// Decode overwrites r with the reply in encoded, which it aliases.
func (r *RunReply) Decode(encoded []byte) error {
	if string(encoded) == encodedDivergence {
		*r = RunReply{Outcome: RunDiverged}
		return nil
	}
	reader := NewReader(encoded)
	r.Outcome = RunOutcome(reader.Byte())
	r.Replies = reader.Rest()
	reader.failed = reader.failed || r.Outcome < RunCommitted || r.Outcome > RunDeclined
	return reader.Err()
}

package wire

// Release 0.1.0 forwards and ignores the options that an opcode does not use. The annotations of this file are
// encoded in those, so they need no negotiation. A group honors them from cluster version 3.

// TimeBounds restricts the instant at which an OpCommit decides expiries. Both are in Unix milliseconds, or 0.
type TimeBounds struct {
	// Min is the latest time at which another part of the transaction has run. The instant is that or the log time,
	// whichever is later. Relative expiries count from it, and it does not advance the log time.
	Min int64
	// End is the first instant at which the results of the other parts would differ.
	End int64
}

// LimitEnd lowers b.End to end, unless that is 0.
func (b *TimeBounds) LimitEnd(end int64) {
	if end != 0 && (b.End == 0 || end < b.End) {
		b.End = end
	}
}

// Intersect restricts b to the instants that other permits.
func (b *TimeBounds) Intersect(other TimeBounds) {
	b.Min = max(b.Min, other.Min)
	b.LimitEnd(other.End)
}

// IsEmpty reports whether b permits no instant.
func (b *TimeBounds) IsEmpty() bool { return b.End != 0 && b.End <= b.Min }

// SetTimeBounds annotates an OpCommit. If no instant is left, it gets StatusConflict with a [TransactionResult]
// whose Time is the earliest possible one.
func (o *Operation) SetTimeBounds(bounds TimeBounds) {
	o.HasLowerBound = bounds.Min != 0
	o.LowerBound = bounds.Min
	o.HasUpperBound = bounds.End != 0
	o.UpperBound = bounds.End
}

// GetTimeBounds returns the argument of [Operation.SetTimeBounds].
func (o *Operation) GetTimeBounds() TimeBounds {
	return TimeBounds{Min: o.LowerBound, End: o.UpperBound}
}

// SetResolveTime annotates the OpPrepare of a slow transaction. Leaders do not treat its intent as abandoned before
// clusterTime, in Unix milliseconds, unless that is over timing.MaxResolveDelay ahead. [Operation.MarkReadRole]
// removes the annotation.
func (o *Operation) SetResolveTime(clusterTime int64) { o.Delta = -clusterTime }

// GetResolveTime returns the argument of [Operation.SetResolveTime], or 0.
func (o *Operation) GetResolveTime() int64 { return max(-o.Delta, 0) }

const readRoleDelta = 1

// MarkReadRole annotates an OpPrepare, OpFinish or watch as that of a client which may only read. Such an OpFinish
// ends only the intent of such an OpPrepare.
func (o *Operation) MarkReadRole() { o.Delta = readRoleDelta }

// HasReadRole reports whether [Operation.MarkReadRole] has annotated o.
func (o *Operation) HasReadRole() bool { return o.Delta == readRoleDelta }

// NeedsReadRoleMark reports whether a server that has received o from the read role must call MarkReadRole.
func (o *Operation) NeedsReadRoleMark() bool {
	return (o.Opcode == OpPrepare || o.Opcode == OpFinish || o.IsWatch()) && !o.HasReadRole()
}

// NeedsSession reports whether the log must deduplicate o. That is false for all that the read role can append to
// it, which is harmless to repeat, so that readers cannot displace the sessions of writers.
func (o *Operation) NeedsSession() bool {
	isMarked := o.HasReadRole() && (o.Opcode == OpPrepare || o.Opcode == OpFinish || o.IsWatch())
	return !isMarked && o.Opcode != OpCommit || o.NeedsWriteRole()
}

// NewWatch returns an operation that changes no record, and returns the revision of key. It gives an absent key a
// revision, which ConditionRevision of a step matches, as it does 0, until the key is written or the group drops it.
func NewWatch(key []byte) Operation {
	return Operation{
		Opcode: OpExpire, Flags: FlagWatch | FlagOmitValues, Key: key, Options: Options{Condition: ConditionAbsent},
	}
}

// IsWatch reports whether o is a result of [NewWatch].
func (o *Operation) IsWatch() bool {
	return o.Opcode == OpExpire && o.Flags&FlagWatch != 0 && o.Condition == ConditionAbsent && len(o.IdempotencyKey) == 0
}

const guardDelta = 6

// MarkGuard annotates a watch that only guards its sender's next commit. Such watches have their own room in a group.
// [Operation.MarkReadRole] removes the annotation.
func (o *Operation) MarkGuard() { o.Delta = guardDelta }

// IsGuard reports whether [Operation.MarkGuard] has annotated the watch o.
func (o *Operation) IsGuard() bool { return o.Delta == guardDelta }

// MarkReserved annotates an OpPrepare whose sender holds a reservation, or has released it by the preceding
// OpFinish. It does not queue behind other operations, because they may wait for that reservation.
func (o *Operation) MarkReserved() { o.HasLowerBound = true }

// IsReserved reports whether [Operation.MarkReserved] has annotated the OpPrepare of a writer.
func (o *Operation) IsReserved() bool { return o.HasLowerBound && !o.HasReadRole() }

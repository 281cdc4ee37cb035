package wire

// NeedsWriteRole reports whether a valid operation is denied to a client that may only read. Such a client may
// run transactions whose steps are all gets.
func (o *Operation) NeedsWriteRole() bool {
	if !o.Opcode.IsTransactional() {
		return o.Opcode.IsWrite() && o.Opcode != OpWatch || o.ListsWrites
	}
	transaction := o.GetTransaction()
	isDecision := len(transaction.Participants) > 0 || transaction.CommitTime != 0 || len(transaction.Reply) > 0
	changesTable := isDecision || (o.Opcode.IsCleanup() && o.Opcode != OpFinish)
	return changesTable || o.IsExclusive || len(o.IdempotencyKey) > 0 || o.UsesLoans() || transaction.HasWriteStep()
}

// NeedsReadRoleMark reports whether a server that has received o from the read role must call MarkReadRole.
func (o *Operation) NeedsReadRoleMark() bool {
	return opcodeTable[o.Opcode].flags.Has(FlagReadRole) && !o.Flags.Has(FlagReadRole)
}

// MarkReadRole sets FlagReadRole, and removes the options that only a writer may use.
func (o *Operation) MarkReadRole() {
	o.Flags = o.Flags&^writeRoleFlags | FlagReadRole
	o.ResolveTime = 0
}

const writeRoleFlags = FlagGuard | FlagReserved

// NeedsSession reports whether the log must deduplicate o. That is false for all that the read role can append to
// it, which is harmless to repeat, so that readers cannot displace the sessions of writers.
func (o *Operation) NeedsSession() bool {
	mayBeFromReadRole := o.Flags.Has(FlagReadRole) || o.Opcode == OpCommit
	return !mayBeFromReadRole || o.NeedsWriteRole()
}

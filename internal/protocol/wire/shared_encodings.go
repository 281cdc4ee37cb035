package wire

// Stored logs and protocol version 3 encode some opcodes, flags and options in fields that the operation does not
// otherwise use. Only this file knows of that: Append applies this table from left to right, and Decode reverses it.
// Nothing is added to it. See extended_options.go for new options.
//
//	Opcode          In memory          Encoding
//	OpGet           FlagWatch          FlagKeepExpiry
//	                FlagReturnAbsence  Delta 2
//	                FlagLockHolder     Delta 5
//	OpWatch                            OpExpire with FlagKeepExpiry and ConditionAbsent, without an idempotency key
//	                FlagReadRole       Delta 1
//	                FlagGuard          Delta 6
//	OpPrepare       FlagReadRole       Delta 1
//	                ResolveTime        a negative Delta
//	                FlagYields         FlagOptional
//	                FlagReserved       HasLowerBound
//	                BulkSize           UpperBound
//	OpCommit        FlagBulk           Delta 3
//	                TimeBounds         LowerBound and UpperBound
//	With steps      load weight        Expiry, which is larger by 1
//	OpFinish        FlagReadRole       Delta 1
//	OpResolve       FlagBulk           Delta 3
//	OpRenew                            OpResolve with Delta 4
//	OpLookUpRecord                     OpCommit with recordLookupID and an idempotency key, without any effect

const firstSharedOpcode = 0x80

// The encoded values of Delta.
const (
	deltaReadRole = iota + 1
	deltaReturnAbsence
	deltaBulk
	deltaRenewal
	deltaLockHolder
	deltaGuard
)

const (
	encodedWatchFlag  = FlagKeepExpiry
	encodedYieldsFlag = FlagOptional
)

// recordLookupID has a start time that no group accepts, so a commit with it can only be answered from a record.
var recordLookupID = TransactionID{StartTime: maxExpiry}

func getEncodedOpcode(opcode Opcode) Opcode {
	switch opcode {
	case OpWatch:
		return OpExpire
	case OpRenew:
		return OpResolve
	case OpLookUpRecord:
		return OpCommit
	default:
		return opcode
	}
}

// validateSharedEncoding refuses the combinations that the table cannot represent.
func (o *Operation) validateSharedEncoding() error {
	switch {
	case o.Flags.Has(FlagReturnAbsence) && o.Flags.Has(FlagLockHolder):
		return newInvalidError("the get of a lock holder cannot return an absence")
	case o.Flags.Has(FlagReadRole) && (o.Flags.Has(writeRoleFlags) || o.ResolveTime != 0):
		return newInvalidError("an operation of the read role has flags %d or resolve time %d",
			int64(o.Flags&writeRoleFlags), o.ResolveTime)
	case o.Opcode == OpWatch && (o.Condition != ConditionNone || len(o.IdempotencyKey) > 0):
		return newInvalidError("a watch has condition %d or an idempotency key", int64(o.Condition))
	case o.Opcode == OpLookUpRecord && (len(o.IdempotencyKey) == 0 || !isRecordLookup(o.Value)):
		return newInvalidError("a record lookup has no idempotency key, or has the value of a commit")
	}
	return nil
}

// isRecordLookup reports whether value is the encoded transaction of an OpLookUpRecord.
func isRecordLookup(value []byte) bool {
	if len(value) == 0 || value[0]&transactionHasID == 0 {
		return false
	}
	var transaction Transaction
	return transaction.Decode(value) == nil && transaction.ID == recordLookupID && !transaction.HasFailed &&
		len(transaction.Steps) == 0 && len(transaction.Participants) == 0
}

// hasSharedEncoding is false if the fields of o are encoded as they are.
func (o *Operation) hasSharedEncoding() bool {
	return o.Opcode >= OpCommit || (o.Opcode == OpGet && (o.Flags > flagExtended || o.Delta != 0))
}

func (o *Operation) appendShared(buffer []byte) []byte {
	encoded := *o
	encoded.Opcode = getEncodedOpcode(o.Opcode)
	encoded.Flags &= flagExtended - 1
	encoded.Delta = o.getEncodedDelta()
	if o.Opcode == OpWatch {
		encoded.Condition = ConditionAbsent
	}
	if o.Opcode == OpWatch || o.Flags.Has(FlagWatch) {
		encoded.Flags |= encodedWatchFlag
	}
	if o.Flags.Has(FlagYields) {
		encoded.Flags |= encodedYieldsFlag
	}
	if o.Opcode.IsTransactional() {
		encoded.encodeTransactionOptions(o)
	}
	return encoded.appendFields(buffer, false)
}

func (o *Operation) getEncodedDelta() int64 {
	switch {
	case o.Opcode == OpRenew:
		return deltaRenewal
	case o.Flags.Has(FlagReadRole):
		return deltaReadRole
	case o.Flags.Has(FlagReturnAbsence):
		return deltaReturnAbsence
	case o.Flags.Has(FlagBulk):
		return deltaBulk
	case o.Flags.Has(FlagLockHolder):
		return deltaLockHolder
	case o.Flags.Has(FlagGuard):
		return deltaGuard
	case o.Opcode == OpPrepare:
		return -max(o.ResolveTime, 0)
	}
	return 0
}

// encodeTransactionOptions sets the bounds and the expiry that stand for the options of source.
func (o *Options) encodeTransactionOptions(source *Operation) {
	o.clearTransactionEncoding()
	switch source.Opcode {
	case OpPrepare:
		o.HasLowerBound = source.Flags.Has(FlagReserved)
		o.UpperBound = int64(source.BulkSize)
	case OpCommit:
		o.HasLowerBound = source.TimeBounds.Min != 0
		o.LowerBound = source.TimeBounds.Min
		o.UpperBound = source.TimeBounds.End
	}
	o.HasUpperBound = o.UpperBound != 0
	if source.hasLoadWeight && source.Opcode.HasSteps() {
		o.Expiry = int64(source.loadWeight) + 1
	}
}

func (o *Options) clearTransactionEncoding() {
	o.Expiry = 0
	o.HasLowerBound = false
	o.HasUpperBound = false
	o.LowerBound = 0
	o.UpperBound = 0
}

// mayHaveSharedEncoding is false if an operation with these first bytes needs no call of decodeShared.
func mayHaveSharedEncoding(opcode Opcode, flags Flags, mask byte) bool {
	if opcode >= OpScan && opcode <= OpIncrement {
		return false
	}
	return mask != 0 || flags.Has(encodedWatchFlag|encodedYieldsFlag) || opcode >= firstSharedOpcode
}

// decodeShared converts o, which has the fields as they were encoded.
func (o *Operation) decodeShared() error {
	switch {
	case o.Opcode >= firstSharedOpcode:
		return newInvalidError("opcode %d is unknown", int64(o.Opcode))
	case o.Opcode == OpGet:
		o.replaceFlag(encodedWatchFlag, FlagWatch)
		o.Flags |= flagIf(o.Delta == deltaReturnAbsence, FlagReturnAbsence)
		o.Flags |= flagIf(o.Delta == deltaLockHolder, FlagLockHolder)
		o.Delta = 0
	case o.isEncodedWatch():
		o.Opcode = OpWatch
		o.Condition = ConditionNone
		o.ExpectedValue = nil
		o.Flags &^= encodedWatchFlag
		o.Flags |= flagIf(o.Delta == deltaReadRole, FlagReadRole) | flagIf(o.Delta == deltaGuard, FlagGuard)
		o.Delta = 0
	case o.Opcode.IsTransactional() && o.Expiry >= 0: // Validate refuses a negative expiry.
		o.decodeTransactionOptions()
	}
	return nil
}

func (o *Operation) isEncodedWatch() bool {
	return o.Opcode == OpExpire && o.Flags.Has(encodedWatchFlag) && o.Condition == ConditionAbsent &&
		len(o.IdempotencyKey) == 0
}

func (o *Operation) decodeTransactionOptions() {
	switch {
	case o.Opcode == OpPrepare:
		o.replaceFlag(encodedYieldsFlag, FlagYields)
		o.Flags |= flagIf(o.HasLowerBound, FlagReserved)
		o.ResolveTime = max(-o.Delta, 0)
		o.BulkSize = int(min(max(o.UpperBound, 0), MaxBulkSize))
		if o.Delta == deltaReadRole {
			o.MarkReadRole()
		}
	case o.Opcode == OpCommit && len(o.IdempotencyKey) > 0 && isRecordLookup(o.Value):
		o.Opcode = OpLookUpRecord
	case o.Opcode == OpCommit:
		o.Flags |= flagIf(o.Delta == deltaBulk, FlagBulk)
		o.TimeBounds = TimeBounds{Min: o.LowerBound, End: o.UpperBound}
	case o.Opcode == OpFinish:
		o.Flags |= flagIf(o.Delta == deltaReadRole, FlagReadRole)
	case o.Opcode == OpResolve && o.Delta == deltaRenewal:
		o.Opcode = OpRenew
	case o.Opcode == OpResolve:
		o.Flags |= flagIf(o.Delta == deltaBulk, FlagBulk)
	}
	if o.Expiry != 0 && o.Opcode.HasSteps() {
		o.SetLoadWeight(int(min(o.Expiry-1, MaxLoadWeight)))
	}
	o.Flags &^= encodedYieldsFlag // Only a prepare yields.
	o.Delta = 0
	o.clearTransactionEncoding()
}

func (o *Operation) replaceFlag(encodedFlag, flag Flags) {
	o.Flags = o.Flags&^encodedFlag | flagIf(o.Flags.Has(encodedFlag), flag)
}

func flagIf(condition bool, flag Flags) Flags {
	if condition {
		return flag
	}
	return 0
}

// GetOpcode returns the opcode of a valid encoded operation.
func GetOpcode(operation []byte) Opcode {
	if Opcode(operation[0]) < OpExpire {
		return Opcode(operation[0])
	}
	return getSharedOpcode(operation)
}

func getSharedOpcode(operation []byte) Opcode {
	opcode := Opcode(operation[0])
	switch {
	case opcode == OpCommit && operation[2]&hasIdempotencyKey != 0 && isRecordLookup(GetValue(operation)):
		return OpLookUpRecord
	case opcode == OpResolve, opcode == OpExpire && Flags(operation[1]).Has(encodedWatchFlag):
		var decoded Operation
		_, _ = decoded.Decode(operation) // It is valid.
		return decoded.Opcode
	}
	return opcode
}

// BeginsWithTransaction reports whether the first of the encoded operations, which need not be valid, has a
// transactional opcode.
func BeginsWithTransaction(operations []byte) bool { return Opcode(operations[0]).IsTransactional() }

// SetYields sets [FlagYields] in a valid encoded OpPrepare.
func SetYields(prepare []byte) { prepare[1] |= byte(encodedYieldsFlag) }

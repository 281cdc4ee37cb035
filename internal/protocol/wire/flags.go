package wire

// Flags modify an operation. opcodeTable lists those that each opcode permits.
type Flags uint16

// The flags that are bits of the encoding's second byte.
const (
	// FlagCounted marks an operation that already counted as offered load: it is a retry, or the
	// client reported it as held back.
	FlagCounted Flags = 1 << iota
	// FlagChained marks an operation with the same key as the one before it in the request. A chain
	// goes through the log as a whole, reads included, in order, or is refused as a whole.
	FlagChained
	// FlagKeepExpiry makes a put keep the key's expiry.
	FlagKeepExpiry
	// FlagAbsoluteExpiry makes Expiry a Unix time instead of a duration from the log time.
	FlagAbsoluteExpiry
	// FlagReturnPrevious makes a write that applies return the previous value.
	FlagReturnPrevious
	// FlagOmitValues makes a scan, or a failed condition, return no values.
	FlagOmitValues
	// FlagOptional marks a step of a [Transaction] whose failure is only its own result. The other steps still apply.
	FlagOptional
	// flagExtended exists only in the encoding. It announces the extended options.
	flagExtended
)

// The flags that shared_encodings.go encodes.
const (
	// FlagWatch makes a get step return the revision of a watched absent key. See [NewWatch].
	FlagWatch Flags = flagExtended << (iota + 1)
	// FlagReturnAbsence makes the Value of a get of an absent key an [Absence], unless the get runs in the log.
	FlagReturnAbsence
	// FlagLockHolder marks a get whose sender holds a shared lock on its key, and needs the value that the lock has
	// seen. Unless it runs in the log, it waits for no shared lock, and returns an expired record that such a lock
	// has seen. The sender must check ExpiresAt itself. It excludes FlagReturnAbsence.
	FlagLockHolder
	// FlagReadRole marks an OpPrepare, OpFinish or OpWatch of a client that may only read. Such an OpFinish ends only
	// the intent of such an OpPrepare. See [Operation.MarkReadRole].
	FlagReadRole
	// FlagGuard marks an OpWatch that only guards its sender's next commit. Such watches have their own quota.
	FlagGuard
	// FlagYields is set by a leader on an OpPrepare that must give way to waiting operations. Unless an earlier
	// attempt has applied, the log answers it with StatusConflict.
	FlagYields
	// FlagReserved marks an OpPrepare whose sender holds a reservation, or has released it by the preceding
	// OpFinish. It does not queue behind other operations, because they may wait for that reservation.
	FlagReserved
	// FlagBulk marks an OpCommit or OpResolve of a bulk transaction. While the primary intent exists, such an
	// OpResolve decides nothing, and gets StatusConflict.
	FlagBulk
)

// Has reports whether f has any of flags.
func (f Flags) Has(flags Flags) bool { return f&flags != 0 }

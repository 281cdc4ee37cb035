package transactions

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// quotaClass selects the limits of an intent or a watch. The classes take no capacity from each other. A server derives
// classReadRole from the sender's grant, so that no user enters the replicated state.
type quotaClass uint8

// The classes, in the order in which their watches are encoded.
const (
	classOrdinary quotaClass = iota
	classReadRole
	// classGuard has only watches.
	classGuard
	// classBulk has only intents. [bulkQuota] limits those.
	classBulk

	classCount
)

// quotas is part of the log format. An acquired span is never refused, so its intents may exceed their limit. A watch
// that is dropped counts as a write of its key.
var quotas = [classCount]struct {
	maxIntentBytes int
	maxWatchBytes  int
	watchTag       byte
}{
	classOrdinary: {maxIntentBytes: 16 << 20, maxWatchBytes: 4 << 20, watchTag: tagWatch},
	classReadRole: {maxIntentBytes: 3 << 20, maxWatchBytes: 512 << 10, watchTag: tagReadRoleWatch},
	classGuard:    {maxWatchBytes: 4 << 20, watchTag: tagGuardWatch},
}

// quotaUsage is what one class has in a table.
type quotaUsage struct {
	intentBytes int
	watches     watchQueue
}

func (i *Intent) getClass() quotaClass {
	switch {
	case i.HasReadRole:
		return classReadRole
	case i.BulkSize > 0:
		return classBulk
	}
	return classOrdinary
}

// getWatchClass returns the class of a valid operation, which has at most one of the flags.
func getWatchClass(operation *wire.Operation) quotaClass {
	switch {
	case operation.Flags.Has(wire.FlagReadRole):
		return classReadRole
	case operation.Flags.Has(wire.FlagGuard):
		return classGuard
	}
	return classOrdinary
}

// decodeWatchClass returns the class whose watches have tag, which must be that of a watch.
func decodeWatchClass(tag byte) (class quotaClass) {
	for quotas[class].watchTag != tag {
		class++
	}
	return class
}

package transactions

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The quota of bulk transactions is in addition to that of others, and part of the log format.
const (
	// A bulk transaction leaves 1/headroomDivisor of its size free, so that the largest ones exclude no small one.
	headroomDivisor    = 4
	maxBulkIntentBytes = wire.MaxBulkSize + wire.MaxBulkSize/headroomDivisor
	maxBulkCommitBytes = 12 << 20
)

// reservationKey identifies the intents that share one reservation. It has the size, so that the reservations follow
// from the intents alone, whatever their order.
type reservationKey struct {
	id   wire.TransactionID
	size int
}

// bulkQuota accounts for the intents that have a BulkSize.
type bulkQuota struct {
	usedBytes     map[reservationKey]int
	reservedBytes int
}

func (b *bulkQuota) getFreeBytes(intent *Intent) int {
	usedBytes, isReserved := b.usedBytes[reservationKey{intent.ID, intent.BulkSize}]
	if !isReserved && b.reservedBytes+intent.BulkSize+intent.BulkSize/headroomDivisor > maxBulkIntentBytes {
		return 0
	}
	return intent.BulkSize - usedBytes
}

func (b *bulkQuota) countIntent(intent *Intent, sign int) {
	key := reservationKey{intent.ID, intent.BulkSize}
	if b.usedBytes[key] == 0 {
		b.reservedBytes += key.size
	}
	b.usedBytes[key] += sign * intent.getSize()
	if b.usedBytes[key] == 0 {
		b.reservedBytes -= key.size
		delete(b.usedBytes, key)
	}
}

// IsSecondary reports whether i belongs to a bulk transaction, and is not its primary intent.
func (i *Intent) IsSecondary() bool { return i.BulkSize > 0 && !bytes.Equal(i.Key, i.Anchor) }

// isBulk reports whether c has more participants than an ordinary transaction can.
func (c *CommitRecord) isBulk() bool {
	if len(c.Participants) <= wire.MaxTransactionKeyCount { // Each key has at least one byte.
		return false
	}
	count := 0
	for range wire.DecodeKeys(c.Participants) {
		count++
		if count > wire.MaxTransactionKeyCount {
			return true
		}
	}
	return false
}

// CheckPrimary reports whether anchor has the primary intent of id. With isRenewal, that and the commit record of id
// then count as new.
func (t *Table) CheckPrimary(anchor []byte, id wire.TransactionID, isRenewal bool) bool {
	intent := t.FindIntent(anchor, id)
	if intent == nil || intent.BulkSize == 0 || intent.IsSecondary() {
		return false
	}
	if isRenewal {
		t.lastSerial++
		intent.serial = t.lastSerial
		if record := t.commits[id]; record != nil {
			record.serial = t.lastSerial
		}
	}
	return true
}

// EstimateBulkBytes returns the size of bulk intents that a prepare of id, whose BulkSize is size, must expect. A new
// transaction expects more than a running one, so that it is the first to be refused.
func (t *Table) EstimateBulkBytes(id wire.TransactionID, size int) int {
	t.lockMutex.Lock()
	defer t.lockMutex.Unlock()
	if _, isReserved := t.bulk.usedBytes[reservationKey{id, size}]; isReserved {
		return max(size, t.usages[classBulk].intentBytes)
	}
	return t.bulk.reservedBytes + size
}

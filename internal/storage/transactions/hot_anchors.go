package transactions

import (
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// minHotCommitCount is the number of commit records from which their anchor is hot: a few thousand commits a second.
	minHotCommitCount = 64
	// maxHotRecordAge is how long the records of a hot anchor are left to their coordinators.
	maxHotRecordAge = 4 * timing.ResolveDelay
)

func (t *Table) isHotAnchor(anchor []byte) bool {
	count := t.commitCounts[string(anchor)]
	return count != nil && *count >= minHotCommitCount
}

// InvitesCarriedForgets reports whether the records of anchor may wait for a later commit to carry their forgets.
func (t *Table) InvitesCarriedForgets(anchor []byte) bool {
	return version.CarriedForgets.IsEnabled(t.ClusterVersion) && t.commitBytes < maxCommitBytes/2 && t.isHotAnchor(anchor)
}

// isAbandoned reports whether the leader should end record, if last is the serial from which it ends intents.
//
// No key waits for that, because each intent is resolved by its own leader. But the finishes cost this leader more than
// the commit, and a connection to each other group, and most records of a hot anchor are late only because it is
// overloaded. So they get more time, unless the table has stopped receiving others, as it does when it is full.
func (t *Table) isAbandoned(record *CommitRecord, last Serial) bool {
	if record.serial > last {
		return false
	}
	isOld := t.lastCommitSerial <= last || t.lastCommitTime-record.Time >= maxHotRecordAge.Milliseconds()
	return isOld || record.IsLoanCopy() || !t.isHotAnchor(record.Anchor)
}

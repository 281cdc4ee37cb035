package transactions

import "github.com/hollowbrook/hollowbrook/internal/base/version"

const (
	// minHotCommitCount is the number of commit records from which their anchor is hot: a few thousand commits a second.
	minHotCommitCount = 64
	// hotAgeFactor is how many times as long as others the records of a hot anchor are left to their coordinators.
	hotAgeFactor = 4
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
// No key waits for that, because each intent is resolved by its own leader. But a finish of each participant costs this
// leader more than the commit, and most records of a hot anchor are late only because it is overloaded. So they get
// more time while the table keeps receiving others. That ends once it is full, or its coordinators have stopped.
func (t *Table) isAbandoned(record *CommitRecord, last Serial) bool {
	if record.serial > last {
		return false
	}
	isOld := last-record.serial >= (hotAgeFactor-1)*(t.lastSerial-last)
	return isOld || record.IsLoanCopy() || !t.isHotAnchor(record.Anchor)
}

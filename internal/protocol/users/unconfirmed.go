package users

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A gateway that starts while the catalog has no leader takes its table from some storage nodes, which may all have
// missed a removal. Until the catalog's leader confirms the table, the gateway's requests state its version. A node
// with a newer table refuses them, and sends that table. So the gateway permits nothing that the node would deny.
// See journal/bugs/security/first-users-from-lagging-group.md.

// Snapshot is the state of a directory at one time. It is immutable.
type Snapshot struct {
	// Table is nil until a user has been changed.
	Table *pb.UserTable
	// Versions is what requests must state, or nil. Each unreleased login is valid in the table of Versions.Authorized
	// or a newer one. An operation that outlasts its login needs [Login.IsValidIn] with Table before each attempt.
	Versions *wire.UsersVersions
}

// unconfirmedState lasts until the catalog's leader has answered, and the invalid logins have been released.
type unconfirmedState struct {
	hasLeaderAnswered bool
	authorizedVersion uint64
	// invalidLogins has the unreleased logins that the directory's table would not authenticate with the same grant.
	invalidLogins map[*Login]struct{}
}

// GetSnapshot returns the current state without a lock. d may be nil.
func (d *Directory) GetSnapshot() Snapshot {
	if d != nil {
		if snapshot := d.snapshot.Load(); snapshot != nil {
			return *snapshot
		}
	}
	return Snapshot{}
}

// MarkUnconfirmed must precede a first directive that the catalog's leader has not read.
func (d *Directory) MarkUnconfirmed() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unconfirmed = &unconfirmedState{invalidLogins: map[*Login]struct{}{}}
	d.publishSnapshot()
}

// MarkConfirmed must follow a directive that the catalog's leader has read.
func (d *Directory) MarkConfirmed() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unconfirmed != nil {
		d.unconfirmed.hasLeaderAnswered = true
		d.publishSnapshot()
	}
}

// NeedsConfirmation reports whether [Directory.MarkUnconfirmed] awaits its [Directory.MarkConfirmed].
func (d *Directory) NeedsConfirmation() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.unconfirmed != nil && !d.unconfirmed.hasLeaderAnswered
}

// AdoptTable takes the table of a node's refusal, if it is newer.
func (d *Directory) AdoptTable(table *pb.UserTable) {
	d.ApplyDirective(&pb.UserDirective{Version: table.GetVersion(), Table: table})
}

// recordInvalidLogins follows a change of the table. The caller holds the mutex.
func (d *Directory) recordInvalidLogins() {
	if d.unconfirmed == nil {
		return
	}
	for login := range d.logins {
		if !login.isValid(d.table) {
			d.unconfirmed.invalidLogins[login] = struct{}{}
		}
	}
}

// publishSnapshot raises the authorized version if no invalid login remains. The caller holds the mutex.
func (d *Directory) publishSnapshot() {
	if state := d.unconfirmed; state != nil && len(state.invalidLogins) == 0 {
		state.authorizedVersion = d.table.GetVersion()
		if state.hasLeaderAnswered {
			d.unconfirmed = nil
		}
	}
	snapshot := &Snapshot{Table: d.table}
	if state := d.unconfirmed; state != nil {
		snapshot.Versions = &wire.UsersVersions{Authorized: state.authorizedVersion, Known: d.table.GetVersion()}
	}
	d.snapshot.Store(snapshot)
}

// IsValidIn reports whether l has its grant in table, or was checked against a newer one. l may have been released.
func (l *Login) IsValidIn(table *pb.UserTable) bool {
	if table.GetVersion() <= l.validVersion.Load() {
		return true
	}
	isValid := l.isValid(table)
	if isValid {
		l.validVersion.Store(table.GetVersion())
	}
	return isValid
}

// CheckUsersVersions reports whether a node may serve a request of l that states versions, which may be nil. If not,
// newerTable is the node's table, or nil if the sender has that. Only a server's versions count, because the table has
// the hashes of passwords.
func (l *Login) CheckUsersVersions(versions *wire.UsersVersions) (isCurrent bool, newerTable *pb.UserTable) {
	if versions == nil || !l.credential.IsServer {
		return true, nil
	}
	switch table := l.directory.GetSnapshot().Table; {
	case table.GetVersion() <= versions.Authorized:
		return true, nil
	case table.GetVersion() <= versions.Known:
		return false, nil
	default:
		return false, table
	}
}

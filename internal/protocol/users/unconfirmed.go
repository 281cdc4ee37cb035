package users

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A gateway's table is confirmed for ConfirmationDuration after the catalog's leader has vouched for it. At other
// times it may lack a removal, so the gateway's requests state its version. A node with a newer table refuses them, and
// sends that table. So the gateway permits nothing that the node would deny, and needs no catalog to serve.
// See journal/bugs/security/cut-off-server-keeps-users.md.

// ConfirmationDuration counts from the start of a heartbeat. It ends before the catalog's leader forgets that
// heartbeat, and so before a change of the users stops waiting for its sender.
const ConfirmationDuration = timing.MaxHeartbeatAge - timing.GatewayHeartbeatInterval

// Snapshot is the state of a directory at one time. It is immutable.
type Snapshot struct {
	// Table is nil until a user has been changed.
	Table *pb.UserTable
	// Versions is what requests must state, or nil. Each unreleased login is valid in the table of Versions.Authorized
	// or a newer one. An operation that outlasts its login needs [Login.IsValidIn] with Table before each attempt.
	Versions *wire.UsersVersions
	// confirmedUntil is the monotonic time from which Versions applies.
	confirmedUntil time.Duration
}

// confirmation is the part of a gateway's directory that decides what its requests state.
type confirmation struct {
	confirmedUntil    time.Duration
	authorizedVersion uint64
	// invalidLogins has the unreleased logins that the directory's table would not authenticate with the same grant.
	invalidLogins map[*Login]struct{}
}

// GetSnapshot returns the state at the monotonic time now, without a lock. d may be nil.
func (d *Directory) GetSnapshot(now time.Duration) Snapshot {
	snapshot := d.loadSnapshot()
	if now < snapshot.confirmedUntil {
		snapshot.Versions = nil
	}
	return snapshot
}

func (d *Directory) loadSnapshot() Snapshot {
	if d != nil {
		if snapshot := d.snapshot.Load(); snapshot != nil {
			return *snapshot
		}
	}
	return Snapshot{}
}

// RequireConfirmation makes d the directory of a gateway, which is unconfirmed at first. It must precede the first
// directive.
func (d *Directory) RequireConfirmation() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.confirmation = &confirmation{invalidLogins: map[*Login]struct{}{}}
	d.publishSnapshot()
}

// NeedsConfirmation reports whether requests must state their versions at the monotonic time now.
func (d *Directory) NeedsConfirmation(now time.Duration) bool {
	return d.GetSnapshot(now).Versions != nil
}

// MarkConfirmed must follow a directive that the catalog's leader has read after the monotonic time requestTime. An
// expired confirmation stays so while a login is invalid, because a node may have refused a request of that login,
// whose next attempt would pass without the versions.
func (d *Directory) MarkConfirmed(requestTime, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.confirmation; state != nil && (now < state.confirmedUntil || len(state.invalidLogins) == 0) {
		state.confirmedUntil = max(state.confirmedUntil, requestTime+ConfirmationDuration)
		d.publishSnapshot()
	}
}

// AdoptTable takes the table of a node's refusal, if it is newer.
func (d *Directory) AdoptTable(table *pb.UserTable) {
	d.ApplyDirective(&pb.UserDirective{Version: table.GetVersion(), Table: table})
}

// recordInvalidLogins follows a change of the table. The caller holds the mutex.
func (d *Directory) recordInvalidLogins() {
	if d.confirmation == nil {
		return
	}
	for login := range d.logins {
		if !login.isValid(d.table) {
			d.confirmation.invalidLogins[login] = struct{}{}
		}
	}
}

// publishSnapshot raises the authorized version if no invalid login remains. The caller holds the mutex.
func (d *Directory) publishSnapshot() {
	snapshot := &Snapshot{Table: d.table}
	if state := d.confirmation; state != nil {
		if len(state.invalidLogins) == 0 {
			state.authorizedVersion = d.table.GetVersion()
		}
		snapshot.Versions = &wire.UsersVersions{Authorized: state.authorizedVersion, Known: d.table.GetVersion()}
		snapshot.confirmedUntil = state.confirmedUntil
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
	switch table := l.directory.loadSnapshot().Table; {
	case table.GetVersion() <= versions.Authorized:
		return true, nil
	case table.GetVersion() <= versions.Known:
		return false, nil
	default:
		return false, table
	}
}

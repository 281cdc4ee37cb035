package dispatch

import (
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// loadUsersSnapshot begins a task. A node that lacks [version.StatedUsers] can decode only the zero versions. Those
// make a node of an upgraded cluster refuse the request, from which the engine learns of the upgrade.
func (e *Engine) loadUsersSnapshot() {
	e.usersSnapshot = e.users.GetSnapshot(e.now)
	if e.usersSnapshot.Versions != nil && !version.StatedUsers.IsEnabled(e.GetClusterVersion()) {
		e.usersSnapshot.Versions = &wire.UsersVersions{}
	}
}

// hasInvalidLogin reports whether c must fail because its user has since been removed or changed. A forwarded call
// outlasts its connection for a timeout that its client has chosen. Any other keeps its login unreleased, so that nodes
// refuse all requests that state versions until it ends.
func (e *Engine) hasInvalidLogin(c *call) bool {
	table := e.usersSnapshot.Table
	if table == nil || !c.isForwarded() && (e.usersSnapshot.Versions == nil || c.getOpcode().IsCleanup()) {
		return false
	}
	login := c.caller.login.Load()
	return login != nil && !login.IsValidIn(table)
}

// failInvalidLogin ends c after hasInvalidLogin. A submitted call may have the scripts of other users too, so it only
// times out early.
func (e *Engine) failInvalidLogin(c *call) {
	if c.isForwarded() {
		e.failCall(c, errOutsideGrant)
	} else {
		e.failCall(c, ErrTimeout)
	}
}

// adoptUsers takes the table that refusal, which has wire.StatusOutdatedUsers, may have.
func (e *Engine) adoptUsers(refusal *wire.Result) {
	e.RaiseClusterVersion(uint32(version.StatedUsers))
	table := &pb.UserTable{}
	if e.users != nil && len(refusal.Value) > 0 && proto.Unmarshal(refusal.Value, table) == nil {
		e.users.AdoptTable(table)
	}
}

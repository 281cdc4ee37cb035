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

// hasInvalidLogin reports whether c is forwarded for a user that has since been removed or changed. Such a call
// outlasts its connection for a timeout that its client has chosen.
func (e *Engine) hasInvalidLogin(c *call) bool {
	table := e.usersSnapshot.Table
	return table != nil && c.isForwarded() && !c.caller.login.Load().IsValidIn(table)
}

// adoptUsers takes the table that refusal, which has wire.StatusOutdatedUsers, may have.
func (e *Engine) adoptUsers(refusal *wire.Result) {
	e.resolver.clusterVersion.Store(max(e.GetClusterVersion(), uint32(version.StatedUsers)))
	table := &pb.UserTable{}
	if e.users != nil && len(refusal.Value) > 0 && proto.Unmarshal(refusal.Value, table) == nil {
		e.users.AdoptTable(table)
	}
}

package datapath

import (
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// getRequestStamp returns the stamp of request, or 0 if it has come through a gateway of protocol version 3. That
// forwards the requests of others unchanged, but cannot decode a response with a stamp.
func getRequestStamp(conn transport.Conn, request *wire.Request) wire.Stamp {
	if request.Stamp == 0 || !version.Stamps.IsEnabled(uint32(conn.Peer().Version)) {
		return 0
	}
	return request.Stamp
}

// limitStamp applies [wire.Stamp.Limit] to the stamp of from, and reports whether its request may run.
func (d *dispatcher) limitStamp(from *origin) (isAccepted bool) {
	if from.stamp > d.stamp {
		from.stamp, isAccepted = from.stamp.Limit(d.server.log.Now(), from.conn.PeerRole() >= transport.RoleWrite)
		return isAccepted
	}
	return true
}

// refuseWithoutStamp refuses chain if it is a round of a two-phase commit whose sender carries no stamps, and a feed
// exists. Its commit might not follow its prepares in that feed. A sender of this release then repeats it with a stamp.
func (d *dispatcher) refuseWithoutStamp(chain *operationChain) (isRefused bool) {
	opcode := chain.first.Opcode
	needsStamp := opcode == wire.OpPrepare || opcode == wire.OpCommit || opcode == wire.OpFinish
	if d.context.stamp != 0 || !needsStamp || !wire.IsTwoPhase(chain.encoded) ||
		len(d.server.config.Store.Settings().Feeds) == 0 {
		return false
	}
	d.server.stats.Refused[wire.StatusPermissionDenied]++
	refusal := wire.NewStampRefusal(chain.first.Sequence)
	d.refusals = refusal.Append(d.refusals)
	return true
}

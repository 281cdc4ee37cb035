package dispatch

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	// leaderProbeDelay is how long followers name a silent leader before it is probed itself. By then they have
	// usually replaced one that has failed.
	leaderProbeDelay = timing.MinProbeDelay
	// detourDialInterval is how long a new detour may stay unanswered before another follower is tried.
	detourDialInterval = 500 * time.Millisecond
	// directProbeInterval is the time between two probes of the direct path while calls take a detour.
	directProbeInterval = 500 * time.Millisecond
)

// leaderHint is a leader that followers have named since startTime, and that has sent nothing directly since then.
type leaderHint struct {
	address   string
	startTime time.Duration
}

// detourConn is a connection to a follower that forwards its frames to the leader: see package detour.
type detourConn struct{ transport.Conn }

func (c detourConn) Send(_ transport.Kind, payload []byte) bool {
	return c.Conn.Send(transport.KindDetour, payload)
}

// CountProgress implements [transport.ProgressCounter].
func (c detourConn) CountProgress() uint64 {
	if counter, isCounter := c.Conn.(transport.ProgressCounter); isCounter {
		return counter.CountProgress()
	}
	return 0
}

func (p *peer) isDetour() bool { return p.followerAddress != "" }

// isDetourDue reports whether the direct path to the leader at address has failed. A probe of it is then unanswered,
// so the silence is not that of parked calls.
func (g *group) isDetourDue(now time.Duration, address string) bool {
	return g.hint.address == address && now-g.hint.startTime >= 2*leaderProbeDelay+g.getProbeDelay()
}

// recordHint notes that the follower p has named the leader at address. If that stays silent, p becomes a detour to it.
func (p *peer) recordHint(address string) {
	e := p.engine
	g := p.group
	isLeaderSilent := g.leader == nil || g.leader.isUnresponsive(e.now, timing.MinProbeDelay)
	if address == "" || p.isDetour() || !isLeaderSilent || !version.Detours.IsEnabled(e.GetClusterVersion()) {
		return
	}
	if g.hint.address != address {
		g.hint = leaderHint{address: address, startTime: e.now}
	}
	if e.now-g.hint.startTime >= leaderProbeDelay && g.leader != nil {
		g.leader.sendProbe()
	}
	if g.isDetourDue(e.now, address) && g.getPendingCall() != nil && !g.hasRecentDetour(e.now) {
		p.getDetour(address).sendProbe()
	}
}

// hasRecentDetour makes a client try one follower at a time, because the handshakes of many clients delay each other.
func (g *group) hasRecentDetour(now time.Duration) bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool { return p.isDetour() && now-p.dialTime < detourDialInterval })
}

// getDetour returns the connection through the follower p to the leader at address.
func (p *peer) getDetour(address string) *peer {
	e := p.engine
	g := p.group
	for _, other := range g.peers {
		if other.address == address && other.followerAddress == p.address {
			return other
		}
	}
	detour := &peer{engine: e, group: g, address: address, followerAddress: p.address, dialTime: e.now}
	detour.conn = detourConn{e.network.Dial(p.address, detour)}
	detour.conn.Send(transport.KindDetour, []byte(address))
	g.peers = append(g.peers, detour)
	return detour
}

// probeDirectPath lets the calls of a group whose leader is a detour return to the direct path.
func (e *Engine) probeDirectPath(g *group) {
	if e.now >= g.nextDirectProbeTime {
		g.nextDirectProbeTime = e.now + directProbeInterval
		e.probeReplica(g, g.leader.address)
	}
}

// retainDetour keeps p open for the results of its calls in flight. A group may not store them for a resend.
func (e *Engine) retainDetour(p *peer) {
	p.retentionEndTime = e.now + maxFirstAttemptWait
	e.executor.After(maxFirstAttemptWait, func() {
		e.runTask(func() {
			if p.group.leader != nil {
				p.group.closeUnusedDetours(e.now)
			}
		})
	})
}

// closeUnusedDetours frees the connections that followers hold for g.
func (g *group) closeUnusedDetours(now time.Duration) {
	g.peers = slices.DeleteFunc(g.peers, func(p *peer) bool {
		if p.isDetour() && p != g.leader && now >= p.retentionEndTime {
			p.close()
		}
		return p.closed
	})
}

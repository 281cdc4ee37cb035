package dispatch

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// The delay between rounds of probes grows from the minimum to the maximum.
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = 40 * time.Millisecond
	// probeTimeout is how long a probe may stay unanswered before another follows it.
	probeTimeout = 250 * time.Millisecond
	// refreshDelay is how long a group may have no leader before the catalog is asked for its addresses.
	refreshDelay = 500 * time.Millisecond
	// redialDelay is how long a connection to the wrong node is kept.
	redialDelay = 250 * time.Millisecond
	// maxAddressCount bounds the addresses that leader hints add to a group.
	maxAddressCount = 8
	// minPauseDuration is the delay of the engine's timer that shows a pause of its process. For as long after that, a
	// leader's connection stays open, because its socket may hold the only copies of results.
	minPauseDuration = timing.ConnectionTimeout / 4
)

var (
	errUnresponsive = fmt.Errorf("no response for %s", timing.ConnectionTimeout)
	errWrongNode    = errors.New("another node answers at this address")
)

// group is the state of one storage group.
//
// Calls go only to the leader. A hint is verified by a probe, which is a read, before any call
// follows it: a stale hint then neither duplicates the backlog nor makes an outcome unknown.
type group struct {
	id        keyspace.GroupID
	addresses []string
	peers     []*peer
	// leader is nil during a search. The first address is presumed to lead until it says otherwise.
	leader       *peer
	wasContacted bool
	lastError    error
	// searchTime is when the last search started.
	searchTime    time.Duration
	nextProbeTime time.Duration

	// ready has the calls of routes without a queue, until the next frame.
	ready callList
	// queues has every queue of this group with a backlog, and possibly some without.
	queues []*routeQueue
	// inFlight has the calls whose current attempt went to leader, oldest first.
	inFlight       callList
	inFlightBytes  int
	lastSendTime   time.Duration
	nextReportTime time.Duration
	isDirty        bool
	// hasLockHolder is set from the queueing of a call that holds a lock until the next frame.
	hasLockHolder bool
	// latency is the moving average of the time from a send to its final result.
	latency       time.Duration
	latencyReport latencyReport
	// responseGap is the moving average of how long a response of the leader was due.
	responseGap time.Duration
	// refusingSince is when the first refusal since the leader's last final result was due, or 0. A leader that is
	// cut off from its followers still refuses calls, so it is never silent.
	refusingSince time.Duration
	// usualInFlightCount is the moving average of the calls in flight when results arrive.
	usualInFlightCount int
	hint               leaderHint
	// nextDirectProbeTime applies while leader is a detour.
	nextDirectProbeTime time.Duration
	starts              startLimiter
	silence             groupSilence
}

func (g *group) isRefusing(now, duration time.Duration) bool {
	return g.refusingSince != 0 && now-g.refusingSince >= duration
}

func (g *group) hasWaitingCalls() bool { return g.ready.count > 0 || len(g.queues) > 0 }

// getProbeDelay grows with the usual response time, because probes would add load to a slow group or network.
func (g *group) getProbeDelay() time.Duration {
	return min(max(timing.MinProbeDelay, 3*max(g.responseGap, g.latency)), timing.MaxProbeDelay)
}

// peer is one connection to a replica.
type peer struct {
	engine  *Engine
	group   *group
	address string
	// followerAddress is that of the replica that forwards the frames of a detour, and otherwise "".
	followerAddress string
	conn            ReplicaConn
	closed          bool
	// mayStillAnswer is set if ErrPathChanged has closed the connection.
	mayStillAnswer bool
	// retentionEndTime is the time before which a detour stays open although it is unused.
	retentionEndTime time.Duration
	dialTime         time.Duration
	// awaited is set if a response has been due since awaitedSince and none has arrived.
	awaited      bool
	awaitedSince time.Duration
	// progressTime is when progress last showed a slow frame advancing.
	progress     transport.ProgressWatch
	progressTime time.Duration
	// probeSession identifies the probes on this connection. It is zero when none is unanswered.
	probeSession wire.SessionID
	probeTime    time.Duration
}

// HandleFrame implements [transport.Handler].
func (p *peer) HandleFrame(conn transport.Conn, _ transport.Kind, payload []byte) error {
	p.engine.inbox.addPeerEvent(p, conn, payload, nil)
	return nil
}

// HandleClose implements [transport.Handler].
func (p *peer) HandleClose(conn transport.Conn, cause error) {
	p.engine.inbox.addPeerEvent(p, conn, nil, cause)
}

func (p *peer) close() {
	p.closed = true
	p.conn.Close()
}

func (p *peer) awaitResponse(now time.Duration) {
	if !p.awaited {
		p.awaited = true
		p.awaitedSince = now
	}
}

func (p *peer) isUnresponsive(now, duration time.Duration) bool {
	return p.awaited && now-p.awaitedSince >= duration
}

func (e *Engine) getGroup(id keyspace.GroupID) *group {
	g := e.groups[id]
	if g == nil {
		g = &group{id: id}
		e.groups[id] = g
		e.groupList = append(e.groupList, g)
	}
	return g
}

// setAddresses puts addresses first. Earlier ones stay, because addresses may be the staler list.
func (g *group) setAddresses(addresses []string) {
	earlier := slices.DeleteFunc(g.addresses, func(address string) bool { return slices.Contains(addresses, address) })
	g.addresses = slices.Concat(addresses, earlier)
	g.addresses = g.addresses[:min(len(g.addresses), max(len(addresses), maxAddressCount))]
}

func (e *Engine) getPeer(g *group, address string) *peer {
	for _, p := range g.peers {
		if p.address == address && !p.isDetour() {
			return p
		}
	}
	p := &peer{engine: e, group: g, address: address, dialTime: e.now}
	p.conn = e.replicas.DialReplica(g.id, address, p)
	g.peers = append(g.peers, p)
	return p
}

// drop closes p after a failure, and searches for the leader if p was the leader.
func (p *peer) drop(cause error) {
	e := p.engine
	if p.closed {
		return
	}
	p.close()
	p.mayStillAnswer = errors.Is(cause, ErrPathChanged)
	g := p.group
	g.peers = slices.DeleteFunc(g.peers, func(other *peer) bool { return other == p })
	g.lastError = fmt.Errorf("%s: %w", p.address, cause)
	if p != g.leader {
		return
	}
	if errors.Is(cause, transport.ErrNotConnected) {
		for c := g.inFlight.first; c != nil; c = c.next {
			c.openAttempts = max(c.openAttempts-1, 0)
		}
	}
	e.setLeader(g, nil)
}

// setLeader requeues the calls in flight and sends later ones to leader. nil starts a search.
func (e *Engine) setLeader(g *group, leader *peer) {
	if former := g.leader; former != nil && former.isDetour() && g.inFlight.count > 0 {
		e.retainDetour(former)
	}
	g.leader = leader
	g.searchTime = e.now
	g.refusingSince = 0
	g.nextProbeTime = e.now
	for g.inFlight.first != nil {
		e.requeueCall(g.inFlight.first)
	}
	if leader != nil {
		g.restartInFlightLimits(e.startLimit, e.now)
		g.markBacklogCounted()
		g.closeUnusedDetours(e.now)
		g.hint = leaderHint{}
	}
	e.markDirty(g)
}

// markBacklogCounted keeps the calls that have waited for a new leader out of its offered load. They would look
// like an overload in the first windows of its term.
func (g *group) markBacklogCounted() {
	for _, q := range g.queues {
		for f := range q.backlog.iterateFlows() {
			for f.uncounted.count > 0 {
				f.markCounted()
			}
		}
	}
}

// getCheckTime returns when checkLeader or flushGroup may next have work for g. A group that answers
// needs no periodic check, which would cost a client with one call in flight more than the call.
func (g *group) getCheckTime(now time.Duration) time.Duration {
	switch {
	case slices.ContainsFunc(g.queues, func(q *routeQueue) bool { return q.backlog.callCount > 0 }):
		return now + tickInterval
	case g.inFlight.count == 0:
		return noWakeTime
	default:
		return max(now+tickInterval, g.leader.awaitedSince+g.getProbeDelay())
	}
}

// isResponsive reports whether checkLeader can skip g, whose connection it shares with other engines.
func (g *group) isResponsive(now time.Duration) bool {
	oldest := g.inFlight.first
	isResendDistant := oldest == nil || now-oldest.sendTime < timing.ResendDelay-timing.MaxProbeDelay
	return g.leader != nil && g.refusingSince == 0 && isResendDistant && !g.leader.isUnresponsive(now, g.getProbeDelay()/2)
}

// checkLeader reacts to missing responses.
func (e *Engine) checkLeader(g *group) {
	if g.isResponsive(e.now) {
		return
	}
	leader := g.leader
	if leader != nil && leader.progress.HasAdvanced(leader.conn) {
		leader.awaitedSince = e.now
		leader.progressTime = e.now
		g.hint = leaderHint{} // The path works, as after a response. A detour would send the slow frame again.
	}
	switch {
	case leader == nil:
	case g.inFlight.count > 0 && leader.isUnresponsive(e.now, timing.ConnectionTimeout) &&
		e.now-e.resumeTime >= minPauseDuration:
		leader.drop(errUnresponsive)
	case g.inFlight.count > 0 && leader.isUnresponsive(e.now, g.getProbeDelay()), g.isRefusing(e.now, g.getProbeDelay()):
		e.probeReplicas(g)
	}
	// While the send buffer is not empty, the original may not have left yet. During a slow transfer, a copy
	// would only compete with it.
	if g.leader != nil && leader.conn.QueuedBytes() == 0 && e.now-leader.progressTime >= timing.ResendDelay {
		for c := g.inFlight.first; c != nil && e.now-c.sendTime >= timing.ResendDelay; c = g.inFlight.first {
			e.requeueCall(c)
		}
		if oldest := g.inFlight.first; oldest != nil {
			e.scheduleTimer(max(oldest.sendTime+timing.ResendDelay, e.now+tickInterval))
		}
	}
}

// getPendingCall returns one unfinished call of g, or nil.
func (g *group) getPendingCall() *call {
	c := cmp.Or(g.inFlight.first, g.ready.first)
	for index := 0; c == nil && index < len(g.queues); index++ {
		c = g.queues[index].backlog.getOldest()
	}
	return c
}

// getProbeInterval grows with the duration of the fault. It grows fastest beside a leader that still answers, which is
// more often overloaded than deposed.
func (g *group) getProbeInterval(now time.Duration) time.Duration {
	switch {
	case g.leader == nil:
		return min(max((now-g.searchTime)/4, minProbeInterval), maxProbeInterval)
	case g.refusingSince == 0 || g.leader.isUnresponsive(now, timing.MinProbeDelay):
		interval := min(max((now-g.leader.awaitedSince)/16, minProbeInterval), maxProbeInterval)
		return max(interval, g.responseGap, g.latency)
	default:
		return min((now-g.refusingSince)/5, timing.MaxProbeDelay)
	}
}

// probeReplicas sends a round of probes to every replica but the leader, if one is due.
func (e *Engine) probeReplicas(g *group) {
	c := g.getPendingCall()
	if c == nil || e.now < g.nextProbeTime {
		return
	}
	g.nextProbeTime = e.now + g.getProbeInterval(e.now)
	for _, address := range g.addresses {
		e.probeReplica(g, address)
	}
	if g.leader == nil && (e.now-g.searchTime >= refreshDelay || len(g.addresses) == 0) {
		e.resolver.requestRefresh(c.route, c.getKey())
	}
}

func (e *Engine) probeReplica(g *group, address string) {
	if g.getPendingCall() == nil {
		return
	}
	if p := e.getPeer(g, address); p != g.leader {
		p.sendProbe()
	}
}

func (p *peer) sendProbe() {
	e := p.engine
	g := p.group
	c := g.getPendingCall()
	isPending := p.probeSession != wire.SessionID{}
	switch {
	case c == nil || isPending && e.now-p.probeTime < probeTimeout:
		return
	case isPending && p.isUnresponsive(e.now, timing.ConnectionTimeout):
		p.drop(errUnresponsive)
		return
	case !isPending:
		p.probeSession = e.newSessionID()
		p.awaited = p.awaited && p == g.leader
	}
	p.probeTime = e.now
	p.awaitResponse(e.now)
	// A leader parks the read of a locked key, and c may be what unlocks its own. Nothing locks a random neighbor.
	probe := wire.Operation{
		Sequence: 1, Generation: c.route.Generation, Opcode: wire.OpGet, Flags: wire.FlagCounted | wire.FlagOmitValues,
		Key: getNeighborKey(c.getKey(), p.probeSession.Random),
	}
	request := wire.Request{
		Group: g.id, Session: p.probeSession, Watermark: 1, Timeout: timing.ConnectionTimeout, Operations: probe.Append(nil),
	}
	p.conn.Send(transport.KindData, request.Append(nil))
	e.counters.frames.Add(1)
}

// getNeighborKey returns a random key that is almost always on the route of key.
func getNeighborKey(key []byte, random uint64) []byte {
	const suffixSize = 8
	return binary.BigEndian.AppendUint64(slices.Clip(key[:min(len(key), wire.MaxKeySize-suffixSize)]), random>>8)
}

// followHint probes the address that the replica p named as its leader.
func (p *peer) followHint(address string) {
	e := p.engine
	g := p.group
	if address == "" || address == p.address {
		return
	}
	if !slices.Contains(g.addresses, address) {
		g.setAddresses([]string{address})
	}
	e.probeReplica(g, address)
}

// handleProbeResult makes p the leader if status shows that it is.
func (p *peer) handleProbeResult(status wire.Status, hint []byte) {
	e := p.engine
	g := p.group
	p.probeSession = wire.SessionID{}
	switch {
	case status == wire.StatusWrongGroup, status == wire.StatusNotLeader && string(hint) == p.address:
		p.handleWrongNode()
	case status == wire.StatusNotLeader:
		// Known addresses are probed in the next round anyway, so stale hints cannot form a loop.
		if address := string(hint); !slices.Contains(g.addresses, address) {
			p.followHint(address)
		}
		p.recordHint(string(hint))
	case p.isDetour():
		if p != g.leader && g.isDetourDue(e.now, p.address) {
			e.setLeader(g, p)
		}
	case g.leader != nil && g.leader.isDetour() && g.leader.address == p.address:
		e.setLeader(g, p)
	case g.leader == nil, g.leader != p && g.leader.isUnresponsive(e.now, timing.MinProbeDelay):
		e.setLeader(g, p)
	case g.leader != p && status.IsFinal() && g.isRefusing(e.now, timing.MinProbeDelay): // A quorum has confirmed p.
		e.setLeader(g, p)
	}
}

// handleWrongNode reacts to a node that is not the one that the address of p stood for. Either the address
// is stale, which the catalog corrects, or its name was resolved to a stale host, which a new connection does.
func (p *peer) handleWrongNode() {
	e := p.engine
	g := p.group
	g.lastError = fmt.Errorf("%s: %w", p.address, errWrongNode)
	if c := g.getPendingCall(); c != nil && g.leader == nil {
		e.resolver.requestRefresh(c.route, c.getKey())
	}
	if e.now-p.dialTime >= redialDelay {
		p.drop(errWrongNode)
	}
}

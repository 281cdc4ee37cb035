package transport

import (
	"slices"
	"sync/atomic"
	"time"
)

// LinkFault is a network fault that a process imposes on its own established connections. It serves fault tests.
type LinkFault struct {
	// The fault affects the connections with all nodes, with all other peers, or with the nodes that have NodeNames.
	AffectsNodes   bool     `json:"affects_nodes"`
	AffectsClients bool     `json:"affects_clients"`
	NodeNames      []string `json:"node_names"`
	// A blocked direction holds its frames until the fault ends, as TCP does in a partition.
	BlocksInbound  bool `json:"blocks_inbound"`
	BlocksOutbound bool `json:"blocks_outbound"`
	// Delay is added to each frame that the process sends.
	Delay time.Duration `json:"delay_ns"`
}

func (f *LinkFault) affectsPeer(peer *Peer) bool {
	if peer.Role != RoleNode {
		return f.AffectsClients
	}
	return f.AffectsNodes || slices.Contains(f.NodeNames, peer.Name)
}

// LinkFaults holds the current faults of a process. The zero value has none. It is safe for concurrent use.
type LinkFaults struct{ current atomic.Pointer[linkFaultSet] }

type linkFaultSet struct {
	faults []LinkFault
	// replaced is closed when the set is no longer current.
	replaced chan struct{}
}

// Set replaces all faults.
func (l *LinkFaults) Set(faults ...LinkFault) {
	var next *linkFaultSet
	if len(faults) > 0 {
		next = &linkFaultSet{faults: faults, replaced: make(chan struct{})}
	}
	if previous := l.current.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// SetLinkFaults makes the connections obey faults, which may be nil. It must precede all connections.
func (t *TCP) SetLinkFaults(faults *LinkFaults) { t.linkFaults = faults }

// linkState is the sum of the faults of one connection, until replaced is closed.
type linkState struct {
	blocksInbound, blocksOutbound bool
	delay                         time.Duration
	replaced                      *chan struct{}
}

func (c *tcpConn) getLinkState() (state linkState) {
	if c.network.linkFaults == nil {
		return state
	}
	set := c.network.linkFaults.current.Load()
	peer := c.peer.Load()
	if set == nil || peer == nil {
		return state
	}
	state.replaced = &set.replaced
	for index := range set.faults {
		if fault := &set.faults[index]; fault.affectsPeer(peer) {
			state.blocksInbound = state.blocksInbound || fault.BlocksInbound
			state.blocksOutbound = state.blocksOutbound || fault.BlocksOutbound
			state.delay += fault.Delay
		}
	}
	return state
}

func (r *frameReader) waitWhileBlocked() {
	c := r.conn
	for state := c.getLinkState(); state.blocksInbound && !c.isClosed.Load(); state = c.getLinkState() {
		r.releaseReadSlot()
		c.waitForSignal(state.replaced)
	}
}

func (q *sendQueue) waitWhileBlocked() {
	c := q.conn
	for state := c.getLinkState(); state.blocksOutbound && !c.isClosed.Load(); state = c.getLinkState() {
		c.waitForSignal(state.replaced)
	}
}

// delayedChunk stands for bytes on a slow link, so QueuedBytes does not count it before dueTime.
type delayedChunk struct {
	backlogChunk
	dueTime time.Time
}

// delayChunk needs the mutex.
func (q *sendQueue) delayChunk(chunk backlogChunk, delay time.Duration) {
	q.delayed = append(q.delayed, delayedChunk{backlogChunk: chunk, dueTime: time.Now().Add(delay)})
	if len(q.delayed) == 1 {
		time.AfterFunc(delay, q.releaseDueChunks)
	}
}

func (q *sendQueue) releaseDueChunks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.delayed) > 0; q.delayed = q.delayed[1:] {
		if remaining := time.Until(q.delayed[0].dueTime); remaining > 0 {
			time.AfterFunc(remaining, q.releaseDueChunks)
			return
		}
		q.addToBacklog(q.delayed[0].backlogChunk)
	}
	q.delayed = nil
}

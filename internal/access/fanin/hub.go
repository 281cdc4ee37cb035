// Package fanin carries the frames between a gateway's engines and the storage nodes in few packets.
//
// A network that limits packets queues them long before its bandwidth is used. So a [Hub] has one connection
// to each node for all its engines, and lets frames linger in proportion to the network's round trip. With
// many groups and several gateways it sends a group's requests to that group's aggregator gateway, which merges
// the requests of all gateways: a gateway then writes to few connections, and a leader has one sender.
//
// An aggregator keeps no state for a request. It copies sections between connections, and their channel field
// says where a response goes. The engines see only what a direct connection could do: responses arrive in
// any order or not at all, or the connection ends. So no guarantee depends on this package.
//
// The lock order is Hub.mutex, destination.mutex, outbox.mutex, flusher.mutex.
package fanin

import (
	"hash/fnv"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// Config configures a [Hub].
type Config struct {
	Platform platform.Platform
	// Network dials nodes, and GatewayNetwork other gateways.
	Network, GatewayNetwork transport.Network
	// PortCount is the number of engines, at most MaxPortCount.
	PortCount int
	// Budget counts what other gateways have not read.
	Budget *budget.Budget
}

// Directory names the gateways. Its methods must be safe for concurrent use.
type Directory interface {
	// RelayAddress returns the address of this gateway, or "" if others cannot reach it.
	RelayAddress() string
	// ListGateways returns the addresses of the live gateways in ascending order.
	ListGateways() []string
}

// Stats are a hub's totals and its current settings.
type Stats struct {
	// NodeFrames and GatewayFrames count the frames sent to each.
	NodeFrames, GatewayFrames uint64
	// RoundTrip is the typical time of a frame and its response on the network.
	RoundTrip time.Duration
	// Linger is the least time between two small frames to one node.
	Linger time.Duration
	// ForwardedCount is the number of nodes that are reached through another gateway.
	ForwardedCount int
	// SlowAggregatorCount is the number of gateways that are avoided as aggregators.
	SlowAggregatorCount int
}

// Hub is the connections of one gateway to the nodes and to the other gateways. It is safe for concurrent use.
type Hub struct {
	config  Config
	flusher flusher
	// destinations is indexed by destination.id. The map is replaced, never modified.
	destinations atomic.Pointer[map[uint64]*destination]
	// gateways is indexed by gatewayLink.origin.
	gateways [originCount]atomic.Pointer[gatewayLink]
	// accepted maps the transport.Conn values that other gateways have dialed to their links.
	accepted sync.Map

	nodeLinger, gatewayLinger atomic.Int64
	nodeFrames, gatewayFrames atomic.Uint64
	// gatewayCount is that of the directory.
	gatewayCount atomic.Int64
	// isForwarding is set while this gateway uses aggregators, and offers to be one.
	isForwarding atomic.Bool
	// unsentBytes is this hub's part of Config.Budget.
	unsentBytes atomic.Int64

	mutex           sync.Mutex
	destinationList []*destination
	gatewayList     []*gatewayLink
	lastOrigin      uint32
	policy          policy
	isClosed        bool
}

// New returns a hub. It sends at once and directly until [Hub.Start].
func New(config Config) *Hub {
	h := &Hub{config: config}
	h.flusher.platform = config.Platform
	h.flusher.executor = config.Platform.NewExecutor("fanin")
	h.destinations.Store(&map[uint64]*destination{})
	return h
}

// Start makes the hub adapt to its traffic, and connect to the gateways of directory.
func (h *Hub) Start(directory Directory) {
	platform.Repeat(h.flusher.executor, adaptInterval, func() { h.adapt(directory) })
}

// Close closes the connections to other gateways. The engines close those to the nodes.
func (h *Hub) Close() {
	h.flusher.executor.Close()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isClosed = true
	for _, gateway := range h.gatewayList {
		gateway.conn.Close()
	}
	for _, d := range h.destinationList {
		d.close()
	}
}

// GetStats returns the current values.
func (h *Hub) GetStats() Stats {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return Stats{
		NodeFrames: h.nodeFrames.Load(), GatewayFrames: h.gatewayFrames.Load(),
		RoundTrip: h.policy.roundTrip, Linger: time.Duration(h.nodeLinger.Load()),
		ForwardedCount: h.policy.forwardedCount, SlowAggregatorCount: h.policy.slowAggregatorCount,
	}
}

// GetPort returns the dialer of the engine with index, which is below Config.PortCount.
func (h *Hub) GetPort(index int) dispatch.ReplicaDialer { return port{h, uint32(index)} }

type port struct {
	hub   *Hub
	index uint32
}

// DialReplica implements [dispatch.ReplicaDialer].
func (p port) DialReplica(group keyspace.GroupID, address string, handler transport.Handler) dispatch.ReplicaConn {
	return p.hub.getDestination(group, address).openChannel(p.index, handler)
}

// IsLingering implements [dispatch.ReplicaDialer].
func (p port) IsLingering() bool { return p.hub.nodeLinger.Load() > 0 }

// CountSenders implements [dispatch.ReplicaDialer]. It assumes that all gateways have as many engines as this one.
func (p port) CountSenders() int {
	return max(int(p.hub.gatewayCount.Load()), 1) * p.hub.config.PortCount
}

// getDestinationID returns a name of fixed size that every gateway derives alike.
func getDestinationID(group keyspace.GroupID, address string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(address)) // A hash returns no error.
	return hash.Sum64() ^ uint64(group)<<32
}

func (h *Hub) findDestination(id uint64) *destination { return (*h.destinations.Load())[id] }

func (h *Hub) getDestination(group keyspace.GroupID, address string) *destination {
	id := getDestinationID(group, address)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	d := h.findDestination(id)
	if d == nil {
		d = &destination{hub: h, id: id, group: group, address: address, channels: make([]*channel, h.config.PortCount)}
		destinations := maps.Clone(*h.destinations.Load())
		destinations[id] = d
		h.destinations.Store(&destinations)
		h.destinationList = append(h.destinationList, d)
	}
	return d
}

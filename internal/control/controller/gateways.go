package controller

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	maxGatewayCount       = 4096
	maxGatewayAddressSize = 260
	// maxCountedClients bounds the memory of the count, which matters only while it is small.
	maxCountedClients = 4096
	// clientCountPeriod is long enough for each client to call once.
	clientCountPeriod = 2 * timing.MaxGatewayListInterval
)

// gatewayDirectory is what one catalog node has recently heard from gateways and Go clients. It is not
// replicated: each gateway registers with every node, so a restarted node is current after one heartbeat,
// and no leader is needed. The zero value is ready for use, and safe for concurrent use.
type gatewayDirectory struct {
	mutex sync.Mutex
	// heartbeatTimes has the last registration of each gateway, by address.
	heartbeatTimes map[string]time.Duration
	// addresses has the sorted keys of heartbeatTimes, and is never modified. It is valid until expiryTime.
	addresses  []string
	expiryTime time.Duration

	// clients has the clients that have called since periodStart.
	clients             map[uint64]bool
	periodStart         time.Duration
	previousClientCount int
}

func (d *gatewayDirectory) recordHeartbeat(request *pb.RegisterGatewayRequest, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, wasKnown := d.heartbeatTimes[request.Address]
	switch {
	case request.IsDraining:
		delete(d.heartbeatTimes, request.Address)
	case d.heartbeatTimes == nil:
		d.heartbeatTimes = map[string]time.Duration{request.Address: now}
	case wasKnown || len(d.heartbeatTimes) < maxGatewayCount:
		d.heartbeatTimes[request.Address] = now
	}
	if request.IsDraining || !wasKnown {
		d.expiryTime = now
	}
}

// listAddresses returns the live gateways in ascending order. The caller must not modify the result.
func (d *gatewayDirectory) listAddresses(now time.Duration) []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now >= d.expiryTime {
		maps.DeleteFunc(d.heartbeatTimes, func(_ string, heartbeatTime time.Duration) bool {
			return now-heartbeatTime >= timing.MaxHeartbeatAge
		})
		d.addresses = slices.Sorted(maps.Keys(d.heartbeatTimes))
		d.expiryTime = now + timing.GatewayHeartbeatInterval
	}
	return d.addresses
}

// countClients adds clientID, unless it is 0, and returns the number of clients that have called recently.
func (d *gatewayDirectory) countClients(clientID uint64, now time.Duration) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if age := now - d.periodStart; age >= clientCountPeriod || d.clients == nil {
		d.previousClientCount = len(d.clients)
		if age >= 2*clientCountPeriod {
			d.previousClientCount = 0
		}
		d.clients = map[uint64]bool{}
		d.periodStart = now
	}
	if clientID != 0 && len(d.clients) < maxCountedClients {
		d.clients[clientID] = true
	}
	return max(len(d.clients), d.previousClientCount)
}

func (c *Controller) registerGatewayMethods(server *rpc.Server) {
	rpc.Handle(server, api.RegisterGateway, c.lookups, c.registerGateway)
	rpc.Handle(server, api.ListGateways, c.lookups, c.listGateways)
}

func (c *Controller) registerGateway(request *pb.RegisterGatewayRequest, reply func(*pb.GatewayList, error)) {
	if address := request.Address; address != "" {
		if len(address) > maxGatewayAddressSize {
			reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "the gateway's address has %d bytes, the limit is %d",
				len(address), maxGatewayAddressSize))
			return
		}
		c.gateways.recordHeartbeat(request, c.config.Platform.Monotonic())
	}
	isVersionStepDue := c.isVersionStepDue.Load() // It is cleared only after the list has the new version.
	c.listGateways(&pb.ListGatewaysRequest{}, func(list *pb.GatewayList, err error) {
		if snapshot := c.routes.Load(); err == nil && snapshot != nil && request.Name != "" {
			server := serverName{name: request.Name, isGateway: true, instanceID: request.InstanceId}
			list.Users = c.users.exchangeReport(server, request.Users, snapshot.users, c.config.Platform.Monotonic())
			list.IsFromLeader = c.IsLeader()
			list.IsVersionStepDue = isVersionStepDue
			if list.IsFromLeader && c.clock.IsSet() {
				list.ClusterTimeMs = c.clock.Now()
			}
		}
		if err != nil {
			reply(nil, err)
			return
		}
		c.confirmLeadership(list, func() {
			if !request.NeedsCurrentUsers {
				reply(list, nil)
				return
			}
			c.executor.Submit(func() {
				c.findCurrentUsers(request, func(current *pb.UserDirective, isConfirmed bool) {
					list.Users = current
					list.MayHaveOutdatedUsers = current == nil
					list.HasUnconfirmedUsers = current != nil && !isConfirmed
					reply(list, nil)
				})
			})
		})
	})
}

// confirmLeadership clears list.IsFromLeader unless a quorum confirms it, and calls done. The gateway's leases count
// from its request, and a successor waits only for those that began before its term.
func (c *Controller) confirmLeadership(list *pb.GatewayList, done func()) {
	replica := c.process.GetOpenedReplica()
	if !list.IsFromLeader || replica == nil {
		list.IsFromLeader = false
		done()
		return
	}
	replica.ConfirmTerm(func(_ uint64, err error) {
		list.IsFromLeader = err == nil
		c.lookups.Submit(done)
	})
}

func (c *Controller) listGateways(request *pb.ListGatewaysRequest, reply func(*pb.GatewayList, error)) {
	snapshot := c.routes.Load()
	if snapshot == nil || snapshot.version == 0 {
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "catalog node %s has no routes yet", c.config.Name))
		return
	}
	now := c.config.Platform.Monotonic()
	catalogAddresses := snapshot.getCatalogAddresses()
	// Each client calls one catalog node, which it has chosen at random.
	clientCount := c.gateways.countClients(request.ClientId, now) * len(catalogAddresses)
	reply(&pb.GatewayList{
		Addresses: c.gateways.listAddresses(now), CatalogAddresses: catalogAddresses, ClusterId: snapshot.clusterID,
		GroupCount: uint32(len(snapshot.addresses) - 1), ClientCount: uint32(clientCount),
		ClusterVersion: snapshot.clusterVersion,
	}, nil)
}

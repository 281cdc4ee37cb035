package gateway

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// loadPollInterval is the time between two checks of whether the engines have their routes.
const loadPollInterval = 20 * time.Millisecond

// registration announces the gateway to every catalog node, and learns the other gateways and the users from them.
type registration struct {
	platform  platform.Platform
	network   transport.Network
	executor  platform.Executor
	calls     *rpc.Client
	endpoints []string
	users     *users.Directory
	// backends learn the cluster version from each heartbeat, because their own lookups are rare.
	backends []relay.Backend
	// credentials may be nil.
	credentials *security.Credentials
	// loadRoutes reports whether the gateway can route every key. isLoaded is set once it has.
	loadRoutes func() bool
	isLoaded   atomic.Bool
	// latest is nil until a catalog node has answered.
	latest atomic.Pointer[[]string]
	// clockOffsetMs is 0, or at least the catalog's cluster time minus the monotonic time.
	clockOffsetMs atomic.Int64
	// versionLeaseEnd is the monotonic time until which a cluster with a feed keeps its version.
	versionLeaseEnd atomic.Int64

	// The executor owns these fields.
	request *pb.RegisterGatewayRequest
	// replies has the recent answers, by the catalog node's address.
	replies          map[string]gatewayView
	catalogAddresses []string
}

// gatewayView is a list of live gateways, and the monotonic time at which it arrived.
type gatewayView struct {
	addresses []string
	time      time.Duration
}

// startRegistration registers the address of s, which may be empty, from the time that loadRoutes succeeds until
// close. A gateway that took clients earlier would delay their operations while it looks up routes.
func startRegistration(s *Server, network transport.Network) *registration {
	executor := s.platform.NewExecutor("registration")
	name := cmp.Or(s.advertisedAddress, fmt.Sprintf("%s (%08x)", s.Address(), uint32(s.platform.Random())))
	r := &registration{
		platform:    s.platform,
		network:     network,
		executor:    executor,
		calls:       rpc.NewClient(s.platform, network, executor),
		endpoints:   s.config.Endpoints,
		users:       s.config.Users,
		backends:    s.backends,
		credentials: s.config.Credentials,
		loadRoutes:  s.loadRoutes,
		request:     &pb.RegisterGatewayRequest{Address: s.advertisedAddress, Name: name, InstanceId: s.platform.Random()},
		replies:     map[string]gatewayView{},
	}
	if r.credentials != nil {
		r.users.RequireConfirmation()
	}
	platform.Repeat(executor, timing.GatewayHeartbeatInterval, r.users.CloseInvalidLogins)
	executor.Submit(r.repeatHeartbeats)
	return r
}

func (r *registration) repeatHeartbeats() {
	if !r.isLoaded.Load() && !r.loadRoutes() {
		r.executor.After(loadPollInterval, r.repeatHeartbeats)
		return
	}
	r.isLoaded.Store(true)
	if r.users.IsLoaded() && r.users.NeedsConfirmation(r.platform.Monotonic()) {
		r.requestCurrentUsers()
	}
	r.sendHeartbeats(func() {})
	r.executor.After(timing.GatewayHeartbeatInterval, r.repeatHeartbeats)
}

// sendHeartbeats calls done once each catalog node has answered or failed, or at once while the users are unknown.
func (r *registration) sendHeartbeats(done func()) {
	if r.needsCurrentUsers() {
		r.requestCurrentUsers()
		done()
		return
	}
	addresses := mergeAddresses(r.endpoints, r.catalogAddresses)
	pendingCount := len(addresses)
	requestTime := r.platform.Monotonic()
	r.request.Users = r.users.NewReport(requestTime, r.credentials.GetSerial())
	for _, address := range addresses {
		rpc.Call(r.calls, address, api.RegisterGateway, r.request, timing.MaxHeartbeatAge,
			func(list *pb.GatewayList, err error) {
				if err == nil { // The next heartbeat is the retry.
					r.recordReply(address, list, requestTime)
				}
				pendingCount--
				if pendingCount == 0 {
					done()
				}
			})
	}
}

// refreshGateways asks the catalog nodes for the live gateways, and waits for their answers for at most timeout.
func (r *registration) refreshGateways(timeout time.Duration) {
	if timeout <= 0 || !r.isLoaded.Load() {
		return
	}
	done := make(chan struct{})
	r.executor.Submit(func() { r.sendHeartbeats(func() { close(done) }) })
	select {
	case <-done:
	case <-time.After(timeout):
	}
}

func mergeAddresses(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// needsCurrentUsers reports whether the gateway awaits its first table, which could restore a removed user if it were
// outdated. The directory ignores a later table with a lower version. A gateway without credentials admits everyone.
func (r *registration) needsCurrentUsers() bool { return r.credentials != nil && !r.users.IsLoaded() }

// requestCurrentUsers asks each catalog node for the first users, or to confirm those. It does not register the
// address, because no client must select a gateway that serves no key.
func (r *registration) requestCurrentUsers() {
	request := &pb.RegisterGatewayRequest{
		Name: r.request.Name, InstanceId: r.request.InstanceId,
		NeedsCurrentUsers: true, HasUnconfirmedUsers: r.users.IsLoaded(),
	}
	requestTime := r.platform.Monotonic()
	request.Users = r.users.NewReport(requestTime, r.credentials.GetSerial())
	for _, address := range mergeAddresses(r.endpoints, r.catalogAddresses) {
		rpc.Call(r.calls, address, api.RegisterGateway, request, timing.MaxHeartbeatAge,
			func(list *pb.GatewayList, err error) {
				if err == nil { // The next heartbeat is the retry.
					r.recordCurrentUsers(list, requestTime)
				}
			})
	}
}

func (r *registration) recordCurrentUsers(list *pb.GatewayList, requestTime time.Duration) {
	isFirst := r.needsCurrentUsers()
	if list.ClusterId != r.network.ClusterID() {
		return
	}
	r.catalogAddresses = list.CatalogAddresses
	if list.MayHaveOutdatedUsers {
		return
	}
	isChanged := r.users.ApplyDirective(list.Users)
	// A follower's answer is current too, but the leader may lack the report, and would not wait for this gateway.
	if list.IsFromLeader && !list.HasUnconfirmedUsers {
		r.users.MarkConfirmed(requestTime, r.platform.Monotonic())
	}
	if isFirst || isChanged {
		r.sendHeartbeats(func() {})
	}
}

func (r *registration) recordReply(catalogAddress string, list *pb.GatewayList, requestTime time.Duration) {
	if list.ClusterId != r.network.ClusterID() {
		return
	}
	for _, backend := range r.backends {
		backend.Engine.RaiseClusterVersion(list.ClusterVersion)
	}
	// A node that reports no version has the previous build, which prevents a step.
	if list.IsFromLeader && !list.IsVersionStepDue || list.ClusterVersion == 0 {
		r.versionLeaseEnd.Store(max(r.versionLeaseEnd.Load(), int64(requestTime+timing.VersionLease)))
	}
	if r.users.ApplyDirective(list.Users) {
		r.sendHeartbeats(func() {}) // An operator waits for the confirmation.
	}
	now := r.platform.Monotonic()
	// A heartbeat only extends a confirmation. After a longer time, its leader may be a forced one that lacks users.
	if list.IsFromLeader && !r.users.NeedsConfirmation(now) {
		r.users.MarkConfirmed(requestTime, now)
	}
	if list.ClusterTimeMs > 0 {
		r.clockOffsetMs.Store(list.ClusterTimeMs - requestTime.Milliseconds())
	}
	r.catalogAddresses = list.CatalogAddresses
	r.replies[catalogAddress] = gatewayView{list.Addresses, now}
	// A catalog node that has just restarted knows only some gateways, so the result is the union.
	var union []string
	for address, reply := range r.replies {
		if now-reply.time > 2*timing.GatewayHeartbeatInterval {
			delete(r.replies, address)
		} else {
			union = mergeAddresses(union, reply.addresses)
		}
	}
	r.latest.Store(&union)
}

// getCatalogTime returns the cluster time in Unix milliseconds, or 0. Unlike the time of the groups' responses, it
// follows a step back. r may be nil.
func (r *registration) getCatalogTime() int64 {
	if r == nil || r.clockOffsetMs.Load() == 0 {
		return 0
	}
	return r.clockOffsetMs.Load() + r.platform.Monotonic().Milliseconds()
}

// getMergeVersion returns knownVersion, or 0 if the gateway must merge no writes. Below [version.MergedWrites] it
// cannot mark them, so a feed would omit some if the cluster had reached that version. r may be nil.
func (r *registration) getMergeVersion(knownVersion uint32) uint32 {
	needsLease := !version.MergedWrites.IsEnabled(knownVersion)
	if needsLease && (r == nil || int64(r.platform.Monotonic()) >= r.versionLeaseEnd.Load()) {
		return 0
	}
	return knownVersion
}

// withdraw removes the gateway from the catalog's lists.
func (r *registration) withdraw() {
	r.executor.Submit(func() {
		r.request.IsDraining = true
		r.sendHeartbeats(func() {})
	})
}

func (r *registration) close() {
	var closed sync.WaitGroup
	closed.Add(1)
	r.executor.Submit(func() {
		r.calls.Close()
		r.executor.Close()
		closed.Done()
	})
	closed.Wait()
}

// selectAdvertisedAddress returns where others reach a relay that listens on bound, or "" if only this
// machine does and the cluster is elsewhere. advertise is empty, a host, or a host and a port.
func selectAdvertisedAddress(advertise string, bound *net.TCPAddr, endpoints []string) (string, error) {
	port := fmt.Sprint(bound.Port)
	if _, _, err := net.SplitHostPort(advertise); err == nil {
		return advertise, nil
	}
	switch {
	case advertise != "":
		return net.JoinHostPort(advertise, port), nil
	case bound.IP.IsLoopback() && !slices.ContainsFunc(endpoints, security.IsLoopbackAddress):
		return "", nil
	case !bound.IP.IsUnspecified():
		return bound.String(), nil
	}
	var err error
	for _, endpoint := range endpoints {
		var socket net.Conn
		// Connecting a UDP socket sends nothing, and selects the local address that reaches endpoint.
		socket, err = net.Dial("udp", endpoint)
		if err == nil {
			host, _, _ := net.SplitHostPort(socket.LocalAddr().String())
			return net.JoinHostPort(host, port), socket.Close()
		}
	}
	return "", fmt.Errorf("find the address that clients reach this gateway at; pass --advertise: %w", err)
}

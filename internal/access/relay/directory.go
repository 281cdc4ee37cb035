package relay

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// reviewInterval is the time between two decisions on the path. The time between two requests for the
	// gateways doubles from it, and again from failureListInterval after a gateway has failed.
	reviewInterval      = 250 * time.Millisecond
	failureListInterval = time.Second
	listAttemptTimeout  = 500 * time.Millisecond

	// A leader's cost grows with its senders, so gateways pay from minClientCount clients on. From
	// minGroupCount groups on they also spare each client many connections and a large route cache.
	minClientCount = 128
	minGroupCount  = 32
	// A client that sends each group maxGroupRate operations a second fills its frames by itself, and a
	// gateway would only add a hop.
	maxGroupRate = 1000
	// hysteresisFactor is how far a figure must be on the other side of its limit to make a client leave.
	hysteresisFactor = 2
	// At each review, one in leaveDivisor clients of an overloaded gateway leaves it. If all did, it would
	// idle while they overload the next path.
	leaveDivisor = 4
)

// directory asks the catalog for the gateways while the client has operations, and decides whether one
// is better than the direct path. Client.mutex guards it.
type directory struct {
	client *Client
	// calls and catalog are nil without Endpoints.
	calls    *rpc.Client
	catalog  *rpc.Group
	clientID uint64

	// hasAnswered is set once the first request has ended, also with an error. Without Endpoints it never is.
	hasAnswered bool
	// isCatalogDown is set if the last request has failed.
	isCatalogDown bool
	// list is the last answer, with its addresses ordered best first. It may be nil.
	list           *pb.GatewayList
	prefersGateway bool
	// wasConfiguredListed is set once a list has had Config.Gateway. None has a DNS name or a remote loopback address.
	wasConfiguredListed bool

	// isActive is set while reviews are scheduled. rate is the operations a second before reviewTime.
	isActive   bool
	rate       float64
	reviewTime time.Duration

	isRequesting          bool
	requestTime, interval time.Duration
}

func (d *directory) initialize(c *Client) {
	*d = directory{client: c, clientID: c.config.Platform.Random() | 1, interval: reviewInterval}
	if endpoints := c.config.Endpoints; len(endpoints) > 0 {
		d.calls = rpc.NewClient(c.config.Platform, c.config.Network, c.executor)
		d.catalog = rpc.NewGroup(d.calls, endpoints, listAttemptTimeout)
		d.catalog.Prefer(endpoints[c.config.Platform.Random()%uint64(len(endpoints))])
	}
}

// listGateways returns the gateways to use, best first. Endpoints define the client's cluster, so there are none
// until one of those has named it.
func (d *directory) listGateways() []string {
	if d.catalog != nil && d.client.config.Network.ClusterID() == 0 {
		return nil
	}
	if gateway := d.client.config.Gateway; gateway != "" {
		return slices.Concat([]string{gateway}, d.list.GetAddresses())
	}
	if d.prefersGateway {
		return d.list.GetAddresses()
	}
	return nil
}

// isBypassBetter reports whether the client should leave a gateway that works. An empty list does not say
// so, because a catalog node that has just started knows no gateway.
func (d *directory) isBypassBetter() bool { return d.client.config.Gateway == "" && !d.prefersGateway }

// isPreferred reports whether the gateway at address is better than a random one.
func (d *directory) isPreferred(address string) bool {
	if gateway := d.client.config.Gateway; gateway != "" {
		return address == gateway
	}
	isLocal := d.client.config.IsLocalAddress
	return isLocal != nil && isLocal(address)
}

func (d *directory) resume(now time.Duration) {
	if d.catalog != nil && !d.isActive {
		d.isActive = true
		d.requestListIfDue(now)
		d.scheduleReview(now)
	}
}

// refreshSoon shortens the wait for the next list, because a gateway has failed.
func (d *directory) refreshSoon(now time.Duration) {
	if d.requestTime > now+2*failureListInterval {
		d.interval = failureListInterval
		d.scheduleRequest(now)
	}
}

func (d *directory) scheduleRequest(now time.Duration) {
	// The jitter separates clients that have started together.
	d.requestTime = now + d.interval - time.Duration(d.client.config.Platform.Random()%uint64(d.interval/4))
	d.interval = min(2*d.interval, timing.MaxGatewayListInterval-reviewInterval)
}

func (d *directory) scheduleReview(now time.Duration) {
	c := d.client
	d.reviewTime = now
	c.executor.After(reviewInterval, func() { c.runTask(d.reviewPath) })
}

func (d *directory) reviewPath(now time.Duration) {
	c := d.client
	operationCount := c.submittedCount.Swap(0)
	d.rate = float64(operationCount) / (now - d.reviewTime).Seconds()
	// Calls that wait in the engine for the catalog can still succeed through a gateway.
	d.isActive = operationCount > 0 || c.engine.GetPendingBytes() > 0
	if !d.isActive {
		return
	}
	d.requestListIfDue(now)
	d.scheduleReview(now)
	d.prefersGateway = isGatewayBetter(d.list, d.rate, d.prefersGateway)
	// In a large cluster, the connections of the leaving clients would overload every leader.
	canLeave := c.config.Gateway == "" && d.list.GetGroupCount() < minGroupCount
	if current := c.selector.current; current != nil && canLeave && c.sender.isOverloaded(now) {
		if c.config.Platform.Random()%leaveDivisor == 0 {
			c.selector.retireLink(current, dispatch.ErrOverloaded, now)
		}
	}
	c.selector.selectPath(now)
}

// requestListIfDue must run on the client's executor.
func (d *directory) requestListIfDue(now time.Duration) {
	c := d.client
	if d.isRequesting || now < d.requestTime {
		return
	}
	request := &pb.ListGatewaysRequest{}
	if d.hasAnswered { // A program that ends after one operation is not counted.
		request.ClientId = d.clientID
	}
	d.addCatalogAddresses(c.engine.GetCatalogAddresses()) // The engine follows the catalog while the client is idle.
	d.isRequesting = true
	d.scheduleRequest(now)
	rpc.CallGroup(d.catalog, api.ListGateways, request, 4*listAttemptTimeout, func(list *pb.GatewayList, err error) {
		if err == nil {
			err = c.config.Network.PinCluster(list.ClusterId)
		}
		c.runTask(func(now time.Duration) {
			d.isRequesting = false
			d.hasAnswered = true
			d.isCatalogDown = err != nil
			if err == nil {
				d.recordList(list)
			}
			c.selector.selectPath(now)
		})
	})
}

// recordCatalog passes addresses and those of the last list to the directory's and the engine's requests.
func (d *directory) recordCatalog(addresses []string) {
	if d.catalog != nil {
		d.client.engine.SetCatalogAddresses(d.addCatalogAddresses(addresses))
	}
}

// addCatalogAddresses makes requests use addresses besides those of the last list, which may be newer.
func (d *directory) addCatalogAddresses(addresses []string) (known []string) {
	known = slices.Concat(d.client.config.Endpoints, d.list.GetCatalogAddresses(), addresses)
	known = slices.Compact(slices.Sorted(slices.Values(known)))
	d.catalog.SetAddresses(known)
	return known
}

// isUnlisted reports whether the catalog answers, and has not recently heard from the gateway at address.
func (d *directory) isUnlisted(address string) bool {
	return d.list != nil && !d.isCatalogDown && !slices.Contains(d.list.Addresses, address)
}

// wasListed reports whether any list has had the gateway at address.
func (d *directory) wasListed(address string) bool {
	return address != d.client.config.Gateway || d.wasConfiguredListed
}

func (d *directory) recordList(list *pb.GatewayList) {
	// Each client has its own stable order, so the clients of a failed gateway spread over the others.
	getRank := func(address string) uint64 {
		if d.isPreferred(address) {
			return d.hashAddress(address) >> 1
		}
		return d.hashAddress(address) | 1<<63
	}
	slices.SortFunc(list.Addresses, func(a, b string) int { return cmp.Compare(getRank(a), getRank(b)) })
	d.list = list
	d.wasConfiguredListed = d.wasConfiguredListed || slices.Contains(list.Addresses, d.client.config.Gateway)
	d.recordCatalog(nil)
	d.prefersGateway = isGatewayBetter(list, d.rate, d.prefersGateway)
}

func (d *directory) hashAddress(address string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(address)) // It never fails.
	return hash.Sum64() * d.clientID
}

// isGatewayBetter decides for a client with rate operations a second. wasBetter is the last decision.
func isGatewayBetter(list *pb.GatewayList, rate float64, wasBetter bool) bool {
	margin := uint32(1)
	if wasBetter {
		margin = hysteresisFactor
	}
	isLarge := list.GetClientCount()*margin >= minClientCount || list.GetGroupCount() >= minGroupCount
	return isLarge && rate < float64(maxGroupRate*margin*list.GetGroupCount())
}

func (d *directory) close() {
	if d.calls != nil {
		d.calls.Close()
	}
}

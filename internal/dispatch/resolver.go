package dispatch

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/api"
	"github.com/hollowbrook/hollowbrook/internal/rpc"
	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

const (
	// An engine makes lookupBurst lookups at once, and then one per lookupInterval.
	lookupBurst    = 8
	lookupInterval = 25 * time.Millisecond
	// refreshInterval separates the lookups of keys that already have a route.
	refreshInterval      = 250 * time.Millisecond
	lookupAttemptTimeout = 250 * time.Millisecond
	lookupTimeout        = 600 * time.Millisecond
	maxLookupKeys        = 256
	// lookupPageSize is the number of consecutive routes requested with the first key.
	lookupPageSize = 64
)

// resolver asks the catalog for routes, one lookup at a time.
type resolver struct {
	client    *rpc.Client
	catalog   *rpc.Group
	endpoints []string
	// timeoutMessage explains the timeout of an unrouted call.
	timeoutMessage string
	// unrouted holds the calls whose keys have no cached route. Its group is nil.
	unrouted routeQueue
	// staleKeys have cached routes or group addresses that do not work.
	staleKeys       [][]byte
	nextRefreshTime time.Duration
	// nextLookupTime is the theoretical arrival time of the generic cell rate algorithm.
	nextLookupTime time.Duration
	inProgress     bool
	lastError      error
	clusterID      uint64
}

func newResolver(e *Engine, endpoints []string) resolver {
	client := rpc.NewClient(e.platform, e.network, e.executor)
	catalog := rpc.NewGroup(client, endpoints, lookupAttemptTimeout)
	if len(endpoints) > 0 { // Any catalog node answers, so engines spread over them.
		catalog.Prefer(endpoints[e.platform.Random()%uint64(len(endpoints))])
	}
	return resolver{
		client: client, catalog: catalog, endpoints: slices.Clone(endpoints),
		timeoutMessage: "no route from the catalog at " + strings.Join(endpoints, ","),
	}
}

// requestRefresh adds key to a later lookup.
func (e *Engine) requestRefresh(key []byte) {
	r := &e.resolver
	q := e.routes.find(key)
	if len(r.staleKeys) < maxLookupKeys && !slices.ContainsFunc(r.staleKeys, func(other []byte) bool { return e.routes.find(other) == q }) {
		r.staleKeys = append(r.staleKeys, bytes.Clone(key))
	}
}

// startLookup starts a lookup if one is needed and the rate limit permits it.
func (e *Engine) startLookup() {
	r := &e.resolver
	isRefreshDue := len(r.staleKeys) > 0 && e.now >= r.nextRefreshTime
	if r.inProgress || r.unrouted.getBacklog() == 0 && !isRefreshDue || e.now < r.nextLookupTime-lookupBurst*lookupInterval {
		return
	}
	var keys [][]byte
	if isRefreshDue {
		keys, r.staleKeys, r.nextRefreshTime = r.staleKeys, nil, e.now+refreshInterval
	}
	// The cache has no gaps where it had routes, so a call that was counted is never unrouted.
	for c := r.unrouted.uncounted.first; c != nil && len(keys) < maxLookupKeys; c = c.next {
		keys = append(keys, c.operations[0].Key)
	}
	r.inProgress, r.nextLookupTime = true, max(r.nextLookupTime, e.now)+lookupInterval
	e.counters.lookups.Add(1)
	request := &pb.LookupRoutesRequest{Start: keys[0], Limit: lookupPageSize, ExtraKeys: keys[1:]}
	rpc.CallGroup(r.catalog, api.LookupRoutes, request, lookupTimeout, func(response *pb.LookupRoutesResponse, err error) {
		e.runTask(func() { e.finishLookup(response, err) })
	})
}

func (e *Engine) finishLookup(response *pb.LookupRoutesResponse, err error) {
	r := &e.resolver
	r.inProgress, r.lastError = false, err
	if rpc.GetCode(err) == rpc.CodePermissionDenied {
		for c := r.unrouted.getOldest(); c != nil; c = r.unrouted.getOldest() {
			e.failCall(c, fmt.Errorf("%w: %w", ErrPermissionDenied, err))
		}
	}
	if err != nil {
		return
	}
	if id := response.GetClusterId(); id != 0 && r.clusterID == 0 {
		r.clusterID = id
		e.network.SetClusterID(id)
	}
	r.catalog.SetAddresses(slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.endpoints, response.GetCatalogAddresses())))))
	e.learnRoutes(&pb.RouteSet{
		Routes: slices.Concat(response.GetRoutes().GetRoutes(), response.GetExtraRoutes()),
		Groups: response.GetRoutes().GetGroups(),
	})
}

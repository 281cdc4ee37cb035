package dispatch

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// An engine makes lookupBurst lookups at once, and then one per lookupInterval.
	lookupBurst    = 9
	lookupInterval = 25 * time.Millisecond
	// refreshInterval separates the lookups of keys that already have a route.
	refreshInterval = 250 * time.Millisecond
	// The attempt timeout follows the latency of lookups between these limits. With a fixed timeout,
	// many engines repeat their lookups faster than the catalog answers, and every reply is too late.
	minLookupAttemptTimeout = 250 * time.Millisecond
	maxLookupAttemptTimeout = 4 * time.Second
	maxLookupKeys           = 256
	// lookupPageSize is the number of consecutive routes requested with the first key.
	lookupPageSize = 64
	// An engine with more than prefetchThreshold cached routes reads the whole route table once, in key
	// order. That takes far fewer lookups than one for each miss.
	prefetchThreshold = 256
	prefetchPageSize  = 1024
	// catalogRefreshInterval is the longest time between two lookups. Each returns the catalog's addresses,
	// which an engine with a warm cache would otherwise lose when the catalog's nodes are replaced.
	catalogRefreshInterval = 10 * time.Second
	// referringGroupCount is the number of groups that are asked for the catalog after a failed lookup.
	referringGroupCount = 2
)

// resolver asks the catalog for routes, one lookup at a time.
type resolver struct {
	engine    *Engine
	client    *rpc.Client
	catalog   *rpc.Group
	endpoints []string
	// catalogAddresses come from the last lookup that succeeded.
	catalogAddresses atomic.Pointer[[]string]
	// timeoutMessage explains the timeout of an unrouted call.
	timeoutMessage string
	// unrouted holds the calls whose keys have no cached route. Its route has no group.
	unrouted *routeQueue
	// staleKeys have cached routes or group addresses that do not work.
	staleKeys       []staleKey
	nextRefreshTime time.Duration
	// catalogTimer sets isCatalogRefreshDue. It is nil until the catalog's addresses are known.
	catalogTimer        platform.Timer
	isCatalogRefreshDue bool
	// lookupLimiter counts monotonic time from the Unix epoch.
	lookupLimiter  *rate.Limiter
	inProgress     bool
	lastError      error
	attemptTimeout time.Duration
	// version is the catalog version of the last answer. crossCheckIndex selects the node of the next cross-check.
	version         uint64
	crossCheckIndex int
	// clusterVersion is the highest that an answer has reported. Every storage node supports it.
	clusterVersion atomic.Uint32
	// prefetchKey is the start of the next page of the route table.
	prefetchKey    []byte
	isPrefetchDone atomic.Bool
	// isPrefetchRequested is set by LoadRoutes.
	isPrefetchRequested bool
}

type staleKey struct {
	route *cachedRoute
	key   []byte
}

func (r *resolver) initialize(e *Engine, endpoints []string) {
	client := rpc.NewClient(e.platform, e.network, e.executor)
	*r = resolver{
		lookupLimiter: rate.NewLimiter(rate.Every(lookupInterval), lookupBurst),
		engine:        e, client: client, catalog: rpc.NewGroup(client, endpoints, minLookupAttemptTimeout),
		endpoints: slices.Clone(endpoints), unrouted: (&cachedRoute{}).getQueue(),
		timeoutMessage: "no route from the catalog at " + strings.Join(endpoints, ","),
		attemptTimeout: minLookupAttemptTimeout,
	}
	r.preferAnyOf(endpoints) // Any catalog node answers, so engines spread over them.
}

func (r *resolver) close() {
	r.client.Close()
	if r.catalogTimer != nil {
		r.catalogTimer.Stop()
	}
}

func (r *resolver) preferAnyOf(addresses []string) {
	if len(addresses) > 0 {
		r.catalog.Prefer(addresses[r.engine.platform.Random()%uint64(len(addresses))])
	}
}

// requestRefresh adds key, which is in route, to a later lookup.
func (r *resolver) requestRefresh(route *cachedRoute, key []byte) {
	if !route.isStale {
		route.isStale = true
		r.staleKeys = append(r.staleKeys, staleKey{route, bytes.Clone(key)})
	}
}

// startLookup starts a lookup if one is needed and the rate limit permits it.
func (r *resolver) startLookup() {
	e := r.engine
	if r.unrouted.backlog.callCount > 0 || len(r.staleKeys) > 0 {
		e.scheduleTimer(e.now + tickInterval)
	}
	isRefreshDue := len(r.staleKeys) > 0 && e.now >= r.nextRefreshTime
	isPrefetching := !r.isPrefetchDone.Load() && (r.isPrefetchRequested || len(e.routes.routes) > prefetchThreshold)
	// After a failure, only the success of another lookup resumes the prefetch, so an idle engine sends little, and
	// requests no more pages than the catalog's link delivers.
	isPrefetchDue := isPrefetching && r.lastError == nil
	isNeeded := r.unrouted.backlog.callCount > 0 || isRefreshDue || isPrefetchDue || r.isCatalogRefreshDue
	if r.inProgress || !isNeeded {
		return
	}
	if deficit := 1 - r.lookupLimiter.TokensAt(time.Unix(0, int64(e.now))); deficit > 0 {
		e.scheduleTimer(e.now + time.Duration(math.Ceil(deficit*float64(lookupInterval))))
		return
	}
	var keys [][]byte
	if isRefreshDue {
		keys = r.takeStaleKeys()
	}
	keys = r.appendUnroutedKeys(keys)
	request := &pb.LookupRoutesRequest{Limit: 1}
	switch {
	case isPrefetchDue:
		request = &pb.LookupRoutesRequest{Start: r.prefetchKey, Limit: prefetchPageSize, ExtraKeys: keys}
	case len(keys) > 0:
		request = &pb.LookupRoutesRequest{Start: keys[0], Limit: lookupPageSize, ExtraKeys: keys[1:]}
	}
	if isPrefetchDue { // Otherwise the prefetches of many engines stay on the nodes that were fast once.
		r.preferAnyOf(r.endpoints)
	}
	if isRefreshDue || r.isCatalogRefreshDue {
		r.crossCheckLookup(request)
	}
	r.sendLookup(request, isPrefetchDue)
}

// crossCheckLookup also sends request to another catalog node, and changes to that one if it is ahead. A node
// that is cut off from its group still answers, with the same stale routes. No lookup waits for the other node.
func (r *resolver) crossCheckLookup(request *pb.LookupRoutesRequest) {
	e := r.engine
	preferred := r.catalog.Preferred()
	others := slices.DeleteFunc(slices.Concat(r.engine.GetCatalogAddresses(), r.endpoints), func(address string) bool {
		return address == preferred
	})
	if len(others) == 0 {
		return
	}
	r.crossCheckIndex++
	address := others[r.crossCheckIndex%len(others)]
	handleResponse := func(response *pb.LookupRoutesResponse, err error) {
		if err != nil || e.network.PinCluster(response.GetClusterId()) != nil || response.GetVersion() < r.version {
			return
		}
		if response.GetVersion() > r.version {
			r.catalog.Prefer(address)
		}
		e.runTask(func() { r.applyResponse(response) })
	}
	rpc.Call(r.client, address, api.LookupRoutes, request, maxLookupAttemptTimeout, handleResponse)
}

// takeStaleKeys removes and returns as many stale keys as one lookup takes.
func (r *resolver) takeStaleKeys() (keys [][]byte) {
	for len(r.staleKeys) > 0 && len(keys) < maxLookupKeys {
		stale := r.staleKeys[0]
		r.staleKeys = r.staleKeys[1:]
		stale.route.isStale = false
		keys = append(keys, stale.key)
	}
	if len(r.staleKeys) == 0 {
		r.staleKeys = nil
		r.nextRefreshTime = r.engine.now + refreshInterval
	}
	return keys
}

func (r *resolver) appendUnroutedKeys(keys [][]byte) [][]byte {
	// The cache has no gaps where it had routes, so a call that was counted is never unrouted.
	for f := range r.unrouted.backlog.iterateFlows() {
		for c := f.uncounted.first; c != nil && len(keys) < maxLookupKeys; c = c.next {
			keys = append(keys, c.getKey())
		}
	}
	return keys
}

// LoadRoutes makes the engine read the whole route table, and reports whether it has. The caller repeats
// it until then, which also resumes the reading after a failure.
func (e *Engine) LoadRoutes() (isLoaded bool) {
	r := &e.resolver
	if r.isPrefetchDone.Load() {
		return true
	}
	e.executor.Submit(func() {
		e.runTask(func() {
			r.isPrefetchRequested = true
			r.isCatalogRefreshDue = r.isCatalogRefreshDue || r.lastError != nil
		})
	})
	return false
}

// SetCatalogAddresses tells the engine of the catalog's current nodes, which the caller has learned elsewhere.
// From then on the engine follows the catalog, even if it never gets an operation.
func (e *Engine) SetCatalogAddresses(addresses []string) {
	e.executor.Submit(func() {
		r := &e.resolver
		known := slices.Concat(e.GetCatalogAddresses(), addresses)
		r.catalogAddresses.Store(new(slices.Compact(slices.Sorted(slices.Values(known)))))
		r.setCatalogAddresses(nil)
		if r.catalogTimer == nil && !e.isClosed {
			r.restartCatalogTimer()
		}
	})
}

// GetCatalogAddresses returns the catalog's nodes as of the last lookup, which the caller must not modify.
func (e *Engine) GetCatalogAddresses() []string {
	if addresses := e.resolver.catalogAddresses.Load(); addresses != nil {
		return *addresses
	}
	return nil
}

// setCatalogAddresses makes lookups use the endpoints, the catalog's last known addresses and others.
func (r *resolver) setCatalogAddresses(others []string) {
	addresses := slices.Concat(r.endpoints, r.engine.GetCatalogAddresses(), others)
	slices.Sort(addresses)
	r.catalog.SetAddresses(slices.Compact(addresses))
}

// addStorageNodes makes the next lookup try some storage nodes too, which answer with the address of the
// catalog's leader. That finds a catalog whose nodes have all been replaced.
func (r *resolver) addStorageNodes() {
	groups := r.engine.groupList
	random := r.engine.platform.Random()
	var addresses, leaders []string
	for index := range min(len(groups), referringGroupCount) {
		g := groups[(random+uint64(index))%uint64(len(groups))]
		addresses = append(addresses, g.addresses...)
		if g.leader != nil {
			leaders = append(leaders, g.leader.address)
		}
	}
	r.setCatalogAddresses(addresses)
	r.preferAnyOf(leaders)
}

func (r *resolver) sendLookup(request *pb.LookupRoutesRequest, isPrefetch bool) {
	e := r.engine
	r.inProgress = true
	r.isCatalogRefreshDue = false
	r.lookupLimiter.ReserveN(time.Unix(0, int64(e.now)), 1)
	e.counters.lookups.Add(1)
	startTime := e.now
	timeout := r.attemptTimeout * 12 / 5 // Two attempts and the start of a third.
	rpc.CallGroup(r.catalog, api.LookupRoutes, request, timeout, func(response *pb.LookupRoutesResponse, err error) {
		// The handshake has compared no clusters if it preceded the node's initialization.
		if mismatch := e.network.PinCluster(response.GetClusterId()); mismatch != nil {
			response = nil
			err = rpc.Errorf(rpc.CodePermissionDenied, "%v", mismatch)
		}
		e.runTask(func() {
			r.attemptTimeout = max(3*(e.now-startTime), r.attemptTimeout*3/4, minLookupAttemptTimeout)
			r.attemptTimeout = min(r.attemptTimeout, maxLookupAttemptTimeout)
			r.catalog.SetAttemptTimeout(r.attemptTimeout)
			if page := response.GetRoutes().GetRoutes(); isPrefetch && len(page) > 0 {
				r.prefetchKey = page[len(page)-1].GetEnd()
				r.isPrefetchDone.Store(len(r.prefetchKey) == 0)
			}
			r.finishLookup(response, err)
		})
	})
}

func (r *resolver) finishLookup(response *pb.LookupRoutesResponse, err error) {
	e := r.engine
	r.inProgress = false
	r.lastError = err
	if err == nil || r.catalogTimer != nil {
		r.restartCatalogTimer()
	}
	if rpc.GetCode(err) == rpc.CodePermissionDenied {
		for _, c := range r.unrouted.backlog.takeCalls(nil) {
			e.failCall(c, fmt.Errorf("%w: %w", ErrPermissionDenied, err))
		}
	}
	if err != nil {
		r.addStorageNodes()
		return
	}
	r.applyResponse(response)
}

func (r *resolver) applyResponse(response *pb.LookupRoutesResponse) {
	e := r.engine
	r.version = response.GetVersion()
	e.RaiseClusterVersion(response.GetClusterVersion())
	if response.GetClusterTimeMs() > 0 && !e.HasClusterTime() {
		e.setClusterTime(response.GetClusterTimeMs())
	}
	r.catalogAddresses.Store(new(response.GetCatalogAddresses()))
	r.setCatalogAddresses(nil)
	r.refreshVanishedGroups(e.applyRoutes(&pb.RouteSet{
		Routes: slices.Concat(response.GetRoutes().GetRoutes(), response.GetExtraRoutes()),
		Groups: response.GetRoutes().GetGroups(),
	}))
}

func (r *resolver) restartCatalogTimer() {
	if r.catalogTimer != nil {
		r.catalogTimer.Stop()
	}
	r.catalogTimer = r.engine.executor.After(catalogRefreshInterval, func() {
		r.engine.runTask(func() { r.isCatalogRefreshDue = true })
	})
}

// refreshVanishedGroups refreshes every route of each group that has no leader and has lost one of the
// replaced routes. Such a group has probably been drained, so that no redirect corrects the others.
func (r *resolver) refreshVanishedGroups(replaced []*cachedRoute) {
	vanished := map[keyspace.GroupID]bool{}
	for _, route := range replaced {
		g := route.group
		if g != nil && g.leader == nil && r.engine.routes.find(route.Start).ServingGroup() != g.id {
			vanished[g.id] = true
		}
	}
	if len(vanished) == 0 {
		return
	}
	for _, route := range r.engine.routes.routes {
		if vanished[route.ServingGroup()] {
			r.requestRefresh(route, route.Start)
		}
	}
	r.nextRefreshTime = r.engine.now
}

package dispatch

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// An engine makes lookupBurst lookups at once, and then one per lookupInterval.
	lookupBurst    = 8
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
	// An engine with more than sweepThreshold cached routes reads the whole route table once, in key
	// order. That takes far fewer lookups than one for each miss.
	sweepThreshold = 256
	sweepPageSize  = 1024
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
	attemptTimeout time.Duration
	clusterID      uint64
	// sweepKey is the start of the sweep's next page.
	sweepKey    []byte
	isSweepDone bool
}

func newResolver(e *Engine, endpoints []string) resolver {
	client := rpc.NewClient(e.platform, e.network, e.executor)
	catalog := rpc.NewGroup(client, endpoints, minLookupAttemptTimeout)
	if len(endpoints) > 0 { // Any catalog node answers, so engines spread over them.
		catalog.Prefer(endpoints[e.platform.Random()%uint64(len(endpoints))])
	}
	return resolver{
		client: client, catalog: catalog, endpoints: slices.Clone(endpoints),
		timeoutMessage: "no route from the catalog at " + strings.Join(endpoints, ","),
		attemptTimeout: minLookupAttemptTimeout,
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
	isSweeping := !r.isSweepDone && len(e.routes.queues) > sweepThreshold
	// After a failure, only a call's lookup resumes the sweep, so an idle engine sends nothing.
	isSweepDue := isSweeping && r.lastError == nil
	if r.inProgress || r.unrouted.getBacklog() == 0 && !isRefreshDue && !isSweepDue {
		return
	}
	if allowedTime := r.nextLookupTime - lookupBurst*lookupInterval; e.now < allowedTime {
		if isSweepDue {
			e.scheduleTimer(allowedTime)
		}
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
	request := &pb.LookupRoutesRequest{Start: r.sweepKey, Limit: sweepPageSize, ExtraKeys: keys}
	if !isSweeping {
		request.Start, request.Limit, request.ExtraKeys = keys[0], lookupPageSize, keys[1:]
	}
	if isSweepDue && len(r.endpoints) > 0 { // Otherwise the sweeps of many engines stay on the nodes that were fast once.
		r.catalog.Prefer(r.endpoints[e.platform.Random()%uint64(len(r.endpoints))])
	}
	startTime := e.now
	// The timeout covers two attempts and the start of a third.
	rpc.CallGroup(r.catalog, api.LookupRoutes, request, r.attemptTimeout*12/5, func(response *pb.LookupRoutesResponse, err error) {
		e.runTask(func() {
			r.attemptTimeout = min(max(3*(e.now-startTime), r.attemptTimeout*3/4, minLookupAttemptTimeout), maxLookupAttemptTimeout)
			r.catalog.SetAttemptTimeout(r.attemptTimeout)
			if page := response.GetRoutes().GetRoutes(); isSweeping && len(page) > 0 {
				r.sweepKey = page[len(page)-1].GetEnd()
				r.isSweepDone = len(r.sweepKey) == 0
			}
			e.finishLookup(response, err)
		})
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

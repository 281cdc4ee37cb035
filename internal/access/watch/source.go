package watch

import (
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// replyTimeout is what a call may take beyond the server's wait. It doubles with each further failure of a group,
	// up to maxTimeoutShift times, because a slow link needs long for a large answer.
	replyTimeout    = 500 * time.Millisecond
	maxTimeoutShift = 4
	locateTimeout   = 4 * replyTimeout
	// failureMemory is how long a replica that has failed gets no call while another is available.
	failureMemory = 5 * time.Second
	// A replica that fails may have the events that another has dropped. A cursor expires once it has failed for
	// expiryGracePeriod, without a gap of maxFailureGap between two failures.
	expiryGracePeriod = 5 * time.Second
	maxFailureGap     = time.Minute
	// refreshInterval is the least time between two requests for the addresses of a group that fails.
	refreshInterval = time.Second
)

// Source makes the calls of readers. Each method encodes or copies its request before it returns, and calls done once,
// in a later task. A failure with [rpc.CodeUnavailable] or [rpc.CodeNotLeader] is temporary.
type Source interface {
	LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error))
	// ReadChanges fails with [rpc.CodeNotFound] if the group has been removed. The caller must not change request.
	ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error))
	Close()
}

// DirectSource is the [Source] that calls the catalog and the replicas. It prefers followers.
type DirectSource struct {
	platform  platform.Platform
	network   transport.Network
	calls     *rpc.Client
	endpoints []string
	// listCatalogAddresses and catalogAddresses add to endpoints. The latter are from the last answer.
	listCatalogAddresses func() []string
	catalogAddresses     []string
	// referrers is the replicas of one group, while the catalog does not answer. They name its current nodes.
	referrers []string
	catalog   *rpc.Group
	groups    map[uint32]*replicaSet
	// users and cache are nil except in a gateway.
	users *users.Directory
	cache *LocationCache
}

// replicaSet is the addresses of one group.
type replicaSet struct {
	addresses []string
	// current gets the requests that any replica can answer, and leader the others.
	current, leader string
	// retryTimes has the time until which each failed address is avoided.
	retryTimes map[string]time.Duration
	// outageStartTimes has the first failure of each address that has not answered since.
	outageStartTimes map[string]time.Duration
	// failureCount is the calls that have failed since the last answer.
	failureCount    int
	nextRefreshTime time.Duration
}

// NewDirectSource returns a source whose methods and callbacks run on executor. It connects on first use.
// listCatalogAddresses is that of an engine, which follows the catalog while the source is idle.
func NewDirectSource(
	host platform.Platform, network transport.Network, executor platform.Executor, endpoints []string,
	listCatalogAddresses func() []string,
) *DirectSource {
	calls := rpc.NewClient(host, network, executor)
	return &DirectSource{
		platform:  host,
		network:   network,
		calls:     calls,
		endpoints: endpoints,
		catalog:   rpc.NewGroup(calls, endpoints, replyTimeout),
		groups:    map[uint32]*replicaSet{},

		listCatalogAddresses: listCatalogAddresses,
	}
}

// SetBudget makes memory count the answers that wait for the executor. A call whose answer exceeds it fails with
// [dispatch.ErrOverloaded]. It must precede the first call.
func (s *DirectSource) SetBudget(memory *budget.Budget) {
	s.calls.SetResponseMemory(answerMemory{memory})
}

// SetUsers makes the calls of a gateway state the versions of directory. It must precede the first call.
func (s *DirectSource) SetUsers(directory *users.Directory) { s.users = directory }

// SetLocationCache makes cache answer while the catalog does not. It must precede the first call.
func (s *DirectSource) SetLocationCache(cache *LocationCache) { s.cache = cache }

// Close implements [Source].
func (s *DirectSource) Close() { s.calls.Close() }

// LocateFeed implements [Source].
func (s *DirectSource) LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	takeAnswer := func(response *pb.LocateFeedResponse, err error) {
		for _, group := range response.GetGroups() {
			s.setAddresses(group.GetGroup(), group.GetAddresses())
		}
		done(response, err)
	}
	if s.cache == nil {
		s.callCatalog(request, takeAnswer)
	} else {
		s.cache.locateFeed(request, s.callCatalog, takeAnswer)
	}
}

func (s *DirectSource) callCatalog(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	addresses := slices.Concat(s.endpoints, s.listCatalogAddresses(), s.catalogAddresses, s.referrers)
	s.catalog.SetAddresses(slices.Compact(slices.Sorted(slices.Values(addresses))))
	rpc.CallGroup(s.catalog, api.LocateFeed, request, locateTimeout, func(response *pb.LocateFeedResponse, err error) {
		if err == nil {
			err = s.network.PinCluster(response.GetClusterId())
		}
		if err != nil {
			if ids := slices.Sorted(maps.Keys(s.groups)); len(ids) > 0 && rpc.GetCode(err) != rpc.CodePermissionDenied {
				s.referrers = s.groups[ids[s.platform.Random()%uint64(len(ids))]].addresses
			}
			done(nil, err)
			return
		}
		s.referrers = nil
		s.catalogAddresses = response.GetCatalogAddresses()
		done(response, nil)
	})
}

// setAddresses takes addresses whose first is the likely leader.
func (s *DirectSource) setAddresses(group uint32, addresses []string) {
	if len(addresses) == 0 {
		return
	}
	set := s.groups[group]
	if set == nil {
		set = &replicaSet{retryTimes: map[string]time.Duration{}, outageStartTimes: map[string]time.Duration{}}
		s.groups[group] = set
	}
	set.addresses = addresses
	if !slices.Contains(addresses, set.current) {
		set.current = addresses[len(addresses)-1-int(s.platform.Random()%uint64(max(len(addresses)-1, 1)))]
	}
	if !slices.Contains(addresses, set.leader) {
		set.leader = addresses[0]
	}
}

// ReadChanges implements [Source].
func (s *DirectSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	set := s.groups[request.GetGroup()]
	if set == nil {
		s.refreshGroup(request, func(err error) {
			if err != nil {
				done(nil, err)
			} else {
				s.ReadChanges(request, done)
			}
		})
		return
	}
	address := set.current
	if api.NeedsLeader(request) {
		address = set.leader
	}
	s.callReplica(set, address, request, func(response *pb.ReadChangesResponse, err error) {
		isDenied := rpc.GetCode(err) == rpc.CodePermissionDenied
		if !isDenied && response.GetExpiryReason() == "" {
			done(response, err)
			return
		}
		others := slices.DeleteFunc(slices.Clone(set.addresses), func(other string) bool { return other == address })
		if isDenied {
			s.confirmDenial(set, others, len(set.addresses)/2, request, err, done)
		} else {
			s.searchReplicas(set, others, request, response, done)
		}
	})
}

// confirmDenial asks addresses in turn until one answers, or requiredCount of them repeat denial. One replica's users
// may be outdated, so only the denial of a majority is final.
func (s *DirectSource) confirmDenial(
	set *replicaSet, addresses []string, requiredCount int, request *pb.ReadChangesRequest, denial error,
	done func(*pb.ReadChangesResponse, error),
) {
	if requiredCount == 0 {
		done(nil, denial)
		return
	}
	if len(addresses) == 0 {
		done(nil, rpc.Errorf(rpc.CodeUnavailable, "%v", denial))
		return
	}
	s.callReplica(set, addresses[0], request, func(response *pb.ReadChangesResponse, err error) {
		switch {
		case response.GetExpiryReason() != "":
			s.searchReplicas(set, addresses[1:], request, response, done)
		case err == nil:
			done(response, nil)
		case rpc.GetCode(err) == rpc.CodePermissionDenied:
			s.confirmDenial(set, addresses[1:], requiredCount-1, request, err, done)
		default:
			s.confirmDenial(set, addresses[1:], requiredCount, request, denial, done)
		}
	})
}

// searchReplicas asks addresses in turn for what one replica has dropped, for example in a restart.
func (s *DirectSource) searchReplicas(
	set *replicaSet, addresses []string, request *pb.ReadChangesRequest, expiry *pb.ReadChangesResponse,
	done func(*pb.ReadChangesResponse, error),
) {
	if len(addresses) == 0 {
		if address, isFound := set.findRecentOutage(s.platform.Monotonic()); isFound {
			done(nil, rpc.Errorf(rpc.CodeUnavailable, "%s, and replica %s does not answer", expiry.GetExpiryReason(), address))
		} else {
			done(expiry, nil)
		}
		return
	}
	followerRequest := proto.CloneOf(request)
	followerRequest.IsLinearizable = false
	s.callReplica(set, addresses[0], followerRequest, func(response *pb.ReadChangesResponse, err error) {
		// The replica may have the events, and findRecentOutage does not know these failures.
		if errors.Is(err, errNoMemory) || errors.Is(err, api.ErrOutdatedUsers) {
			done(nil, err)
			return
		}
		if err != nil || response.GetExpiryReason() != "" {
			s.searchReplicas(set, addresses[1:], request, expiry, done)
			return
		}
		set.current = addresses[0]
		response.IsTruncated = response.IsTruncated || request.GetIsLinearizable() // The leader may have later blocks.
		done(response, nil)
	})
}

// findRecentOutage returns an address that has failed for less than expiryGracePeriod.
func (r *replicaSet) findRecentOutage(now time.Duration) (address string, isFound bool) {
	for _, address := range r.addresses {
		if startTime, isFailing := r.outageStartTimes[address]; isFailing && now-startTime < expiryGracePeriod {
			return address, true
		}
	}
	return "", false
}

func (s *DirectSource) callReplica(
	set *replicaSet, address string, request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error),
) {
	timeout := api.MaxChangesWait + replyTimeout<<min(set.failureCount/len(set.addresses), maxTimeoutShift)
	if versions := s.users.GetSnapshot(s.platform.Monotonic()).Versions; versions != nil {
		request = proto.CloneOf(request)
		request.UsersVersions = &pb.UsersVersions{Authorized: versions.Authorized, Known: versions.Known}
	}
	rpc.Call(s.calls, address, api.ReadChanges, request, timeout, func(response *pb.ReadChangesResponse, err error) {
		if table := response.GetNewerUsers(); table != nil && s.users != nil {
			s.users.AdoptTable(table)
			done(nil, api.ErrOutdatedUsers)
			return
		}
		if errors.Is(err, errNoMemory) { // The replica has not failed.
			done(nil, err)
			return
		}
		now := s.platform.Monotonic()
		if err == nil {
			set.failureCount = 0
			delete(set.outageStartTimes, address)
		} else {
			set.recordFailure(address, err, now)
		}
		if set.current == address && (response.GetPrefersOtherReplica() || now < set.retryTimes[address]) {
			set.current = set.findNext(address, now)
		}
		if rpc.IsOtherCluster(err) { // Another process has taken over the address.
			err = rpc.Errorf(rpc.CodeUnavailable, "%v", err)
		}
		if err == nil || now < set.nextRefreshTime {
			done(response, err)
			return
		}
		set.nextRefreshTime = now + refreshInterval
		s.refreshGroup(request, func(error) {})
		done(nil, err)
	})
}

func (r *replicaSet) recordFailure(address string, err error, now time.Duration) {
	if rpc.GetCode(err) != rpc.CodeNotLeader {
		if _, isFailing := r.outageStartTimes[address]; !isFailing || now-r.retryTimes[address] > maxFailureGap {
			r.outageStartTimes[address] = now
		}
		r.failureCount++
		r.retryTimes[address] = now + failureMemory
	}
	if hint := rpc.GetLeader(err); hint != "" {
		r.leader = hint
	} else if r.leader == address {
		r.leader = r.addresses[(slices.Index(r.addresses, address)+1)%len(r.addresses)]
	}
}

// findNext returns the first address from the one after address on that has not failed, or else the one after address.
func (r *replicaSet) findNext(address string, now time.Duration) string {
	start := slices.Index(r.addresses, address) + 1
	for offset := range r.addresses {
		if next := r.addresses[(start+offset)%len(r.addresses)]; now >= r.retryTimes[next] {
			return next
		}
	}
	return r.addresses[start%len(r.addresses)]
}

// refreshGroup asks the catalog for the addresses of the group of request. It forgets a group that has been removed.
func (s *DirectSource) refreshGroup(request *pb.ReadChangesRequest, done func(error)) {
	id := request.GetGroup()
	locate := &pb.LocateFeedRequest{Span: request.GetPieces()[0].GetSpan(), FeedId: request.GetFeedId(), RequiredGroup: id}
	s.LocateFeed(locate, func(response *pb.LocateFeedResponse, err error) {
		isListed := slices.ContainsFunc(response.GetGroups(), func(group *pb.GroupAddresses) bool {
			return group.GetGroup() == id && len(group.GetAddresses()) > 0
		})
		if err == nil && !isListed {
			delete(s.groups, id)
			err = rpc.Errorf(rpc.CodeNotFound, "group %d has been removed", id)
		}
		done(err)
	})
}

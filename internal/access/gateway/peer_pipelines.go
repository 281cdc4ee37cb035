package gateway

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// listPollInterval is the time between two requests for the list of a peer.
	listPollInterval = 250 * time.Millisecond
	// maxListAge is how long before the arrival of a pipeline a list that decides about it may have been requested.
	maxListAge = time.Second
	// listTimeout is the silence after which a peer counts as stopped.
	listTimeout = 5 * time.Second
	// minBulkSize is the least input of a pipeline that waits for a silent peer without a known slow pipeline. So the
	// failure of a gateway delays only bulk writes on the others.
	minBulkSize = 32 << 10
)

// peerList is what is known of the slow pipelines of another gateway. Its maps are immutable.
type peerList struct {
	address     string
	firstHashes map[uint64]bool
	startHashes map[uint64]bool
	// uncheckedStarts has lower bounds of the arrival times.
	uncheckedStarts uncheckedStarts
	// requestTime is the start of the poll that returned the hashes, or 0. The peer built them later than that.
	requestTime time.Duration
	isPolling   bool
	// isStopped is set if the last poll has failed.
	isStopped bool
}

// hasStart reports whether a listed pipeline has firstHash, and writeHash or no write yet.
func (l peerList) hasStart(firstHash, writeHash uint64) bool {
	return l.startHashes[hashStart(firstHash, writeHash)] || l.startHashes[hashStart(firstHash, 0)]
}

// peerPipelines polls the other gateways for their slow pipelines. The lists only save queries: a peer whose list is
// too old is asked directly. It is safe for concurrent use.
type peerPipelines struct {
	server *Server
	// done ends repeatPolls.
	done chan struct{}
	// snapshot is an immutable copy of the values of lists.
	snapshot atomic.Pointer[[]peerList]

	mutex sync.Mutex
	lists map[string]peerList
}

func newPeerPipelines(s *Server) *peerPipelines {
	t := &peerPipelines{server: s, done: make(chan struct{}), lists: map[string]peerList{}}
	t.publishLists()
	return t
}

// publishLists replaces the snapshot. The caller holds the mutex.
func (t *peerPipelines) publishLists() {
	lists := slices.Collect(maps.Values(t.lists))
	t.snapshot.Store(&lists)
}

// repeatPolls runs until t.done is closed.
func (t *peerPipelines) repeatPolls() {
	s := t.server
	ticker := time.NewTicker(listPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.done:
			return
		case <-ticker.C:
		}
		t.pollPeers(s.ListGateways())
		s.slowPipelines.getIndex(s.platform.Monotonic() - listPollInterval/2) // It frees records, and saves checks a scan.
	}
}

// pollPeers requests the lists of liveAddresses, and of former peers for as long as they answer: the catalog omits a
// gateway that shuts down or misses its heartbeats.
func (t *peerPipelines) pollPeers(liveAddresses []string) {
	s := t.server
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := s.platform.Monotonic()
	for _, address := range liveAddresses {
		if _, isKnown := t.lists[address]; !isKnown && address != s.advertisedAddress {
			t.lists[address] = peerList{address: address}
		}
	}
	for address, list := range t.lists {
		if list.isStopped && now-list.requestTime > resendWindow {
			if !slices.Contains(liveAddresses, address) {
				delete(t.lists, address)
				continue
			}
			list.firstHashes = nil
			list.startHashes = nil
			list.uncheckedStarts = nil
		}
		if !list.isPolling {
			list.isPolling = true
			rpc.Call(s.peerCalls, address, api.ListSlowPipelines, &pb.SlowPipelineListRequest{Address: address},
				listTimeout, func(reply *pb.SlowPipelineList, err error) { t.storeList(address, now, reply, err) })
		}
		t.lists[address] = list
	}
	t.publishLists()
}

// storeList takes the outcome of the poll that began at requestTime.
func (t *peerPipelines) storeList(address string, requestTime time.Duration, reply *pb.SlowPipelineList, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list := t.lists[address]
	list.address = address
	list.isPolling = false
	list.isStopped = err != nil
	if err == nil {
		list.requestTime = requestTime
		list.firstHashes = newHashSet(reply.FirstHashes)
		list.startHashes = newHashSet(reply.StartHashes)
		list.uncheckedStarts = uncheckedStarts{}
		for hash, age := range reply.UncheckedAgesNanoseconds {
			list.uncheckedStarts.addStart(hash, requestTime-time.Duration(age))
		}
	}
	t.lists[address] = list
	t.publishLists()
}

func newHashSet(hashes []uint64) map[uint64]bool {
	hashSet := make(map[uint64]bool, len(hashes))
	for _, hash := range hashes {
		hashSet[hash] = true
	}
	return hashSet
}

func (t *peerPipelines) hasFirstHash(hash uint64) bool {
	return slices.ContainsFunc(*t.snapshot.Load(), func(list peerList) bool { return list.firstHashes[hash] })
}

func (t *peerPipelines) hasStart(firstHash, writeHash uint64) bool {
	return slices.ContainsFunc(*t.snapshot.Load(), func(list peerList) bool { return list.hasStart(firstHash, writeHash) })
}

func (t *peerPipelines) hasUncheckedResend(p *pipelineRecord) bool {
	return slices.ContainsFunc(*t.snapshot.Load(), func(list peerList) bool { return list.uncheckedStarts.hasResend(p) })
}

// peerSelection has the addresses of the peers that may have an earlier attempt of a pipeline.
type peerSelection struct {
	// matching have listed its first hash with its first write.
	matching []string
	// overloaded have a list that is too old, and has other slow pipelines.
	overloaded []string
	// silent have a list that is too old and empty.
	silent []string
}

func (s peerSelection) isEmpty() bool { return len(s.matching)+len(s.overloaded)+len(s.silent) == 0 }

// selectPeers returns the peers to ask about a pipeline with firstHash, writeHash and arrivalTime.
func (t *peerPipelines) selectPeers(firstHash, writeHash uint64, arrivalTime time.Duration) (peers peerSelection) {
	for _, list := range *t.snapshot.Load() {
		switch {
		case list.hasStart(firstHash, writeHash):
			peers.matching = append(peers.matching, list.address)
		case list.isStopped || list.requestTime >= arrivalTime-maxListAge:
		case len(list.firstHashes) > 0:
			peers.overloaded = append(peers.overloaded, list.address)
		default:
			peers.silent = append(peers.silent, list.address)
		}
	}
	return peers
}

// askPeers adds the answers of peers to verdict until that is a resend. A call without an answer makes it undecided
// if a peer has listed the pipeline by then, unless the process has ended: its clients resend as with Valkey.
func (t *peerPipelines) askPeers(
	peers peerSelection, query *pb.ResendQuery, arrivalTime time.Duration, verdict *pb.ResendVerdict,
) {
	s := t.server
	clock := s.platform
	// A pipeline that has already waited for long suggests that this gateway is slow, and so are its calls.
	startTime := clock.Monotonic()
	deadline := startTime + max(s.getMaxCheckTime(), min(startTime-arrivalTime, listTimeout))
	for _, address := range slices.Concat(peers.matching, peers.overloaded, peers.silent) {
		if verdict.IsResend {
			return
		}
		now := clock.Monotonic()
		query.AgeNanoseconds = int64(now - arrivalTime)
		answers := make(chan *pb.ResendVerdict, 1)
		rpc.Call(s.peerCalls, address, api.ClaimResend, query, max(deadline-now, probeInterval),
			func(answer *pb.ResendVerdict, err error) {
				isSilent := rpc.GetCode(err) == rpc.CodeUnavailable && !rpc.IsRefused(err)
				if isSilent && t.hasStart(query.Hashes[0], query.WriteHash) {
					answer = &pb.ResendVerdict{IsUndecided: true}
				}
				answers <- answer
			})
		mergeVerdict(verdict, <-answers)
	}
}

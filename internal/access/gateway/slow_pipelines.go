package gateway

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// scanInterval is the time between two searches for slow pipelines, each of which announces its result.
	scanInterval = 250 * time.Millisecond
	// probeInterval is the least time between two probes of a socket. A reset returns within it from a nearby client.
	probeInterval = 25 * time.Millisecond
	// announcementTimeout bounds a call that announces pipelines.
	announcementTimeout = time.Second
	// maxAbandonedCount bounds the pipelines that are kept after their connections.
	maxAbandonedCount = 2 * DefaultMaxConnections
	// maxAnnouncedCount bounds the pipelines of which the other gateways learn more than the first hash.
	maxAnnouncedCount = 512
	// minResendDelay is less than the time between the starts of a slow pipeline and its resend.
	minResendDelay = slowPipelineAge / 2
	// localAddress stands for this gateway in a pipelineIndex.
	localAddress = ""
)

// pipelineRecord is a pipeline that has reached slowPipelineAge. It outlasts its connection only if it has a write.
type pipelineRecord struct {
	// connection is nil once that has ended.
	connection *connection
	// hashLists has the hashes of each possible start.
	hashLists [][]uint64
	// fingerprints has those of hashLists at each scan. A query names an earlier one if more input has been read since.
	fingerprints []uint64
	// claimedFingerprint is 0, or that of the pipeline as whose resend this one is refused.
	claimedFingerprint uint64
	// expiryTime is when the pipeline is forgotten, unless it has unanswered commands or an unchecked resend.
	expiryTime  time.Duration
	isAbandoned bool
	// isClaimed is set once its resend has arrived.
	isClaimed bool
	// overlapStart, unless 0, is the startTime of a pipeline that may be resent without a close; see overlapAge.
	overlapStart time.Duration
	// startTime is that of the connection at the last scan.
	startTime time.Duration
	// arrivalTime is the start of the connection's last slow pipeline.
	arrivalTime time.Duration
	// The client has had the connection open at openTime. It has at pendingOpenTime, unless a reset is in transit.
	openTime        time.Duration
	pendingOpenTime time.Duration
	probeTime       time.Duration
	// isReceiving is set if input was arriving at probeTime.
	isReceiving bool
}

func (p *pipelineRecord) hasWrite() bool {
	return p.connection == nil || p.connection.resend.hasWrite.Load()
}

// probeSocket finds out whether the client still has the connection open.
func (p *pipelineRecord) probeSocket(now time.Duration) {
	if p.isAbandoned || now-p.probeTime < probeInterval {
		return
	}
	c := p.connection
	writeEndTime := time.Duration(c.rawSocket.writeEndTime.Load())
	state := c.rawSocket.getState()
	p.probeTime = now
	p.isAbandoned = state.isReset
	p.openTime = p.pendingOpenTime
	p.pendingOpenTime = max(p.pendingOpenTime, writeEndTime)
	isRunning := c.resend.startTime.Load() != 0 && !c.resend.isChecking.Load()
	hasRecentRead := now-time.Duration(c.rawSocket.sharedReadTime.Load()) < nextPartTimeout
	p.isReceiving = isRunning && (state.hasUnreadInput || hasRecentRead)
	c.resend.mustReadAhead.Store(p.isReceiving)
	mayHaveClosed := state.hasPeerClosed || (state.hasUnreadInput && isRunning)
	if !mayHaveClosed || state.hasUnsentOutput { // A closed socket answers output with a reset.
		p.pendingOpenTime = now
	}
}

// indexEntry describes the slow pipelines that have a prefix with one hash.
type indexEntry struct {
	// addresses has the gateways for which the hash is a fingerprint.
	addresses []string
	// summaryAddresses has the gateways that have announced it as a first hash, without the others.
	summaryAddresses []string
	// longerFingerprints has those of up to maxPrefixCount pipelines that have a longer hashed prefix.
	longerFingerprints []uint64
}

// pipelineIndex has the slow pipelines of all gateways by the hashes of their prefixes. It is immutable.
type pipelineIndex map[uint64]*indexEntry

// listGateways returns the gateways that may have a pipeline with fingerprint and firstHash, which is in index.
func (index pipelineIndex) listGateways(firstHash, fingerprint uint64) []string {
	addresses := index[firstHash].summaryAddresses
	if entry := index[fingerprint]; entry != nil {
		addresses = slices.Concat(entry.addresses, addresses)
	}
	return addresses
}

func (index pipelineIndex) addEntry(hash uint64) *indexEntry {
	if index[hash] == nil {
		index[hash] = &indexEntry{}
	}
	return index[hash]
}

// summarizeList leaves only the first hash of the pipelines beyond maxAnnouncedCount.
func summarizeList(list *pb.SlowPipelineList) {
	count := min(len(list.Pipelines), maxAnnouncedCount)
	for _, pipeline := range list.Pipelines[count:] {
		list.FirstHashes = append(list.FirstHashes, pipeline.Hashes[0])
	}
	slices.Sort(list.FirstHashes)
	list.FirstHashes = slices.Compact(list.FirstHashes)
	list.Pipelines = list.Pipelines[:count]
}

func (index pipelineIndex) addList(address string, list *pb.SlowPipelineList) {
	for _, hash := range list.FirstHashes {
		entry := index.addEntry(hash)
		entry.summaryAddresses = append(entry.summaryAddresses, address)
	}
	for _, pipeline := range list.Pipelines {
		for position, hash := range pipeline.Hashes {
			entry := index.addEntry(hash)
			if last := len(pipeline.Hashes) - 1; position == last {
				entry.addresses = append(entry.addresses, address)
			} else if len(entry.longerFingerprints) < maxPrefixCount {
				entry.longerFingerprints = append(entry.longerFingerprints, pipeline.Hashes[last])
			}
		}
	}
}

// peerList is the last announcement of another gateway.
type peerList struct {
	list *pb.SlowPipelineList
	time time.Duration
}

// pipelineGroup is the local pipelines with one fingerprint. A benchmark may have thousands, and as many queries.
type pipelineGroup struct {
	members []*pipelineRecord
	// These fields summarize the members as of probeTime.
	probeTime       time.Duration
	abandoned       []*pipelineRecord
	mayBeOverlapped bool
	isReceiving     bool
	minOpenTime     time.Duration
}

func (g *pipelineGroup) probeMembers(now time.Duration) {
	if now-g.probeTime < probeInterval {
		return
	}
	*g = pipelineGroup{members: g.members, probeTime: now, minOpenTime: now}
	for _, p := range g.members {
		if p.isClaimed || (p.connection == nil && !p.isAbandoned) {
			continue
		}
		p.probeSocket(now)
		hasWrite := p.hasWrite()
		if p.isAbandoned && !hasWrite { // It is undecided until it reaches a write or its end.
			g.minOpenTime = math.MinInt64
			continue
		} else if p.isAbandoned {
			g.abandoned = append(g.abandoned, p)
			continue
		}
		g.isReceiving = g.isReceiving || p.isReceiving
		g.minOpenTime = min(g.minOpenTime, p.openTime)
		if hasWrite && p.overlapStart != 0 && p.overlapStart == time.Duration(p.connection.resend.startTime.Load()) {
			g.mayBeOverlapped = true
		}
	}
}

// selectPredecessors returns the group of those members that have a write, or may yet apply one before a pipeline with
// arrivalTime. So no two pipelines wait for each other.
func (g *pipelineGroup) selectPredecessors(arrivalTime time.Duration) *pipelineGroup {
	isTooRecent := func(p *pipelineRecord) bool { return !p.hasWrite() && p.arrivalTime > arrivalTime-minResendDelay }
	return &pipelineGroup{members: slices.DeleteFunc(slices.Clone(g.members), isTooRecent)}
}

// slowPipelines knows the pipelines that clients may resend, on all gateways. The gateway that has received a pipeline
// decides whether another is its resend. It is safe for concurrent use.
type slowPipelines struct {
	server *Server
	// index is nil while no gateway has a slow pipeline.
	index atomic.Pointer[pipelineIndex]
	// done ends repeatScans.
	done chan struct{}

	mutex sync.Mutex
	open  map[*connection]*pipelineRecord
	// abandoned has those whose connections have ended, oldest first.
	abandoned []*pipelineRecord
	// groups has both kinds by fingerprint, as of the last scan.
	groups    map[uint64]*pipelineGroup
	peerLists map[string]peerList
}

func newSlowPipelines(s *Server) *slowPipelines {
	return &slowPipelines{
		server:    s,
		done:      make(chan struct{}),
		open:      map[*connection]*pipelineRecord{},
		peerLists: map[string]peerList{},
	}
}

// addConnection lists the current pipeline of c from the next scan on.
func (t *slowPipelines) addConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Checked under the mutex, so that no connection is added after removeConnection.
	startTime := time.Duration(c.resend.startTime.Load())
	if startTime == 0 {
		return
	}
	c.resend.markSlow()
	if t.open[c] == nil {
		t.open[c] = &pipelineRecord{connection: c}
	}
	t.open[c].arrivalTime = startTime
	t.open[c].expiryTime = t.server.platform.Monotonic() + maxPipelinePause // Its client may still be reading.
}

// addRefusal lists c, whose refusal too may outlast its client's timeout. It joins the group of fingerprint at once,
// because a gateway that is so slow may not scan before the next resend.
func (t *slowPipelines) addRefusal(c *connection, fingerprint uint64) {
	t.addConnection(c)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.open[c]
	if p == nil {
		return
	}
	p.claimedFingerprint = fingerprint
	if group := t.groups[fingerprint]; group != nil && !slices.Contains(group.members, p) {
		*group = pipelineGroup{members: append(group.members, p)}
	}
}

func (t *slowPipelines) removeConnection(c *connection, isAbandoned bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.resend.startTime.Store(0)
	p := t.open[c]
	if p == nil {
		return
	}
	delete(t.open, c)
	p.connection = nil
	p.isAbandoned = (p.isAbandoned || isAbandoned) && c.resend.hasWrite.Load()
	if p.isAbandoned && !p.isClaimed {
		p.hashLists, _ = c.resend.describeSlowStarts()
		p.expiryTime = t.server.platform.Monotonic() + resendWindow
		t.abandoned = append(t.abandoned[max(len(t.abandoned)+1-maxAbandonedCount, 0):], p)
	}
}

// repeatScans runs until t.done is closed.
func (t *slowPipelines) repeatScans() {
	s := t.server
	ticker := time.NewTicker(scanInterval)
	defer ticker.Stop()
	for wasEmpty := true; ; {
		select {
		case <-t.done:
			return
		case <-ticker.C:
		}
		list := t.scanConnections()
		summarizeList(list)
		isEmpty := len(list.Pipelines) == 0 && len(list.UncheckedHashes) == 0
		for _, address := range s.ListGateways() {
			if (!isEmpty || !wasEmpty) && s.advertisedAddress != "" && address != s.advertisedAddress {
				// The next scan is the retry, and a list expires by itself.
				rpc.Call(s.peerCalls, address, api.AnnounceSlowPipelines, list, announcementTimeout,
					func(*pb.SlowPipelineListReply, error) {})
			}
		}
		wasEmpty = isEmpty
	}
}

// scanConnections rebuilds the groups and the index, and returns the local pipelines, the likeliest to be resent first.
func (t *slowPipelines) scanConnections() *pb.SlowPipelineList {
	s := t.server
	now := s.platform.Monotonic()
	var slowConnections []*connection
	uncheckedHashes := map[uint64]bool{}
	s.visitConnections(func(c *connection) {
		startTime := time.Duration(c.resend.startTime.Load())
		if startTime == 0 {
			return
		}
		c.resend.addUncheckedHashes(uncheckedHashes)
		if now-startTime >= slowPipelineAge {
			slowConnections = append(slowConnections, c)
		}
	})
	for _, c := range slowConnections {
		t.addConnection(c)
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.open, func(_ *connection, p *pipelineRecord) bool { return !p.readConnection(now) })
	for c := range t.open { // A slow pipeline has no startTime while its sender pauses.
		c.resend.addUncheckedHashes(uncheckedHashes)
	}
	maps.DeleteFunc(t.peerLists, func(_ string, peer peerList) bool { return now-peer.time > resendWindow })
	t.expireAbandoned(now, uncheckedHashes)
	list := &pb.SlowPipelineList{Address: s.advertisedAddress}
	t.groups = map[uint64]*pipelineGroup{}
	oldestFirst := slices.SortedFunc(maps.Values(t.open), func(a, b *pipelineRecord) int {
		return cmp.Compare(cmp.Or(a.startTime, now), cmp.Or(b.startTime, now))
	})
	isListed := map[uint64]bool{}
	for _, p := range slices.Concat(t.abandoned, oldestFirst) {
		for _, hashes := range p.hashLists {
			if fingerprint := hashes[len(hashes)-1]; !isListed[fingerprint] {
				isListed[fingerprint] = true
				list.Pipelines = append(list.Pipelines, &pb.SlowPipeline{Hashes: hashes})
			}
		}
		p.updateFingerprints()
		for _, fingerprint := range p.fingerprints {
			if t.groups[fingerprint] == nil {
				t.groups[fingerprint] = &pipelineGroup{}
			}
			t.groups[fingerprint].members = append(t.groups[fingerprint].members, p)
		}
	}
	index := pipelineIndex{}
	index.addList(localAddress, list)
	for address, peer := range t.peerLists {
		index.addList(address, peer.list)
	}
	for hash := range uncheckedHashes {
		if index[hash] != nil {
			list.UncheckedHashes = append(list.UncheckedHashes, hash)
		}
	}
	if len(index) == 0 {
		t.index.Store(nil)
	} else {
		t.index.Store(&index)
	}
	return list
}

// expireAbandoned removes the claimed and the expired records. It retains an expired one whose first hash is in
// localHashes or in a peer's UncheckedHashes, because a resend is checked only at its first write.
func (t *slowPipelines) expireAbandoned(now time.Duration, localHashes map[uint64]bool) {
	peerHashes := map[uint64]bool{}
	for _, peer := range t.peerLists {
		for _, hash := range peer.list.UncheckedHashes {
			peerHashes[hash] = true
		}
	}
	hasUncheckedResend := func(hashes []uint64) bool { return localHashes[hashes[0]] || peerHashes[hashes[0]] }
	t.abandoned = slices.DeleteFunc(t.abandoned, func(p *pipelineRecord) bool {
		return p.isClaimed || (now > p.expiryTime && !slices.ContainsFunc(p.hashLists, hasUncheckedResend))
	})
}

// updateFingerprints adds the current fingerprints, and removes those of pipelines that hashLists no longer has.
func (p *pipelineRecord) updateFingerprints() {
	var fingerprints []uint64
	for _, hashes := range p.hashLists {
		for index, hash := range hashes {
			if index == len(hashes)-1 || slices.Contains(p.fingerprints, hash) {
				fingerprints = append(fingerprints, hash)
			}
		}
	}
	if p.claimedFingerprint != 0 && !slices.Contains(fingerprints, p.claimedFingerprint) {
		fingerprints = append(fingerprints, p.claimedFingerprint)
	}
	p.fingerprints = fingerprints
}

// readConnection updates p from its connection, and reports whether the client may still resend it.
func (p *pipelineRecord) readConnection(now time.Duration) (isListed bool) {
	c := p.connection
	hashLists, hasSocketTimeout := c.resend.describeSlowStarts()
	p.hashLists = hashLists
	p.startTime = time.Duration(c.resend.startTime.Load())
	if hasSocketTimeout && p.startTime != 0 && now-p.startTime >= overlapAge {
		hasLateRead := time.Duration(c.rawSocket.sharedReadTime.Load())-p.startTime >= overlapAge
		if hasLateRead || c.rawSocket.getState().hasUnreadInput {
			p.overlapStart = p.startTime
		}
	}
	return len(hashLists) > 0 && now <= p.expiryTime
}

// storeList takes the announcement of another gateway.
func (t *slowPipelines) storeList(list *pb.SlowPipelineList, reply func(*pb.SlowPipelineListReply, error)) {
	t.mutex.Lock()
	t.peerLists[list.Address] = peerList{list: list, time: t.server.platform.Monotonic()}
	t.mutex.Unlock()
	reply(&pb.SlowPipelineListReply{}, nil)
}

// claimResend decides query by the local pipelines. Each abandoned one has one resend.
func (t *slowPipelines) claimResend(query *pb.ResendQuery) *pb.ResendVerdict {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.groups[query.Fingerprint]
	if group == nil {
		return &pb.ResendVerdict{}
	}
	now := t.server.platform.Monotonic()
	age := time.Duration(query.AgeNanoseconds)
	if age >= minResendDelay { // The members may include that pipeline itself, and its own resend.
		group = group.selectPredecessors(now - age)
	}
	group.probeMembers(now)
	for len(group.abandoned) > 0 {
		p := group.abandoned[0]
		group.abandoned = group.abandoned[1:]
		if !p.isClaimed {
			p.isClaimed = true
			return &pb.ResendVerdict{IsResend: true}
		}
	}
	if query.MayOverlap && group.mayBeOverlapped {
		return &pb.ResendVerdict{IsResend: true}
	}
	return &pb.ResendVerdict{
		IsUndecided: group.minOpenTime < now-age,
		IsReceiving: group.isReceiving,
	}
}

// waitForResends ends a shutdown. It returns once no abandoned pipeline can be resent to another gateway.
func (t *slowPipelines) waitForResends() {
	s := t.server
	isPeer := func(address string) bool { return address != s.advertisedAddress }
	mayGetQuery := func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return len(t.abandoned) > 0 && s.advertisedAddress != "" && slices.ContainsFunc(s.ListGateways(), isPeer)
	}
	for limit := time.Now().Add(resendWindow); mayGetQuery() && time.Now().Before(limit); {
		time.Sleep(drainPollInterval)
	}
}

// serveQuery answers another gateway.
func (t *slowPipelines) serveQuery(query *pb.ResendQuery, reply func(*pb.ResendVerdict, error)) {
	reply(t.claimResend(query), nil)
}

// askGateway returns the verdict of the gateway at address, which is undecided if that is silent until deadline. It
// returns nil if the call fails: the clients of a stopped gateway resend after a lost connection, as with Valkey.
func (t *slowPipelines) askGateway(address string, deadline time.Duration, query *pb.ResendQuery) *pb.ResendVerdict {
	if address == localAddress {
		return t.claimResend(query)
	}
	clock := t.server.platform
	verdicts := make(chan *pb.ResendVerdict, 1)
	rpc.Call(t.server.peerCalls, address, api.ClaimResend, query, max(deadline-clock.Monotonic(), probeInterval),
		func(verdict *pb.ResendVerdict, err error) {
			if err != nil && clock.Monotonic() >= deadline {
				verdict = &pb.ResendVerdict{IsUndecided: true}
			}
			verdicts <- verdict
		})
	return <-verdicts
}

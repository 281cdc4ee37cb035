package gateway

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxScanAge is how long before the arrival of a pipeline the scan that decides about it may have begun.
	maxScanAge = 2 * listPollInterval
	// probeInterval is the least time between two probes of a socket.
	probeInterval = 25 * time.Millisecond
	// maxAbandonedCount bounds the pipelines that are kept after their connections.
	maxAbandonedCount = 2 * DefaultMaxConnections
	// minResendDelay is less than the time between the starts of a slow pipeline and its resend.
	minResendDelay = slowPipelineAge / 2
	// minKeepAliveTime is the least silence after which Linux probes a peer, and keepAliveTime that of package net.
	minKeepAliveTime = time.Second
	keepAliveTime    = 15 * time.Second
)

// pipelineRecord is a pipeline that has reached slowPipelineAge. It outlasts its connection only if it has a write.
type pipelineRecord struct {
	// connection is nil once that has ended.
	connection *connection
	// starts has each possible start.
	starts []pipelineStart
	// expiryTime is when the pipeline is forgotten, unless it has unanswered commands or an unchecked resend.
	expiryTime  time.Duration
	isAbandoned bool
	// hasTimedOut is set if a first attempt was abandoned as late as by a default timeout. It covers each equal pipeline
	// until expiryTime. Any other attempt covers only those that claim it.
	hasTimedOut bool
	// refusalCount is that of the connection when it was abandoned.
	refusalCount uint32
	// claimTime is the arrival time of the resend that has claimed the pipeline, its own if it has no resend, or 0.
	claimTime time.Duration
	// claimID is the CheckId of that resend, and prefixClaimID that of a truncated query that has matched, or 0.
	claimID       uint64
	prefixClaimID uint64
	// overlapStart, unless 0, is the startTime of a pipeline that may be resent without a close; see overlapAge.
	overlapStart time.Duration
	// arrivalTime is the start of the connection's last slow pipeline.
	arrivalTime time.Duration
	// The client has had the connection open at openTime.
	openTime time.Duration
	// The output beyond markedSize was written after markTime.
	markedSize uint64
	markTime   time.Duration
	// wasQuiet is set if no evidence of an open connection was to be expected at probeTime.
	wasQuiet  bool
	probeTime time.Duration
	// isReceiving is set if input was arriving at probeTime.
	isReceiving bool
	// segmentCount is the socket's at probeTime.
	segmentCount uint32
	// isKeepAliveShort is set while the socket has minKeepAliveTime.
	isKeepAliveShort bool
}

// markAbandoned requires that the connection is still set.
func (p *pipelineRecord) markAbandoned(now time.Duration) {
	if p.isAbandoned {
		return
	}
	c := p.connection
	p.isAbandoned = true
	p.refusalCount = c.resend.refusalCount.Load()
	isAtDefaultTimeout := now-p.arrivalTime >= c.server.getMinClientTimeout()-transitMargin
	p.hasTimedOut = p.refusalCount == 0 && isAtDefaultTimeout
	// The last retry has no resend. A client whose timeout is below the pause that ends a refusal resets each refused
	// connection, so a claim for each reset would refuse its calls forever.
	if p.refusalCount >= c.library.getRetryCount() && !isAtDefaultTimeout {
		p.claimTime = p.arrivalTime
	}
}

func (p *pipelineRecord) isClaimed() bool { return p.claimTime != 0 }

// mayRefuse reports whether p can still refuse a pipeline that has just arrived.
func (p *pipelineRecord) mayRefuse() bool { return !p.isClaimed() || p.hasTimedOut }

func (p *pipelineRecord) hasWrite() bool {
	return p.connection == nil || p.connection.resend.hasWrite.Load()
}

// probeSocket finds out whether the client still has the connection open. Its close may be lost, or wait behind unsent
// input. But a closed socket answers output with a reset, so an acknowledgement is proof. Only a connection that has
// nothing to send, and whose client cannot have timed out, counts as open without one.
func (p *pipelineRecord) probeSocket(now time.Duration) {
	if p.isAbandoned || now-p.probeTime < probeInterval {
		return
	}
	c := p.connection
	writeTime := time.Duration(c.writer.writeTime.Load())
	writeEndTime := time.Duration(c.rawSocket.writeEndTime.Load())
	state := c.rawSocket.getState()
	if state.isReset {
		p.markAbandoned(now)
	}
	p.recordAcknowledgements(state, now)
	if writeEndTime >= writeTime && !state.hasUnsentOutput {
		p.openTime = max(p.openTime, writeTime)
	}

	// A check after a write may query this very record, and writes no reply that would prove the connection open.
	startTime := time.Duration(c.resend.startTime.Load())
	isChecking := c.resend.isChecking.Load()
	isRunning := startTime != 0 && (!isChecking || !p.hasWrite())
	hasRecentRead := now-time.Duration(c.rawSocket.sharedReadTime.Load()) < nextPartTimeout
	p.isReceiving = isRunning && (state.hasUnreadInput || hasRecentRead)
	c.resend.mustReadAhead.Store(p.isReceiving)

	isReplyDue := isRunning && !isChecking && c.resend.hasUnansweredInput.Load() &&
		now-max(startTime, writeEndTime) < c.server.config.Timeout // A blocking command has no timeout.
	mayHaveClosed := state.hasPeerClosed || (state.hasUnreadInput && isRunning)
	isQuiet := state.isOutputBlocked || (!state.hasUnsentOutput && !isReplyDue && !mayHaveClosed)
	if state.segmentCount != 0 && p.mayTimeOutReading(now) {
		isQuiet = false
		hasAnswered := state.segmentCount != p.segmentCount && !state.hasPeerClosed
		if hasAnswered {
			p.openTime = max(p.openTime, p.probeTime)
		}
		p.setShortKeepAlive(!hasAnswered) // A needless probe would delay the next by up to minKeepAliveTime.
	}
	p.segmentCount = state.segmentCount
	if isQuiet && p.wasQuiet {
		p.openTime = max(p.openTime, p.probeTime)
	}
	p.wasQuiet = isQuiet
	p.probeTime = now
}

// mayTimeOutReading reports whether the client may have timed out before it had read the replies of an answered
// pipeline. Nothing repeats a lost reset then, except the answer to a keep-alive probe.
func (p *pipelineRecord) mayTimeOutReading(now time.Duration) bool {
	c := p.connection
	timeout := c.resend.getUnreadTimeout()
	latestCloseTime := time.Duration(c.rawSocket.sharedReadTime.Load()) + timeout + transitMargin
	return timeout != 0 && now >= p.arrivalTime+timeout-transitMargin && p.openTime < latestCloseTime
}

func (p *pipelineRecord) setShortKeepAlive(isShort bool) {
	if isShort == p.isKeepAliveShort {
		return
	}
	p.isKeepAliveShort = isShort
	idleTime := keepAliveTime
	if isShort {
		idleTime = minKeepAliveTime
	}
	p.connection.rawSocket.useDescriptor(func(descriptor uintptr) { setKeepAliveTime(descriptor, idleTime) })
}

// recordAcknowledgements takes a state that was read at now or later.
func (p *pipelineRecord) recordAcknowledgements(state socketState, now time.Duration) {
	isMarkAcknowledged := state.acknowledgedSize > p.markedSize
	if isMarkAcknowledged {
		p.openTime = max(p.openTime, p.markTime)
	}
	if isMarkAcknowledged || state.writtenSize <= p.markedSize {
		p.markedSize = state.writtenSize
		p.markTime = now
	}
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
	minTimeoutTime  time.Duration
	// maxExpiryTime is the last expiryTime of the members with hasTimedOut and a write.
	maxExpiryTime time.Duration
}

func (g *pipelineGroup) probeMembers(now time.Duration) {
	if now-g.probeTime < probeInterval {
		return
	}
	*g = pipelineGroup{members: g.members, probeTime: now, minOpenTime: now, minTimeoutTime: math.MaxInt64}
	for _, p := range g.members {
		if p.connection == nil && !p.isAbandoned {
			continue
		}
		p.probeSocket(now)
		hasWrite := p.hasWrite()
		if p.hasTimedOut && hasWrite {
			g.maxExpiryTime = max(g.maxExpiryTime, p.expiryTime)
		}
		if p.isAbandoned && !hasWrite { // It is undecided until it reaches a write or its end.
			g.minOpenTime = math.MinInt64
			continue
		} else if p.isAbandoned {
			g.abandoned = append(g.abandoned, p)
			continue
		}
		g.isReceiving = g.isReceiving || p.isReceiving
		g.minOpenTime = min(g.minOpenTime, p.openTime)
		g.minTimeoutTime = min(g.minTimeoutTime, p.connection.resend.getTimeoutTime())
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

// claimResend decides query, whose pipeline has arrivalTime. Each abandoned member has one resend. The checks of
// several attempts can run in any order, so a claimed member still covers the earlier attempts and the overdue ones.
// With isPrefix, the pipeline may also be a shorter one. It has a separate claim, so that it takes none of a resend.
func (g *pipelineGroup) claimResend(
	query *pb.ResendQuery, isPrefix bool, arrivalTime, now time.Duration,
) *pb.ResendVerdict {
	if now-arrivalTime >= minResendDelay { // The members may include that pipeline itself, and its own resend.
		isCovering := func(p *pipelineRecord) bool {
			return p.isClaimed() && (query.IsOverdue || arrivalTime <= p.claimTime-minResendDelay)
		}
		if index := slices.IndexFunc(g.members, isCovering); index >= 0 {
			return &pb.ResendVerdict{IsResend: true, RefusalCount: g.members[index].refusalCount}
		}
		g = g.selectPredecessors(arrivalTime)
	}
	g.probeMembers(now)
	for len(g.abandoned) > 0 && g.abandoned[0].isClaimed() {
		g.abandoned = g.abandoned[1:]
	}
	for _, p := range g.abandoned {
		switch {
		case p.isClaimed() || (isPrefix && p.prefixClaimID != 0):
			continue
		case isPrefix:
			p.prefixClaimID = query.CheckId
		default:
			p.claimID = query.CheckId
			p.claimTime = arrivalTime
		}
		return &pb.ResendVerdict{IsResend: true, RefusalCount: p.refusalCount}
	}
	// These refusals need no claim, so that no other call can use up the protection of a resend. An older summary may
	// describe the previous pipeline of the querying connection.
	followsTimeout := g.minTimeoutTime <= arrivalTime && arrivalTime <= g.probeTime
	followsClose := g.maxExpiryTime != 0 && arrivalTime <= g.maxExpiryTime
	if followsClose || (query.MayOverlap && g.mayBeOverlapped) || (!query.MayOverlap && followsTimeout) {
		return &pb.ResendVerdict{IsResend: true}
	}
	return &pb.ResendVerdict{IsUndecided: g.minOpenTime < arrivalTime, IsReceiving: g.isReceiving}
}

// mergeVerdict adds the fields that are set in source, which may be nil, to target.
func mergeVerdict(target, source *pb.ResendVerdict) {
	target.IsResend = target.IsResend || source.GetIsResend()
	target.IsUndecided = target.IsUndecided || source.GetIsUndecided()
	target.IsReceiving = target.IsReceiving || source.GetIsReceiving()
	target.IsPrefix = target.IsPrefix || source.GetIsPrefix()
	target.RefusalCount = max(target.RefusalCount, source.GetRefusalCount())
}

// uncheckedStarts has, for each first hash, the earliest arrival time of a pipeline that has not reached its check.
type uncheckedStarts map[uint64]time.Duration

func (u uncheckedStarts) addStart(firstHash uint64, arrivalTime time.Duration) {
	if previousTime, isFound := u[firstHash]; !isFound || arrivalTime < previousTime {
		u[firstHash] = arrivalTime
	}
}

// hasResend reports whether a start may be a resend of p. None after expiryTime counts, because a steady load of equal
// calls would otherwise retain p forever.
func (u uncheckedStarts) hasResend(p *pipelineRecord) bool {
	return slices.ContainsFunc(p.starts, func(start pipelineStart) bool {
		arrivalTime, isFound := u[start.hashes[0]]
		return isFound && arrivalTime <= p.expiryTime
	})
}

// pipelineIndex has the pipelines that were slow at scanTime, and those that their connections have listed since.
// slowPipelines.mutex guards groups, longerGroups and claimIDs.
type pipelineIndex struct {
	scanTime time.Duration
	// firstHashes is a set of uint64.
	firstHashes sync.Map
	// uncheckedStarts is as of scanTime.
	uncheckedStarts uncheckedStarts
	groups          map[fingerprint]*pipelineGroup
	// longerGroups has, for the fingerprint of a prefix, the groups whose pipelines have a longer hashed one.
	longerGroups map[fingerprint][]*pipelineGroup
	// claimIDs has the CheckId of each query that has claimed a record.
	claimIDs map[uint64]bool
}

func newPipelineIndex(scanTime time.Duration) *pipelineIndex {
	return &pipelineIndex{
		scanTime: scanTime, uncheckedStarts: uncheckedStarts{}, claimIDs: map[uint64]bool{},
		groups: map[fingerprint]*pipelineGroup{}, longerGroups: map[fingerprint][]*pipelineGroup{},
	}
}

func (index *pipelineIndex) hasFirstHash(hash uint64) bool {
	_, isFound := index.firstHashes.Load(hash)
	return isFound
}

// addRecord adds p to the group of each fingerprint in p.starts that is not in indexedStarts.
func (index *pipelineIndex) addRecord(p *pipelineRecord, indexedStarts []pipelineStart) {
	index.claimIDs[p.claimID] = true // No query has the ID 0.
	index.claimIDs[p.prefixClaimID] = true
	for _, start := range p.starts {
		key := start.getFingerprint()
		group := index.groups[key]
		if group == nil {
			group = &pipelineGroup{}
			index.groups[key] = group
			index.firstHashes.Store(start.hashes[0], nil)
			for _, hash := range start.hashes[:start.hashCount-1] {
				prefix := fingerprint{prefixHash: hash, writeHash: start.writeHash}
				index.longerGroups[prefix] = append(index.longerGroups[prefix], group)
			}
		}
		*group = pipelineGroup{members: group.members} // The summary is outdated.
		if !slices.ContainsFunc(indexedStarts, func(other pipelineStart) bool { return other.getFingerprint() == key }) {
			group.members = append(group.members, p)
		}
	}
}

// removeWildcards removes p from the group of each fingerprint in indexedStarts that stands for any write, once each
// start of p has its write.
func (index *pipelineIndex) removeWildcards(p *pipelineRecord, indexedStarts []pipelineStart) {
	for _, indexed := range indexedStarts {
		group := index.groups[indexed.getFingerprint()]
		lacksWrite := func(start pipelineStart) bool { return start.writeHash == 0 }
		if group != nil && lacksWrite(indexed) && !slices.ContainsFunc(p.starts, lacksWrite) {
			isRemoved := func(member *pipelineRecord) bool { return member == p }
			*group = pipelineGroup{members: slices.DeleteFunc(group.members, isRemoved)}
		}
	}
}

// slowPipelines knows the pipelines of this gateway that clients may resend, and decides whether another pipeline is
// such a resend. It is safe for concurrent use.
//
// No decision depends on a background task, which may wait for the CPU for seconds. A reader of the index first scans
// the running pipelines if the index is too old, and a connection lists its slow pipeline before a scan could miss it.
type slowPipelines struct {
	server *Server
	// index is replaced under mutex.
	index atomic.Pointer[pipelineIndex]

	mutex sync.Mutex
	open  map[*connection]*pipelineRecord
	// abandoned has those whose connections have ended, oldest first.
	abandoned []*pipelineRecord
}

func newSlowPipelines(s *Server) *slowPipelines {
	t := &slowPipelines{server: s, open: map[*connection]*pipelineRecord{}}
	t.index.Store(newPipelineIndex(s.platform.Monotonic()))
	return t
}

// getIndex returns an index whose scan began at minScanTime or later.
func (t *slowPipelines) getIndex(minScanTime time.Duration) *pipelineIndex {
	if index := t.index.Load(); index.scanTime >= minScanTime {
		return index
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.index.Load().scanTime < minScanTime {
		t.scanConnections()
	}
	return t.index.Load()
}

// addConnection lists the current pipeline of c, if it has one. Only the goroutine of c calls it.
func (t *slowPipelines) addConnection(c *connection) {
	startTime := time.Duration(c.resend.startTime.Load())
	if startTime == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.indexRecord(t.renewRecord(c, startTime))
}

// updateConnection follows the first write of a pipeline of c that is already listed.
func (t *slowPipelines) updateConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.open[c]; p != nil {
		t.indexRecord(p)
	}
}

// indexRecord adds the current hashes of the connection of p to the index. The caller holds the mutex.
func (t *slowPipelines) indexRecord(p *pipelineRecord) {
	indexedStarts := p.starts
	p.starts, _ = p.connection.resend.describeSlowStarts()
	index := t.index.Load()
	index.addRecord(p, indexedStarts)
	index.removeWildcards(p, indexedStarts)
}

// renewRecord returns the record of c, whose pipeline from startTime on is slow. The caller holds the mutex.
func (t *slowPipelines) renewRecord(c *connection, startTime time.Duration) *pipelineRecord {
	c.resend.markSlow(startTime)
	p := t.open[c]
	if p == nil {
		p = &pipelineRecord{connection: c}
		t.open[c] = p
	}
	p.arrivalTime = startTime
	p.expiryTime = t.server.platform.Monotonic() + maxPipelinePause // Its client may still be reading.
	return p
}

func (t *slowPipelines) removeConnection(c *connection, isAbandoned bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.resend.startTime.Store(0) // So no later scan lists it.
	p := t.open[c]
	if p == nil {
		return
	}
	t.indexRecord(p)
	delete(t.open, c)
	now := t.server.platform.Monotonic()
	if isAbandoned {
		p.markAbandoned(now)
	}
	p.connection = nil
	p.isAbandoned = p.isAbandoned && c.resend.hasWrite.Load()
	if p.isAbandoned {
		p.expiryTime = now + resendWindow
		t.abandoned = append(t.abandoned[max(len(t.abandoned)+1-maxAbandonedCount, 0):], p)
	}
}

// scanConnections replaces the index. The caller holds the mutex.
func (t *slowPipelines) scanConnections() {
	s := t.server
	now := s.platform.Monotonic()
	index := newPipelineIndex(now)
	s.visitConnections(func(c *connection) {
		startTime := time.Duration(c.resend.startTime.Load())
		if startTime == 0 {
			return
		}
		c.resend.addUncheckedStarts(index.uncheckedStarts)
		if now-startTime >= slowPipelineAge {
			t.renewRecord(c, startTime)
		}
	})
	// A resend is checked only at its first write, so one that has arrived retains an expired record.
	hasUncheckedResend := func(p *pipelineRecord) bool {
		return index.uncheckedStarts.hasResend(p) || s.peerPipelines.hasUncheckedResend(p)
	}
	maps.DeleteFunc(t.open, func(c *connection, p *pipelineRecord) bool {
		if p.readConnection(now) || (now >= c.resend.getTimeoutTime() && hasUncheckedResend(p)) {
			return false
		}
		p.setShortKeepAlive(false)
		return true
	})
	for c := range t.open { // A slow pipeline has no startTime while its sender pauses.
		c.resend.addUncheckedStarts(index.uncheckedStarts)
	}
	t.abandoned = slices.DeleteFunc(t.abandoned, func(p *pipelineRecord) bool {
		return now > p.expiryTime && !hasUncheckedResend(p)
	})
	for _, p := range t.listRecords() {
		index.addRecord(p, nil)
	}
	t.index.Store(index)
}

// listRecords needs the mutex.
func (t *slowPipelines) listRecords() []*pipelineRecord {
	return slices.AppendSeq(slices.Clone(t.abandoned), maps.Values(t.open))
}

// listStartHashes returns the distinct values of hashStart for all records.
func (t *slowPipelines) listStartHashes() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hashes := map[uint64]bool{}
	for _, p := range t.listRecords() {
		for _, start := range p.starts {
			hashes[hashStart(start.hashes[0], start.writeHash)] = true
		}
	}
	return slices.Collect(maps.Keys(hashes))
}

// readConnection updates p from its connection, and reports whether the client may still resend it.
func (p *pipelineRecord) readConnection(now time.Duration) (isListed bool) {
	c := p.connection
	starts, hasSocketTimeout := c.resend.describeSlowStarts()
	p.starts = starts
	startTime := time.Duration(c.resend.startTime.Load())
	if hasSocketTimeout && startTime != 0 && now-startTime >= overlapAge {
		hasLateRead := time.Duration(c.rawSocket.sharedReadTime.Load())-startTime >= overlapAge
		if hasLateRead || c.rawSocket.getState().hasUnreadInput {
			p.overlapStart = startTime
		}
	}
	return len(starts) > 0 && now <= p.expiryTime
}

// listPipelines returns what other gateways need to know of the local pipelines.
func (t *slowPipelines) listPipelines() *pb.SlowPipelineList {
	s := t.server
	index := t.getIndex(s.platform.Monotonic() - listPollInterval)
	list := &pb.SlowPipelineList{StartHashes: t.listStartHashes(), UncheckedAgesNanoseconds: map[uint64]int64{}}
	for hash := range index.firstHashes.Range {
		list.FirstHashes = append(list.FirstHashes, hash.(uint64))
	}
	for hash, arrivalTime := range index.uncheckedStarts {
		if s.peerPipelines.hasFirstHash(hash) {
			list.UncheckedAgesNanoseconds[hash] = int64(s.platform.Monotonic() - arrivalTime)
		}
	}
	return list
}

// claimResend decides query by the local pipelines.
func (t *slowPipelines) claimResend(query *pb.ResendQuery) *pb.ResendVerdict {
	clock := t.server.platform
	arrivalTime := clock.Monotonic() - time.Duration(query.AgeNanoseconds)
	t.getIndex(arrivalTime - maxScanAge)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := t.index.Load()
	verdict := &pb.ResendVerdict{IsResend: index.claimIDs[query.CheckId]}
	askGroup := func(group *pipelineGroup, isPrefix bool) {
		if group != nil && !verdict.IsResend {
			mergeVerdict(verdict, group.claimResend(query, isPrefix, arrivalTime, clock.Monotonic()))
		}
	}
	var longerGroups []*pipelineGroup
	for _, writeHash := range []uint64{query.WriteHash, 0} {
		for _, hash := range slices.Backward(query.Hashes) {
			askGroup(index.groups[fingerprint{prefixHash: hash, writeHash: writeHash}], false)
		}
		prefix := fingerprint{prefixHash: query.Hashes[len(query.Hashes)-1], writeHash: writeHash}
		longerGroups = append(longerGroups, index.longerGroups[prefix]...)
	}
	// IsPrefix delays the pipeline by boundaryPause. A claimed record covers only one that has minResendDelay.
	verdict.IsPrefix = slices.ContainsFunc(longerGroups, func(group *pipelineGroup) bool {
		return clock.Monotonic()-arrivalTime >= minResendDelay ||
			slices.ContainsFunc(group.members, (*pipelineRecord).mayRefuse)
	})
	if query.IsTruncated {
		for _, group := range longerGroups {
			askGroup(group, true)
		}
	}
	if verdict.IsResend {
		index.claimIDs[query.CheckId] = true
	}
	return verdict
}

// waitForResends ends a shutdown. It returns once no abandoned pipeline can be resent to another gateway.
func (t *slowPipelines) waitForResends() {
	s := t.server
	isPeer := func(address string) bool { return address != s.advertisedAddress }
	mayGetQuery := func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return slices.ContainsFunc(t.abandoned, (*pipelineRecord).mayRefuse) && s.advertisedAddress != "" &&
			slices.ContainsFunc(s.ListGateways(), isPeer)
	}
	for limit := time.Now().Add(resendWindow); mayGetQuery() && time.Now().Before(limit); {
		time.Sleep(drainPollInterval)
	}
}

// serveList answers the poll of another gateway.
func (t *slowPipelines) serveList(request *pb.SlowPipelineListRequest, reply func(*pb.SlowPipelineList, error)) {
	if address := t.server.advertisedAddress; request.Address != address {
		reply(nil, rpc.Errorf(rpc.CodeNotFound, "a call for gateway %s reached gateway %s", request.Address, address))
		return
	}
	reply(t.listPipelines(), nil)
}

// serveQuery answers the query of another gateway.
func (t *slowPipelines) serveQuery(query *pb.ResendQuery, reply func(*pb.ResendVerdict, error)) {
	if len(query.Hashes) == 0 || query.AgeNanoseconds < 0 || query.CheckId == 0 {
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "invalid resend query: %d hashes, age %d ns, check ID %d",
			len(query.Hashes), query.AgeNanoseconds, query.CheckId))
		return
	}
	reply(t.claimResend(query), nil)
}

package handoff

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// leaderAttemptTimeout passes a paused leader within a client's deadline. It doubles after each
	// call that fails, up to callTimeout, which is long enough for a slow disk or link.
	leaderAttemptTimeout = 500 * time.Millisecond
	callTimeout          = 8 * time.Second
	// An export is also sent to another replica after hedgeFactor times that replica's expected
	// delay, and at least minHedgeDelay.
	minHedgeDelay = 20 * time.Millisecond
	hedgeFactor   = 3
	// latencyHalfLife is how fast a replica's slow answer is forgotten, so that it is tried again.
	latencyHalfLife = 500 * time.Millisecond
	// minLatency keeps the pending exports of a replica from counting as nothing.
	minLatency = time.Millisecond
	// leaderWeight multiplies the expected delay of the source's leader, which also serves clients.
	leaderWeight = 2
	// preferredWeight divides the expected delay of a span's preferred replica. On cold data its fetches then wait for the
	// read-ahead of one follower, not for that of each.
	preferredWeight = 8
	// For warmUpDuration after the Release of a cold span, its preferred replica gets every export unless it has
	// answered none for maxColdSilence. Another would be as slow, and would read the same tables once more.
	warmUpDuration = 2 * time.Second
	maxColdSilence = 250 * time.Millisecond
	// The chunks of many targets queue at each replica. One goes to a second replica after hedgeFactor times the wait for
	// the previous one, from maxColdSilence to maxChunkHedgeDelay. Delays below minChunkDelay count as equal.
	maxChunkHedgeDelay = 2 * time.Second
	minChunkDelay      = 50 * time.Millisecond
	// silentWeight leaves a silent replica only the chunks that no other can take.
	silentWeight = 1000
)

// source is the target's view of a source group.
type source struct {
	service       *Service
	replicas      []*sourceReplica
	leader        *rpc.Group
	leaderTimeout time.Duration
	// coldTime is when the source has last released a cold span, or 0.
	coldTime time.Duration
	// fastestExportTime is the shortest time of a successful export, or 0.
	fastestExportTime time.Duration
	// timePerMiB is that of the last answer to [source.exportFromAnyReplica].
	timePerMiB time.Duration
}

// sourceReplica predicts how long a replica takes for an export.
type sourceReplica struct {
	address string
	// latency rises at once with a slow answer and falls gradually. It was set at answerTime.
	latency, answerTime time.Duration
	// pendingStarts holds the start time of each unanswered export, oldest first.
	pendingStarts []time.Duration
	// refusedUntil is set if the replica is down, or has not applied the Release.
	refusedUntil time.Duration
	// silenceStart begins the current period in which the replica has had exports and has served none.
	silenceStart time.Duration
	// hasFailed is set if the last answer was an error.
	hasFailed bool
	// tableCount is the replica's unfinished exports of tables. It gets no other before nextTableTime.
	tableCount    int
	nextTableTime time.Duration
}

func (r *sourceReplica) getLatency(now time.Duration) time.Duration {
	return time.Duration(float64(r.latency) * math.Exp2(-float64(now-r.answerTime)/float64(latencyHalfLife)))
}

func (r *sourceReplica) estimateDelay(now time.Duration) time.Duration {
	latency := max(r.getLatency(now), minLatency)
	if len(r.pendingStarts) > 0 {
		latency = max(latency, now-r.pendingStarts[0])
	}
	return latency * time.Duration(1+len(r.pendingStarts))
}

func (r *sourceReplica) recordAnswer(startTime, now time.Duration, err error) {
	index := slices.Index(r.pendingStarts, startTime)
	r.pendingStarts = slices.Delete(r.pendingStarts, index, index+1)
	elapsed := now - startTime
	r.latency = max(elapsed, (r.getLatency(now)+elapsed)/2)
	r.answerTime = now
	r.hasFailed = err != nil
	if err != nil {
		r.refusedUntil = now + retryDelay
	} else {
		r.silenceStart = now
	}
}

// getSilence returns for how long the replica has left its exports pending or has refused them. A refusal counts for
// warmUpDuration.
func (r *sourceReplica) getSilence(now time.Duration) time.Duration {
	isRefusing := r.hasFailed && now < r.answerTime+warmUpDuration
	if len(r.pendingStarts) == 0 && !isRefusing {
		return 0
	}
	return now - r.silenceStart
}

func (r *sourceReplica) recordAttempt(now time.Duration) {
	if r.getSilence(now) == 0 {
		r.silenceStart = now
	}
	r.pendingStarts = append(r.pendingStarts, now)
}

// connectToSources starts the handshakes with the sources of new handoffs while Prepare commits. A directive
// lists a group's leader first.
func (s *Service) connectToSources(directive *pb.GroupDirective) {
	state := s.config.Replica.Ownership()
	for _, group := range directive.GetHandoffs().GetGroups() {
		id := keyspace.GroupID(group.GetGroup())
		addresses := group.GetAddresses()
		isNewSource := func(route keyspace.Route) bool {
			return route.SourceGroup == id && route.Group == state.Group() && route.Generation > state.RouteVersion()
		}
		if len(addresses) == 0 || !slices.ContainsFunc(s.unfinished, isNewSource) {
			continue
		}
		s.getSource(id, addresses).leader.Prefer(addresses[0])
		for _, address := range addresses {
			s.priorityClient.Connect(address)
		}
	}
}

// getSource returns the source for group. It starts a new one if addresses has other members.
func (s *Service) getSource(group keyspace.GroupID, addresses []string) *source {
	known := s.sources[group]
	isUnlisted := func(replica *sourceReplica) bool { return !slices.Contains(addresses, replica.address) }
	if known != nil && len(known.replicas) == len(addresses) && !slices.ContainsFunc(known.replicas, isUnlisted) {
		return known
	}
	created := &source{service: s}
	for _, address := range addresses {
		created.replicas = append(created.replicas, &sourceReplica{address: address})
	}
	created.resetLeader(leaderAttemptTimeout)
	s.sources[group] = created
	return created
}

func (s *source) listAddresses() []string {
	addresses := make([]string, len(s.replicas))
	for index, replica := range s.replicas {
		addresses[index] = replica.address
	}
	return addresses
}

func (s *source) resetLeader(attemptTimeout time.Duration) {
	s.leader = rpc.NewGroup(s.service.priorityClient, s.listAddresses(), attemptTimeout)
	s.leaderTimeout = attemptTimeout
}

func (s *source) release(request *pb.ReleaseRequest, done func(*pb.ReleaseResponse, error)) {
	timeout := s.leaderTimeout
	handleReply := func(response *pb.ReleaseResponse, err error) {
		switch {
		case rpc.GetCode(err) == rpc.CodeUnavailable:
			s.resetLeader(min(2*timeout, callTimeout))
		case err == nil && timeout > leaderAttemptTimeout:
			s.resetLeader(leaderAttemptTimeout)
		}
		done(response, err)
	}
	rpc.CallGroupHedged(s.leader, api.ReleaseSpan, request, 4*timeout, handleReply)
}

func (s *source) deleteSpan(route *pb.Route, done func(*pb.DeleteResponse, error)) {
	rpc.CallGroupHedged(s.leader, api.DeleteSpan, route, 4*s.leaderTimeout, done)
}

// findPreferredReplica returns the follower that all targets prefer for the span with id, or nil if there is none.
func (s *source) findPreferredReplica(id keyspace.RouteID) *sourceReplica {
	leader := s.leader.Preferred()
	followers := slices.DeleteFunc(slices.Clone(s.replicas), func(replica *sourceReplica) bool {
		return replica.address == leader
	})
	if len(followers) == 0 {
		return nil
	}
	slices.SortFunc(followers, func(a, b *sourceReplica) int { return cmp.Compare(a.address, b.address) })
	return followers[uint64(id)%uint64(len(followers))]
}

// isWarmingUp reports whether exports wait for preferred, however slow it is.
func (s *source) isWarmingUp(now time.Duration, preferred *sourceReplica) bool {
	return s.isCold(now) && preferred != nil && preferred.getSilence(now) < maxColdSilence
}

func (s *source) isCold(now time.Duration) bool {
	return s.coldTime > 0 && now < s.coldTime+warmUpDuration
}

// isOverloaded reports whether every replica that has lately had an export has kept one waiting for minSourceDelay.
func (s *source) isOverloaded(now time.Duration) (isOverloaded bool) {
	maxLatency := s.fastestExportTime + minSourceDelay
	for _, replica := range s.replicas {
		hasAnswered := replica.answerTime > 0 && now < replica.answerTime+maxLatency
		switch {
		case len(replica.pendingStarts) > 0 && now-replica.pendingStarts[0] >= maxLatency:
			isOverloaded = true
		case !hasAnswered || replica.hasFailed:
		case replica.latency >= maxLatency:
			isOverloaded = true
		default:
			return false
		}
	}
	return isOverloaded
}

// drawReplica returns a random replica that is not in excluded, or nil. Each one's probability is inverse to its
// expected delay. If all targets chose the lowest delay, they would move from one replica to the next together.
func (s *source) drawReplica(now time.Duration, excluded []*sourceReplica) (drawn *sourceReplica) {
	totalWeight := 0.0
	for _, replica := range s.replicas {
		if replica.refusedUntil > now || slices.Contains(excluded, replica) {
			continue
		}
		weight := 1 / max(replica.estimateDelay(now), minChunkDelay).Seconds()
		if replica.getSilence(now) >= maxColdSilence {
			weight /= silentWeight
		}
		totalWeight += weight
		if float64(s.service.config.Platform.Random())/math.MaxUint64*totalWeight <= weight {
			drawn = replica
		}
	}
	return drawn
}

// selectReplica returns the replica with the lowest weighted delay that is not in excluded, or nil.
func (s *source) selectReplica(
	now time.Duration, preferred *sourceReplica, excluded []*sourceReplica,
) (best *sourceReplica, delay time.Duration) {
	leader := s.leader.Preferred()
	isWarmingUp := s.isWarmingUp(now, preferred)
	for _, replica := range s.replicas {
		if replica.refusedUntil > now || slices.Contains(excluded, replica) || isWarmingUp && replica != preferred {
			continue
		}
		estimate := replica.estimateDelay(now)
		if replica.address == leader {
			estimate *= leaderWeight
		}
		if replica == preferred {
			estimate /= preferredWeight
		}
		if best == nil || estimate < delay {
			best = replica
			delay = estimate
		}
	}
	return best, delay
}

// exportCall is one export, of which several replicas may have an attempt. The first result counts.
type exportCall struct {
	source    *source
	client    *rpc.Client
	request   *pb.ExportRequest
	done      func(*pb.ImportCommand, error) // Nil once it has run.
	preferred *sourceReplica
	// pending holds the replicas that have an unanswered attempt, and failed those whose last attempt has failed.
	pending, failed []*sourceReplica
	attemptCount    int
	// usesAnyReplica is set by [source.exportFromAnyReplica].
	usesAnyReplica bool
	// hedgeDelay is the least time between two attempts, unless one fails.
	hedgeDelay time.Duration
}

// export runs done once and later, on the service's executor. It waits for no replica that is slow or
// refuses while another can answer. id is that of the piece, which may be a part of the request's route.
func (s *source) export(
	client *rpc.Client, id keyspace.RouteID, request *pb.ExportRequest, done func(*pb.ImportCommand, error),
) {
	s.startCall(&exportCall{
		source: s, client: client, request: request, done: done, preferred: s.findPreferredReplica(id),
		hedgeDelay: minHedgeDelay,
	})
}

// exportFromAnyReplica is export for a large chunk. That is read in sequence, and so needs no page cache.
func (s *source) exportFromAnyReplica(
	client *rpc.Client, request *pb.ExportRequest, done func(*pb.ImportCommand, error),
) {
	startTime := s.service.config.Platform.Monotonic()
	size := time.Duration(request.GetMaxBytes())
	s.startCall(&exportCall{
		source: s, client: client, request: request, usesAnyReplica: true,
		hedgeDelay: min(max(hedgeFactor*s.timePerMiB*size>>20, maxColdSilence), maxChunkHedgeDelay),
		done: func(command *pb.ImportCommand, err error) {
			s.timePerMiB = (s.service.config.Platform.Monotonic() - startTime) << 20 / size
			done(command, err)
		},
	})
}

// estimateSize is export for a request with IsSize, which needs no page cache either.
func (s *source) estimateSize(request *pb.ExportRequest, done func(*pb.ImportCommand, error)) {
	s.startCall(&exportCall{
		source: s, client: s.service.priorityClient, request: request, done: done, hedgeDelay: minHedgeDelay,
	})
}

func (s *source) startCall(call *exportCall) {
	if !call.startAttempt(nil) {
		err := rpc.Errorf(rpc.CodeUnavailable, "every replica of the source has just refused an export")
		s.service.executor.After(retryDelay, func() { call.done(nil, err) })
	}
}

// startAttempt returns false if every replica is in excluded, or has just refused.
func (c *exportCall) startAttempt(excluded []*sourceReplica) bool {
	service := c.source.service
	startTime := service.config.Platform.Monotonic()
	replica, _ := c.source.selectReplica(startTime, c.preferred, excluded)
	if c.usesAnyReplica {
		replica = c.source.drawReplica(startTime, excluded)
	}
	if replica == nil {
		return false
	}
	c.pending = append(c.pending, replica)
	c.attemptCount++
	replica.recordAttempt(startTime)
	attemptCount := c.attemptCount
	hedgeTimer := service.executor.After(c.hedgeDelay, func() { c.hedge(startTime, attemptCount) })
	handleAnswer := func(command *pb.ImportCommand, err error) {
		now := service.config.Platform.Monotonic()
		replica.recordAnswer(startTime, now, err)
		if fastest := &c.source.fastestExportTime; err == nil && (*fastest == 0 || now-startTime < *fastest) {
			*fastest = now - startTime
		}
		c.pending = slices.DeleteFunc(c.pending, func(other *sourceReplica) bool { return other == replica })
		if err != nil && !slices.Contains(c.failed, replica) {
			c.failed = append(c.failed, replica)
		}
		if c.done == nil || err != nil && (c.startAttempt(slices.Concat(c.pending, c.failed)) || len(c.pending) > 0) {
			return
		}
		hedgeTimer.Stop()
		done := c.done
		c.done = nil
		done(command, err)
	}
	rpc.Call(c.client, replica.address, api.ExportSpan, c.request, callTimeout, handleAnswer)
	return true
}

// hedge starts another attempt once the latest, number attemptCount from startTime, has taken far longer than
// another replica is expected to. While all replicas are slow, a second attempt would only add load. A replica that
// has failed is eligible again, because the pending ones may be silent.
func (c *exportCall) hedge(startTime time.Duration, attemptCount int) {
	if c.done == nil || c.attemptCount != attemptCount {
		return
	}
	service := c.source.service
	now := service.config.Platform.Monotonic()
	replica, delay := c.source.selectReplica(now, nil, c.pending)
	if replica != nil && now-startTime >= hedgeFactor*delay && !c.source.isWarmingUp(now, c.preferred) {
		c.startAttempt(c.pending)
	} else {
		service.executor.After(minHedgeDelay/2, func() { c.hedge(startTime, attemptCount) })
	}
}

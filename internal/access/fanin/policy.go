package fanin

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

const (
	adaptInterval = 100 * time.Millisecond
	// Each interval contributes 1/smoothing of a moving average.
	smoothing = 8
)

// The linger. Frames that queue in the network lengthen its round trip, and so make the next frames fewer.
const (
	// lingerPercent is the linger of frames to a node, in percent of the round trip. Between gateways it is half.
	lingerPercent = 200
	// minRoundTrip is the round trip below which frames do not linger.
	minRoundTrip = 500 * time.Microsecond
	// lingerPerLink limits the linger of a gateway with few busy connections, which sends few frames anyway.
	lingerPerLink = 400 * time.Microsecond
	maxLinger     = 25 * time.Millisecond
)

// Two hops. A gateway starts to use aggregators when it has reached each of the three minimums, and stops below
// half of one.
const (
	minForwardRoundTrip = time.Millisecond
	minForwardSendRate  = 10_000
	minNodesPerGateway  = 3
	// directByteRate is the bytes per second to and from one node at which direct frames are full enough.
	// A second hop would then mainly double the bytes. It also applies down to three quarters of it.
	directByteRate = 256 << 10
	// maxAggregatorWait is how long a node may answer nothing through an aggregator before it is tried directly.
	maxAggregatorWait = 200 * time.Millisecond
	// aggregatorRetryDelay is how long a node is reached directly after a failure through an aggregator.
	aggregatorRetryDelay = 3 * time.Second
	// An aggregator is slow if its round trip exceeds slowAggregatorPercent of the median by slowAggregatorMargin.
	// It is avoided for slowAggregatorDelay, because it looks faster without the load.
	slowAggregatorPercent = 250
	slowAggregatorMargin  = time.Millisecond
	slowAggregatorDelay   = 10 * time.Second
)

// policy is the state of [Hub.adapt].
type policy struct {
	lastTime, nextDialTime time.Duration
	// roundTrip is the moving average of the median over the connections.
	roundTrip                           time.Duration
	forwardedCount, slowAggregatorCount int
}

// traffic is what a destination's engines send and receive.
type traffic struct {
	// The totals of the current interval.
	sendCount, byteCount int
	// byteRate is a moving average per second.
	byteRate int
	isHeavy  bool
}

// aggregatorHealth is what a gateway has measured of another.
type aggregatorHealth struct {
	roundTrip time.Duration
	slowUntil time.Duration
}

// survey is the traffic of one interval.
type survey struct {
	// sendRate is the engines' frames per second, to nodeCount nodes.
	sendRate, nodeCount int
	// roundTrips has the mean of each connection that has carried requests.
	roundTrips []time.Duration
}

// adapt sets the lingers and the paths from the last interval's traffic.
func (h *Hub) adapt(directory Directory) {
	ownAddress := directory.RelayAddress()
	addresses := directory.ListGateways()
	h.gatewayCount.Store(int64(len(addresses)))
	if ownAddress == "" || len(addresses) > maxGatewayCount {
		addresses = nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return
	}
	p := &h.policy
	now := h.config.Platform.Monotonic()
	interval := now - p.lastTime
	p.lastTime = now
	if now >= p.nextDialTime {
		p.nextDialTime = now + redialInterval
		h.dialGateways(ownAddress, addresses)
	}
	if interval < 2*adaptInterval { // After a stall of this process, the others' frames have not been read yet.
		h.checkGateways(now)
	}
	h.updateUnsentBytes()

	var observed survey
	for _, d := range h.destinationList {
		d.addToSurvey(&observed, interval)
	}
	h.surveyGateways(&observed, now)
	h.setLingers(&observed)
	h.isForwarding.Store(h.shouldForward(&observed, len(addresses)))
	h.assignAggregators(ownAddress, addresses, now)
}

func (d *destination) addToSurvey(observed *survey, interval time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := &d.traffic
	if t.sendCount > 0 {
		observed.nodeCount++
		observed.sendRate += int(time.Duration(t.sendCount) * time.Second / interval)
	}
	t.byteRate += (int(float64(t.byteCount)/interval.Seconds()) - t.byteRate) / smoothing
	t.isHeavy = t.byteRate >= directByteRate || t.isHeavy && t.byteRate >= directByteRate*3/4
	t.sendCount = 0
	t.byteCount = 0
	if d.link != nil {
		if roundTrip, isKnown := d.link.takeRoundTrip(); isKnown {
			observed.roundTrips = append(observed.roundTrips, roundTrip)
		}
	}
}

// surveyGateways updates the health of the other gateways. It needs the mutex.
func (h *Hub) surveyGateways(observed *survey, now time.Duration) {
	var averages []time.Duration
	for _, link := range h.gatewayList {
		roundTrip, isKnown := link.takeRoundTrip()
		if !isKnown || !link.isAggregator.Load() {
			continue
		}
		link.health.roundTrip += (roundTrip - link.health.roundTrip) / smoothing
		averages = append(averages, link.health.roundTrip)
		if h.isForwarding.Load() {
			observed.roundTrips = append(observed.roundTrips, roundTrip)
		}
	}
	limit := getMedian(averages)*slowAggregatorPercent/100 + slowAggregatorMargin
	h.policy.slowAggregatorCount = 0
	for _, link := range h.gatewayList {
		if len(averages) > 0 && link.health.roundTrip > limit {
			link.health.slowUntil = now + slowAggregatorDelay
		}
		if now < link.health.slowUntil {
			h.policy.slowAggregatorCount++
		}
	}
}

// getMedian returns the lower median of durations, which it sorts, or 0 if there is none.
func getMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}

// setLingers needs the mutex.
func (h *Hub) setLingers(observed *survey) {
	p := &h.policy
	if len(observed.roundTrips) > 0 {
		// One stall must not lengthen the linger for long.
		p.roundTrip += (min(getMedian(observed.roundTrips), 2*p.roundTrip+minRoundTrip) - p.roundTrip) / (smoothing / 2)
	}
	linger := min(p.roundTrip*lingerPercent/100, time.Duration(len(observed.roundTrips))*lingerPerLink, maxLinger)
	if p.roundTrip < minRoundTrip || linger < flushInterval {
		linger = 0
	}
	h.nodeLinger.Store(int64(linger))
	h.gatewayLinger.Store(int64(linger / 2))
}

// shouldForward reports whether aggregators would save many frames on a network where frames are costly.
func (h *Hub) shouldForward(observed *survey, gatewayCount int) bool {
	factor := 1
	if h.isForwarding.Load() {
		factor = 2
	}
	isNetworkSlow := h.policy.roundTrip*time.Duration(factor) >= minForwardRoundTrip
	isBusy := observed.sendRate*factor >= minForwardSendRate
	hasManyNodes := observed.nodeCount*factor >= minNodesPerGateway*gatewayCount
	return gatewayCount > 1 && isNetworkSlow && isBusy && hasManyNodes
}

// assignAggregators sets the path of each destination. It needs the mutex.
func (h *Hub) assignAggregators(ownAddress string, addresses []string, now time.Duration) {
	// nil stands for this gateway.
	aggregators := make([]*gatewayLink, len(addresses))
	isUsable := make([]bool, len(addresses))
	for index, address := range addresses {
		link := h.findGateway(address)
		aggregators[index] = link
		isUsable[index] = address == ownAddress || link != nil && link.canAggregate(now)
	}
	hasUsable := slices.Contains(isUsable, true)
	h.policy.forwardedCount = 0
	for _, d := range h.destinationList {
		var aggregator *gatewayLink
		if h.isForwarding.Load() && hasUsable {
			aggregator = aggregators[selectAggregator(d.group, isUsable)]
		}
		if d.setAggregator(aggregator, now) {
			h.policy.forwardedCount++
		}
	}
}

// selectAggregator returns an index at which isUsable is set. Each gateway avoids other aggregators, so the substitute
// for one comes from rendezvous hashing: two gateways select the same one unless they disagree about that very one.
func selectAggregator(group keyspace.GroupID, isUsable []bool) int {
	selected := int(group) % len(isUsable)
	if isUsable[selected] {
		return selected
	}
	var maxScore uint64
	var pair [8]byte
	for index := range isUsable {
		binary.LittleEndian.PutUint64(pair[:], uint64(group)<<32|uint64(index))
		if score := xxhash.Sum64(pair[:]); isUsable[index] && score >= maxScore {
			selected = index
			maxScore = score
		}
	}
	return selected
}

// canAggregate is false for a gateway of a protocol version below 5, which cannot decode each request. It needs
// Hub.mutex.
func (l *gatewayLink) canAggregate(now time.Duration) bool {
	return l.isAggregator.Load() && now >= l.health.slowUntil && version.TimeLead.IsEnabled(uint32(l.conn.Peer().Version))
}

// setAggregator makes d use aggregator, unless that is nil or a direct path is better. It reports whether d does.
func (d *destination) setAggregator(aggregator *gatewayLink, now time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.awaitedSince != 0 && now-d.awaitedSince > maxAggregatorWait {
		d.directUntil = now + aggregatorRetryDelay
	}
	d.aggregator = aggregator
	if d.traffic.isHeavy || d.traffic.byteRate < smoothing || now < d.directUntil {
		d.aggregator = nil
	}
	return d.aggregator != nil
}

package relay

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	// checkInterval is the period of failure detection. Silence is counted in checks and not in time, so a
	// pause of the client itself condemns no gateway.
	checkInterval = 20 * time.Millisecond
	// After pingCheckCount silent checks the client sends an empty frame, which a gateway answers at once.
	// After minSilentCheckCount it gives the gateway up, if it has another path.
	pingCheckCount      = 3
	minSilentCheckCount = 9
	// silentLatencyFactor lengthens that time on a slow network, to this multiple of the latency.
	silentLatencyFactor = 4
	// dialStaggerCheckCount is the time after which a further gateway is dialed beside a silent one.
	dialStaggerCheckCount = 3
	maxCandidateCount     = 3

	// maxPathWait is how long calls wait for a connection to a gateway before they go directly. From minGroupCount
	// groups on it is maxLargePathWait: many clients that connect together delay each other, and their
	// connections to every leader would then take minutes.
	maxPathWait      = 150 * time.Millisecond
	maxLargePathWait = 600 * time.Millisecond
	// A client of such a cluster that has used a gateway waits that long for each listed one, up to maxAwaitedGateways.
	// If several seem silent at once, its own machine is probably overloaded, and the direct path would make that worse.
	maxAwaitedGateways = 4
	// A gateway that has failed is not dialed for redialDelay. If the client can do without it, the delay
	// doubles with each failure, from minRedialBackoff to maxRedialBackoff.
	redialDelay      = 2 * checkInterval
	minRedialBackoff = 500 * time.Millisecond
	maxRedialBackoff = time.Minute
)

var (
	errDraining     = errors.New("the gateway is shutting down")
	errUnresponsive = errors.New("the gateway does not answer")
)

// pathSelector chooses between the gateways and the direct path. Client.mutex guards it.
//
// Calls go only to a gateway that has answered on its connection. So the client leaves a path that works
// only for another that does, and a gateway that is down makes no outcome unknown.
type pathSelector struct {
	client    *Client
	directory directory

	// current takes the calls. If it is nil, they go directly or wait.
	current *link
	// candidates have been dialed and have not answered. retired links only deliver their last results.
	candidates, retired []*link
	// failures has the gateways that have failed recently.
	failures  map[string]failure
	lastError error
	// waitStart is when calls began to wait for a path, or noDeadline.
	waitStart        time.Duration
	hasUsedGateway   bool
	isCheckScheduled bool
}

// failure says that a gateway is not dialed before retryTime, which is delay after its last failure.
type failure struct {
	retryTime, delay time.Duration
	// isStalled is set if it answered, but delivered no results.
	isStalled bool
}

func (s *pathSelector) initialize(c *Client) {
	*s = pathSelector{client: c, failures: map[string]failure{}, waitStart: noDeadline}
	s.directory.initialize(c)
}

// resume runs after the first operation that follows a pause.
func (s *pathSelector) resume(now time.Duration) {
	s.directory.resume(now)
	s.selectPath(now)
}

// selectPath moves towards the best path that is available.
func (s *pathSelector) selectPath(now time.Duration) {
	c := s.client
	addresses := s.directory.listGateways()
	switch {
	case s.directory.isBypassBetter():
		for _, l := range s.listActiveLinks() {
			s.retireLink(l, nil, now)
		}
	case s.current != nil:
		// Only the configured gateway, or one on this machine, is worth a change.
		if len(addresses) > 0 && s.directory.isPreferred(addresses[0]) && !s.directory.isPreferred(s.current.address) {
			s.dialCandidate(addresses[:1], now)
		}
	default:
		s.dialCandidate(addresses, now)
	}
	// Until the catalog answers, the direct path has no routes either, and its lookups would only slow the catalog.
	if s.current == nil && !c.isDirect.Load() && s.directory.hasAnswered {
		s.waitStart = min(s.waitStart, now)
		maxWait := maxPathWait
		if s.directory.list.GetGroupCount() >= minGroupCount {
			maxWait = s.getLargePathWait()
		}
		if len(s.candidates) == 0 || now-s.waitStart >= maxWait {
			c.isDirect.Store(true)
			c.sender.flush(now)
		}
	}
	s.scheduleCheck()
}

func (s *pathSelector) getLargePathWait() time.Duration {
	if !s.hasUsedGateway {
		return maxLargePathWait
	}
	return maxLargePathWait * time.Duration(min(max(len(s.directory.list.GetAddresses()), 1), maxAwaitedGateways))
}

func (s *pathSelector) listActiveLinks() []*link {
	if s.current == nil {
		return slices.Clone(s.candidates)
	}
	return append(slices.Clone(s.candidates), s.current)
}

// dialCandidate dials the first of addresses that has not failed recently, unless a dial has just begun.
func (s *pathSelector) dialCandidate(addresses []string, now time.Duration) {
	c := s.client
	if count := len(s.candidates); count > 0 {
		if count == maxCandidateCount || s.candidates[count-1].silentCheckCount < dialStaggerCheckCount {
			return
		}
	}
	for _, address := range addresses {
		hasFailed := now < s.getRetryTime(address)
		if !hasFailed && !slices.ContainsFunc(s.candidates, func(l *link) bool { return l.address == address }) {
			l := &link{client: c, address: address}
			l.conn = c.config.GatewayNetwork.Dial(address, l)
			l.conn.Send(transport.KindRelay, nil)
			s.candidates = append(s.candidates, l)
			return
		}
	}
}

// getRetryTime returns when the gateway at address may be dialed. Without the catalog, the direct path may
// have no routes, so the delay is the shortest one.
func (s *pathSelector) getRetryTime(address string) time.Duration {
	last := s.failures[address]
	if s.directory.isCatalogDown && last.delay > minRedialBackoff {
		return last.retryTime - last.delay + minRedialBackoff
	}
	if last.isStalled && s.directory.isUnlisted(address) {
		return last.retryTime + unlistedRedialDelay
	}
	return last.retryTime
}

// recordReply makes l the current link if it is a candidate, and closes it if it is retired and finished.
func (s *pathSelector) recordReply(l *link) {
	switch {
	case l == s.current:
	case slices.Contains(s.candidates, l):
		for _, other := range s.listActiveLinks() {
			if other != l {
				s.detachLink(other)
			}
		}
		s.current = l
		s.hasUsedGateway = true
		s.candidates = nil
		s.waitStart = noDeadline
		if c := s.client; c.isDirect.Swap(false) {
			c.engine.ReturnUnrouted(c.resubmitCall)
		}
	case l.inFlightCount == 0:
		s.closeLink(l)
	}
}

// detachLink sends no more calls on l, and closes it once its calls have ended.
func (s *pathSelector) detachLink(l *link) {
	if l == s.current {
		s.current = nil
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(other *link) bool { return other == l })
	if l.inFlightCount == 0 {
		s.closeLink(l)
	} else if !slices.Contains(s.retired, l) {
		s.retired = append(s.retired, l)
	}
}

func (s *pathSelector) closeLink(l *link) {
	l.isClosed = true
	l.conn.Close()
	s.retired = slices.DeleteFunc(s.retired, func(other *link) bool { return other == l })
}

// retireLink detaches l. With a cause, it also avoids that gateway and searches for another path.
func (s *pathSelector) retireLink(l *link, cause error, now time.Duration) {
	s.detachLink(l)
	if cause == nil {
		return
	}
	maps.DeleteFunc(s.failures, func(_ string, f failure) bool { return now > f.retryTime+maxRedialBackoff })
	if previous := s.failures[l.address]; now >= s.getRetryTime(l.address) {
		delay := redialDelay
		if s.client.engine != nil {
			delay = min(max(2*previous.delay, minRedialBackoff), maxRedialBackoff)
		}
		isStalled := errors.Is(cause, errStalled) && !l.isExemptFromListing
		s.failures[l.address] = failure{retryTime: now + delay, delay: delay, isStalled: isStalled}
	}
	s.lastError = fmt.Errorf("%w at %s: %w", ErrDisconnected, l.address, cause)
	s.directory.refreshSoon(now)
	if s.directory.isActive || s.client.calls.count > 0 {
		s.selectPath(now)
	}
}

// dropLink closes l after a failure, and sends its calls again.
func (s *pathSelector) dropLink(l *link, cause error, now time.Duration) {
	c := s.client
	if l.isClosed {
		return
	}
	isRejected := c.engine == nil && errors.Is(cause, transport.ErrRejected)
	if l.inFlightCount > 0 || isRejected {
		c.calls.visitCalls(func(pending *call) {
			if pending.link == l {
				pending.mayHaveApplied = pending.isWrite
				c.sender.requeueCall(pending)
			}
			if isRejected && pending.isWaiting {
				c.failCall(pending, fmt.Errorf("%w by the gateway at %s: %w", dispatch.ErrPermissionDenied, l.address, cause))
			}
		})
	}
	s.retireLink(l, cause, now)
	c.sender.resume(now)
}

// describeMissingPath explains why calls wait while there is no current link.
func (s *pathSelector) describeMissingPath() error {
	switch config := &s.client.config; {
	case s.lastError != nil:
		return s.lastError
	case config.Gateway != "":
		return fmt.Errorf("%w at %s", ErrDisconnected, config.Gateway)
	default:
		return fmt.Errorf("no route from the catalog at %s", strings.Join(config.Endpoints, ","))
	}
}

// scheduleCheck makes checkLinks run if anything is awaited. An idle client has no timer.
func (s *pathSelector) scheduleCheck() {
	c := s.client
	if s.isCheckScheduled || c.calls.count == 0 && len(s.candidates) == 0 && len(s.retired) == 0 {
		return
	}
	s.isCheckScheduled = true
	c.executor.After(checkInterval, func() { c.runTask(s.checkLinks) })
}

func (s *pathSelector) checkLinks(now time.Duration) {
	c := s.client
	s.isCheckScheduled = false
	for _, l := range slices.Concat(s.listActiveLinks(), s.retired) {
		isCandidate := slices.Contains(s.candidates, l)
		l.silentCheckCount++
		hasAdvanced := l.progress.HasAdvanced(l.conn)
		if l.inFlightCount > 0 && !hasAdvanced {
			l.stalledCheckCount++
		}
		if l.hasReceived.Swap(false) || hasAdvanced || l.inFlightCount == 0 && !isCandidate {
			l.silentCheckCount = 0
		}
		limit := max(minSilentCheckCount, int(silentLatencyFactor*c.sender.latency/checkInterval))
		if isCandidate || c.engine == nil {
			limit = int(timing.ConnectionTimeout / checkInterval)
		}
		switch {
		case l.silentCheckCount >= limit:
			s.dropLink(l, errUnresponsive, now)
		case l.silentCheckCount == pingCheckCount && !isCandidate:
			l.conn.Send(transport.KindRelay, nil)
		case l.inFlightCount == 0 && slices.Contains(s.retired, l):
			s.closeLink(l)
		case l.isStalled(now) && c.engine != nil:
			s.leaveStalledLink(l, now)
		}
	}
	if s.current == nil && c.calls.count > 0 {
		s.selectPath(now)
	}
	c.sender.checkProgress(now)
	s.scheduleCheck()
}

func (s *pathSelector) close() {
	for _, l := range slices.Concat(s.listActiveLinks(), s.retired) {
		s.closeLink(l)
	}
	s.directory.close()
}

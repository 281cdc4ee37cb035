package fanin

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// maxQueuedBytes is the unsent data of other gateways that any connection of an aggregator may have.
const maxQueuedBytes = 8 << 20

var errAggregatorLost = errors.New("the gateway that forwarded to this node has lost its connection")

// destination is one replica's address, with the engines' channels to it and the path that they take.
type destination struct {
	hub     *Hub
	id      uint64
	group   keyspace.GroupID
	address string

	mutex sync.Mutex
	// channels is indexed by port.
	channels []*channel
	// link is the direct connection. It is dialed on demand.
	link *nodeLink
	// aggregator forwards the channels' requests. If it is nil, they use link.
	aggregator *gatewayLink
	// lastAggregator has received a request at lastForwardTime, and link at lastDirectTime.
	lastAggregator                  *gatewayLink
	lastForwardTime, lastDirectTime time.Duration
	// mustResendOnFailure is set unless a failure has made the engines resend since lastForwardTime.
	mustResendOnFailure bool
	// awaitedSince is the time of the first request after the last response, or 0.
	awaitedSince time.Duration
	// directUntil is when an aggregator may be used again after a failure.
	directUntil time.Duration
	traffic     traffic
	// progressCount grows with the progress of each link in turn.
	progressCount uint64
	// largeFrameCount is that of lastAggregator at the last count of the progress.
	largeFrameCount uint64
}

// channel is one engine's connection to a destination.
type channel struct {
	destination *destination
	port        uint32
	handler     transport.Handler
	// wasForwarded is set once a request may have reached the node by another path than the current link.
	wasForwarded bool
}

func (d *destination) openChannel(port uint32, handler transport.Handler) *channel {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.channels[port] = &channel{destination: d, port: port, handler: handler}
	return d.channels[port]
}

// Send implements [dispatch.ReplicaConn].
func (c *channel) Send(_ transport.Kind, requests []byte) bool {
	d := c.destination
	now := d.hub.config.Platform.Monotonic()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.channels[c.port] != c {
		return false
	}
	d.traffic.sendCount++
	d.traffic.byteCount += len(requests)
	if d.awaitedSince == 0 {
		d.awaitedSince = now
	}
	if d.aggregator == nil || len(requests) >= fullFrameSize {
		d.lastDirectTime = now
		return d.getLink().addRequests(requests, 0, c.port, now) == nil
	}
	c.wasForwarded = true
	d.lastAggregator = d.aggregator
	d.mustResendOnFailure = true
	d.lastForwardTime = now
	return d.aggregator.addRequests(d.id, requests, c.port, now) == nil
}

// QueuedBytes implements [dispatch.ReplicaConn].
func (c *channel) QueuedBytes() int {
	d := c.destination
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.link == nil || d.aggregator != nil {
		return 0
	}
	return d.link.conn.QueuedBytes()
}

// CountProgress implements [transport.ProgressCounter]. An aggregator's large frames count, because this node's
// responses may be queued behind them. A resend would overtake those, and find that their results have expired.
func (c *channel) CountProgress() uint64 {
	d := c.destination
	now := d.hub.config.Platform.Monotonic()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.link != nil && d.link.progress.HasAdvanced(d.link.conn) {
		d.progressCount++
	}
	if d.lastAggregator != nil && now-d.lastForwardTime < timing.ConnectionTimeout {
		if count := d.lastAggregator.largeFrameCount.Load(); count != d.largeFrameCount {
			d.largeFrameCount = count
			d.progressCount++
		}
	}
	return d.progressCount
}

// Close implements [dispatch.ReplicaConn]. An engine closes a connection that does not work, so the
// shared one is replaced.
func (c *channel) Close() {
	d := c.destination
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.channels[c.port] == c {
		d.dropLink()
		d.closeChannels(transport.ErrClosed)
	}
}

func (d *destination) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dropLink()
}

// getLink needs the mutex.
func (d *destination) getLink() *nodeLink {
	if d.link == nil {
		d.link = dialNode(d)
	}
	return d.link
}

// dropLink closes the direct connection, and tells the gateways that used it. It needs the mutex.
func (d *destination) dropLink() {
	if d.link == nil {
		return
	}
	d.link.conn.Close()
	for _, origin := range d.link.origins {
		origin.addFailure(d.id)
	}
	d.link = nil
}

// closeChannels makes the engines resend what is unanswered. It needs the mutex.
func (d *destination) closeChannels(cause error) {
	for _, c := range d.channels {
		switch {
		case c == nil:
		case c.wasForwarded && errors.Is(cause, transport.ErrNotConnected):
			// That error would tell the engine that none of the channel's requests was sent.
			c.handler.HandleClose(nil, errors.New(cause.Error()))
		default:
			c.handler.HandleClose(nil, cause)
		}
	}
	clear(d.channels)
	d.aggregator = nil
	d.awaitedSince = 0
}

// handleLinkClose reacts to the end of the direct connection link.
func (d *destination) handleLinkClose(link *nodeLink, cause error) {
	now := d.hub.config.Platform.Monotonic()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.link != link {
		return
	}
	d.dropLink()
	if d.aggregator == nil || now-d.lastDirectTime < timing.ConnectionTimeout {
		d.closeChannels(cause)
		return
	}
	// A node closes a connection that has been idle because its requests went through an aggregator.
	for _, c := range d.channels {
		if c != nil {
			c.wasForwarded = true
		}
	}
}

// handleAggregatorFailure reacts to aggregator having lost or delayed requests or responses of this destination.
func (d *destination) handleAggregatorFailure(aggregator *gatewayLink) {
	now := d.hub.config.Platform.Monotonic()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.aggregator == aggregator {
		d.aggregator = nil
	}
	if d.lastAggregator == aggregator && d.mustResendOnFailure && now-d.lastForwardTime < timing.ResendDelay {
		d.mustResendOnFailure = false
		d.directUntil = now + aggregatorRetryDelay
		cause := dispatch.ErrPathChanged
		if aggregator.isClosed() {
			cause = errAggregatorLost
		}
		d.closeChannels(fmt.Errorf("%w: %s", cause, aggregator.address))
	}
}

// deliverResponses passes responses, which came from conn, to the engines. It needs the mutex.
func (d *destination) deliverResponses(conn transport.Conn, responses []byte) error {
	d.awaitedSince = 0
	d.traffic.byteCount += len(responses)
	sorted := sorterPool.Get().(*portSorter)
	defer sorted.release()
	if err := sorted.addResponses(responses); err != nil {
		return err
	}
	for _, port := range sorted.ports {
		if int(port) >= len(d.channels) || d.channels[port] == nil {
			continue
		}
		if err := d.channels[port].handler.HandleFrame(conn, transport.KindData, sorted.frames[port]); err != nil {
			return err
		}
	}
	return nil
}

// forwardRequests sends the requests of origin to the node.
func (d *destination) forwardRequests(origin *gatewayLink, requests []byte, now time.Duration) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	link := d.getLink()
	link.forwardedBacklog = min(link.forwardedBacklog, link.conn.QueuedBytes())
	if link.forwardedBacklog > maxQueuedBytes {
		origin.addFailure(d.id)
		return nil
	}
	link.forwardedBacklog += len(requests)
	if !slices.Contains(link.origins, origin) {
		link.origins = append(slices.DeleteFunc(link.origins, (*gatewayLink).isClosed), origin)
	}
	return link.addRequests(requests, portMask, origin.origin<<portBits, now)
}

package fanin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxGatewayCount bounds the gateways that connect to each other. With more, a gateway would have
	// about as many connections to aggregators as to leaders.
	maxGatewayCount = 128
	// redialInterval separates the attempts to connect to the listed gateways.
	redialInterval = time.Second
	// idleKeepAliveInterval separates the frames of a gateway that offers no forwarding. Their number grows with the
	// square of the gateways, and each wakes its receiver.
	idleKeepAliveInterval = timing.ConnectionTimeout / 4
	// aggregatorIdleTimeout is how long an aggregator may send nothing, although it sends every adaptInterval. It
	// leaves a resent operation most of a one-second timeout.
	aggregatorIdleTimeout = 250 * time.Millisecond
)

// HandleFrame implements [transport.Handler], for the frames of [transport.KindForward] that a listener receives.
func (h *Hub) HandleFrame(conn transport.Conn, kind transport.Kind, frame []byte) error {
	if link, isKnown := h.accepted.Load(conn); isKnown {
		return link.(*gatewayLink).HandleFrame(conn, kind, frame)
	}
	return h.acceptGateway(conn, frame)
}

// HandleClose implements [transport.Handler].
func (h *Hub) HandleClose(conn transport.Conn, _ error) {
	if link, isKnown := h.accepted.LoadAndDelete(conn); isKnown {
		h.removeGateway(link.(*gatewayLink))
	}
}

// acceptGateway handles the first frame from another gateway.
func (h *Hub) acceptGateway(conn transport.Conn, frame []byte) error {
	// An aggregator sees and answers the operations of all clients, so a client's credential must not make one.
	if peer := conn.Peer(); !peer.IsServer || peer.Role < transport.RoleWrite {
		return errors.New("only a gateway's credential may forward to a gateway")
	}
	reader := wire.NewReader(frame)
	recordType := reader.Byte()
	address := string(reader.Bytes())
	if recordType != recordHello || reader.Err() != nil {
		return fmt.Errorf("%w: a gateway's first record has type %d", wire.ErrMalformed, recordType)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed || len(h.gatewayList) >= 2*maxGatewayCount {
		return fmt.Errorf("this gateway is closed, or has %d connections to others", len(h.gatewayList))
	}
	if previous := h.findGateway(address); previous != nil {
		previous.conn.Close()
	}
	link := h.newGatewayLink(address)
	link.conn = conn
	h.addGateway(link)
	h.accepted.Store(conn, link)
	return nil
}

// newGatewayLink returns a link without a connection. It needs the mutex.
func (h *Hub) newGatewayLink(address string) *gatewayLink {
	// Numbers are reused as late as possible, because responses for an earlier link may still arrive.
	h.lastOrigin = h.lastOrigin%(originCount-1) + 1
	for h.gateways[h.lastOrigin].Load() != nil {
		h.lastOrigin = h.lastOrigin%(originCount-1) + 1
	}
	l := &gatewayLink{hub: h, address: address, origin: h.lastOrigin, receiveTime: h.config.Platform.Monotonic()}
	l.outbox = outbox{
		flusher: &h.flusher, kind: transport.KindForward, linger: &h.gatewayLinger, finishFrame: l.appendStatus,
	}
	return l
}

// addGateway needs the mutex.
func (h *Hub) addGateway(link *gatewayLink) {
	h.gatewayList = append(h.gatewayList, link)
	h.gateways[link.origin].Store(link)
}

// findGateway returns the newest link to address, or nil. It needs the mutex.
func (h *Hub) findGateway(address string) *gatewayLink {
	for _, link := range slices.Backward(h.gatewayList) {
		if link.address == address {
			return link
		}
	}
	return nil
}

func (h *Hub) removeGateway(link *gatewayLink) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	link.hasEnded.Store(true)
	h.gateways[link.origin].Store(nil)
	h.gatewayList = slices.DeleteFunc(h.gatewayList, func(other *gatewayLink) bool { return other == link })
	for _, d := range h.destinationList {
		d.handleAggregatorFailure(link)
	}
}

// dialGateways connects to those of addresses that follow ownAddress, so that each pair has one connection.
// It needs the mutex.
func (h *Hub) dialGateways(ownAddress string, addresses []string) {
	for _, address := range addresses {
		if address <= ownAddress || h.findGateway(address) != nil {
			continue
		}
		link := h.newGatewayLink(address)
		link.mutex.Lock() // The handler may run before Dial's result is stored.
		link.conn = h.config.GatewayNetwork.Dial(address, link)
		link.conn.Send(transport.KindForward, wire.AppendBytes([]byte{recordHello}, []byte(ownAddress)))
		link.mutex.Unlock()
		h.addGateway(link)
	}
}

// checkGateways keeps the links alive, avoids the silent ones, and later closes them. It needs the mutex.
func (h *Hub) checkGateways(now time.Duration) {
	for _, link := range h.gatewayList {
		switch silence := link.keepAlive(now); {
		case silence > timing.ConnectionTimeout:
			link.conn.Close()
		case silence > aggregatorIdleTimeout && link.isAggregator.Swap(false):
			// The link stays open, because it may have the only copy of a write's result.
			for _, d := range h.destinationList {
				d.handleAggregatorFailure(link)
			}
		}
	}
}

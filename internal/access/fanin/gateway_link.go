package fanin

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A frame between two gateways is a sequence of records, each of which starts with its type. The values
// are part of the wire format.
const (
	// recordHello is the dialer's first record, and has its address.
	recordHello = iota + 1
	// recordRequests and recordResponses have a destination's ID and sections.
	recordRequests
	recordResponses
	// recordFailure has the ID of a destination for which the aggregator may have lost requests or responses.
	recordFailure
	// recordStatus ends each frame. It has whether the sender offers to be an aggregator, the sender's time, and
	// the receiver's time from its last frame plus how long ago that arrived, or 0.
	recordStatus
)

// maxForwardedSize bounds the sections of one record, so that a frame is within the limit of a listener.
const maxForwardedSize = transport.MaxClientFrameSize - 2*fullFrameSize

// maxSharedQueuedBytes is the unsent responses that one link may have, about as a node's connection to a gateway.
// All links share it for what they have beyond maxQueuedBytes.
const maxSharedQueuedBytes = transport.MaxQueuedBytes - maxQueuedBytes

// minLargeFrameSize is above the frames of small results, even from a busy node.
const minLargeFrameSize = 4 * fullFrameSize

// gatewayLink is the connection between two gateways. Each is an aggregator for the other, and requests share
// frames with responses.
type gatewayLink struct {
	outbox
	hub     *Hub
	address string
	// origin is this link's number in tags.
	origin uint32
	// isAggregator is set while the other gateway offers to forward.
	isAggregator atomic.Bool
	hasEnded     atomic.Bool
	// largeFrameCount counts the received frames of at least minLargeFrameSize.
	largeFrameCount atomic.Uint64

	// peerTime is the time in the frame that arrived at receiveTime, which starts as the link's
	// creation time. outbox.mutex guards both.
	peerTime, receiveTime time.Duration
	// progressTime is when progress last showed a slow frame advancing. outbox.mutex guards both.
	progress     transport.ProgressWatch
	progressTime time.Duration
	// hasOfferedForwarding is the offer in the last frame that was sent. outbox.mutex guards it.
	hasOfferedForwarding bool

	// Hub.mutex guards health.
	health aggregatorHealth
}

func (l *gatewayLink) isClosed() bool { return l.hasEnded.Load() }

func (l *gatewayLink) appendStatus(now time.Duration) {
	var isAggregator byte
	l.hasOfferedForwarding = l.hub.isForwarding.Load()
	if l.hasOfferedForwarding {
		isAggregator = 1
	}
	var echo time.Duration
	if l.peerTime != 0 {
		echo = l.peerTime + max(now-l.receiveTime, 0)
	}
	l.frame = append(l.frame, recordStatus, isAggregator)
	l.frame = binary.AppendVarint(l.frame, int64(now))
	l.frame = binary.AppendVarint(l.frame, int64(echo))
	l.hub.gatewayFrames.Add(1)
}

func appendRecordHeader(frame []byte, recordType byte, destinationID uint64, size int) []byte {
	frame = binary.LittleEndian.AppendUint64(append(frame, recordType), destinationID)
	return binary.AppendUvarint(frame, uint64(size))
}

// addRequests sends an engine's requests, which are smaller than fullFrameSize.
func (l *gatewayLink) addRequests(destinationID uint64, requests []byte, port uint32, now time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frame := appendRecordHeader(l.frame, recordRequests, destinationID, len(requests))
	frame, err := appendTagged(frame, requests, 0, port)
	if err != nil {
		return err
	}
	l.frame = frame
	l.commit(now)
	return nil
}

// addResponses returns responses to the gateway that sent their requests. If they do not fit, that gateway
// sends the requests again directly. That is the last resort, because a group may no longer store a write's result.
func (l *gatewayLink) addResponses(destinationID uint64, responses []byte, now time.Duration) {
	switch {
	case !l.hasQueueCapacity(len(responses)):
		l.addFailure(destinationID)
	case len(responses) <= maxForwardedSize:
		l.addResponseRecord(destinationID, responses, now)
	case !l.addResponsesInParts(destinationID, responses, now):
		l.addFailure(destinationID)
	}
}

// hasQueueCapacity reports whether size more bytes may wait for the other gateway.
func (l *gatewayLink) hasQueueCapacity(size int) bool {
	if l.conn.QueuedBytes()+size <= maxQueuedBytes {
		return true
	}
	l.hub.updateUnsentBytes()
	if !l.hub.config.Budget.HasCapacity(size, budget.Large) {
		return false
	}
	for origin := range l.hub.gateways {
		if other := l.hub.gateways[origin].Load(); other != nil && other != l {
			size += max(other.conn.QueuedBytes()-maxQueuedBytes, 0)
		}
	}
	return l.conn.QueuedBytes()+size <= maxSharedQueuedBytes
}

// updateUnsentBytes counts the current backlogs of all links in the budget.
func (h *Hub) updateUnsentBytes() {
	var size int64
	for origin := range h.gateways {
		if link := h.gateways[origin].Load(); link != nil {
			size += int64(link.conn.QueuedBytes())
		}
	}
	h.config.Budget.Add(int(size - h.unsentBytes.Swap(size)))
}

// addResponsesInParts divides responses between their results. It returns false if a part exceeds maxForwardedSize.
func (l *gatewayLink) addResponsesInParts(destinationID uint64, responses []byte, now time.Duration) bool {
	var response wire.Response
	var part []byte
	for len(responses) > 0 {
		size, err := response.Decode(responses)
		if err != nil {
			return false
		}
		responses = responses[size:]
		for rest, isFirst := response.Results, true; isFirst || len(rest) > 0; isFirst = false {
			response.Results, rest, err = cutResults(rest, fullFrameSize)
			part = response.Append(part[:0])
			if err != nil || len(part) > maxForwardedSize {
				return false
			}
			l.addResponseRecord(destinationID, part, now)
		}
	}
	return true
}

// cutResults divides results after the first one that reaches targetSize.
func cutResults(results []byte, targetSize int) (first, rest []byte, err error) {
	var result wire.Result
	end := 0
	for end < min(len(results), targetSize) {
		size, err := result.Decode(results[end:])
		if err != nil {
			return nil, nil, err
		}
		end += size
	}
	return results[:end], results[end:], nil
}

func (l *gatewayLink) addResponseRecord(destinationID uint64, responses []byte, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frame = append(appendRecordHeader(l.frame, recordResponses, destinationID, len(responses)), responses...)
	l.commit(now)
}

func (l *gatewayLink) addFailure(destinationID uint64) {
	now := l.hub.config.Platform.Monotonic()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frame = appendRecordHeader(l.frame, recordFailure, destinationID, 0)
	l.commit(now)
}

// keepAlive sends a frame unless one has left recently, and returns how long nothing has arrived.
func (l *gatewayLink) keepAlive(now time.Duration) (silence time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	interval := idleKeepAliveInterval
	if l.hasOfferedForwarding || l.hub.isForwarding.Load() {
		interval = adaptInterval / 2
	}
	if now-l.lastSendTime >= interval {
		l.sendFrame(now)
	}
	if l.progress.HasAdvanced(l.conn) {
		l.progressTime = now
	}
	return now - max(l.receiveTime, l.progressTime)
}

// HandleFrame implements [transport.Handler].
func (l *gatewayLink) HandleFrame(conn transport.Conn, _ transport.Kind, frame []byte) error {
	now := l.hub.config.Platform.Monotonic()
	if len(frame) >= minLargeFrameSize {
		l.largeFrameCount.Add(1)
	}
	reader := wire.NewReader(frame)
	for reader.Offset() < len(frame) && reader.Err() == nil {
		var err error
		switch recordType := reader.Byte(); recordType {
		case recordStatus:
			l.handleStatus(reader.Byte() != 0, time.Duration(reader.Varint()), time.Duration(reader.Varint()), now)
		case recordRequests, recordResponses, recordFailure:
			err = l.handleSections(conn, recordType, reader.Fixed64(), reader.Bytes(), now)
		default:
			err = fmt.Errorf("%w: gateway %s sent record type %d", wire.ErrMalformed, l.address, recordType)
		}
		if err != nil {
			return err
		}
	}
	return reader.Err()
}

func (l *gatewayLink) handleStatus(isAggregator bool, peerTime, echo, now time.Duration) {
	l.isAggregator.Store(isAggregator)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.peerTime = peerTime
	l.receiveTime = now
	if echo != 0 {
		l.addRoundTrip(now - echo)
	}
}

func (l *gatewayLink) handleSections(
	conn transport.Conn, recordType byte, destinationID uint64, sections []byte, now time.Duration,
) error {
	// An aggregator connects only to the nodes that its own engines have used, so no peer can choose an address.
	d := l.hub.findDestination(destinationID)
	switch {
	case d == nil && recordType == recordRequests:
		l.addFailure(destinationID)
	case d == nil:
	case recordType == recordRequests:
		return d.forwardRequests(l, sections, now)
	case recordType == recordFailure:
		d.handleAggregatorFailure(l)
	default:
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.deliverResponses(conn, sections)
	}
	return nil
}

// HandleClose implements [transport.Handler].
func (l *gatewayLink) HandleClose(transport.Conn, error) { l.hub.removeGateway(l) }

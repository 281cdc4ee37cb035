package rpc

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// minPingDelay is the least time that a request, and then a ping, may stay unanswered.
const minPingDelay = 50 * time.Millisecond

// leaderPath is what the hedged calls of a [Group] know about the path to its leader.
// It belongs to the client's executor.
//
// A replica that is only slow answers a ping at once, and gets no second copy of the request. If the ping stays
// unanswered too, the link may be down, and the other replicas are asked to forward the request.
type leaderPath struct {
	// roundTrip is that of the last ping, or the latency of a later call if that is shorter.
	roundTrip time.Duration
	// forwarder is the replica that has forwarded the last call, until the leader answers directly again.
	forwarder string
	// probeCount is the open direct requests. While there is a forwarder, one at a time tries the link.
	probeCount int
}

// IsForwarding reports whether the last hedged call has reached the leader through another replica. It must be called
// on the client's executor.
func (g *Group) IsForwarding() bool { return g.path.forwarder != "" }

// getPingDelay returns a round trip plus minPingDelay, within minPingDelay and maxDelay.
func (p *leaderPath) getPingDelay(maxDelay time.Duration) time.Duration {
	return max(minPingDelay, min(p.roundTrip+minPingDelay, maxDelay))
}

// watchLink forwards the call if address answers neither its open request nor a ping. The ping leaves within
// attemptTimeout whatever roundTrip is: a link that is down never corrects that estimate.
func (h *hedgedCall) watchLink(address string, attemptTimeout time.Duration) {
	client := h.group.client
	path := &h.group.path
	transfer := h.openRequests[address]
	progress := &transferWatch{deadline: math.MaxInt64}
	if transfer != nil {
		progress.watchConn(transfer.conn)
	}
	h.linkTimer = client.executor.After(path.getPingDelay(attemptTimeout*3/4), func() {
		sendTime := client.platform.Monotonic()
		forwardTimer := client.executor.After(path.getPingDelay(attemptTimeout), func() {
			if transfer == nil || !progress.isAdvancing(client.platform.Monotonic()) {
				h.forwardThroughOthers(address)
			}
		})
		ping := encodedRequest{payload: wire.AppendBytes(nil, []byte(pingName)), nodeName: h.encoded.nodeName, isPing: true}
		client.send(address, ping, h.getTimeLeft(), func(_ []byte, err error) {
			if !isReply(err) {
				return
			}
			roundTrip := client.platform.Monotonic() - sendTime
			client.executor.Submit(func() {
				forwardTimer.Stop()
				path.roundTrip = roundTrip
			})
		})
	})
}

// isReply reports whether a call that has ended with err has reached a server.
func isReply(err error) bool { return err == nil || convertError(err).isReply }

func (h *hedgedCall) forwardThroughOthers(silentAddress string) {
	h.group.mutex.Lock()
	addresses := h.group.addresses
	h.group.mutex.Unlock()
	for _, address := range addresses {
		if address != silentAddress {
			h.forwardThrough(address)
		}
	}
}

// forwardThrough asks the replica at address to pass the request to its leader, unless it is doing so.
func (h *hedgedCall) forwardThrough(address string) {
	if h.isDone || h.failure != nil || slices.Contains(h.openForwarders, address) {
		return
	}
	h.openForwarders = append(h.openForwarders, address)
	client := h.group.client
	timeout := h.getTimeLeft()
	client.send(address, encodeForward(h.encoded, timeout), timeout, func(reply []byte, err error) {
		reply = bytes.Clone(reply)
		client.executor.Submit(func() { h.handleForwardedReply(address, reply, err) })
	})
}

func (h *hedgedCall) handleForwardedReply(forwarder string, reply []byte, err error) {
	path := &h.group.path
	h.openForwarders = slices.DeleteFunc(h.openForwarders, func(address string) bool { return address == forwarder })
	reader := wire.NewReader(reply)
	leader := string(reader.Bytes())
	switch code := GetCode(err); {
	case h.isDone:
	case err == nil && leader == "":
		path.forwarder = ""
		h.group.Prefer(forwarder)
		h.finishCall(reader.Rest(), reader.Err())
	case err == nil:
		path.forwarder = forwarder
		h.group.Prefer(leader)
		h.finishCall(reader.Rest(), nil)
	case isReply(err) && code != CodeNotLeader && code != CodeUnavailable:
		h.finishCall(nil, err)
	case path.forwarder == forwarder:
		path.forwarder = ""
		if h.failAttempt != nil {
			h.sendDirectly(h.address)
		}
	}
}

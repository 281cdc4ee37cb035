package rpc

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// CallGroupHedged is [CallGroup] for a call from a node to a group's leader. It moves on to other
// replicas at the same times, but an attempt stays open until timeout: a late reply completes the call, and
// no replica gets the request again while it has not answered. A leader that is slower than the attempt
// timeout would otherwise get several times its load, have every reply discarded, and never recover.
//
// If the leader is unreachable, another replica of its group forwards the call; see [Server.EnableForwarding].
//
// It must be called on the client's executor.
func CallGroupHedged[Request, Response proto.Message](
	group *Group, method Method[Request, Response], request Request, timeout time.Duration, done func(Response, error),
) {
	encoded, err := encodeRequest(method, group.nodeName, request)
	if err != nil {
		newCompletion(group.client, done)(nil, err)
		return
	}
	complete := func(reply []byte, err error) {
		var response Response
		if err == nil {
			response, err = decodeMessage[Response](reply)
		}
		done(response, err)
	}
	deadline := group.client.platform.Monotonic() + timeout
	hedge := &hedgedCall{
		group: group, encoded: encoded, deadline: deadline, complete: complete, openRequests: map[string]*transferWatch{},
	}
	call := &groupCall{group: group, encoded: encoded, deadline: deadline, send: hedge.sendRequest}
	call.complete = hedge.endAttempts
	call.sendAttempt()
}

// hedgedCall carries the attempts of a groupCall. It belongs to the client's executor.
type hedgedCall struct {
	group    *Group
	encoded  encodedRequest
	deadline time.Duration
	complete completion
	isDone   bool
	// openRequests holds the addresses that have the request and have not answered.
	openRequests map[string]*transferWatch
	// openForwarders are the replicas that have been asked to forward the request, and have not answered.
	openForwarders []string
	// hintedLeader is the last leader that a replica has named, and hintSource that replica.
	hintedLeader string
	hintSource   string
	// failure is the groupCall's error, once it has ended.
	failure error

	// failAttempt ends the groupCall's current attempt, which is to address. It is nil between attempts.
	failAttempt completion
	address     string
	timer       platform.Timer
	linkTimer   platform.Timer
}

func (h *hedgedCall) getTimeLeft() time.Duration {
	return max(h.deadline-h.group.client.platform.Monotonic(), time.Millisecond)
}

func (h *hedgedCall) sendRequest(address string, _ encodedRequest, timeout time.Duration, failAttempt completion) {
	if h.isDone {
		return
	}
	client := h.group.client
	h.failAttempt = failAttempt
	h.address = address
	h.timer = client.executor.After(timeout, func() { h.endAttempt(newTimeoutError(address, timeout)) })
	path := &h.group.path
	if path.forwarder != "" {
		h.forwardThrough(path.forwarder)
	}
	if path.forwarder == "" || path.probeCount == 0 {
		h.sendDirectly(address)
	}
	h.watchLink(address, timeout)
}

// sendDirectly sends the request to address, unless that has it.
func (h *hedgedCall) sendDirectly(address string) {
	if h.openRequests[address] != nil {
		return
	}
	client := h.group.client
	path := &h.group.path
	path.probeCount++
	now := client.platform.Monotonic()
	transfer := &transferWatch{deadline: now + h.group.transferTimeout}
	h.openRequests[address] = transfer
	client.sendWatched(address, h.encoded, h.getTimeLeft(), transfer, func(reply []byte, err error) {
		reply = bytes.Clone(reply)
		client.executor.Submit(func() {
			path.probeCount--
			if err == nil {
				path.forwarder = ""
				path.roundTrip = min(path.roundTrip, client.platform.Monotonic()-now)
			}
			h.handleReply(address, reply, err)
		})
	})
}

func (h *hedgedCall) handleReply(address string, reply []byte, err error) {
	delete(h.openRequests, address)
	switch {
	case GetCode(err) == CodeNotLeader:
		h.hintedLeader = convertError(err).Leader
		h.hintSource = address
	case !isReply(err) && address == h.hintedLeader: // A link may also refuse connections.
		h.forwardThrough(h.hintSource)
	}
	switch {
	case h.isDone:
	case err == nil:
		h.group.Prefer(address)
		h.finishCall(reply, nil)
	case h.failure != nil:
		h.endAttempts(nil, h.failure)
	case address == h.address:
		h.endAttempt(err)
	}
}

func (h *hedgedCall) endAttempt(err error) {
	failAttempt := h.failAttempt
	h.failAttempt = nil
	h.timer.Stop()
	h.linkTimer.Stop()
	if failAttempt != nil && !h.isDone {
		failAttempt(nil, err)
	}
}

// endAttempts fails the call with err, unless a reply may still be arriving. The end of that request calls it again.
func (h *hedgedCall) endAttempts(_ []byte, err error) {
	h.failure = err
	now := h.group.client.platform.Monotonic()
	for _, address := range slices.Sorted(maps.Keys(h.openRequests)) {
		if h.openRequests[address].isAdvancing(now) {
			return
		}
	}
	h.finishCall(nil, err)
}

func (h *hedgedCall) finishCall(reply []byte, err error) {
	h.isDone = true
	h.timer.Stop()
	h.linkTimer.Stop()
	h.complete(reply, err)
}

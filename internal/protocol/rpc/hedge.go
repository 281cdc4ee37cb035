package rpc

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// CallGroupHedged is [CallGroup] for a method that many processes call periodically. It moves on to other
// replicas at the same times, but an attempt stays open until timeout: a late reply completes the call, and
// no replica gets the request again while it has not answered. A leader that is slower than the attempt
// timeout would otherwise get several times its load, have every reply discarded, and never recover.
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
	hedge := &hedgedCall{group: group, deadline: deadline, complete: complete, openRequests: map[string]*transferWatch{}}
	call := &groupCall{group: group, encoded: encoded, deadline: deadline, send: hedge.sendRequest}
	call.complete = hedge.endAttempts
	call.sendAttempt()
}

// hedgedCall carries the attempts of a groupCall. It belongs to the client's executor.
type hedgedCall struct {
	group    *Group
	deadline time.Duration
	complete completion
	isDone   bool
	// openRequests holds the addresses that have the request and have not answered.
	openRequests map[string]*transferWatch
	// failure is the groupCall's error, once it has ended.
	failure error

	// failAttempt ends the groupCall's current attempt, which is to address. It is nil between attempts.
	failAttempt completion
	address     string
	timer       platform.Timer
}

func (h *hedgedCall) sendRequest(
	address string, encoded encodedRequest, timeout time.Duration, failAttempt completion,
) {
	if h.isDone {
		return
	}
	client := h.group.client
	h.failAttempt = failAttempt
	h.address = address
	h.timer = client.executor.After(timeout, func() { h.endAttempt(newTimeoutError(address, timeout)) })
	if h.openRequests[address] != nil {
		return
	}
	now := client.platform.Monotonic()
	transfer := &transferWatch{deadline: now + h.group.transferTimeout}
	h.openRequests[address] = transfer
	client.sendWatched(address, encoded, max(timeout, h.deadline-now), transfer, func(reply []byte, err error) {
		reply = bytes.Clone(reply)
		client.executor.Submit(func() { h.handleReply(address, reply, err) })
	})
}

func (h *hedgedCall) handleReply(address string, reply []byte, err error) {
	delete(h.openRequests, address)
	switch {
	case h.isDone:
	case err == nil:
		h.timer.Stop()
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
	h.complete(reply, err)
}

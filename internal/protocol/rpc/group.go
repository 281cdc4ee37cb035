package rpc

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// Group calls the replicas of one group. It follows leader hints, tries the next replica when one
// is unavailable, and remembers the one that answered. It is safe for concurrent use.
type Group struct {
	client *Client
	// nodeName is empty, or the argument of [NewNodeGroup].
	nodeName string

	mutex          sync.Mutex
	addresses      []string
	preferred      string
	attemptTimeout time.Duration
	// cursor indexes the last address tried without a hint, so that neither a stale hint nor a call's
	// short timeout confines the attempts to some of the replicas.
	cursor int
	// transferTimeout is the argument of [Group.SetTransferTimeout].
	transferTimeout time.Duration
	path            leaderPath
}

// NewGroup returns a caller of addresses that waits attemptTimeout for each attempt.
func NewGroup(client *Client, addresses []string, attemptTimeout time.Duration) *Group {
	group := &Group{client: client, attemptTimeout: attemptTimeout}
	group.SetAddresses(addresses)
	return group
}

// NewNodeGroup returns a caller of one node. While the process at address is not called nodeName, it receives
// nothing, and attempts fail with [CodeUnavailable].
func NewNodeGroup(client *Client, address, nodeName string, attemptTimeout time.Duration) *Group {
	group := NewGroup(client, []string{address}, attemptTimeout)
	group.nodeName = nodeName
	return group
}

// SetAddresses replaces the addresses. The preferred address stays if it is among them.
func (g *Group) SetAddresses(addresses []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addresses = slices.Clone(addresses)
	if len(addresses) > 0 && !slices.Contains(addresses, g.preferred) {
		g.preferred = addresses[0]
	}
}

// SetAttemptTimeout replaces the timeout of later attempts.
func (g *Group) SetAttemptTimeout(attemptTimeout time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.attemptTimeout = attemptTimeout
}

// SetTransferTimeout lets [CallGroupHedged] exceed its timeout while a slow frame is advancing on the connection of
// an unanswered request, until that request is transferTimeout old. It must precede the first call, or run on
// the client's executor.
func (g *Group) SetTransferTimeout(transferTimeout time.Duration) {
	g.transferTimeout = transferTimeout
}

// Prefer makes address the target of the next attempt.
func (g *Group) Prefer(address string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.preferred = address
}

// Preferred returns the target of the next attempt: the replica that answered last, unless it has failed.
func (g *Group) Preferred() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.preferred
}

// CallGroup calls method until a replica answers with anything but CodeNotLeader or
// CodeUnavailable, until every address has rejected the handshake, or until timeout has elapsed. It
// runs done once, on the client's executor.
func CallGroup[Request, Response proto.Message](
	group *Group, method Method[Request, Response], request Request, timeout time.Duration, done func(Response, error),
) {
	encoded, err := encodeRequest(method, group.nodeName, request)
	complete := newCompletion(group.client, done)
	if err != nil {
		complete(nil, err)
		return
	}
	deadline := group.client.platform.Monotonic() + timeout
	call := &groupCall{group: group, encoded: encoded, deadline: deadline, send: group.client.send, complete: complete}
	call.sendAttempt()
}

// Invoke is the blocking form of [CallGroup], for code that does not run on an executor.
func Invoke[Request, Response proto.Message](
	ctx context.Context, group *Group, method Method[Request, Response], request Request, timeout time.Duration,
) (Response, error) {
	var result, none Response
	finished := make(chan error, 1)
	CallGroup(group, method, request, timeout, func(response Response, err error) {
		result = response
		finished <- err
	})
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

type groupCall struct {
	group        *Group
	encoded      encodedRequest
	deadline     time.Duration
	send         func(address string, encoded encodedRequest, timeout time.Duration, complete completion)
	complete     completion
	attemptCount int
	// lastError is the error of the latest attempt that the call's deadline did not cut short.
	lastError *Error
	// lastExplanation is the latest reply in which a replica said why it is unavailable.
	lastExplanation *Error
	// rejectedAddresses have rejected a handshake, the last one with lastRejection.
	rejectedAddresses []string
	lastRejection     error
}

func (c *groupCall) sendAttempt() {
	group := c.group
	client := c.group.client
	group.mutex.Lock()
	address := group.preferred
	attemptTimeout := group.attemptTimeout
	group.mutex.Unlock()
	c.attemptCount++
	timeout := max(min(attemptTimeout, c.deadline-client.platform.Monotonic()), time.Millisecond)
	c.send(address, c.encoded, timeout, func(encoded []byte, err error) {
		if err == nil {
			c.complete(encoded, nil)
		} else {
			isCutShort := timeout < attemptTimeout && client.platform.Monotonic() >= c.deadline
			c.handleFailure(address, convertError(err), isCutShort)
		}
	})
}

func (c *groupCall) handleFailure(address string, failure *Error, isCutShort bool) {
	client := c.group.client
	isFinal := failure.Code != CodeNotLeader && failure.Code != CodeUnavailable
	if failure.isRejection {
		// One replica's certificate or clock may be wrong, so only the rejection by all is final.
		c.rejectedAddresses = append(c.rejectedAddresses, address)
		c.lastRejection = failure
		isFinal = c.isRejectedByAll()
	}
	if isFinal {
		c.complete(nil, failure)
		return
	}
	if !failure.isRejection && (c.lastError == nil || !isCutShort) {
		c.lastError = failure
	}
	if failure.isReply && failure.Code == CodeUnavailable {
		c.lastExplanation = failure
	}
	delay := c.prepareRetry(address, failure.Leader)
	switch {
	case client.platform.Monotonic()+delay < c.deadline:
		client.executor.After(delay, c.sendAttempt)
	case c.lastError == nil:
		c.complete(nil, Errorf(CodeUnavailable, "%v", failure))
	case c.lastRejection != nil:
		c.complete(nil, fmt.Errorf("%w; %s", c.lastError, c.lastRejection.Error()))
	case c.lastExplanation != nil && c.lastExplanation != c.lastError:
		c.complete(nil, fmt.Errorf("%w; %s", c.lastError, c.lastExplanation.Message))
	default:
		c.complete(nil, c.lastError)
	}
}

func (c *groupCall) isRejectedByAll() bool {
	c.group.mutex.Lock()
	defer c.group.mutex.Unlock()
	return !slices.ContainsFunc(c.group.addresses, func(address string) bool {
		return !slices.Contains(c.rejectedAddresses, address)
	})
}

// prepareRetry selects the address that follows failedAddress, and returns the delay before it.
func (c *groupCall) prepareRetry(failedAddress, leader string) time.Duration {
	group := c.group
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if leader != "" && leader != failedAddress {
		group.preferred = leader
	} else if group.preferred == failedAddress {
		for range group.addresses {
			group.cursor = (group.cursor + 1) % len(group.addresses)
			group.preferred = group.addresses[group.cursor]
			if group.preferred != failedAddress {
				break
			}
		}
	}
	if c.attemptCount < len(group.addresses) {
		return 0
	}
	delay := min(minRetryDelay*time.Duration(c.attemptCount), maxRetryDelay)
	return delay/2 + time.Duration(group.client.platform.Random()%uint64(delay/2))
}

package rpc

import (
	"container/list"
	"encoding/binary"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The methods that every server has.
const (
	// pingName has an empty request and an empty reply, which waits for no executor.
	pingName = "rpc.Ping"
	// forwardName has a timeout in milliseconds and another call as its request. Its reply has the address that the
	// call was forwarded to, which is empty if the server has answered it itself, and that call's reply.
	forwardName = "rpc.Forward"

	maxForwardTimeout = time.Minute
)

// EnableForwarding lets nodes that cannot reach this process's leader call it through client. A call is passed on
// unchanged, so its handler checks the same terms, and only to the leader that the method's own handler names.
// It must precede the first call.
func (s *Server) EnableForwarding(client *Client) { s.forwarder = client }

// serveForward answers the request of forwardName. request is valid only until it returns.
func (s *Server) serveForward(peer transport.Peer, request []byte, reply replyFunc) {
	if peer.Role < transport.RoleNode {
		s.audit.logRefusal(peer, forwardName)
		reply(nil, newRoleError(forwardName, transport.RoleNode, peer.Role))
		return
	}
	reader := wire.NewReader(request)
	timeout := time.Duration(min(reader.Uvarint(), uint64(maxForwardTimeout.Milliseconds()))) * time.Millisecond
	name := reader.Bytes()
	if err := reader.Err(); err != nil {
		reply(nil, Errorf(CodeInvalidArgument, "decode %s request: %v", forwardName, err))
		return
	}
	if method, _ := s.findMethod(string(name)); method.isAudited {
		// The leader's audit line would name this process as the caller.
		s.audit.logRefusal(peer, forwardName)
		reply(nil, Errorf(CodeUnavailable, "method %s is audited, so it is not forwarded", name))
		return
	}
	payload := append(wire.AppendBytes(nil, name), reader.Rest()...)
	call := &forwardedCall{
		server:   s,
		peer:     peer,
		name:     string(name),
		message:  payload[len(payload)-len(reader.Rest()):],
		request:  encodedRequest{payload: payload},
		deadline: s.forwarder.platform.Monotonic() + timeout,
		reply:    reply,
	}
	s.forwardMutex.Lock()
	call.element = s.forwardedCalls.PushBack(call)
	call.timer = s.forwarder.executor.After(timeout, func() {
		call.finish(nil, Errorf(CodeUnavailable, "forward the call: no leader answered within %s", timeout))
	})
	s.forwardMutex.Unlock()
	call.serve()
}

// RepeatForwardedCalls serves the unanswered forwarded calls again. The owner calls it whenever its handlers name
// another leader, so that a caller of a silent leader reaches the successor without a timeout.
func (s *Server) RepeatForwardedCalls() {
	var calls []*forwardedCall
	s.forwardMutex.Lock()
	for element := s.forwardedCalls.Front(); element != nil; element = element.Next() {
		call, _ := element.Value.(*forwardedCall)
		calls = append(calls, call)
	}
	s.forwardMutex.Unlock()
	for _, call := range calls {
		call.serve()
	}
}

// forwardedCall is a request of forwardName. It is served once, and again after each change of the leader.
type forwardedCall struct {
	server *Server
	peer   transport.Peer
	// request consists of name and message.
	name     string
	message  []byte
	request  encodedRequest
	deadline time.Duration
	reply    replyFunc

	// server.forwardMutex guards these. element is nil once the call is answered.
	element *list.Element
	timer   platform.Timer
}

func (c *forwardedCall) serve() {
	c.server.serveMethod(c.peer, c.name, c.message, func(appendResponse responseEncoder, err error) {
		if GetCode(err) != CodeNotLeader {
			c.finish(func(buffer []byte) ([]byte, error) { return appendResponse(wire.AppendBytes(buffer, nil)) }, err)
		} else if leader := convertError(err).Leader; leader != "" { // Otherwise the call waits for the election.
			c.sendToLeader(leader)
		}
	})
}

func (c *forwardedCall) sendToLeader(leader string) {
	client := c.server.forwarder
	timeout := max(c.deadline-client.platform.Monotonic(), time.Millisecond)
	client.send(leader, c.request, timeout, func(response []byte, err error) {
		if !isReply(err) { // A rejected handshake or a shutdown of this process is no final answer.
			err = Errorf(CodeUnavailable, "forward the call: %v", err)
		}
		c.finish(func(buffer []byte) ([]byte, error) {
			return append(wire.AppendBytes(buffer, []byte(leader)), response...), nil
		}, err)
	})
}

// finish sends the first outcome.
func (c *forwardedCall) finish(appendResponse responseEncoder, err error) {
	s := c.server
	s.forwardMutex.Lock()
	isFirst := c.element != nil
	if isFirst {
		s.forwardedCalls.Remove(c.element)
		c.element = nil
		c.timer.Stop()
	}
	s.forwardMutex.Unlock()
	if isFirst {
		c.reply(appendResponse, err)
	}
}

// encodeForward returns the request of forwardName for call.
func encodeForward(call encodedRequest, timeout time.Duration) encodedRequest {
	header := binary.AppendUvarint(wire.AppendBytes(nil, []byte(forwardName)), uint64(timeout.Milliseconds()))
	call.payload = append(header, call.payload...)
	return call
}

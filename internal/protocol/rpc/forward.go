package rpc

import (
	"encoding/binary"
	"time"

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
	message := reader.Rest()
	call := encodedRequest{payload: append(wire.AppendBytes(nil, name), message...)}
	s.serveMethod(peer, string(name), message, func(appendResponse responseEncoder, err error) {
		if GetCode(err) == CodeNotLeader && convertError(err).Leader != "" {
			s.forwardCall(convertError(err).Leader, call, timeout, reply)
			return
		}
		reply(func(buffer []byte) ([]byte, error) { return appendResponse(wire.AppendBytes(buffer, nil)) }, err)
	})
}

func (s *Server) forwardCall(leader string, call encodedRequest, timeout time.Duration, reply replyFunc) {
	s.forwarder.send(leader, call, timeout, func(response []byte, err error) {
		if !isReply(err) { // A rejected handshake or a shutdown of this process is no final answer.
			err = Errorf(CodeUnavailable, "forward the call: %v", err)
		}
		reply(func(buffer []byte) ([]byte, error) {
			return append(wire.AppendBytes(buffer, []byte(leader)), response...), nil
		}, err)
	})
}

// encodeForward returns the request of forwardName for call.
func encodeForward(call encodedRequest, timeout time.Duration) encodedRequest {
	header := binary.AppendUvarint(wire.AppendBytes(nil, []byte(forwardName)), uint64(timeout.Milliseconds()))
	call.payload = append(header, call.payload...)
	return call
}

package rpc

import (
	"encoding/binary"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxPendingCalls bounds a server's unanswered calls per role, so that clients cannot displace
// the calls of nodes.
const maxPendingCalls = 8192

// Server dispatches calls to methods.
//
// A request frame holds the call ID, the method name and the message. A reply frame holds the call
// ID and a code, then the message if the code is 0, or else the error's text and leader.
type Server struct {
	methods      sync.Map // Method name to serveFunc.
	pendingCalls [transport.RoleNode + 1]atomic.Int32
	audit        auditLog
}

type serveFunc func(peer transport.Peer, encoded []byte, reply func(proto.Message, error))

// NewServer returns a server that receives the calls of mux.
func NewServer(mux *transport.Mux) *Server {
	return NewAuditedServer(mux, slog.New(slog.DiscardHandler))
}

// NewAuditedServer is like [NewServer], and logs refused calls and those with [Method.IsAudited].
func NewAuditedServer(mux *transport.Mux, logger *slog.Logger) *Server {
	server := &Server{audit: auditLog{logger: logger, refusals: rate.Sometimes{Interval: refusalLogInterval}}}
	mux.Register(transport.KindCall, transport.RoleRead, server)
	return server
}

// Handle registers or replaces the handler of method. The handler runs on executor and must call
// reply exactly once, then or later, from any executor. reply encodes the response before it returns.
func Handle[Request, Response proto.Message](
	server *Server, method Method[Request, Response], executor platform.Executor,
	handler func(request Request, reply func(Response, error)),
) {
	HandleWithRole(server, method, executor, func(_ transport.Role, request Request, reply func(Response, error)) {
		handler(request, reply)
	})
}

// HandleWithRole is [Handle] for a handler that needs the role of its caller.
func HandleWithRole[Request, Response proto.Message](
	server *Server, method Method[Request, Response], executor platform.Executor,
	handler func(role transport.Role, request Request, reply func(Response, error)),
) {
	serve := func(peer transport.Peer, encoded []byte, reply func(proto.Message, error)) {
		if peer.Role < method.Role {
			server.audit.logRefusal(peer, method.Name)
			reply(nil, Errorf(CodePermissionDenied, "%s requires role %s, but the credential has role %s",
				method.Name, method.Role, peer.Role))
			return
		}
		request, err := decodeMessage[Request](encoded)
		if err != nil {
			reply(nil, Errorf(CodeInvalidArgument, "decode %s request: %v", method.Name, err))
			return
		}
		executor.Submit(func() {
			handler(peer.Role, request, func(response Response, err error) {
				if method.IsAudited {
					server.audit.logCall(peer, method.Name, request, err)
				}
				reply(response, err)
			})
		})
	}
	server.methods.Store(method.Name, serveFunc(serve))
}

// Unregister makes later calls of the methods with these names fail with [CodeUnavailable].
func (s *Server) Unregister(names ...string) {
	for _, name := range names {
		s.methods.Delete(name)
	}
}

// HandleFrame implements [transport.Handler].
func (s *Server) HandleFrame(conn transport.Conn, _ transport.Kind, payload []byte) error {
	reader := wire.NewReader(payload)
	callID := reader.Uvarint()
	name := string(reader.Bytes())
	if err := reader.Err(); err != nil {
		return err
	}
	pending := &s.pendingCalls[conn.PeerRole()]
	reply := func(response proto.Message, err error) {
		pending.Add(-1)
		conn.Send(transport.KindCall, encodeReply(callID, response, err))
	}
	registered, _ := s.methods.Load(name)
	serve, found := registered.(serveFunc)
	switch {
	case pending.Add(1) > maxPendingCalls:
		reply(nil, Errorf(CodeUnavailable, "the server has %d unanswered calls", maxPendingCalls))
	case !found:
		// Temporary, because a process registers most methods only once it has joined a group.
		reply(nil, Errorf(CodeUnavailable, "this process does not serve method %.64q", name))
	default:
		serve(conn.Peer(), reader.Rest(), reply)
	}
	return nil
}

// HandleClose implements [transport.Handler].
func (*Server) HandleClose(transport.Conn, error) {}

func encodeReply(callID uint64, response proto.Message, err error) []byte {
	header := binary.AppendUvarint(nil, callID)
	if err == nil {
		var frame []byte
		frame, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(append(header, 0), response)
		if err == nil && len(frame) > transport.MaxFrameSize {
			err = Errorf(CodeFailed, "the reply has %d bytes, the limit is %d", len(frame), transport.MaxFrameSize)
		}
		if err == nil {
			return frame
		}
	}
	failure := convertError(err)
	frame := wire.AppendBytes(append(header, byte(failure.Code)), []byte(failure.Message))
	return wire.AppendBytes(frame, []byte(failure.Leader))
}

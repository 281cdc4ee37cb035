package rpc

import (
	"container/list"
	"encoding/binary"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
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
	methods      sync.Map // Method name to registeredMethod.
	pendingCalls [transport.RoleNode + 1]atomic.Int32
	audit        auditLog
	// forwarder is nil, or the argument of [Server.EnableForwarding].
	forwarder *Client
	// forwardMutex guards forwardedCalls, which holds each unanswered *forwardedCall in arrival order.
	forwardMutex   sync.Mutex
	forwardedCalls list.List
}

type registeredMethod struct {
	serve     func(peer transport.Peer, encoded []byte, reply func(proto.Message, error))
	isAudited bool
}

// responseEncoder appends a response to buffer.
type responseEncoder func(buffer []byte) ([]byte, error)

// replyFunc sends the reply of one call. It uses appendResponse only if err is nil, and only before it returns.
type replyFunc func(appendResponse responseEncoder, err error)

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
	HandleWithLogin(server, method, executor, func(_ *users.Login, request Request, reply func(Response, error)) {
		handler(request, reply)
	})
}

// HandleWithLogin is [Handle] for a handler that needs the grant of its caller.
func HandleWithLogin[Request, Response proto.Message](
	server *Server, method Method[Request, Response], executor platform.Executor,
	handler func(login *users.Login, request Request, reply func(Response, error)),
) {
	serve := func(peer transport.Peer, encoded []byte, reply func(proto.Message, error)) {
		if err := method.checkCaller(peer); err != nil {
			users.GetLogin(peer).CountDenied()
			server.audit.logRefusal(peer, method.Name)
			reply(nil, err)
			return
		}
		if login := users.GetLogin(peer); !method.IsUnmetered && method.Audience != ForBackups && !login.AdmitCall() {
			reply(nil, Errorf(CodeUnavailable, "the calls of user %s have exceeded its rate", login.Name))
			return
		}
		request, err := decodeMessage[Request](encoded)
		if err != nil {
			reply(nil, Errorf(CodeInvalidArgument, "decode %s request: %v", method.Name, err))
			return
		}
		executor.Submit(func() {
			handler(users.GetLogin(peer), request, func(response Response, err error) {
				if method.IsAudited {
					server.audit.logCall(peer, method.Name, request, err)
				} else if GetCode(err) == CodePermissionDenied {
					server.audit.logRefusal(peer, method.Name)
				}
				reply(response, err)
			})
		})
	}
	server.methods.Store(method.Name, registeredMethod{serve: serve, isAudited: method.IsAudited})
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
	reply := func(appendResponse responseEncoder, err error) {
		pending.Add(-1)
		conn.Send(transport.KindCall, encodeReply(callID, appendResponse, err))
	}
	switch {
	case pending.Add(1) > maxPendingCalls:
		reply(nil, Errorf(CodeUnavailable, "the server has %d unanswered calls", maxPendingCalls))
	case name == pingName:
		reply(func(buffer []byte) ([]byte, error) { return buffer, nil }, nil)
	case name == forwardName && s.forwarder != nil:
		s.serveForward(conn.Peer(), reader.Rest(), reply)
	default:
		s.serveMethod(conn.Peer(), name, reader.Rest(), reply)
	}
	return nil
}

func (s *Server) findMethod(name string) (method registeredMethod, found bool) {
	registered, _ := s.methods.Load(name)
	method, found = registered.(registeredMethod)
	return method, found
}

func (s *Server) serveMethod(peer transport.Peer, name string, request []byte, reply replyFunc) {
	method, found := s.findMethod(name)
	if !found {
		// Temporary, because a process registers most methods only once it has joined a group.
		reply(nil, Errorf(CodeUnavailable, "%s %.64q", unknownMethodMessage, name))
		return
	}
	method.serve(peer, request, func(response proto.Message, err error) {
		reply(func(buffer []byte) ([]byte, error) {
			return proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, response)
		}, err)
	})
}

// HandleClose implements [transport.Handler].
func (*Server) HandleClose(transport.Conn, error) {}

func newRoleError(methodName string, requiredRole, role transport.Role) error {
	return Errorf(CodePermissionDenied, "%s requires role %s, but the credential has role %s",
		methodName, requiredRole, role)
}

func encodeReply(callID uint64, appendResponse responseEncoder, err error) []byte {
	header := binary.AppendUvarint(nil, callID)
	if err == nil {
		var frame []byte
		frame, err = appendResponse(append(header, 0))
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

package watch

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// gatewayTimeout lets a gateway try several replicas. It doubles like replyTimeout.
const gatewayTimeout = 6 * replyTimeout

// GatewayConfig configures a [GatewaySource].
type GatewayConfig struct {
	Platform platform.Platform
	Executor platform.Executor
	// Network reaches gateways.
	Network transport.Network
	// GetAddress returns the relay address of the gateway to use. It may return "" unless Direct is nil.
	GetAddress func() string
	// Direct, unless it is nil, gets the calls without a gateway, and those after a call to one has failed.
	Direct *DirectSource
}

// GatewaySource is the [Source] that calls a gateway. That keeps no state of a reader, so each call may take any path.
type GatewaySource struct {
	config GatewayConfig
	calls  *rpc.Client
	// failureCount is the calls that have failed since the last answer. retryTime follows the last one.
	failureCount int
	retryTime    time.Duration
}

// NewGatewaySource returns a source that connects on first use.
func NewGatewaySource(config GatewayConfig) *GatewaySource {
	return &GatewaySource{config: config, calls: rpc.NewClient(config.Platform, config.Network, config.Executor)}
}

// LocateFeed implements [Source].
func (s *GatewaySource) LocateFeed(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error)) {
	if !callGateway(s, api.LocateFeed, request, done) {
		s.config.Direct.LocateFeed(request, done)
	}
}

// ReadChanges implements [Source].
func (s *GatewaySource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	if !callGateway(s, api.ReadChanges, request, done) {
		s.config.Direct.ReadChanges(request, done)
	}
}

// callGateway does nothing and returns false if the direct path should get request.
func callGateway[Request, Response proto.Message](
	s *GatewaySource, method rpc.Method[Request, Response], request Request, done func(Response, error),
) bool {
	address := s.config.GetAddress()
	if s.config.Direct != nil && (address == "" || s.config.Platform.Monotonic() < s.retryTime) {
		return false
	}
	timeout := gatewayTimeout << min(s.failureCount/2, maxTimeoutShift/2)
	rpc.Call(s.calls, address, method, request, timeout, func(response Response, err error) {
		if rpc.IsRejection(err) && s.config.Direct != nil {
			err = rpc.Errorf(rpc.CodeUnavailable, "%v", err)
		}
		if rpc.GetCode(err) == rpc.CodeUnavailable {
			s.failureCount++
			s.retryTime = s.config.Platform.Monotonic() + failureMemory
		} else {
			s.failureCount = 0
		}
		done(response, err)
	})
	return true
}

// Close implements [Source].
func (s *GatewaySource) Close() {
	s.calls.Close()
	if s.config.Direct != nil {
		s.config.Direct.Close()
	}
}

// ServeReaders makes a gateway's server pass the calls of its clients to source, which runs on executor. It refuses
// them while hasCapacity is false.
func ServeReaders(server *rpc.Server, executor platform.Executor, source Source, hasCapacity func() bool) {
	rpc.HandleWithLogin(server, api.LocateFeed, executor,
		func(login *users.Login, request *pb.LocateFeedRequest, reply func(*pb.LocateFeedResponse, error)) {
			if err := login.Confirm(); err != nil {
				reply(nil, rpc.Errorf(rpc.CodeUnavailable, "%v", err))
				return
			}
			if span := request.GetSpan().Decode(); !login.Prefixes.Covers(span) {
				reply(nil, api.DenySpan(login, span)) // The bounds of its pieces are keys.
				return
			}
			source.LocateFeed(request, func(response *pb.LocateFeedResponse, err error) {
				reply(response, convertGatewayError(err))
			})
		})
	pendingCount := 0
	rpc.HandleWithLogin(server, api.ReadChanges, executor,
		func(login *users.Login, request *pb.ReadChangesRequest, reply func(*pb.ReadChangesResponse, error)) {
			if err := login.Confirm(); err != nil {
				reply(nil, rpc.Errorf(rpc.CodeUnavailable, "%v", err))
				return
			}
			err := api.AuthorizeChanges(login, request)
			if err == nil && (pendingCount >= api.MaxPendingChangesCount || !hasCapacity()) {
				err = rpc.Errorf(rpc.CodeUnavailable, "the gateway has %d waiting readers, and no capacity", pendingCount)
			}
			if err != nil {
				reply(nil, err)
				return
			}
			pendingCount++
			request.UsersVersions = nil // A node would take a client's value for the gateway's.
			source.ReadChanges(request, func(response *pb.ReadChangesResponse, err error) {
				pendingCount--
				reply(response, convertGatewayError(err))
			})
		})
}

// convertGatewayError makes the gateway's own failures temporary. A client would take a failed handshake for a verdict
// on its own credential.
func convertGatewayError(err error) error {
	if errors.Is(err, errNoMemory) {
		return rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	if rpc.IsRejection(err) {
		return rpc.Errorf(rpc.CodeUnavailable, "the gateway was rejected: %v", err)
	}
	return err
}

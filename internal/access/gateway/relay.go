package gateway

import (
	"net"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const drainPollInterval = 20 * time.Millisecond

// startRelay serves Go clients on the engines, if the configuration has an address for them.
func (s *Server) startRelay(network *transport.TCP) (err error) {
	s.relay = relay.NewServer(relay.ServerConfig{
		Platform: s.platform, Network: network, Backends: s.backends, Budget: s.budget, Logger: s.config.Logger,
	})
	executor := s.backends[0].Executor
	s.peerCalls = rpc.NewClient(s.platform, network.NewGatewayNetwork(), executor)
	if s.config.RelayAddress == "" {
		return nil
	}
	mux := &transport.Mux{}
	mux.Register(transport.KindRelay, transport.RoleRead, s.relay)
	mux.Register(transport.KindForward, transport.RoleWrite, s.hub)
	calls := rpc.NewAuditedServer(mux, s.config.Logger)
	rpc.Handle(calls, api.FindCursor, executor, s.cursors.serveCursor)
	s.serveFeedReaders(calls)
	s.relayListener, err = network.Listen(s.config.RelayAddress, mux)
	if err != nil {
		return err
	}
	bound := s.relayListener.(interface{ Addr() net.Addr }).Addr().(*net.TCPAddr)
	s.advertisedAddress, err = selectAdvertisedAddress(s.config.Advertise, bound, s.config.Endpoints)
	if err != nil {
		_ = s.relayListener.Close()
	}
	return err
}

// RelayAddress returns the address that the gateway registers with the catalog, or "" if there is none.
func (s *Server) RelayAddress() string { return s.advertisedAddress }

// ListGateways returns the relay addresses of the live gateways in ascending order, as the catalog last
// reported them. The caller must not modify the result.
func (s *Server) ListGateways() []string {
	if addresses := s.registration.latest.Load(); addresses != nil {
		return *addresses
	}
	return nil
}

// drainRelay returns once the relay's operations are answered, or after drainReadTimeout. The port stays open, because
// other gateways ask for the cursors and channels of the connections that remain.
func (s *Server) drainRelay() {
	if s.relayListener == nil {
		return
	}
	for isDrained, deadline := false, time.Now().Add(drainReadTimeout); !isDrained && time.Now().Before(deadline); {
		isDrained = s.relay.Drain()
		time.Sleep(drainPollInterval) // It also lets the last results reach their sockets.
	}
}

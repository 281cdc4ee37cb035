package gateway

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const drainPollInterval = 20 * time.Millisecond

// startRelay serves Go clients on the engines, if the configuration has an address for them.
func (s *Server) startRelay(network transport.Network) (err error) {
	var engines []dispatch.Submitter
	for _, engine := range s.engines {
		engines = append(engines, engine)
	}
	if s.relay = relay.NewServer(s.platform, engines); s.config.RelayAddress != "" {
		s.relayListener, err = network.Listen(s.config.RelayAddress, s.relay)
	}
	return err
}

// stopRelay closes the relay's connections once their operations are answered, or after drainTimeout.
func (s *Server) stopRelay() {
	if s.relayListener == nil {
		return
	}
	for isDrained, deadline := false, time.Now().Add(drainTimeout); !isDrained && time.Now().Before(deadline); {
		isDrained = s.relay.Drain()
		time.Sleep(drainPollInterval) // It also lets the last results reach their sockets.
	}
	_ = s.relayListener.Close()
}

// Package gateway serves the Redis protocol, and that of package relay, on top of the client engine.
//
// Each connection has one goroutine. It parses the commands that have arrived, runs them as one
// batch, writes the replies in order, and reads again. The commands of a batch on one key form a
// chain, so they take effect in order; commands on different keys are concurrent. Many connections
// share an engine, which merges their batches into few frames per group.
//
// Engine callbacks never touch a socket, so a stalled connection delays no other. The gateway's own
// retries are exactly once. It replies TRYAGAIN only if a command certainly did not apply.
package gateway

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// The defaults of [Config].
const (
	DefaultMaxConnections  = 10_000
	DefaultIdleTimeout     = time.Hour
	DefaultTimeout         = 5 * time.Second
	defaultMaxStalledBytes = 512 << 20
)

const (
	// coresPerEngine keeps engines few, because each one's frames are smaller when there are more.
	coresPerEngine   = 8
	acceptRetryDelay = 50 * time.Millisecond
	// drainTimeout is how long Shutdown waits for the replies in progress.
	drainTimeout = 7 * time.Second
)

// Config configures a [Server]. A zero limit selects its default.
type Config struct {
	ListenAddress string
	// RelayAddress, unless empty, is where Go clients connect; see package relay.
	RelayAddress string
	// Linger is [dispatch.Config.Linger].
	Linger time.Duration
	// Endpoints are addresses of catalog nodes.
	Endpoints []string
	// Credentials, unless nil, turn on TLS and AUTH, and identify the gateway to the cluster.
	Credentials    *security.Credentials
	MaxConnections int
	// IdleTimeout closes a connection that sends nothing.
	IdleTimeout time.Duration
	// Timeout is how long a command is retried.
	Timeout time.Duration
	// MaxStalledBytes bounds the buffers of all connections that do not read their replies.
	MaxStalledBytes int64
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Server is a running gateway.
type Server struct {
	config    Config
	platform  platform.Platform
	listener  net.Listener
	tlsConfig *tls.Config
	engines   []*dispatch.Engine
	cursors   cursorTable
	metrics   *metrics
	relay     *relay.Server
	// relayListener is nil without Config.RelayAddress.
	relayListener io.Closer

	draining     atomic.Bool
	stalledBytes atomic.Int64
	// goroutines counts the accept loop and the connections.
	goroutines sync.WaitGroup
	mutex      sync.Mutex
	sockets    map[net.Conn]struct{}
}

// Start listens and serves until [Server.Shutdown].
func Start(config Config) (*Server, error) {
	if config.MaxConnections < 0 || config.IdleTimeout < 0 || config.Timeout < 0 || config.Linger < 0 {
		return nil, fmt.Errorf("connection limit %d, idle timeout %s, timeout %s or linger %s is negative", config.MaxConnections, config.IdleTimeout, config.Timeout, config.Linger)
	}
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.IdleTimeout, config.Timeout = cmp.Or(config.IdleTimeout, DefaultIdleTimeout), cmp.Or(config.Timeout, DefaultTimeout)
	config.MaxStalledBytes = cmp.Or(config.MaxStalledBytes, defaultMaxStalledBytes)
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return nil, err
	}
	s := &Server{
		config: config, platform: platform.New(), listener: listener,
		tlsConfig: config.Credentials.NewServerTLS(), sockets: map[net.Conn]struct{}{},
	}
	network := config.Credentials.NewNetwork(transport.RoleWrite)
	for range max(s.platform.CoreCount()/coresPerEngine, 1) {
		s.engines = append(s.engines, dispatch.New(dispatch.Config{Platform: s.platform, Network: network, Endpoints: config.Endpoints, Linger: config.Linger}))
	}
	if err := s.startRelay(); err != nil {
		_ = listener.Close()
		s.closeEngines()
		return nil, err
	}
	s.metrics = newMetrics(s, config.Registerer)
	s.goroutines.Go(s.acceptConnections)
	return s, nil
}

// Address returns the address that the server listens on.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Ready reports whether the server accepts connections.
func (s *Server) Ready() bool { return !s.draining.Load() }

// Shutdown stops accepting connections, answers the commands that were read, closes the connections
// and then calls done.
func (s *Server) Shutdown(done func()) {
	s.draining.Store(true)
	_ = s.listener.Close()
	s.visitSockets(func(socket net.Conn) error { return socket.SetReadDeadline(time.Now()) })
	timer := time.AfterFunc(drainTimeout, func() { s.visitSockets(net.Conn.Close) })
	go func() {
		s.stopRelay()
		s.goroutines.Wait()
		timer.Stop()
		s.closeEngines()
		done()
	}()
}

func (s *Server) closeEngines() {
	s.relay.Close()
	for _, engine := range s.engines {
		engine.Close(nil)
	}
}

func (s *Server) visitSockets(visit func(net.Conn) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for socket := range s.sockets {
		_ = visit(socket) // It fails only for a socket that is closed already.
	}
}

func (s *Server) getConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sockets)
}

func (s *Server) acceptConnections() {
	for id := int64(1); ; id++ {
		socket, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		case s.getConnectionCount() >= s.config.MaxConnections:
			s.metrics.disconnects.WithLabelValues(reasonConnectionLimit).Inc()
			if s.tlsConfig == nil { // The send buffer of a new socket is empty, so this does not block.
				_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n"))
			}
			_ = socket.Close()
		default:
			s.mutex.Lock()
			s.sockets[socket] = struct{}{}
			s.mutex.Unlock()
			s.goroutines.Go(func() {
				newConnection(s, socket, id).serve()
				s.mutex.Lock()
				defer s.mutex.Unlock()
				delete(s.sockets, socket)
			})
		}
	}
}

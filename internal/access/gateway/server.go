// Package gateway serves the Redis protocol, and that of package relay, on top of the client engine.
//
// Each connection has one goroutine. It parses the commands that have arrived, runs them as one
// batch, writes the replies in order, and reads again. The commands of a batch on one key form a
// chain, so they take effect in order; commands on different keys are concurrent. Many connections
// share an engine, which merges their batches into few frames per group.
//
// A command on several keys, or an EXEC, is a batch of its own, which runs as one transaction. Commands that
// decide what to write from what they read, such as scripts, are jobs of package combiner. A [scope] hides from a
// command's handler in which of these ways it runs.
//
// While a batch waits for a stalled group, later batches run beside it, except on the same keys. Engine
// callbacks never write to a socket, so a connection that does not read delays no other.
//
// The gateway's own retries apply a write at most once. Redis clients also resend by themselves: after
// certain error codes, after their own timeout and after a closed connection. Outside a shutdown, the gateway
// causes none of these. It answers within its timeout, and at a limit it stops reading or replies with an error.
// It ends a pipeline before that outlasts its client's timeout; see [abort].
package gateway

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/fanin"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The defaults of [Config].
const (
	DefaultMaxConnections = 10_000
	DefaultIdleTimeout    = time.Hour
	// DefaultTimeout is below the shortest default timeout of the common clients, the 2 s of Jedis.
	DefaultTimeout     = 1500 * time.Millisecond
	DefaultMemoryBytes = 512 << 20
)

// MinMemoryBytes is the least [Config.MemoryBytes].
const MinMemoryBytes = 64 << 20

// GetRuntimeMemoryLimit returns the value for [runtime/debug.SetMemoryLimit] that keeps the resident
// size, which includes the program's code, within memoryBytes.
func GetRuntimeMemoryLimit(memoryBytes int) int64 {
	const codeBytes = 48 << 20 // A smaller gateway needs three quarters for its clients and their garbage.
	return int64(memoryBytes - max(memoryBytes/10, min(memoryBytes/4, codeBytes)))
}

// getBudgetBytes returns the part of memoryBytes that clients may occupy. The rest is for the route
// caches and for garbage.
func getBudgetBytes(memoryBytes int) int { return memoryBytes / 8 * 5 }

// Config configures a [Server]. A zero limit selects its default.
type Config struct {
	ListenAddress string
	// RelayAddress, unless empty, is where Go clients connect; see package relay.
	RelayAddress string
	// Advertise is the host, with or without a port, at which others reach RelayAddress. The default is
	// the listener's own address or, if that is unspecified, the one that reaches the catalog.
	Advertise string
	// Endpoints are addresses of catalog nodes.
	Endpoints []string
	// Credentials, unless nil, turn on TLS and AUTH, and identify the gateway to the cluster.
	Credentials *security.Credentials
	// Users is the process's directory of users. The default is a new one.
	Users *users.Directory
	// MaxConnections bounds the connections of both protocols. The descriptor limit and MemoryBytes may lower it.
	MaxConnections int
	// IdleTimeout closes a connection that sends nothing.
	IdleTimeout time.Duration
	// Timeout is the time from a command's arrival to its reply.
	Timeout time.Duration
	// MemoryBytes is the memory budget of the process, for any mix of clients.
	MemoryBytes int
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	// LinkFaults, unless nil, affect all connections but those of Redis clients.
	LinkFaults *transport.LinkFaults
	// platform, unless nil, replaces the real one.
	platform platform.Platform
}

// Server is a running gateway.
type Server struct {
	config    Config
	platform  platform.Platform
	listener  net.Listener
	limiter   *connlimit.Limiter
	tlsConfig *tls.Config
	// handshakes is nil without TLS.
	handshakes *connlimit.HandshakeQueue
	// refusals bounds the TLS connections beyond limiter that are being told so.
	refusals *connlimit.Limiter
	backends []relay.Backend
	// These have an element for each backend.
	coordinators   []*coordinator.Coordinator
	replyExecutors []platform.Executor
	// scripts belongs to the write and admin roles.
	scripts, readerScripts *scriptPool

	hub        *fanin.Hub
	budget     *budget.Budget
	cursors    cursorTable
	renewals   renewalLimiter
	metrics    *metrics
	stats      [statsShardCount]infoStats
	stageTimes stages.Recorder
	relay      *relay.Server
	// relayListener is nil without Config.RelayAddress.
	relayListener     io.Closer
	advertisedAddress string
	registration      *registration
	timeLead          dispatch.TimeLeadTracker
	// peerCalls reaches other gateways.
	peerCalls *rpc.Client
	// passwordRefusals and commandRefusals limit the log lines of each kind.
	passwordRefusals, commandRefusals rate.Sometimes

	feeds     watch.Config
	broker    *broker
	feedReads feedReads
	// snapshotSlots has an element for each FEED.SNAPSHOT that is being read.
	snapshotSlots chan struct{}
	draining      atomic.Bool
	// drainStart is the monotonic time at which the shutdown began.
	drainStart   atomic.Int64
	stalledBytes atomic.Int64
	// goroutines counts the accept loop and the connections.
	goroutines  sync.WaitGroup
	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// Start listens and serves until [Server.Shutdown].
func Start(config Config) (*Server, error) {
	if config.MaxConnections < 0 || config.IdleTimeout < 0 || config.Timeout < 0 {
		return nil, fmt.Errorf("connection limit %d, idle timeout %s or timeout %s is negative",
			config.MaxConnections, config.IdleTimeout, config.Timeout)
	}
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, DefaultIdleTimeout)
	config.Users = cmp.Or(config.Users, users.NewDirectory())
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	if config.MemoryBytes < MinMemoryBytes {
		return nil, fmt.Errorf("the memory budget has %d bytes, the minimum is %d", config.MemoryBytes, MinMemoryBytes)
	}
	budgetBytes := getBudgetBytes(config.MemoryBytes)
	// Half of the budget is left for the work itself.
	const descriptors = platform.ClientDescriptors + platform.TableDescriptors // A gateway has no tables.
	maxConnections := descriptors.Limit(min(config.MaxConnections, budgetBytes/2/connectionBytes))
	limiter := connlimit.New(maxConnections, timing.MinIdleTime)
	if limit := limiter.GetStats().MaxCount; limit < config.MaxConnections {
		config.Logger.Warn("the descriptor limit or the memory budget lowers the connection limit", "connections", limit)
		config.MaxConnections = limit
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return nil, err
	}
	var handshakes *connlimit.HandshakeQueue
	if config.Credentials != nil {
		handshakes = connlimit.NewHandshakeQueue(listener.(syscall.Conn))
	}
	s := &Server{
		config: config, platform: cmp.Or[platform.Platform](config.platform, platform.New()),
		listener: listener, limiter: limiter,
		tlsConfig: handshakes.WrapConfig(config.Credentials.NewServerTLS()), connections: map[*connection]struct{}{},
		handshakes: handshakes, refusals: connlimit.New(platform.HandshakeDescriptors.Limit(maxRefusalCount), refusalTimeout),
	}
	network := config.Credentials.NewNetwork(transport.RoleWrite)
	network.SetClientLimiter(limiter)
	network.SetAuthenticator(config.Users)
	network.SetLinkFaults(config.LinkFaults)
	s.budget = budget.New(budgetBytes, s.getExternalBytes)
	s.scripts = s.newScriptPool(2 * s.platform.CoreCount())
	s.readerScripts = s.newScriptPool(max(s.platform.CoreCount()/2, 2))
	for index := range s.stats {
		s.stats[index].initialize()
	}
	s.passwordRefusals.Interval = refusalLogInterval
	s.commandRefusals.Interval = refusalLogInterval
	s.startEngines(network)
	s.startFeeds(network)
	if err := s.startRelay(network); err != nil {
		_ = listener.Close()
		s.closeEngines()
		return nil, err
	}
	s.cursors.issuerHash = getIssuerHash(s.advertisedAddress)
	s.cursors.generationBytes = config.MemoryBytes / cursorGenerationDivisor
	s.registration = startRegistration(s, network)
	s.hub.Start(s)
	s.metrics = newMetrics(s, config.Registerer)
	registerHubMetrics(s.hub, config.Registerer)
	s.goroutines.Go(s.acceptConnections)
	return s, nil
}

func (s *Server) startEngines(network *transport.TCP) {
	engineCount := getEngineCount(s.platform.CoreCount(), s.config.MemoryBytes)
	s.hub = fanin.New(fanin.Config{
		Platform: s.platform, Network: network, GatewayNetwork: network.NewGatewayNetwork(), PortCount: engineCount,
		Budget: s.budget,
	})
	// An engine at its bound fails the longest backlog, which is fairer than a refusal by the budget.
	maxPendingBytes := s.budget.Limit() / min(2*engineCount, 8)
	bulkLimits := coordinator.NewBulkLimits(coordinator.BulkConfig{
		Timeout:             s.config.Timeout,
		StallThreshold:      s.getSlowAge(),
		Budget:              s.budget,
		GetShutdownDeadline: s.getShutdownDeadline,
		GetClusterVersion:   func() uint32 { return s.backends[0].Engine.GetClusterVersion() },
	})
	stamps := &wire.StampTracker{}
	var engines []*dispatch.Engine
	for index := range engineCount {
		executor := s.platform.NewExecutor("dispatch")
		engine := dispatch.New(dispatch.Config{
			Platform: s.platform, Network: network, Endpoints: s.config.Endpoints, Executor: executor,
			Replicas: s.hub.GetPort(index), Stages: &s.stageTimes, Stage: stages.Gateway,
			MaxPendingBytes: maxPendingBytes, Stamps: stamps, TimeLead: &s.timeLead, Users: s.config.Users,
		})
		engines = append(engines, engine)
		s.backends = append(s.backends, relay.Backend{Engine: engine, Executor: executor})
		s.replyExecutors = append(s.replyExecutors, s.platform.NewExecutor("reply"))
		s.coordinators = append(s.coordinators, coordinator.New(coordinator.Config{
			Platform: s.platform, Submitter: engine, Executor: executor, MaxPendingBytes: maxPendingBytes,
			BulkLimits: bulkLimits,
		}))
	}
	dispatch.ShareHotReads(engines)
}

// getShutdownDeadline returns the time at which backlogs expire because of a shutdown, or 0 without one.
func (s *Server) getShutdownDeadline() time.Duration {
	if !s.draining.Load() {
		return 0
	}
	return time.Duration(s.drainStart.Load()) + drainRunTimeout
}

// getExternalBytes returns the memory of unfinished operations and transactions, and of the relay's unsent results.
func (s *Server) getExternalBytes() int {
	size := s.relay.GetUnsentBytes()
	for index, backend := range s.backends {
		size += backend.Engine.GetPendingBytes() + s.coordinators[index].GetPendingBytes()
	}
	return size
}

// sumCounters returns the sum of one counter over all engines.
func (s *Server) sumCounters(selectCounter func(dispatch.Counters) uint64) (total uint64) {
	for _, backend := range s.backends {
		total += selectCounter(backend.Engine.Counters())
	}
	return total
}

// Address returns the address that the server listens on.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Ready reports whether the server accepts connections and has the routes of all keys and the users. From then on
// it serves without the catalog too.
func (s *Server) Ready() bool { return s.registration.latest.Load() != nil && !s.draining.Load() }

// loadRoutes makes the engines read the route table, and reports whether all have.
func (s *Server) loadRoutes() bool {
	isLoaded := true
	for _, backend := range s.backends {
		isLoaded = backend.Engine.LoadRoutes() && isLoaded
	}
	return isLoaded
}

// Shutdown stops accepting connections, answers the pipelines and transactions that have begun, closes the
// connections and then calls done. It waits without a limit for a writer's connection within WATCH or MULTI.
func (s *Server) Shutdown(done func()) {
	s.drainStart.Store(int64(s.platform.Monotonic()))
	s.draining.Store(true)
	s.registration.withdraw()
	// These calls fail only for a socket that is closed already.
	_ = s.listener.Close()
	s.visitConnections(func(c *connection) { _ = c.rawSocket.SetReadDeadline(time.Now()) })
	go func() {
		s.drainRelay()
		s.goroutines.Wait()
		if s.relayListener != nil {
			_ = s.relayListener.Close()
		}
		s.registration.close()
		s.closeEngines()
		done()
	}()
}

func (s *Server) closeEngines() {
	s.peerCalls.Close()
	s.feeds.Executor.Submit(s.feedReads.firstAttempt.Source.Close)
	s.feeds.Close()
	var closing sync.WaitGroup
	for index, backend := range s.backends {
		closing.Add(1)
		s.coordinators[index].Close(func() {
			backend.Engine.Close(func() {
				backend.Executor.Close()
				s.replyExecutors[index].Close()
				closing.Done()
			})
		})
	}
	closing.Wait()
	s.hub.Close()
}

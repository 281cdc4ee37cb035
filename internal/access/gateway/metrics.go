package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
)

// The reasons for which the gateway closes a connection.
const (
	reasonConnectionLimit = "connection_limit"
	reasonEvicted         = "evicted"
	reasonIdle            = "idle"
	reasonStalled         = "stalled"
	reasonProtocolError   = "protocol_error"
	reasonHTTP            = "http_request"
	reasonAuthentication  = "authentication"
	reasonQuit            = "quit"
)

type metrics struct {
	commands              prometheus.Counter
	failures, disconnects *prometheus.CounterVec
	batchSeconds          prometheus.Histogram
}

func newMetrics(s *Server, registerer prometheus.Registerer) *metrics {
	const prefix = "hollowbrook_gateway_"
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "connections", Help: "Open connections."},
		func() float64 { return float64(s.getConnectionCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "stalled_bytes", Help: "Buffers of connections that do not read their replies."},
		func() float64 { return float64(s.stalledBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "memory_bytes", Help: "Memory held for clients."},
		func() float64 { return float64(s.budget.Used()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "relayed_total", Help: "Operations received from Go clients."},
		func() float64 { return float64(s.relay.CountOperations()) })
	addEngineCounter := func(name, help string, selectCounter func(dispatch.Counters) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help}, func() (total float64) {
			for _, engine := range s.engines {
				total += float64(selectCounter(engine.Counters()))
			}
			return total
		})
	}
	addEngineCounter("redirects_total", "Attempts with a stale route.", func(c dispatch.Counters) uint64 { return c.Redirects })
	addEngineCounter("retries_total", "Attempts after an operation's first.", func(c dispatch.Counters) uint64 { return c.Retries })
	addEngineCounter("shed_total", "Attempts that an overloaded group refused.", func(c dispatch.Counters) uint64 { return c.Shed })
	addEngineCounter("frames_total", "Frames sent to storage groups.", func(c dispatch.Counters) uint64 { return c.Frames })
	return &metrics{
		commands: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "commands_total", Help: "Commands received."}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "failures_total", Help: "Replies without a result from the cluster, by error code.",
		}, []string{"code"}),
		disconnects: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "disconnects_total", Help: "Connections that the gateway closed, by reason.",
		}, []string{"reason"}),
		batchSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "batch_seconds", Help: "Time until the cluster has answered all operations of a connection's batch.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}),
	}
}

package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/stages/stagemetrics"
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
	reasonRevoked         = "revoked"
	reasonAborted         = "aborted_pipeline"
	reasonSlowSubscriber  = "slow_subscriber"
	reasonLostMessages    = "lost_messages"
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
	addGauge := func(name, help string, getValue func() int) {
		options := prometheus.GaugeOpts{Name: prefix + name, Help: help}
		factory.NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	addGauge("connections", "Open Redis connections.", s.getConnectionCount)
	addGauge("relay_connections", "Open connections of Go clients.", s.relay.CountConnections)
	addGauge("max_connections", "Limit of the connections of both kinds.", func() int { return s.config.MaxConnections })
	addGauge("memory_bytes", "Memory that clients occupy.", s.budget.Used)
	addGauge("memory_limit_bytes", "Memory that clients may occupy.", s.budget.Limit)
	addGauge("stalled_bytes", "Buffers of connections that do not read their replies.",
		func() int { return int(s.stalledBytes.Load()) })

	addCounter := func(name, help string, getValue func() uint64) {
		options := prometheus.CounterOpts{Name: prefix + name, Help: help}
		factory.NewCounterFunc(options, func() float64 { return float64(getValue()) })
	}
	addCounter("relayed_total", "Operations accepted from Go clients.", s.relay.CountOperations)
	addCounter("relay_refusals_total", "Requests of Go clients that were refused as a whole.", s.relay.CountRefusals)
	writers := &s.scripts.combiner.Counters
	readers := &s.readerScripts.combiner.Counters
	addCounter("script_jobs_total", "Scripts and other read-modify-write commands that committed.",
		func() uint64 { return writers.Jobs.Load() + readers.Jobs.Load() })
	addCounter("script_commits_total", "Rounds in which they committed.",
		func() uint64 { return writers.Rounds.Load() + readers.Rounds.Load() })
	addCounter("script_conflicts_total", "Rounds that ran again because a key had changed.",
		func() uint64 { return writers.Conflicts.Load() + readers.Conflicts.Load() })
	addCounter("script_leader_jobs_total", "Scripts that a leader has run and committed.", writers.LeaderJobs.Load)
	addCounter("script_declined_runs_total", "Rounds that a leader has left to the gateway.", writers.DeclinedRuns.Load)
	addEngineCounter := func(name, help string, selectCounter func(dispatch.Counters) uint64) {
		addCounter(name, help, func() uint64 { return s.sumCounters(selectCounter) })
	}
	addEngineCounter("redirects_total", "Attempts with a stale route.",
		func(c dispatch.Counters) uint64 { return c.Redirects })
	addEngineCounter("merged_reads_total", "Reads that shared the request of an equal one.",
		func(c dispatch.Counters) uint64 { return c.MergedReads })
	addEngineCounter("retries_total", "Attempts after an operation's first.",
		func(c dispatch.Counters) uint64 { return c.Retries })
	addEngineCounter("shed_total", "Attempts that an overloaded group refused.",
		func(c dispatch.Counters) uint64 { return c.Shed })

	if registerer != nil {
		registerer.MustRegister(stagemetrics.NewCollector(prefix+"stage_seconds", &s.stageTimes))
	}
	m := &metrics{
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
	// An alert on an increase needs the series before its first event.
	m.failures.WithLabelValues(codeNotApplied)
	m.failures.WithLabelValues(codeUnknown)
	m.disconnects.WithLabelValues(reasonConnectionLimit)
	m.disconnects.WithLabelValues(reasonAborted)
	return m
}

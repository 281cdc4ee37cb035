package cli

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// limitClients bounds the client connections of network, and exports their metrics.
func limitClients(network *transport.TCP, maxCount int, registerer prometheus.Registerer) {
	limiter := transport.NewClientLimiter(maxCount)
	network.SetClientLimiter(limiter)
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hollowbrook_client_connections", Help: "Open connections of clients.",
	}, func() float64 { return float64(limiter.GetStats().OpenCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hollowbrook_client_connections_limit", Help: "The most connections of clients that the process holds.",
	}, func() float64 { return float64(limiter.GetStats().MaxCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "hollowbrook_client_connections_evicted_total", Help: "Idle connections that were closed for new ones.",
	}, func() float64 { return float64(limiter.GetStats().EvictedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "hollowbrook_client_connections_refused_total", Help: "New connections that were refused at the limit.",
	}, func() float64 { return float64(limiter.GetStats().RefusedCount) })
}

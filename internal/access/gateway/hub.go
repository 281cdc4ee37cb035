package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hollowbrook/hollowbrook/internal/access/fanin"
)

const (
	maxEngineCount = 16
	// memoryPerEngine leaves memory for each engine's own route cache.
	memoryPerEngine = 64 << 20
)

// getEngineCount returns one engine for each core. They share the connections of one hub.
func getEngineCount(coreCount, memoryBytes int) int {
	return max(min(coreCount, memoryBytes/memoryPerEngine, maxEngineCount), 1)
}

func registerHubMetrics(hub *fanin.Hub, registerer prometheus.Registerer) {
	const prefix = "hollowbrook_gateway_"
	factory := promauto.With(registerer)
	addCounter := func(name, help string, selectValue func(fanin.Stats) uint64) {
		options := prometheus.CounterOpts{Name: prefix + name, Help: help}
		factory.NewCounterFunc(options, func() float64 { return float64(selectValue(hub.GetStats())) })
	}
	addGauge := func(name, help string, selectValue func(fanin.Stats) float64) {
		options := prometheus.GaugeOpts{Name: prefix + name, Help: help}
		factory.NewGaugeFunc(options, func() float64 { return selectValue(hub.GetStats()) })
	}
	addCounter("frames_total", "Frames sent to storage groups.", func(s fanin.Stats) uint64 { return s.NodeFrames })
	addCounter("forward_frames_total", "Frames sent to other gateways.",
		func(s fanin.Stats) uint64 { return s.GatewayFrames })
	addGauge("round_trip_seconds", "Typical time of a frame and its response on the network.",
		func(s fanin.Stats) float64 { return s.RoundTrip.Seconds() })
	addGauge("linger_seconds", "Least time between two small frames to one group.",
		func(s fanin.Stats) float64 { return s.Linger.Seconds() })
	addGauge("forwarded_groups", "Groups that are reached through another gateway.",
		func(s fanin.Stats) float64 { return float64(s.ForwardedCount) })
	addGauge("slow_homes", "Gateways that this one avoids because they are slow.",
		func(s fanin.Stats) float64 { return float64(s.SlowAggregatorCount) })
}

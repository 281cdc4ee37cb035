package scrub

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "hollowbrook_node_scrub_"

// Metrics belong to the process, because a divergence restarts the replica that counts it.
type Metrics struct {
	readBytes, agreedRounds, passes, divergences prometheus.Counter
	hasMismatch                                  prometheus.Gauge
}

// RegisterMetrics adds the scrub's metrics to registerer.
func RegisterMetrics(registerer prometheus.Registerer) (*Metrics, error) {
	var err error
	registerCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
		err = errors.Join(err, registerer.Register(counter))
		return counter
	}
	m := &Metrics{
		readBytes:    registerCounter("read_bytes_total", "Keys and values that the scrub has read."),
		agreedRounds: registerCounter("agreed_rounds_total", "On a leader, the rounds in which all members agreed."),
		passes:       registerCounter("passes_total", "On a leader, the times that the scrub reached the end of the data."),
		divergences: registerCounter("divergences_total",
			"Times that the replica was rebuilt because its data differed from the other replicas'."),
		hasMismatch: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "mismatch", Help: "On a leader, the replicas' data differed and has not agreed since.",
		}),
	}
	return m, errors.Join(err, registerer.Register(m.hasMismatch))
}

func (m *Metrics) setMismatch(hasMismatch bool) {
	if hasMismatch {
		m.hasMismatch.Set(1)
	} else {
		m.hasMismatch.Set(0)
	}
}

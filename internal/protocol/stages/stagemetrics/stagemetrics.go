// Package stagemetrics exports a [stages.Recorder] to Prometheus. It is separate so that the Go client
// does not depend on Prometheus.
package stagemetrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
)

// The exported buckets double from 64 µs to 4.2 s.
const firstOctave, lastOctave = 6, 22

type collector struct {
	recorder    *stages.Recorder
	description *prometheus.Desc
}

// NewCollector returns the histogram called name, with the labels "class" and "stage". It omits a stage
// in which no operation has spent time, such as the client's on a gateway.
func NewCollector(name string, recorder *stages.Recorder) prometheus.Collector {
	const help = "Time of a sample of the operations in each stage of their path."
	return collector{recorder, prometheus.NewDesc(name, help, []string{"class", "stage"}, nil)}
}

func (c collector) Describe(output chan<- *prometheus.Desc) { output <- c.description }

func (c collector) Collect(output chan<- prometheus.Metric) {
	histograms := c.recorder.GetHistograms()
	for class := range stages.ClassCount {
		for stage := range stages.Count {
			histogram := &histograms[class][stage]
			if histogram.Sum == 0 {
				continue
			}
			buckets := map[float64]uint64{}
			for octave := firstOctave; octave <= lastOctave; octave++ {
				buckets[(time.Microsecond << octave).Seconds()] = histogram.CountBelow(octave)
			}
			output <- prometheus.MustNewConstHistogram(
				c.description, histogram.Count(), histogram.Sum.Seconds(), buckets, class.String(), stage.String())
		}
	}
}

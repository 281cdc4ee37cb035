package result

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
)

// StageLatency is the time that the sampled operations of one class spent in one stage of their path.
// The means of a class add up to its mean latency from submission to result.
type StageLatency struct {
	// Class is "read" or "write".
	Class       string  `json:"class"`
	Stage       string  `json:"stage"`
	SampleCount uint64  `json:"sample_count"`
	MeanMs      float64 `json:"mean_ms"`
	P50Ms       float64 `json:"p50_ms"`
	P99Ms       float64 `json:"p99_ms"`
}

// SummarizeStages returns all stages of the classes that have samples, in the order of the path.
func SummarizeStages(histograms *stages.Histograms) (latencies []StageLatency) {
	toMilliseconds := func(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
	for class := range stages.ClassCount {
		for stage := range stages.Count {
			if histogram := &histograms[class][stage]; histogram.Count() > 0 {
				latencies = append(latencies, StageLatency{
					Class: class.String(), Stage: stage.String(), SampleCount: histogram.Count(),
					MeanMs: toMilliseconds(histogram.Mean()),
					P50Ms:  toMilliseconds(histogram.GetQuantile(0.5)),
					P99Ms:  toMilliseconds(histogram.GetQuantile(0.99)),
				})
			}
		}
	}
	return latencies
}

// writeStages writes a table with one row for each class, unless latencies is empty.
func writeStages(output io.Writer, latencies []StageLatency) {
	if len(latencies) == 0 {
		return
	}
	fmt.Fprint(output, "MEAN (P99) MS")
	for stage := range stages.Count {
		fmt.Fprint(output, "\t", strings.ToUpper(stage.String()))
	}
	for index, latency := range latencies {
		if index == 0 || latency.Class != latencies[index-1].Class {
			fmt.Fprint(output, "\n", latency.Class)
		}
		fmt.Fprintf(output, "\t%.2f (%.1f)", latency.MeanMs, latency.P99Ms)
	}
	fmt.Fprint(output, "\n\n")
}

package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
)

const (
	partFormatVersion = 4
	// maxPartSize is the size limit of one shard's output.
	maxPartSize = 256 << 20
	// maxLagP99Ms is the generator lag that marks a second as limited: half the clean latency.
	maxLagP99Ms = result.MaxCleanP99Ms / 2
)

// Output is the result of [Run] or [Merge].
type Output struct {
	*result.Document
	// Part is set in the output of one shard among several.
	Part      *Part `json:"part,omitempty"`
	writeGaps []interval
}

// Part holds what [Merge] needs from one shard.
type Part struct {
	FormatVersion int               `json:"format_version"`
	Shard         Shard             `json:"shard"`
	Streams       []*result.Series  `json:"streams"`
	Lag           *result.Series    `json:"lag"`
	Stages        stages.Histograms `json:"stages"`
	Counters      []Counter         `json:"counters"`
	// StartAt, PeakRates and KeyCounts tell the shards of one run from those of another.
	StartAt   time.Time `json:"start_at"`
	PeakRates []float64 `json:"peak_rates"`
	KeyCounts []int64   `json:"key_counts"`
}

// summarize computes the document's figures from the part, and drops the part of a whole run.
func (o *Output) summarize() {
	o.Streams = nil
	for _, series := range o.Part.Streams {
		o.AddStream(series)
	}
	o.Stages = result.SummarizeStages(&o.Part.Stages)
	lag := o.Part.Lag.Summarize()
	o.Generator.LagP99Ms = lag.P99Ms
	o.Generator.LimitedSeconds = []int{}
	for _, second := range lag.Seconds {
		if second.P99Ms > maxLagP99Ms {
			o.Generator.LimitedSeconds = append(o.Generator.LimitedSeconds, second.Second)
		}
	}
	o.Generator.Limited = len(o.Generator.LimitedSeconds) > 0
	if o.Part.Shard.Count == 1 {
		if o.Check != nil {
			checkCounters(o.Part.Counters, o.Check)
		}
		o.Part = nil
	}
}

// summarizeInterrupted is summarize for the first duration of a run, which cannot be checked or merged.
func (o *Output) summarizeInterrupted(duration time.Duration) {
	for _, series := range o.Part.listSeries() {
		series.Truncate(duration)
	}
	o.Check = nil
	o.summarize()
	o.Part = nil
	o.Interrupted = true
	o.Notes = append(o.Notes, fmt.Sprintf("The run was interrupted after %.1f of %g s.", duration.Seconds(), o.DurationS))
	o.DurationS = result.RoundSeconds(duration)
}

// ReadPart reads the JSON output of one shard.
func ReadPart(path string) (*Output, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	limited := &io.LimitedReader{R: file, N: maxPartSize}
	output := &Output{}
	err = errors.Join(json.NewDecoder(limited).Decode(output), file.Close())
	switch {
	case err != nil && limited.N == 0:
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxPartSize)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case output.Part != nil && output.Part.FormatVersion != partFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, output.Part.FormatVersion, partFormatVersion)
	case output.Part == nil || output.Document == nil || output.Generator == nil ||
		slices.ContainsFunc(output.Part.listSeries(), func(series *result.Series) bool { return !series.IsValid() }):
		return nil, fmt.Errorf("%s is not the output of \"workload run --shard I/N --json\"", path)
	}
	return output, nil
}

func (p *Part) listSeries() []*result.Series { return append(slices.Clone(p.Streams), p.Lag) }

// Merge combines the outputs of all shards of one run, and modifies them. It is sound without a
// common clock: it adds histograms and totals, and compares only revisions across processes.
func Merge(outputs []*Output) (*Output, error) {
	if len(outputs) == 0 {
		return nil, errors.New("there is no output to merge")
	}
	slices.SortFunc(outputs, func(a, b *Output) int { return a.Part.Shard.Index - b.Part.Shard.Index })
	merged := outputs[0]
	for index, output := range outputs {
		if shard := output.Part.Shard; shard != (Shard{index, len(outputs)}) {
			return nil, fmt.Errorf("got shard %d/%d among %d files, expected each shard exactly once", shard.Index, shard.Count,
				len(outputs))
		}
		if !merged.isSameRun(output) {
			return nil, fmt.Errorf(
				"shard %d differs from shard 0 in its scenario, streams, scales, start, duration, timeout or --check", index)
		}
	}
	for _, output := range outputs[1:] {
		merged.add(output)
	}
	merged.Part.Shard = Shard{Count: 1}
	merged.summarize()
	return merged, nil
}

func (o *Output) isSameRun(other *Output) bool {
	return o.Scenario == other.Scenario && (o.Check == nil) == (other.Check == nil) &&
		o.Part.StartAt.Sub(other.Part.StartAt).Abs() < time.Second &&
		slices.Equal(o.Part.PeakRates, other.Part.PeakRates) && slices.Equal(o.Part.KeyCounts, other.Part.KeyCounts) &&
		slices.EqualFunc(o.Part.listSeries(), other.Part.listSeries(), func(a, b *result.Series) bool {
			return a.Name == b.Name && a.Timeout == b.Timeout && len(a.Ticks) == len(b.Ticks)
		})
}

func (o *Output) add(other *Output) {
	otherSeries := other.Part.listSeries()
	for index, series := range o.Part.listSeries() {
		series.Merge(otherSeries[index])
	}
	o.Part.Stages.Merge(&other.Part.Stages)
	o.ControlPlane.Redirects += other.ControlPlane.Redirects
	o.Generator.Clients += other.Generator.Clients
	o.Generator.Threads += other.Generator.Threads
	o.Generator.Processes += other.Generator.Processes
	o.Generator.CoresUsed += other.Generator.CoresUsed
	o.Generator.LongestWriteGapMs = max(o.Generator.LongestWriteGapMs, other.Generator.LongestWriteGapMs)
	if o.Check == nil {
		return
	}
	o.Check.Merge(other.Check)
	if len(o.Part.Counters) != len(other.Part.Counters) {
		o.Check.AddViolation(checker.CheckIncomplete, "shard %d read %d counters, expected %d", other.Part.Shard.Index,
			len(other.Part.Counters), len(o.Part.Counters))
		o.Part.Counters = nil
	}
	for index := range o.Part.Counters {
		// The process that ended last read after every acknowledged write, and saw the highest revision.
		counter := &o.Part.Counters[index]
		otherCounter := other.Part.Counters[index]
		counter.Add(otherCounter.CounterTotals)
		if otherCounter.Revision > counter.Revision {
			counter.Final = otherCounter.Final
			counter.Revision = otherCounter.Revision
		}
		// The process that started first read before every write, and saw the lowest revision.
		if otherCounter.InitialRevision < counter.InitialRevision {
			counter.Initial = otherCounter.Initial
			counter.InitialRevision = otherCounter.InitialRevision
		}
	}
}

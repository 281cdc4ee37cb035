package result

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// Series holds the counts and latency histograms of one stream for each tick of a run, in a few
// hundred bytes a tick. Series from several processes merge without loss. It is not safe for
// concurrent use.
type Series struct {
	Name          string           `json:"name"`
	Timeout       time.Duration    `json:"timeout_ns"`
	Interval      time.Duration    `json:"interval_ns"` // Of a tick: TickInterval or one second.
	Ticks         []Tick           `json:"ticks"`
	FailureCauses map[string]int64 `json:"failure_causes"`

	scratch *hdrhistogram.Snapshot
}

// Tick holds the operations that were scheduled in one interval.
type Tick struct {
	Counts
	Latencies []byte `json:"latencies"`
}

// NewSeries returns an empty series for a run of the given duration.
func NewSeries(name string, duration, timeout time.Duration) *Series {
	return newSeries(name, duration, timeout, TickInterval)
}

// NewScenarioSeries returns an empty series for a run of played. Its ticks last one second if ticks
// of [TickInterval] for all streams would outnumber [scenario.MaxStreamSeconds].
func NewScenarioSeries(name string, played *scenario.Scenario) *Series {
	interval := TickInterval
	if len(played.Streams)*int(played.Duration/TickInterval) > scenario.MaxStreamSeconds {
		interval = time.Second
	}
	return newSeries(name, played.Duration, played.Timeout, interval)
}

func newSeries(name string, duration, timeout, interval time.Duration) *Series {
	return &Series{
		Name: name, Timeout: timeout, Interval: interval,
		Ticks: make([]Tick, (duration+interval-1)/interval), FailureCauses: map[string]int64{},
	}
}

func (s *Series) ticksPerSecond() int { return int(time.Second / s.Interval) }

// sumTicks leaves the ticks' latencies in s.scratch.
func (s *Series) sumTicks(ticks []Tick) (counts Counts) {
	if s.scratch == nil {
		s.scratch = newHistogram(s.Timeout).Export()
	}
	clear(s.scratch.Counts)
	for _, tick := range ticks {
		counts.Add(tick.Counts)
		addBuckets(s.scratch.Counts, tick.Latencies)
	}
	return counts
}

func (s *Series) add(index int, tick Tick) {
	index = min(index, len(s.Ticks)-1)
	s.Ticks[index].Counts = s.sumTicks([]Tick{s.Ticks[index], tick})
	s.Ticks[index].Latencies = slices.Clone(encodeBuckets(s.scratch.Counts))
}

// Truncate drops the ticks from duration on, except the first.
func (s *Series) Truncate(duration time.Duration) {
	s.Ticks = s.Ticks[:min(max(int(duration/s.Interval), 1), len(s.Ticks))]
}

// Merge adds other, which has the same duration and timeout, to s.
func (s *Series) Merge(other *Series) {
	for index, tick := range other.Ticks {
		s.add(index, tick)
	}
	for cause, count := range other.FailureCauses {
		s.FailureCauses[cause] += count
	}
}

// computePercentile returns a percentile of s.scratch in milliseconds.
func (s *Series) computePercentile(percentile float64) float64 {
	return float64(min(hdrhistogram.Import(s.scratch).ValueAtPercentile(percentile), s.Timeout.Microseconds())) / 1000
}

// SecondCount returns the number of seconds. The last may be incomplete.
func (s *Series) SecondCount() int {
	return (len(s.Ticks) + s.ticksPerSecond() - 1) / s.ticksPerSecond()
}

// SummarizeSecond returns what has been recorded for second.
func (s *Series) SummarizeSecond(second int) Second {
	return s.summarizeSecondAt(second * s.ticksPerSecond())
}

// summarizeSecondAt summarizes the one-second interval that begins at firstTick.
func (s *Series) summarizeSecondAt(firstTick int) Second {
	counts := s.sumTicks(s.Ticks[firstTick:min(firstTick+s.ticksPerSecond(), len(s.Ticks))])
	return Second{Second: firstTick / s.ticksPerSecond(), Counts: counts, P99Ms: s.computePercentile(99)}
}

// Summarize returns the stream's part of a [Document].
func (s *Series) Summarize() Stream {
	stream := Stream{Name: s.Name, Counts: s.sumTicks(s.Ticks), FailureCauses: s.FailureCauses}
	stream.P50Ms = s.computePercentile(50)
	stream.P99Ms = s.computePercentile(99)
	stream.P999Ms = s.computePercentile(99.9)
	stream.MaxMs = s.computePercentile(100)
	for second := range s.SecondCount() {
		stream.Seconds = append(stream.Seconds, s.SummarizeSecond(second))
		if stream.Seconds[second].IsClean() {
			stream.CleanSeconds++
		}
	}
	ticks := &stream.Ticks
	ticks.IntervalMs = s.Interval.Milliseconds()
	for index, tick := range s.Ticks {
		s.sumTicks(s.Ticks[index : index+1])
		ticks.Scheduled = append(ticks.Scheduled, tick.Scheduled)
		ticks.Succeeded = append(ticks.Succeeded, tick.Succeeded)
		ticks.Failed = append(ticks.Failed, tick.Failed)
		ticks.P99Ms = append(ticks.P99Ms, s.computePercentile(99))
	}
	stream.Episodes = s.findEpisodes(&stream)
	return stream
}

const reliefSecondCount = 3

func (s *Series) findEpisodes(stream *Stream) []Episode {
	episodes := []Episode{}
	for start := 0; start < len(stream.Seconds); start++ {
		if stream.Seconds[start].IsClean() {
			continue
		}
		end := start + 1 // One past the last second that is not clean.
		for next := end; next < min(end+reliefSecondCount, len(stream.Seconds)); next++ {
			if !stream.Seconds[next].IsClean() {
				end = next + 1
			}
		}
		episode := Episode{StartSecond: start}
		if end+reliefSecondCount <= len(stream.Seconds) {
			episode.TimeToReliefS = new(end - start)
		}
		firstTick := -1
		for tick := start * s.ticksPerSecond(); tick < min(end*s.ticksPerSecond(), len(stream.Ticks.Failed)); tick++ {
			if !stream.Ticks.isClean(tick) {
				if firstTick < 0 {
					firstTick = tick
					episode.StartMs = int64(tick) * stream.Ticks.IntervalMs
				}
				episode.DisturbedMs = int64(tick-firstTick+1) * stream.Ticks.IntervalMs
				episode.Failed += stream.Ticks.Failed[tick]
			}
		}
		if episode.TimeToReliefS != nil && firstTick >= 0 {
			reliefTick := s.findReliefTick(firstTick, end*s.ticksPerSecond())
			episode.TimeToReliefMs = new(int64(reliefTick-firstTick) * stream.Ticks.IntervalMs)
		}
		episodes = append(episodes, episode)
		start = end
	}
	return episodes
}

// findReliefTick returns the earliest tick after firstTick from which on every tick up to lastTick
// begins reliefSecondCount clean intervals of one second. lastTick begins such intervals.
func (s *Series) findReliefTick(firstTick, lastTick int) int {
	for tick := lastTick - 1; tick > firstTick; tick-- {
		for second := range reliefSecondCount {
			if !s.summarizeSecondAt(tick + second*s.ticksPerSecond()).IsClean() {
				return tick + 1
			}
		}
	}
	return firstTick + 1
}

// IsValid reports whether s, which may be nil or decoded from a file, can be merged and summarized.
func (s *Series) IsValid() bool {
	if s == nil || len(s.Ticks) == 0 || s.FailureCauses == nil {
		return false
	}
	return s.Timeout >= time.Millisecond && (s.Interval == TickInterval || s.Interval == time.Second)
}

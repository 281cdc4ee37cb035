package result

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// stepEvent is the [Recovery.Event] of a step.
const stepEvent = "step"

// Recovery describes a stream from a step or a fault until the next one.
type Recovery struct {
	// Event is "step", or the action of the fault.
	Event string  `json:"event"`
	AtS   float64 `json:"at_s"`
	// TimeToCleanMs lasts until the first clean tick that begins a clean second. It is null if there is none.
	TimeToCleanMs *int64 `json:"time_to_clean_ms"`
	Failed        int64  `json:"failed"`
}

// AddStream appends the summary of series, with its recoveries from the steps and faults that d has.
func (d *Document) AddStream(series *Series) {
	stream := series.Summarize()
	for _, atS := range d.StepsS {
		stream.Recoveries = append(stream.Recoveries, Recovery{Event: stepEvent, AtS: atS})
	}
	for _, fault := range d.Faults {
		stream.Recoveries = append(stream.Recoveries, Recovery{Event: string(fault.Action), AtS: fault.AtS})
	}
	slices.SortStableFunc(stream.Recoveries, func(a, b Recovery) int { return cmp.Compare(a.AtS, b.AtS) })
	endTick := len(series.Ticks)
	for index := range slices.Backward(stream.Recoveries) {
		recovery := &stream.Recoveries[index]
		at := time.Duration(math.Round(recovery.AtS*1000)) * time.Millisecond
		firstTick := min(max(int(at/series.Interval), 0), endTick)
		for tick := firstTick; tick < endTick; tick++ {
			recovery.Failed += stream.Ticks.Failed[tick]
			if recovery.TimeToCleanMs == nil && stream.Ticks.isClean(tick) && series.beginsCleanSecond(tick) {
				recovery.TimeToCleanMs = new(max(time.Duration(tick)*series.Interval-at, 0).Milliseconds())
			}
		}
		endTick = firstTick
	}
	d.Streams = append(d.Streams, stream)
}

func (t *Ticks) isClean(tick int) bool { return t.Failed[tick] == 0 && t.P99Ms[tick] <= MaxCleanP99Ms }

func (s *Series) beginsCleanSecond(tick int) bool {
	return tick+s.ticksPerSecond() <= len(s.Ticks) && s.summarizeSecondAt(tick).IsClean()
}

package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	// recoveryTime separates the end of one trial's fault from the next trial.
	recoveryTime  = 1500 * time.Millisecond
	maxTrialCount = 1000
)

// faultDurations are long enough for a failover to end before the fault is undone.
var faultDurations = map[scenario.FaultAction]time.Duration{
	scenario.Kill: 500 * time.Millisecond, scenario.Terminate: 500 * time.Millisecond,
	scenario.Pause: 1500 * time.Millisecond, scenario.Isolate: 1500 * time.Millisecond,
}

// Failover is the result of repeating one fault on a loaded group's leader. A gap is the longest
// time in which one client had no write acknowledged; gaps under 5 ms count as 0.
type Failover struct {
	Action scenario.FaultAction `json:"action"`
	Rate   float64              `json:"rate"`
	// GapsMs holds, for each trial, the longest gap that began while the fault lasted.
	GapsMs   []float64 `json:"gaps_ms"`
	GapP50Ms float64   `json:"gap_p50_ms"`
	GapP99Ms float64   `json:"gap_p99_ms"`
	// RejoinGapMaxMs is the longest gap that began while the process came back.
	RejoinGapMaxMs float64 `json:"rejoin_gap_max_ms"`
	result.Counts
}

// MeasureFailover applies each of actions trialCount times to the leader of a group that carries
// [DefaultMix] at rate.
func MeasureFailover(
	ctx context.Context, target Target, actions []scenario.FaultAction, rate float64, trialCount int,
	progress func(line string),
) (failovers []Failover, err error) {
	if trialCount < 1 || trialCount > maxTrialCount || !(rate >= 1000 && rate <= scenario.MaxRate) {
		return nil, fmt.Errorf("got %d trials at rate %g, expected 1 to %d trials and a rate from 1000 to %g", trialCount,
			rate, maxTrialCount, scenario.MaxRate)
	}
	if index := slices.IndexFunc(actions, func(action scenario.FaultAction) bool {
		return faultDurations[action] == 0
	}); index >= 0 {
		return nil, fmt.Errorf("the action is %q, expected kill, terminate, pause or isolate", actions[index])
	}
	if target.Local == nil {
		return nil, errors.New("faults need a local cluster (--dir)")
	}
	err = runOnMix(ctx, target, DefaultMix, progress, func(mix *scenario.Scenario) error {
		for _, action := range actions {
			period := faultDurations[action] + recoveryTime
			played := withRate(mix, rate, recoveryTime+time.Duration(trialCount)*period)
			played.Faults = []scenario.Fault{{
				Period: scenario.Period{At: recoveryTime, Every: period, Until: played.Duration - period},
				Action: action, Target: scenario.HottestGroupLeader, Duration: faultDurations[action],
			}}
			output, err := Run(ctx, target, played, Options{SkipSetUp: true, Progress: progress, recordsWriteGaps: true})
			if err != nil {
				return err
			}
			failovers = append(failovers, summarizeFailover(output, action, rate))
		}
		return nil
	})
	return failovers, err
}

func summarizeFailover(output *Output, action scenario.FaultAction, rate float64) Failover {
	findLongestGap := func(from, to time.Duration) (milliseconds float64) {
		for _, gap := range output.writeGaps {
			if gap.to > from && gap.from < to {
				milliseconds = max(milliseconds, float64((gap.to-gap.from).Microseconds())/1000)
			}
		}
		return milliseconds
	}
	failover := Failover{Action: action, Rate: rate, Counts: output.Streams[0].Counts, GapsMs: []float64{}}
	for _, fault := range output.Faults {
		at := time.Duration(fault.AtS * float64(time.Second))
		undoneAt := at + faultDurations[action]
		failover.GapsMs = append(failover.GapsMs, findLongestGap(at, undoneAt))
		failover.RejoinGapMaxMs = max(failover.RejoinGapMaxMs, findLongestGap(undoneAt, undoneAt+recoveryTime*9/10))
	}
	if sorted := slices.Sorted(slices.Values(failover.GapsMs)); len(sorted) > 0 {
		failover.GapP50Ms = sorted[(len(sorted)-1)/2]
		failover.GapP99Ms = sorted[int(math.Ceil(0.99*float64(len(sorted))))-1]
	}
	return failover
}

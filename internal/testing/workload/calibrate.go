package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	firstTrialRate = 100_000
	minTrialRate   = 100
	// confirmationStep is the factor between successive attempts to hold a rate.
	confirmationStep = 0.93
	// sustainedShare is about how much of a one-second rate a group sustains: one second includes no
	// checkpoint, and may end with a backlog.
	sustainedShare = 0.65
)

// Mix describes the traffic on one group.
type Mix struct {
	// Operations holds relative weights in the scenario notation, such as "get: 9, put: 1".
	Operations string `json:"operations"`
	KeyCount   int64  `json:"key_count"`
	ValueSize  int    `json:"value_size"`
	// IsCounter makes the values integers.
	IsCounter bool `json:"counter"`
	// Theta is the exponent of a scrambled Zipf distribution of the keys, or 0 for a uniform one.
	Theta        float64 `json:"zipf_theta,omitempty"`
	IsIdempotent bool    `json:"idempotent,omitempty"`
	// Clients is 0 for the default.
	Clients int `json:"clients"`
}

// DefaultMix is the traffic that defines a group's capacity.
var DefaultMix = Mix{Operations: "put: 1", KeyCount: 200_000, ValueSize: 128}

// newScenario returns the mix at a rate of 1 for one second.
func (m Mix) newScenario() (*scenario.Scenario, error) {
	values := fmt.Sprintf("value_size: %d", m.ValueSize)
	if m.IsCounter {
		values = fmt.Sprintf("counter: %d", int64(maxPutCounter))
	}
	distribution := "uniform"
	if m.Theta != 0 {
		distribution = fmt.Sprintf("zipf, theta: %g, scramble: true", m.Theta)
	}
	played, err := scenario.Parse("calibration", fmt.Appendf(nil, `
duration: 1s
datasets: [{name: calibration, key: "calibration/{i:09}", count: %d, %s, preload: true}]
streams: [{name: calibration, dataset: calibration, operations: {%s}, ttl: 5s, rate: 1,
  distribution: {type: %s}, idempotent: %t}]`,
		m.KeyCount, values, m.Operations, distribution, m.IsIdempotent), scenario.Scale{})
	if invalid, ok := errors.AsType[*scenario.Error](err); ok {
		return nil, fmt.Errorf("%s: %s", invalid.Field, invalid.Message)
	}
	return played, err
}

// withRate returns a copy of played, which has one stream, with a constant rate.
func withRate(played *scenario.Scenario, rate float64, duration time.Duration) *scenario.Scenario {
	changed := *played
	stream := *played.Streams[0]
	changed.Duration = duration
	changed.Streams = []*scenario.Stream{&stream}
	stream.Rate = scenario.Rate{{Value: rate}}
	return &changed
}

// runOnMix sets up the mix's keys on one group, calls measure with the scheduler paused, and deletes
// the keys.
func runOnMix(
	ctx context.Context, target Target, mix Mix, progress func(string), measure func(*scenario.Scenario) error,
) error {
	played, err := mix.newScenario()
	if err != nil {
		return err
	}
	client := target.newAdminClient(progress)
	defer client.Close()
	return runWithSchedulerPaused(ctx, client, func() error {
		if err := SetUp(ctx, target, played, progress); err != nil {
			return err
		}
		if err := measure(played); err != nil {
			return err
		}
		pool := newBulkPool(target)
		defer pool.close()
		return pool.runBulk(ctx, &bulkJob{count: mix.KeyCount, build: func(index int64, operation *wire.Operation) {
			operation.Opcode = wire.OpDelete
			operation.Key = played.Datasets[0].AppendKeyAt(operation.Key, index)
		}})
	})
}

// Calibration is the result of [Calibrate].
type Calibration struct {
	// GroupCapacity is the highest rate, in operations per second, that was clean for HoldS seconds.
	GroupCapacity int64   `json:"group_capacity"`
	HoldS         float64 `json:"hold_s"`
	P99Ms         float64 `json:"p99_ms"`
	Mix
	// CapacityLimit is the cluster's artificial limit, if it is known to have one.
	CapacityLimit int     `json:"capacity_limit,omitempty"`
	Trials        []Trial `json:"trials"`
}

// Trial is one attempt to carry a rate. It ends at its first second that is not clean.
type Trial struct {
	Rate      int64   `json:"rate"`
	DurationS float64 `json:"duration_s"`
	Clean     bool    `json:"clean"`
	// P99Ms is that of the worst second.
	P99Ms float64 `json:"p99_ms"`
}

var errNotClean = errors.New("a second was not clean")

// search says how thoroughly to look for a capacity.
type search struct {
	// Short trials last trialDuration, until the bounds are within the ratio precision.
	trialDuration time.Duration
	precision     float64
	// maxP99Ms is the latency limit of every second.
	maxP99Ms float64
	// hold is the duration of the confirming trials. With 0 there are none.
	hold time.Duration
}

// Calibrate finds the highest rate of mix that one group carries cleanly for hold. Short trials
// bracket the rate; long ones then confirm it, stepping down until one succeeds.
func Calibrate(
	ctx context.Context, target Target, mix Mix, hold time.Duration, progress func(line string),
) (*Calibration, error) {
	if hold < time.Second || hold > scenario.MaxDuration {
		return nil, fmt.Errorf("the hold time is %s, but it must be from 1s to %s", hold, scenario.MaxDuration)
	}
	return search{
		trialDuration: 2 * time.Second, precision: 1.06, maxP99Ms: result.MaxCleanP99Ms, hold: hold,
	}.calibrate(ctx, target, mix, progress)
}

// EstimateCapacity returns a rough capacity of a group for [DefaultMix], from short trials.
// Its latency limit is lax, so that a busy machine does not make the capacity look small.
func EstimateCapacity(ctx context.Context, target Target, progress func(line string)) (int64, error) {
	calibration, err := search{
		trialDuration: time.Second, precision: 1.2, maxP99Ms: 3 * result.MaxCleanP99Ms,
	}.calibrate(ctx, target, DefaultMix, progress)
	return int64(sustainedShare * float64(calibration.GroupCapacity)), err
}

func (s search) calibrate(ctx context.Context, target Target, mix Mix, progress func(string)) (*Calibration, error) {
	calibration := &Calibration{HoldS: s.hold.Seconds(), Mix: mix}
	if target.Local != nil {
		calibration.CapacityLimit = target.Local.CapacityLimit
	}
	err := runOnMix(ctx, target, mix, progress, func(played *scenario.Scenario) error {
		rate, err := s.findCapacity(func(rate float64, duration time.Duration) (bool, error) {
			trial, err := s.runTrial(ctx, target, withRate(played, rate, duration), mix.Clients)
			if err == nil {
				progress(fmt.Sprintf("%8d operations/s for %2.0f s: worst p99 %6.1f ms, %s", trial.Rate, trial.DurationS,
					trial.P99Ms,
					map[bool]string{true: "clean", false: "not clean"}[trial.Clean]))
			}
			calibration.Trials = append(calibration.Trials, trial)
			calibration.P99Ms = trial.P99Ms
			return trial.Clean, err
		})
		calibration.GroupCapacity = int64(rate)
		return err
	})
	return calibration, err
}

// findCapacity returns the highest rate at which isClean held. A short trial that fails is repeated
// once, because one stall of the machine would otherwise halve the result.
func (s search) findCapacity(isClean func(rate float64, duration time.Duration) (bool, error)) (float64, error) {
	low := 0.0
	high := math.Inf(1)
	for rate := float64(firstTrialRate); high > low*s.precision && rate >= minTrialRate; {
		duration := s.trialDuration
		if math.IsInf(high, 1) {
			duration = time.Second
		}
		clean, err := isClean(rate, duration)
		if !clean && err == nil {
			clean, err = isClean(rate, duration)
		}
		switch {
		case err != nil:
			return 0, err
		case clean:
			low = rate
			rate = math.Round(min(2*rate, math.Sqrt(rate*high)))
		default:
			high = rate
			rate = math.Round(max(rate/2, math.Sqrt(rate*low)))
		}
	}
	if s.hold == 0 && low > 0 {
		return low, nil
	}
	for rate := math.Round(low * math.Sqrt(confirmationStep)); rate >=
		minTrialRate; rate = math.Round(rate * confirmationStep) {
		if clean, err := isClean(rate, s.hold); clean || err != nil {
			return rate, err
		}
	}
	return 0, fmt.Errorf("no rate down to %d operations/s was clean; check the cluster with \"hollowbrook status\"",
		minTrialRate)
}

func (s search) runTrial(ctx context.Context, target Target, played *scenario.Scenario, clients int) (Trial, error) {
	trial := Trial{Rate: int64(played.Streams[0].Rate.Peak())}
	trialContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_, err := Run(trialContext, target, played,
		Options{Clients: clients, SkipSetUp: true, handleSecond: func(streams []result.Second) {
			trial.DurationS++
			trial.P99Ms = max(trial.P99Ms, streams[0].P99Ms)
			if streams[0].Failed > 0 || streams[0].P99Ms > s.maxP99Ms {
				cancel(errNotClean)
			}
		}})
	trial.Clean = err == nil
	if errors.Is(err, errNotClean) {
		return trial, sleep(ctx, 300*time.Millisecond) // The group works off its backlog.
	}
	return trial, err
}

// Package simulator plays a scenario against the production sampler, sketch, scheduler and catalog
// on virtual time. The data path is a queueing model, which charges for overload, request frames,
// copying, elections, redirects, two-phase commits and locks. A run is a function of its configuration.
//
// The model stores no values, so every write counts as state-changing and no key is cold.
package simulator

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// Limits of a configuration.
const (
	MaxGroupCount    = 2000
	MaxRouteCount    = 400_000
	MaxGroupCapacity = 100_000_000
)

const (
	// step is the resolution of virtual time, and the delay of each stage of a change.
	step         = sampler.SurgeWindow
	stepsPerTick = int(sampler.TickInterval / step)
	// maxLoadSampleCount bounds the document's samples of utilization, all groups together.
	maxLoadSampleCount = 20_000
	// randomPurpose separates the simulator's random sources from a scenario's other ones.
	randomPurpose = 1 << 40
)

// startTime is the wall time at which every run starts.
var startTime = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Config describes a run.
type Config struct {
	Scenario   *scenario.Scenario
	GroupCount int
	// EmptyGroupCount is how many of those groups start without a route, as if they had just been added.
	EmptyGroupCount int
	// RouteCount is the least number of routes at the start. If it is above what the scenario's
	// set-up makes, every route also holds cold bytes that no stream reads.
	RouteCount int
	// HasNoColdBytes omits those bytes.
	HasNoColdBytes bool
	// GroupCapacity is one group's C, in puts of 128 bytes per second.
	GroupCapacity float64
	// EstimateFactor is the ratio of the capacity that the groups assume at first to GroupCapacity. The default is 1.
	EstimateFactor float64
	// ClientCount is the number of client processes, whose request frames the groups pay for.
	ClientCount int
	// HandoffCost is the time that each handoff takes from its source and from its target, whatever its bytes.
	// It stands for the transfer of the clients' sessions.
	HandoffCost time.Duration
	// GroupSpeeds are the factors on GroupCapacity of the first groups, which their estimates do not know.
	GroupSpeeds []float64
	// The speeds apply from SpeedsFrom to SpeedsUntil, or to the end if that is 0.
	SpeedsFrom, SpeedsUntil time.Duration
	// MeasuresSpeeds makes the leaders measure GroupSpeeds as the speeds of their cores.
	MeasuresSpeeds bool
	// IntakeFactor, unless it is 0, is the most load that a leader can read, relative to its capacity. It does not see
	// the rest, which waits in the clients and the network.
	IntakeFactor float64
	// ImportSlowdown is the share of its capacity that a group loses while it imports, in [0, 1).
	ImportSlowdown float64
	// DiskReadRate, unless it is 0, is the reads per second of each group's disk. Every key is then cold: each operation
	// outside a transaction reads the disk once, unless it is an unconditional put.
	DiskReadRate float64
	// HasNoLoans makes divided transactions lock their hot keys in turn, and those with an idempotency key use their first
	// key as the anchor. That is how clients of release 0.2.0 run them.
	HasNoLoans bool
	// HoldsBackGets makes the groups learn of gets from held-back reports, as they do if the clients' windows are full.
	HoldsBackGets bool
	// NoAutoSplit pauses the scheduler.
	NoAutoSplit bool
	// PauseAt, unless it is 0, is the time from which the scheduler is paused.
	PauseAt  time.Duration
	Settings scheduler.Settings
	// WrapRound, unless it is nil, must call runRound once. That delivers the windows of the step that ends at now to
	// the scheduler, and plans if a round is due.
	WrapRound func(now time.Duration, runRound func())
}

func (c *Config) validate() error {
	switch {
	case c.GroupCount < 1 || c.GroupCount > MaxGroupCount:
		return fmt.Errorf("the group count %d is outside [1, %d]", c.GroupCount, MaxGroupCount)
	case c.EmptyGroupCount < 0 || c.EmptyGroupCount >= c.GroupCount:
		return fmt.Errorf("the empty group count %d is outside [0, %d]", c.EmptyGroupCount, c.GroupCount-1)
	case c.RouteCount < 0 || c.RouteCount > MaxRouteCount:
		return fmt.Errorf("the route count %d is outside [0, %d]", c.RouteCount, MaxRouteCount)
	case !(c.EstimateFactor >= 0.01 && c.EstimateFactor <= 100):
		return fmt.Errorf("the estimate factor %g is outside [0.01, 100]", c.EstimateFactor)
	case c.ClientCount < 0:
		return fmt.Errorf("the client count %d is negative", c.ClientCount)
	case !(c.DiskReadRate == 0 || c.DiskReadRate >= 1 && c.DiskReadRate <= MaxGroupCapacity):
		return fmt.Errorf("the disk read rate %g is neither 0 nor in [1, %d]", c.DiskReadRate, MaxGroupCapacity)
	case !(c.IntakeFactor >= 0):
		return fmt.Errorf("the intake factor %g is negative", c.IntakeFactor)
	case !(c.ImportSlowdown >= 0 && c.ImportSlowdown < 1):
		return fmt.Errorf("the import slowdown %g is outside [0, 1)", c.ImportSlowdown)
	case c.HandoffCost < 0:
		return fmt.Errorf("the handoff cost %s is negative", c.HandoffCost)
	case slices.ContainsFunc(c.GroupSpeeds, func(speed float64) bool { return !(speed > 0) }):
		return fmt.Errorf("the group speeds %v are not all positive", c.GroupSpeeds)
	case !(c.GroupCapacity >= 1 && c.GroupCapacity <= MaxGroupCapacity):
		return fmt.Errorf("the group capacity %g is outside [1, %d]", c.GroupCapacity, MaxGroupCapacity)
	}
	return nil
}

type simulation struct {
	Config
	now      time.Duration
	random   *rand.Rand
	document *result.Document
	datasets []*dataset
	streams  []*stream
	groups   []*group // Group g is at index g-1.
	// serving has the group that answers for each key in Group.
	serving keyspace.Table
	// coldBytes holds the bytes outside the scenario's datasets, by the start key of an initial route.
	coldBytes     coldBytes
	control       controlPlane
	transactions  []*transactionBatch // Those that wait, oldest first.
	handoffs      []*handoff
	routeChangers []*routeChanger
	faults        []scenario.Fault // Those that have not been injected, in time order.
}

// Run plays the scenario and returns its result.
func Run(ctx context.Context, config Config) (*result.Document, error) {
	config.EstimateFactor = cmp.Or(config.EstimateFactor, 1)
	if config.WrapRound == nil {
		config.WrapRound = func(_ time.Duration, runRound func()) { runRound() }
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	if count := config.Scenario.Growth.GroupCount; count > 0 {
		return nil, fmt.Errorf("the simulator has no spare nodes, so it cannot add %d groups; use workload run", count)
	}
	for _, fault := range config.Scenario.Faults {
		if fault.Peers != "" || fault.Target == scenario.Gateway {
			return nil, fmt.Errorf("the simulator has no network and no gateway, so it cannot play %s of %s; use workload run",
				fault.Action, fault.Target)
		}
	}
	s := &simulation{
		Config: config, random: config.Scenario.NewRandom(randomPurpose),
		document: result.NewDocument(config.Scenario), faults: config.Scenario.ScheduleFaults(),
	}
	if err := s.setUp(); err != nil {
		return nil, fmt.Errorf("set up the routes: %w", err)
	}
	// A scenario's times are not aligned with a real cluster's windows.
	tickPhase := s.random.IntN(stepsPerTick)
	for index := 0; s.now <= config.Scenario.Duration+config.Scenario.Timeout; index++ {
		s.injectFaults()
		s.commitProposals()
		if s.PauseAt > 0 && s.now >= s.PauseAt && !s.getView().IsPaused() {
			s.pauseScheduler()
		}
		s.advanceRouteChangers()
		s.advanceHandoffs()
		s.offerLoad()
		s.serveQueues()
		s.now += step
		if s.now <= config.Scenario.Duration {
			isPeriodic := index%stepsPerTick == tickPhase
			windows := s.closeWindows(isPeriodic)
			s.WrapRound(s.now, func() { s.runRound(windows, isPeriodic) })
		}
		if s.now%time.Second == 0 {
			s.recordSecond()
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
	}
	return s.finishDocument(), s.control.err
}

func (s *simulation) getGroup(id keyspace.GroupID) *group { return s.groups[id-1] }

func (s *simulation) getClock() scheduler.Clock {
	return scheduler.Clock{Monotonic: s.now, Wall: startTime.Add(s.now)}
}

func (s *simulation) recordSecond() {
	for _, played := range s.streams {
		played.recorder.Flush(played.series)
	}
	seconds := int(s.now / time.Second)
	interval := 1 + int(s.Scenario.Duration/time.Second)*s.GroupCount/maxLoadSampleCount
	if seconds%interval != 0 || s.now > s.Scenario.Duration {
		return
	}
	sample := result.LoadSample{
		AtS: float64(seconds), Routes: s.control.catalog.Routes().Len(), Utilization: map[keyspace.GroupID]float64{},
	}
	for _, member := range s.groups {
		sample.Utilization[member.id] = math.Round(1000*member.offeredWork/float64(interval)/s.GroupCapacity) / 1000
		member.offeredWork = 0
	}
	s.document.GroupLoad = append(s.document.GroupLoad, sample)
}

func (s *simulation) finishDocument() *result.Document {
	document := s.document
	state := s.control.catalog
	document.Simulated = true
	document.Notes = append(document.Notes,
		fmt.Sprintf("Simulated: %d groups of %.0f puts/s each.", s.GroupCount, s.GroupCapacity))
	for _, member := range s.groups {
		member.expireQueues(math.MaxInt64)
	}
	s.expireTransactions(math.MaxInt64)
	for _, played := range s.streams {
		played.recorder.Flush(played.series)
		document.Streams = append(document.Streams, played.series.Summarize())
	}
	for record := range state.DecisionsAfter(s.control.setUpSequence) {
		at := record.TimeMs
		if record.Action == catalog.ActionSkip {
			at = record.FirstTimeMs
		}
		document.AddDecision(documents.NewDecision(state.AddPieces(record)), time.UnixMilli(at).Sub(startTime))
	}
	document.ControlPlane.CatalogChanges = state.Version() - s.control.setUpVersion
	document.ControlPlane.RoutesEnd = state.Routes().Len()
	document.ControlPlane.BytesMoved = state.BytesMoved()
	return document
}

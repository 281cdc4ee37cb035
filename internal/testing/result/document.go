// Package result defines the document that a real or simulated run of a scenario produces, and
// records the latencies that go into it.
//
// An operation belongs to the interval of its scheduled start. A failed operation counts at the
// timeout in percentiles. Latencies have two significant digits and are rounded up.
package result

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// Document is the result of one run.
type Document struct {
	Scenario  string  `json:"scenario"`
	DurationS float64 `json:"duration_s"`
	Simulated bool    `json:"simulated"`
	// StartedAt is zero in a simulation.
	StartedAt time.Time `json:"started_at,omitzero"`
	// Interrupted is set if the run ended before its scenario did. DurationS is then the part that was played.
	Interrupted bool `json:"interrupted,omitempty"`
	// Notes qualifies the figures, for example if the cluster had an artificial capacity limit.
	Notes        []string     `json:"notes,omitempty"`
	Streams      []Stream     `json:"streams"`
	ControlPlane ControlPlane `json:"control_plane"`
	Decisions    []Decision   `json:"decisions"`
	Faults       []Fault      `json:"faults"`
	// StepsS holds the times at which the rate of a stream rises in a step.
	StepsS []float64 `json:"steps_s,omitempty"`
	Growth *Growth   `json:"growth,omitempty"`
	// Stages divides the latency of all streams together. A simulated run has none.
	Stages []StageLatency `json:"stages,omitempty"`
	// GroupLoad holds samples of the groups' load in time order.
	GroupLoad []LoadSample    `json:"group_load"`
	Generator *Generator      `json:"generator,omitempty"`
	Check     *checker.Report `json:"check,omitempty"`
}

// NewDocument returns a document in which every list and map is empty, not null.
func NewDocument(played *scenario.Scenario) *Document {
	var stepsS []float64
	for _, at := range played.ListSteps() {
		stepsS = append(stepsS, RoundSeconds(at))
	}
	return &Document{
		StepsS:   stepsS,
		Scenario: played.Name, DurationS: played.Duration.Seconds(), Streams: []Stream{}, Decisions: []Decision{},
		Faults: []Fault{}, GroupLoad: []LoadSample{}, ControlPlane: ControlPlane{Skips: map[string]uint64{}},
	}
}

// AddDecision appends decision, made at the given time of the run, and counts it if it is a skip.
// Its Count must cover only this run.
func (d *Document) AddDecision(decision documents.Decision, at time.Duration) {
	d.Decisions = append(d.Decisions, NewDecision(decision, at))
	if decision.IsSkip() {
		d.ControlPlane.Skips[decision.Reason] += decision.Count
	}
}

// Counts are numbers of operations.
type Counts struct {
	Scheduled           int64 `json:"scheduled"`
	Succeeded           int64 `json:"succeeded"`
	Failed              int64 `json:"failed"`
	StateChangingWrites int64 `json:"state_changing_writes"`
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Scheduled += other.Scheduled
	c.Succeeded += other.Succeeded
	c.Failed += other.Failed
	c.StateChangingWrites += other.StateChangingWrites
}

// Stream is the result of one stream.
type Stream struct {
	Name string `json:"name"`
	Counts
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
	// FailureCauses counts the failed operations by cause.
	FailureCauses map[string]int64 `json:"failure_causes,omitempty"`
	CleanSeconds  int              `json:"clean_seconds"`
	Episodes      []Episode        `json:"episodes"`
	// Recoveries has one element for each step and each fault of a real run, in time order.
	Recoveries []Recovery `json:"recoveries,omitempty"`
	Seconds    []Second   `json:"seconds"`
	Ticks      Ticks      `json:"ticks"`
}

// Second is the result of the operations scheduled in one second.
type Second struct {
	Second int `json:"second"`
	Counts
	P99Ms float64 `json:"p99_ms"`
}

// MaxCleanP99Ms is the highest 99th percentile of a clean interval.
const MaxCleanP99Ms = 50

// IsClean reports whether nothing failed and the 99th percentile is within [MaxCleanP99Ms].
func (s Second) IsClean() bool { return s.Failed == 0 && s.P99Ms <= MaxCleanP99Ms }

// Ticks holds a stream's results at a finer resolution, one element of each list per interval.
type Ticks struct {
	IntervalMs int64     `json:"interval_ms"`
	Scheduled  []int64   `json:"scheduled"`
	Succeeded  []int64   `json:"succeeded"`
	Failed     []int64   `json:"failed"`
	P99Ms      []float64 `json:"p99_ms"`
}

// Episode lasts from a second that is not clean to the first of three clean seconds in a row.
type Episode struct {
	StartSecond int `json:"start_second"`
	// TimeToReliefS is the episode's length. It is null if the run ended first.
	TimeToReliefS *int `json:"time_to_relief_s"`
	// StartMs is the start of the first tick that is not clean. TimeToReliefMs lasts from then until
	// three clean intervals of one second begin, at any tick. It is null with TimeToReliefS.
	StartMs        int64  `json:"start_ms"`
	TimeToReliefMs *int64 `json:"time_to_relief_ms"`
	// DisturbedMs is the time from the start of the first to the end of the last tick that is not clean.
	DisturbedMs int64 `json:"disturbed_ms"`
	Failed      int64 `json:"failed"`
}

// Growth is the addition of groups during a run.
type Growth struct {
	AtS    float64 `json:"at_s"`
	Groups int     `json:"groups"`
	// BalancedAfterS is the time until no more bytes had to move. It is null if the run ended first.
	BalancedAfterS *float64 `json:"balanced_after_s"`
	// Error is set if the groups were not created.
	Error string `json:"error,omitempty"`
}

// ControlPlane counts what the catalog did during the run, set-up excluded.
type ControlPlane struct {
	// CatalogChanges is the number of catalog versions.
	CatalogChanges uint64            `json:"catalog_changes"`
	RoutesStart    int               `json:"routes_start"`
	RoutesPeak     int               `json:"routes_peak"`
	RoutesEnd      int               `json:"routes_end"`
	BytesMoved     uint64            `json:"bytes_moved"`
	Redirects      uint64            `json:"redirects"`
	Skips          map[string]uint64 `json:"skips"`
}

// Decision is an entry of the decision log with its time in the run.
type Decision struct {
	documents.Decision
	Second int     `json:"second"`
	AtS    float64 `json:"at_s"`
}

// NewDecision returns decision with the time at.
func NewDecision(decision documents.Decision, at time.Duration) Decision {
	return Decision{Decision: decision, Second: int(at / time.Second), AtS: RoundSeconds(at)}
}

// Fault is one occurrence of a fault.
type Fault struct {
	Second    int                  `json:"second"`
	AtS       float64              `json:"at_s"`
	Action    scenario.FaultAction `json:"action"`
	Target    scenario.FaultTarget `json:"target"`
	DurationS float64              `json:"duration_s"`
	Process   string               `json:"process"`
	// Group is 0 for the catalog.
	Group keyspace.GroupID `json:"group"`
	// Error is set if the fault could not be injected or undone.
	Error string `json:"error,omitempty"`
}

// NewFault returns the record of fault, fired at the given time.
func NewFault(fault scenario.Fault, at time.Duration, process string, group keyspace.GroupID) Fault {
	return Fault{
		Second: int(at / time.Second), AtS: RoundSeconds(at), Action: fault.Action, Target: fault.Target,
		DurationS: fault.Duration.Seconds(), Process: process, Group: group,
	}
}

// RoundSeconds returns duration in seconds, with three decimals.
func RoundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

// LoadSample is the load of each group at one time.
type LoadSample struct {
	AtS    float64 `json:"at_s"`
	Routes int     `json:"routes"`
	// Utilization is the offered load divided by the capacity. It lacks the groups that have not reported.
	Utilization map[keyspace.GroupID]float64 `json:"utilization"`
}

// Generator describes how well the load generator kept its schedule.
type Generator struct {
	Clients   int `json:"clients"`
	Threads   int `json:"threads"`
	Processes int `json:"processes"`
	// CoresUsed is the mean over the run.
	CoresUsed float64 `json:"cores_used"`
	// LagP99Ms is a percentile of the time from an operation's scheduled start to its submission.
	LagP99Ms float64 `json:"lag_p99_ms"`
	// LongestWriteGapMs is the longest time between two successful writes of one thread.
	LongestWriteGapMs int64 `json:"longest_write_gap_ms,omitempty"`
	// LimitedSeconds lists the seconds in which the lag was a material part of the latency limit.
	LimitedSeconds []int `json:"limited_seconds"`
	// Limited is true if there is such a second. The figures then understate the cluster.
	Limited bool `json:"limited"`
}

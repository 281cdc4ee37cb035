package scheduler

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Settings are the constants of the policy. None is an absolute load: a utilization is a share of the
// capacity that a group has reported. docs/internals/scheduler.md explains the policy. For each, the
// simulator's TestEverySettingIsNeeded has a scenario that fails without it.
type Settings struct {
	// HighWatermark is the utilization above which load is excess.
	HighWatermark float64
	// MaxExcess is the excess or unserved work that triggers relief, as the time that serving it would take.
	MaxExcess time.Duration
	// TrendLength is the interval that a forecast compares with the one before it.
	TrendLength time.Duration
	// MinTrendFit is the least ratio of a trend's rise to its error. No step reaches 8.
	MinTrendFit float64
	// ReactionHorizon is how early a trend is met. SizingHorizon is how long it is assumed to last.
	ReactionHorizon, SizingHorizon time.Duration

	// TargetUtilization is what relief aims for, if enough groups have spare capacity.
	TargetUtilization float64
	// BacklogMargin multiplies a load that has left a backlog, which the targets must serve too.
	BacklogMargin float64
	// MinUtilization is the least load that is worth a change. A route below it is quiet.
	MinUtilization float64
	// HotKeyShare is the share of its route's load that a hot key certainly has.
	HotKeyShare float64
	// MaxDrift is the share of a span's load that may leave its keys during the evidence for a cut.
	MaxDrift float64

	// RiseContrast is the factor by which a rise exceeds those of the routes and groups that have no part in it.
	RiseContrast float64
	// MoveBytesPerCost is how many bytes may move for each cost unit that their route was offered in the overload.
	MoveBytesPerCost float64
	// Cooldown is the time after a relief in which a route changes only for overload, and the time after a
	// whole move in which it does not move again.
	Cooldown time.Duration
	// Cuts for load may add RouteBurst routes and one per group at once, then RoutesPerSecond.
	RouteBurst, RoutesPerSecond float64
	// No change starts while its target has MaxHandoffs unfinished handoffs, or its source four times as many.
	// An overload that fails operations has higher limits; see [reliefPlanner.findMoveLimit].
	MaxHandoffs int

	// A route merges once it has been quiet for CutRetention, of which this term has observed QuietPeriod.
	CutRetention, QuietPeriod time.Duration
	// MaxRouteBytes is at least [keyspace.LargeRouteBytes] for real groups, which report no middle key below that.
	MaxRouteBytes uint64
}

// DefaultSettings returns the settings that a cluster runs with.
func DefaultSettings() Settings {
	return Settings{
		HighWatermark: 0.8, MaxExcess: 25 * time.Millisecond, TrendLength: 1200 * time.Millisecond, MinTrendFit: 9,
		ReactionHorizon: 2 * time.Second, SizingHorizon: 10 * time.Second,
		TargetUtilization: 0.5, BacklogMargin: 2, MinUtilization: 0.05, HotKeyShare: 0.2, MaxDrift: 0.2,
		RiseContrast: 4, MoveBytesPerCost: 256 << 10, Cooldown: 5 * time.Second,
		RouteBurst: 48, RoutesPerSecond: 1.5, MaxHandoffs: 8,
		CutRetention: 5 * time.Minute, QuietPeriod: 30 * time.Second, MaxRouteBytes: keyspace.LargeRouteBytes,
	}
}

// GetBalanceTolerance returns the difference between two groups' bytes from which a route moves for balance. A
// smaller difference could be the error of the sizes, or be reversed by the move.
func (s *Settings) GetBalanceTolerance(meanBytes float64) float64 {
	return max(3*float64(s.MaxRouteBytes), s.getTolerance()*meanBytes)
}

// getTolerance returns the difference within which two utilizations, or two loads relative to each other,
// count as equal.
func (s *Settings) getTolerance() float64 { return 2 * s.MinUtilization }

package scheduler

import "time"

// Settings are the constants of the policy. None is an absolute load: a utilization is a share of
// the capacity that a group has measured. docs/scheduler.md explains each.
type Settings struct {
	// HighWatermark is the utilization from which a group is a candidate for relief.
	HighWatermark float64
	// TargetUtilization is what relief aims for, if enough groups have room.
	TargetUtilization float64
	// TargetCeiling is the utilization beyond which no target is filled. A group above it is really
	// overloaded: it overrides cooldowns and may use the reserved part of each budget.
	TargetCeiling float64
	// LowWatermark is the utilization below which a group's busy routes may take part in a merge.
	LowWatermark float64
	// QuietUtilization is the utilization below which a route is quiet.
	QuietUtilization float64
	// MinOverload is how long a load must last to cause a change.
	MinOverload time.Duration
	// ReactionHorizon is how early a rising load is met; SizingHorizon is how long it is assumed to rise.
	ReactionHorizon, SizingHorizon time.Duration
	Cooldown, QuietPeriod          time.Duration
	// HotKeyShare is the share of its route's load that a hot key certainly has.
	HotKeyShare   float64
	MaxRouteBytes uint64
	// MaxChangesPerSecond bounds the changes in any one second.
	MaxChangesPerSecond int
	// Cuts for load may add RouteBurst routes and one per group at once, then RoutesPerSecond.
	RouteBurst, RoutesPerSecond float64
	// No change starts while its source or target has this many unfinished handoffs.
	MaxSourceHandoffs, MaxTargetHandoffs int
	Naive                                NaivePolicy
}

// NaivePolicy replaces parts of the policy with simpler ones. Each is off because it gains nothing;
// turn one on in the simulator to measure what the replaced part is worth. See journal/policy.md.
type NaivePolicy struct {
	MidpointCuts     bool // Cut evenly between the route's sampled extremes, not at load quantiles.
	HalveOnce        bool // Use one target per change.
	UnfencedEvidence bool // Keep windows of other terms, late windows and replaced routes' load.
	RawSketchCount   bool // Ignore the sketch's error and the sampling margin.
	NoCaps           bool // Ignore the budgets for changes, routes and handoffs.
	NoHysteresis     bool // Act on one window, without cooldown, and merge whatever fits.
}

// DefaultSettings returns the settings that a cluster runs with.
func DefaultSettings() Settings {
	return Settings{
		HighWatermark: 0.8, TargetUtilization: 0.5, TargetCeiling: 0.9, LowWatermark: 0.3, QuietUtilization: 0.05,
		MinOverload: 520 * time.Millisecond, ReactionHorizon: 2 * time.Second, SizingHorizon: 10 * time.Second,
		Cooldown: 5 * time.Second, QuietPeriod: 30 * time.Second, HotKeyShare: 0.2, MaxRouteBytes: 256 << 20,
		MaxChangesPerSecond: 20, RouteBurst: 48, RoutesPerSecond: 2, MaxSourceHandoffs: 32, MaxTargetHandoffs: 8,
	}
}

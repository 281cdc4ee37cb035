// Package scheduler decides which routes to split, move and merge. It performs no I/O, reads no
// clock and is not safe for concurrent use.
//
// Each group's windows (evidence.go) give one forecast (forecast.go). Relief then has three stages: trigger.go
// decides whether a group needs it, size.go for how much load and from which routes, and relief.go places that
// load, by whole moves or by cuts.go, on the targets that targets.go selects. key_sets.go prices what a change does
// to transactions, division.go decides whether to pay that, and trial.go undoes a change that has lowered the goodput.
//
// The caller's obligations:
//
//  1. Call New for each term in which it leads the catalog, so that a term starts without evidence.
//  2. Send Nonce to the group leaders with the term, and pass each of their windows to Observe.
//  3. Call Plan every RoundInterval, and also at once when Observe says so.
//  4. For each change: confirm the term by a quorum round that starts after Plan, then propose the
//     change with the term. Call Abandon if it is refused. Until the view shows the change, Plan
//     counts it as made and leaves its routes alone, so Plan may run while proposals are pending.
//  5. Record the skips, folding repeats of one (route, reason) into a count. Call AbandonSkips if that fails,
//     and TakeSkips when the term has ended.
package scheduler

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RoundInterval is the longest interval between calls of Plan.
const RoundInterval = 100 * time.Millisecond

// Clock is the current time.
type Clock struct {
	// Monotonic ages evidence.
	Monotonic time.Duration
	// Wall is compared with the times in the catalog. A wrong value only shifts cooldowns and pins.
	Wall time.Time
}

// View is the committed state of the catalog. It must not change during a call of the scheduler.
type View interface {
	// GetGroupVersion returns a number that changes whenever a route of the group is replaced.
	GetGroupVersion(id keyspace.GroupID) uint64
	Table() keyspace.Table
	// FindRoute returns the current route with the given ID, in constant time.
	FindRoute(id keyspace.RouteID) (Route, bool)
	// ListNeighbors returns the routes that adjoin route.
	ListNeighbors(route keyspace.Route) []keyspace.Route
	// Groups returns the active storage groups in ID order.
	Groups() []Group
	// MovingRoutes returns the routes that have an unfinished handoff, in a deterministic order.
	MovingRoutes() []keyspace.Route
	// ListOrigins returns the sources of the superseded handoffs that overlap span. They cannot receive its keys.
	ListOrigins(span keyspace.Span) []keyspace.GroupID
	// ListRetainingGroups returns the groups that keep an old copy of keys of span since a recovery. They cannot either.
	ListRetainingGroups(span keyspace.Span) []keyspace.GroupID
	// CountPinnedRoutes returns each group's routes whose pin outlasts now, outside excluded, which may be nil.
	CountPinnedRoutes(now time.Time, excluded *keyspace.Span) map[keyspace.GroupID]int
	// IsPaused reports whether an operator has paused automatic changes.
	IsPaused() bool
	// StoresBusyTimes reports whether [Plan.BusyRoutes] has an effect.
	StoresBusyTimes() bool
}

// Route is a route with the state that the catalog stores for the policy.
type Route struct {
	keyspace.Route
	// ChangedAt is the time of the change that made this generation. Cooldowns count from it.
	ChangedAt time.Time
	// BusyAt is when the route was last among [Plan.BusyRoutes].
	BusyAt time.Time
	// PinnedUntil forbids merging the route, and moving it for its bytes, before that time.
	PinnedUntil time.Time
	// HasManualStart is true if an operator cut at Start without a pin. The cut keeps the flag through
	// later changes of the route, and no data is moved automatically to remove it.
	HasManualStart bool
	// CanSupersede is true if the route moves, but may change because its target has acquired it. IsUrgent is true
	// if that move is a relief.
	CanSupersede, IsUrgent bool
}

// Group is a storage group's fitness as a target.
type Group struct {
	ID keyspace.GroupID
	// IsDegraded is true if a replica is down, recovering or lagging.
	IsDegraded    bool
	IsShortOfDisk bool
	IsDraining    bool
	RouteCount    int
	// IsAtRouteLimit is true if the catalog may refuse to add a route to the group.
	IsAtRouteLimit bool
}

// Action is the kind of a change.
type Action string

// The actions.
const (
	ActionSplit Action = "split" // One route becomes several pieces, which may move.
	ActionMove  Action = "move"  // One route becomes one piece on another group.
	ActionMerge Action = "merge" // Two adjacent routes of one group become one piece.
)

// Reason is the stable code of a change or a skip. docs/internals/scheduler.md explains each.
type Reason string

// The reasons for changes.
const (
	ReasonOverload    Reason = "overload"
	ReasonRisingLoad  Reason = "rising_load"
	ReasonHotKey      Reason = "hot_key"
	ReasonSize        Reason = "size"
	ReasonByteBalance Reason = "byte_balance"
	ReasonQuiet       Reason = "quiet"
	ReasonDrain       Reason = "drain"
	ReasonColocation  Reason = "colocation"
	ReasonUndo        Reason = "undo"
)

// The reasons for skips.
const (
	SkipIncompleteEvidence  Reason = "incomplete_evidence"
	SkipTermChange          Reason = "term_change"
	SkipPaused              Reason = "paused"
	SkipHandoffInProgress   Reason = "handoff_in_progress"
	SkipCooldown            Reason = "cooldown"
	SkipSingleHotKey        Reason = "single_hot_key"
	SkipMovingHotSpot       Reason = "moving_hot_spot"
	SkipScansSpanCut        Reason = "scans_span_cut"
	SkipNoCutKey            Reason = "no_cut_key"
	SkipNoTarget            Reason = "no_target"
	SkipNoGain              Reason = "no_gain"
	SkipMoveCost            Reason = "move_cost"
	SkipRouteBudget         Reason = "route_budget"
	SkipHandoffLimit        Reason = "handoff_limit"
	SkipRelievedByOthers    Reason = "relieved_by_other_routes"
	SkipDividesTransactions Reason = "divides_transactions"
	SkipUndone              Reason = "undone"
	SkipSilentGroup         Reason = "silent_group"
	SkipColocationDeclined  Reason = "colocation_declined"
	SkipUndoDeclined        Reason = "undo_declined"
)

// Piece is a route that a change creates. It moves if Group differs from the replaced route's.
type Piece struct {
	keyspace.Span
	Group keyspace.GroupID
	// Load is the expected load in cost units per second.
	Load float64
}

// Rationale is what the decision log records about a change or a skip.
type Rationale struct {
	Reason Reason
	// Detail is a sentence for an operator. It contains no key, because the log outlives users' keys.
	Detail string
	// Load is the route's load in cost units per second.
	Load     float64
	Evidence []*pb.EvidenceReference
}

// Change replaces adjacent routes. It applies only if every replaced route still has its generation
// and is not moving.
type Change struct {
	Action Action
	// Replaced and Pieces are in key order and cover the same keys.
	Replaced []keyspace.Route
	Pieces   []Piece
	Rationale
}

// Skip records that a candidate route got no action.
type Skip struct {
	Route keyspace.Route
	// Count is the number of rounds that the record stands for. Repeats of a skip are returned about twice a second.
	Count uint64
	Rationale
}

// Plan is the result of a round. It is one catalog commit. Changes are independent of each other, the most
// urgent first.
type Plan struct {
	Changes []Change
	Skips   []Skip
	// BusyRoutes have load. The catalog stores that, so that the scheduler of a later term does not merge them early.
	BusyRoutes []keyspace.Route
}

// IsEmpty reports whether the plan needs no commit.
func (p Plan) IsEmpty() bool { return len(p.Changes)+len(p.Skips)+len(p.BusyRoutes) == 0 }

// GroupLoad is a group's recent load in cost units per second.
type GroupLoad struct {
	Load, Capacity, Utilization float64
	// Bytes is the size of the routes that the group has reported in this term.
	Bytes uint64
}

// HotKey is a key that certainly carries a large share of its route's load.
type HotKey struct {
	Key []byte
	// Share is a lower bound.
	Share float64
}

// Explanation is the policy's current view of one route.
type Explanation struct {
	Route Route
	// HasEvidence is false if the route's group is silent. The loads are then unknown.
	HasEvidence bool
	Load        float64
	Group       GroupLoad
	Bytes       uint64
	HotKeys     []HotKey
	// The thresholds that apply, as utilizations.
	HighWatermark, TargetUtilization, QuietUtilization float64
	MaxRouteBytes                                      uint64
	// Cooldown is the time until the route may change without real overload.
	Cooldown time.Duration
	// Summary is a sentence that says why the route is or is not a candidate.
	Summary string
}

// Package documents defines the JSON documents of a cluster's state. The catalog returns them to
// administrative calls, and the command line prints them, so their field names are a stable interface.
package documents

import (
	"encoding/hex"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Span is the JSON form of a [keyspace.Span]. An empty EndHex is unbounded.
type Span struct {
	StartHex string `json:"start_hex"`
	EndHex   string `json:"end_hex"`
	// Start and End are escaped by [keyspace.FormatKey].
	Start string `json:"start"`
	End   string `json:"end"`
}

// NewSpan returns the JSON form of span.
func NewSpan(span keyspace.Span) Span {
	return Span{
		StartHex: hex.EncodeToString(span.Start), EndHex: hex.EncodeToString(span.End),
		Start: keyspace.FormatKey(span.Start), End: keyspace.FormatKey(span.End),
	}
}

// Decode reverses [NewSpan].
func (s Span) Decode() keyspace.Span {
	start, _ := hex.DecodeString(s.StartHex) // NewSpan has encoded both.
	end, _ := hex.DecodeString(s.EndHex)
	return keyspace.Span{Start: start, End: end}
}

// Contains reports whether key is in s. Hexadecimal text sorts as its bytes do.
func (s Span) Contains(key []byte) bool {
	keyHex := hex.EncodeToString(key)
	return s.StartHex <= keyHex && (s.EndHex == "" || keyHex < s.EndHex)
}

// Key is the JSON form of a key.
type Key struct {
	KeyHex string `json:"key_hex"`
	// Text is escaped by [keyspace.FormatKey].
	Text string `json:"key"`
}

// NewKey returns the JSON form of key.
func NewKey(key []byte) Key {
	return Key{KeyHex: hex.EncodeToString(key), Text: keyspace.FormatKey(key)}
}

// Route is the JSON form of a [keyspace.Route].
type Route struct {
	ID keyspace.RouteID `json:"id"`
	Span
	Group       keyspace.GroupID    `json:"group"`
	Generation  keyspace.Generation `json:"generation"`
	SourceGroup keyspace.GroupID    `json:"source_group,omitempty"`
}

// NewRoute returns the JSON form of route.
func NewRoute(route keyspace.Route) Route {
	return Route{
		ID: route.ID, Span: NewSpan(route.Span), Group: route.Group, Generation: route.Generation,
		SourceGroup: route.SourceGroup,
	}
}

// Routes is the document of the routes command.
type Routes struct {
	Version uint64  `json:"version"`
	Routes  []Route `json:"routes"`
}

// NewRoutes returns the document of the routes at version.
func NewRoutes(version uint64, routes []keyspace.Route) Routes {
	document := Routes{Version: version, Routes: make([]Route, len(routes))}
	for index, route := range routes {
		document.Routes[index] = NewRoute(route)
	}
	return document
}

// Decisions is the document of the decisions command.
type Decisions struct {
	Decisions []Decision `json:"decisions"`
}

// Decision is the JSON form of a [pb.DecisionRecord], which describes the fields.
type Decision struct {
	Sequence       uint64           `json:"sequence"`
	Time           time.Time        `json:"time"`
	FirstTime      time.Time        `json:"first_time"`
	Term           uint64           `json:"term"`
	Action         string           `json:"action"`
	Reason         string           `json:"reason"`
	RouteID        keyspace.RouteID `json:"route_id"`
	Group          keyspace.GroupID `json:"group"`
	Count          uint64           `json:"count"`
	CatalogVersion uint64           `json:"catalog_version"`
	Load           float64          `json:"load"`
	Span
	PieceCount   uint32     `json:"piece_count,omitempty"`
	TargetGroups []uint32   `json:"target_groups,omitempty"`
	Pieces       []Route    `json:"pieces,omitempty"`
	HotKey       *Key       `json:"hot_key,omitempty"`
	Detail       string     `json:"detail,omitempty"`
	Evidence     []Evidence `json:"evidence"`
}

// IsSkip reports whether d explains why a route did not change.
func (d Decision) IsSkip() bool { return d.Action == "skip" }

// Evidence identifies a load window that a decision used.
type Evidence struct {
	Group           keyspace.GroupID    `json:"group"`
	GroupTerm       uint64              `json:"group_term"`
	SchedulerTerm   uint64              `json:"scheduler_term"`
	RouteGeneration keyspace.Generation `json:"route_generation"`
	WindowSequence  uint64              `json:"window_sequence"`
}

// NewDecision returns the JSON form of record.
func NewDecision(record *pb.DecisionRecord) Decision {
	decision := Decision{
		Sequence: record.Sequence, Time: time.UnixMilli(record.TimeMs).UTC(),
		FirstTime: time.UnixMilli(record.FirstTimeMs).UTC(),
		Term:      record.Term, Action: record.Action, Reason: record.Reason, RouteID: keyspace.RouteID(record.RouteId),
		Group: keyspace.GroupID(record.Group), Count: record.Count, CatalogVersion: record.CatalogVersion, Load: record.Load,
		Span: NewSpan(record.Span.Decode()), PieceCount: record.PieceCount, TargetGroups: record.TargetGroups,
		Detail: record.Detail, Evidence: make([]Evidence, len(record.Evidence)),
	}
	if span := record.Span.Decode(); span.IsSingleKey() {
		decision.HotKey = new(NewKey(span.Start))
	}
	for _, piece := range record.Pieces {
		decision.Pieces = append(decision.Pieces, NewRoute(piece.Decode()))
	}
	for index, window := range record.Evidence {
		decision.Evidence[index] = Evidence{
			Group: keyspace.GroupID(window.Group), GroupTerm: window.GroupTerm, SchedulerTerm: window.SchedulerTerm,
			RouteGeneration: keyspace.Generation(window.RouteGeneration), WindowSequence: window.WindowSequence,
		}
	}
	return decision
}

// ReplicaState is the health of a replica.
type ReplicaState string

// The states of a replica.
const (
	ReplicaVoter      ReplicaState = "voter"
	ReplicaRecovering ReplicaState = "recovering"
	ReplicaLearner    ReplicaState = "learner"
	ReplicaDown       ReplicaState = "down"
)

// The states of a group.
const (
	GroupCreating = "creating"
	GroupActive   = "active"
	GroupDraining = "draining"
)

// Status is the document of the status command.
type Status struct {
	ClusterID       string        `json:"cluster_id"`
	Catalog         CatalogStatus `json:"catalog"`
	Groups          []GroupStatus `json:"groups"`
	Spares          []SpareStatus `json:"spares"`
	RouteCount      int           `json:"route_count"`
	PendingHandoffs int           `json:"pending_handoffs"`
	// BytesMoved is the total that finished handoffs have imported.
	BytesMoved      uint64 `json:"bytes_moved"`
	SchedulerPaused bool   `json:"scheduler_paused"`
	// Balance is nil until every active group has reported its size.
	Balance   *Balance   `json:"balance,omitempty"`
	Transfers []Transfer `json:"transfers,omitempty"`
	// ReplacementDelaySeconds is 0 if automatic replacement is disabled.
	ReplacementDelaySeconds float64 `json:"replacement_delay_seconds"`
	// ClockSkewSeconds is the time that expires keys minus the catalog nodes' median wall time.
	ClockSkewSeconds float64 `json:"clock_skew_seconds"`
	ClusterSettings
	UserList
	// RemovedNodes may not register, and DrainedHosts receive no replica.
	RemovedNodes []string `json:"removed_nodes,omitempty"`
	DrainedHosts []string `json:"drained_hosts,omitempty"`
	// VersionBlockers run and support the next cluster version, but have failed to store it.
	VersionBlockers []string `json:"version_blockers,omitempty"`
	// UnlistedGroups has, by group, the addresses of the replicas that a forced catalog does not list.
	UnlistedGroups map[keyspace.GroupID][]string `json:"unlisted_groups,omitempty"`
	// RecoveryWait is set while the catalog is forced or a recovery is in progress, and says what it needs.
	RecoveryWait string `json:"recovery_wait,omitempty"`
	// RecoveryVersion is the version at which the last recovery has started a new history of the routes.
	RecoveryVersion uint64 `json:"recovery_version,omitempty"`
	// OldCopyGroups retain copies that a recovery has superseded, until an operator discards them.
	OldCopyGroups []keyspace.GroupID `json:"old_copy_groups,omitempty"`
	// StoppedNodes keep the files of a replica that a recovery has left out.
	StoppedNodes []string `json:"stopped_nodes,omitempty"`
}

// Balance compares the sizes of the active groups.
type Balance struct {
	MinBytes uint64 `json:"min_bytes"`
	MaxBytes uint64 `json:"max_bytes"`
	// ToleranceBytes is the difference from which the scheduler moves quiet routes.
	ToleranceBytes uint64 `json:"tolerance_bytes"`
	IsEven         bool   `json:"even"`
}

// CatalogStatus describes the catalog group.
type CatalogStatus struct {
	Leader   string          `json:"leader"`
	Term     uint64          `json:"term"`
	Version  uint64          `json:"version"`
	Replicas []ReplicaStatus `json:"replicas"`
	// PlacementViolation is as in [GroupStatus].
	PlacementViolation string `json:"placement_violation,omitempty"`
}

// GroupStatus describes a storage group.
type GroupStatus struct {
	ID    keyspace.GroupID `json:"id"`
	State string           `json:"state"`
	// Leader is empty unless a leader has reported recently.
	Leader string `json:"leader"`
	// WaitReason says what a group without a leader waits for, and names the command that ends the wait.
	WaitReason string `json:"wait_reason,omitempty"`
	Term       uint64 `json:"term"`
	// Utilization is Load divided by Capacity. Both are in cost units per second, and 0 if unknown.
	Utilization float64         `json:"utilization"`
	Load        float64         `json:"load"`
	Capacity    float64         `json:"capacity"`
	RouteCount  int             `json:"route_count"`
	Replicas    []ReplicaStatus `json:"replicas"`
	// SizeBytes is the size of the group's routes, as far as it has reported them to this catalog leader.
	SizeBytes uint64 `json:"size_bytes"`
	// NeedsRecovery is set while the group is forced, and so serves nothing.
	NeedsRecovery bool `json:"needs_recovery,omitempty"`
	// LacksSettings is set until the group has reported that it applies the current [ClusterSettings].
	LacksSettings bool `json:"lacks_settings,omitempty"`
	// RetainsEvents is set while the retention of a feed covers keys that the group has passed on. A drain waits for that.
	RetainsEvents bool `json:"retains_events,omitempty"`
	// PlacementViolation says which host or zone rule the replicas break, if any.
	PlacementViolation string `json:"placement_violation,omitempty"`
}

// Node describes a process.
type Node struct {
	Name           string `json:"name"`
	Address        string `json:"address"`
	Host           string `json:"host"`
	Zone           string `json:"zone"`
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
	BuildVersion   string `json:"build_version"`
	// CertificateExpiresAt is zero if the node has no credentials or has not reported.
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`
}

// ReplicaStatus describes a member of a group.
type ReplicaStatus struct {
	Node
	ReplicaID  uint64       `json:"replica_id"`
	State      ReplicaState `json:"state"`
	LagEntries uint64       `json:"lag_entries"`
	// ReplacementError says why a replica that should be replaced is not.
	ReplacementError string `json:"replacement_error,omitempty"`
	// Departing is set while the replica is being replaced.
	Departing bool `json:"departing,omitempty"`
}

// SpareStatus describes a node that belongs to no group.
type SpareStatus struct {
	Node
	Catalog bool `json:"catalog"`
	Up      bool `json:"up"`
}

// Handoffs is the document of the handoffs command.
type Handoffs struct {
	Handoffs []Handoff `json:"handoffs"`
}

// Handoff describes a moving route.
type Handoff struct {
	Route
	// Phase is committed, prepared, released, acquired, imported, deleted or cancelled.
	Phase         string    `json:"phase"`
	Cancelling    bool      `json:"cancelling"`
	StartedAt     time.Time `json:"started_at"`
	AgeSeconds    float64   `json:"age_seconds"`
	ImportedBytes uint64    `json:"imported_bytes"`
}

// RouteLoad is a route with its latest evidence.
type RouteLoad struct {
	Route
	// Load is the offered load in cost units per second.
	Load      float64  `json:"load"`
	SizeBytes uint64   `json:"size_bytes"`
	HotKeys   []HotKey `json:"hot_keys"`
}

// HotKey is a key with a lower bound of its share of a route's load, from 0 to 1.
type HotKey struct {
	Key
	Share float64 `json:"share"`
}

// Explanation is the document of the explain command.
type Explanation struct {
	Key
	Route RouteLoad   `json:"route"`
	Group GroupStatus `json:"group"`
	// Verdict says in one sentence why the scheduler acts on the route, or why it does not.
	Verdict string `json:"verdict"`
	// Thresholds holds the limits that apply to the route, by name.
	Thresholds    map[string]float64 `json:"thresholds"`
	CooldownUntil time.Time          `json:"cooldown_until,omitzero"`
	PinnedUntil   time.Time          `json:"pinned_until,omitzero"`
	// Decisions holds the latest decisions about the key, oldest first.
	Decisions []Decision `json:"decisions"`
}

// StopCheck is the document of the safe-to-stop command.
type StopCheck struct {
	Safe bool `json:"safe"`
	// Reasons says which group would lose its quorum, and why.
	Reasons []string `json:"reasons"`
}

// Change is the result of a manual change.
type Change struct {
	// Version is the last catalog version that the change created, or 0 if there was nothing to do.
	Version      uint64 `json:"version"`
	HandoffCount int    `json:"handoff_count"`
}

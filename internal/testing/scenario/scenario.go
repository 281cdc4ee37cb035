// Package scenario reads scenario files and draws their operations.
//
// A [Scenario] that [Load] or [Parse] returns is valid, within the limits below, and immutable.
// Every draw is a function of the scenario's seed and the caller's arguments; the package reads no
// clock, so real runs and simulations share it.
package scenario

import (
	"cmp"
	"slices"
	"time"
)

// Limits of a scenario, after scaling.
const (
	MaxFileSize      = 1 << 20
	MaxDuration      = 24 * time.Hour
	MaxTimeout       = time.Minute
	MaxListLength    = 1000 // Datasets, streams, faults and route changes.
	MaxInstanceCount = 1_000_000
	MaxKeyCount      = 1_000_000_000_000 // Of one dataset, all instances together.
	MaxRate          = 1e9               // Of one stream, all instances together.
	MaxFaultCount    = 100_000           // Occurrences of one fault.
	// MaxStreamSeconds bounds the number of streams times the duration in seconds, and so a result's size.
	MaxStreamSeconds = 1_000_000
)

// Scenario describes a workload.
type Scenario struct {
	Name     string
	Seed     uint64
	Duration time.Duration
	// Timeout is the deadline of each operation, counted from its scheduled start.
	Timeout      time.Duration
	Datasets     []*Dataset
	Streams      []*Stream
	Faults       []Fault
	RouteChanges []RouteChanges
	Feeds        []Feed
	Growth       Growth
}

// Scale holds the adjustments that are applied while a file is read. A zero field changes nothing.
type Scale struct {
	// Rate multiplies every rate.
	Rate float64
	// Count multiplies every count above 1,000, and the hot key indexes into it.
	Count float64
	// Duration replaces the file's duration.
	Duration time.Duration
}

// Stream is one open-loop source of operations.
type Stream struct {
	Name string
	// Index is the position in [Scenario.Streams].
	Index   int
	Dataset *Dataset
	// FirstInstance and LastInstance are inclusive.
	FirstInstance, LastInstance int
	// Weights holds each operation's share, indexed by [Operation]. The shares add up to 1.
	Weights   [OperationCount]float64
	TTL       time.Duration
	ScanLimit int
	// MinBlockSize and MaxBlockSize are the inclusive bounds of the adjacent keys of a transaction.
	MinBlockSize, MaxBlockSize int
	// OrderDataset receives the new key of each [Order]. It is nil if the file names none.
	OrderDataset *Dataset
	// CounterDatasets each have one counter in a [Checkout]: first the stock, then those that it increments.
	CounterDatasets []*Dataset
	Distribution    Distribution
	// IsIdempotent gives each write a new random idempotency key.
	IsIdempotent bool
	// Client is the kind of client that sends the operations.
	Client Client
	// Rate is the rate of all the stream's instances together.
	Rate Rate
}

// Client is a kind of client.
type Client string

// The kinds of clients.
const (
	GoClient    Client = "go"
	RedisClient Client = "redis" // A Redis library with one command at a time on each connection.
)

// Growth creates GroupCount groups from spare nodes at a time. The zero value creates none.
type Growth struct {
	At         time.Duration
	GroupCount int
}

// InstanceCount returns the number of instances that the stream addresses.
func (s *Stream) InstanceCount() int { return s.LastInstance - s.FirstInstance + 1 }

// GetTransactionShare returns the share of the stream's operations that are transactions.
func (s *Stream) GetTransactionShare() float64 {
	return s.Weights[HoldBlock] + s.Weights[Order] + s.Weights[GetBlock] + s.Weights[Checkout]
}

// GetMeanBlockSize returns the expected number of adjacent keys of a transaction.
func (s *Stream) GetMeanBlockSize() float64 { return float64(s.MinBlockSize+s.MaxBlockSize) / 2 }

// GetMeanKeyCount returns the expected number of keys of an operation. A scan counts as one.
func (s *Stream) GetMeanKeyCount() float64 {
	return 1 + s.GetTransactionShare()*(s.GetMeanBlockSize()-1) + s.Weights[Order] +
		s.Weights[Checkout]*float64(len(s.CounterDatasets))
}

// Operation is the type of a stream's operation.
type Operation uint8

// The operations.
const (
	Get       Operation = iota
	Put                 // An unconditional write.
	Delete              // An unconditional delete.
	Hold                // A put if absent, with the stream's TTL.
	CAS                 // A get, then a put if the key is unchanged.
	Increment           // Adds 1.
	Take                // Subtracts 1 unless the counter is 0.
	Scan                // Reads the stream's ScanLimit keys.
	HoldBlock           // One transaction that puts adjacent keys with the stream's TTL, if all are absent.
	Order               // A HoldBlock that also puts a new key of the stream's OrderDataset.
	GetBlock            // One transaction that reads adjacent keys.
	Checkout            // A HoldBlock that also takes 1 from a stock, and increments the stream's other CounterDatasets.

	OperationCount = int(Checkout) + 1
)

var operationNames = []string{
	"get", "put", "delete", "hold", "cas", "increment", "take", "scan", "hold_block", "order", "get_block", "checkout",
}

func (o Operation) String() string { return operationNames[o] }

// IsWrite reports whether the operation can change state.
func (o Operation) IsWrite() bool { return o != Get && o != Scan && o != GetBlock }

// IsTransaction reports whether the operation is a transaction on a block of adjacent keys.
func (o Operation) IsTransaction() bool { return o >= HoldBlock }

// FaultAction is what a fault does.
type FaultAction string

// The fault actions.
const (
	Kill               FaultAction = "kill"      // SIGKILL, then a restart.
	Terminate          FaultAction = "terminate" // SIGTERM, then a restart.
	Wipe               FaultAction = "wipe"      // SIGKILL, then a restart with an empty disk.
	Pause              FaultAction = "pause"     // SIGSTOP, then SIGCONT.
	Isolate            FaultAction = "isolate"   // Cut off from other nodes, not from clients.
	Partition          FaultAction = "partition" // Cut off from some peers, in one direction or both.
	Delay              FaultAction = "delay"     // Each frame to some peers arrives later.
	TransferLeadership FaultAction = "transfer_leadership"
	Replace            FaultAction = "replace" // A spare takes the replica's role, and the node becomes a spare.
)

// IsOperatorCommand reports whether the catalog performs the action. The others signal local processes.
func (a FaultAction) IsOperatorCommand() bool { return a == TransferLeadership || a == Replace }

// ErasesReplica reports whether the action leaves a group with a replica that must copy its data.
func (a FaultAction) ErasesReplica() bool { return a == Wipe || a == Replace }

// FaultTarget selects the process that a fault affects.
type FaultTarget string

// The fault targets.
const (
	CatalogLeader       FaultTarget = "catalog_leader"
	HottestGroupLeader  FaultTarget = "hottest_group_leader"
	RandomGroupLeader   FaultTarget = "random_group_leader"
	RandomNode          FaultTarget = "random_node"
	HandoffSourceLeader FaultTarget = "handoff_source_leader"
	HandoffTargetLeader FaultTarget = "handoff_target_leader"
	Gateway             FaultTarget = "gateway"   // Only for signals.
	AllNodes            FaultTarget = "all_nodes" // Every catalog and storage node at once; only for signals.
)

// NeedsHandoff reports whether a fault on the target waits for the first handoff after its time.
func (t FaultTarget) NeedsHandoff() bool { return t == HandoffSourceLeader || t == HandoffTargetLeader }

// Period is a first time with optional repetitions.
type Period struct {
	At time.Duration
	// Every is 0 for a single occurrence.
	Every time.Duration
	// Until is the inclusive bound of the repetitions. It is below the scenario's duration.
	Until time.Duration
}

// ListTimes returns the times of the occurrences, in order.
func (p Period) ListTimes() []time.Duration {
	var times []time.Duration
	for at := p.At; at <= p.Until; at += p.Every {
		times = append(times, at)
		if p.Every == 0 {
			break
		}
	}
	return times
}

// Fault is one entry of the faults section.
type Fault struct {
	Period
	Action FaultAction
	Target FaultTarget
	// Duration is the time until the fault is undone. With 0, it is undone at once.
	Duration time.Duration
	// A partition has Peers and Direction, and a delay has Peers and Delay.
	Peers     Peers
	Direction Direction
	Delay     time.Duration
}

// ScheduleFaults returns every occurrence of every fault in time order, each with its own At and
// without repetition.
func (s *Scenario) ScheduleFaults() []Fault {
	var schedule []Fault
	for _, fault := range s.Faults {
		for _, at := range fault.ListTimes() {
			fault.Period = Period{At: at, Until: at}
			schedule = append(schedule, fault)
		}
	}
	slices.SortStableFunc(schedule, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return schedule
}

// ListSteps returns the times at which the rate of a stream rises in a step, in order.
func (s *Scenario) ListSteps() (times []time.Duration) {
	for _, stream := range s.Streams {
		for index, point := range stream.Rate[1:] {
			previous := stream.Rate[index]
			if point.Time == previous.Time && point.Value > previous.Value && point.Time < s.Duration {
				times = append(times, point.Time)
			}
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// RouteAction is a manual change of the routes.
type RouteAction string

// The route actions.
const (
	Split RouteAction = "split"
	Move  RouteAction = "move"
	Merge RouteAction = "merge"
)

// RouteChanges requests, at each time of the period, one of Actions at a random key of Dataset.
type RouteChanges struct {
	Period
	Dataset *Dataset
	Actions []RouteAction
}

// Package handoff moves spans between groups: the target's leader drives each handoff, and the
// source answers its calls.
//
// Ownership moves first and data follows, so the pause of a span does not depend on its size. All
// progress is in the two groups' logs (package ownership): any new leader resumes from there, and
// a prepared handoff finishes without the catalog. Nothing in this package is needed for safety.
package handoff

import (
	"log/slog"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// Replica is the local replica of a storage group. Its methods must be safe for concurrent use.
type Replica interface {
	// Ownership returns the applied state.
	Ownership() *ownership.State
	// GetLeader reports whether this replica leads its group, or else the leader's address if known.
	GetLeader() (isLeader bool, address string)
	// IsForced is [ownership.State.IsForced] in the replica's term.
	IsForced() bool
	// IsOverloaded reports whether storage is behind with its writes. Sweeps then pause.
	IsOverloaded() bool
	// GetWritableBytes returns the free disk space beyond the reserves. Sweeps pause while it is negative.
	GetWritableBytes() int64
	// IsDiskExhausted reports whether only the reserve of the log is left. All imports then pause.
	IsDiskExhausted() bool
	// GetMaxDataBytes returns an upper bound of the size of all spans.
	GetMaxDataBytes() uint64
	// EstimateSize returns the approximate size of span, in which an overwritten key may count repeatedly. It runs on
	// a worker pool and may block on the disk.
	EstimateSize(span keyspace.Span) (uint64, error)
	CountOperations() OperationCounts
	// GetNetworkDelay returns the round trip from this leader to a quorum without queueing, or 0 on a fast network.
	GetNetworkDelay() time.Duration
	// Propose appends command to the log, ahead of queued client operations or, for an import, with
	// the next ones. It calls done exactly once, on any executor: with an error, or after Ownership
	// reflects command. releaseRecord is set if the command's effect was [ownership.ActionRelease].
	Propose(command *pb.OwnershipCommand, done func(releaseRecord []byte, err error))
	// Export reads about maxBytes from the start of interval, a part of the span that the replica has
	// released at generation. It runs on a worker pool and may block on the disk.
	Export(generation keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int) (Chunk, error)
	// ExportOverOrigin is like Export for an interval that the replica had not imported when it released it. origin
	// is the same export from the span's origin.
	ExportOverOrigin(
		generation keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int, origin Chunk,
	) (Chunk, error)
	// ExportResults is like Export for the results of the operations on span. The chunk's cursor is set
	// unless they are the last ones.
	ExportResults(generation keyspace.Generation, span keyspace.Span, cursor []byte, maxBytes int) (Chunk, error)
	// OmitsTransactions reports whether Acquire must follow the import of all results of ExportTransactions.
	OmitsTransactions(releaseRecord []byte) bool
	// ExportTransactions is like ExportResults for the intents and commit records of span.
	ExportTransactions(generation keyspace.Generation, span keyspace.Span, cursor []byte, maxBytes int) (Chunk, error)
	// Now returns the group's time in Unix milliseconds, which is not below its log time.
	Now() int64
	// GetClusterTime is Now, unless the cluster time has stepped back behind the log time.
	GetClusterTime() int64
	// ListMissingKeys returns the keys of the records that the encoded operations depend on and that
	// the replica may lack, or nothing.
	ListMissingKeys(operations ...[]byte) (encodedKeys []byte)
	// CountDataKeys returns how many keys in a result of ListMissingKeys are not those of idempotency records.
	CountDataKeys(encodedKeys []byte) int
	// Fetch is like Export for a result of ListMissingKeys.
	Fetch(generation keyspace.Generation, span keyspace.Span, encodedKeys []byte, maxBytes int) (FetchResult, error)
	// MergeFetches combines the data of a result of Fetch with that of the fetch of its OriginKeys.
	MergeFetches(data, originData []byte, isOriginTruncated bool) ([]byte, error)
}

// FetchResult is the result of [Replica.Fetch].
type FetchResult struct {
	// Data is that of a sparse import. It is empty if there is nothing to import.
	Data []byte
	// OriginKeys is the encoded keys whose state may be at the origin of the span.
	OriginKeys []byte
	// IsTruncated is set if maxBytes has excluded some keys from both.
	IsTruncated bool
}

// OperationCounts counts a replica's client operations since its start.
type OperationCounts struct {
	Admitted, Shed uint64
	// Importing is the admitted operations on spans in phase [ownership.Importing].
	Importing uint64
	// ImportingRoute is the route of the latest of those. It serves as a sample of their routes.
	ImportingRoute keyspace.RouteID
	// DiskReads is the reads of the disk that the operations have needed.
	DiskReads uint64
	// Utilization is their recent load, relative to the group's capacity.
	Utilization float64
}

// Chunk is the result of [Replica.Export].
type Chunk struct {
	// Covered is a non-empty prefix of the interval, unless Cursor is set.
	Covered keyspace.Span
	// Cursor is set if Data holds only a part of what belongs to the interval's first key.
	Cursor []byte
	Data   []byte
}

// Config is the environment of a [Service].
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	// Server receives the source's methods.
	Server  *rpc.Server
	Replica Replica
	Logger  *slog.Logger
	// Tables is nil if all imports go through the log.
	Tables *TableConfig
	// RequestReport is called, on the service's executor, when the catalog should get a report
	// without waiting for the next window.
	RequestReport func()
}

package client

import (
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Every error of an operation matches exactly one of these outcomes.
var (
	// ErrNotApplied reports that the operation changed nothing and never will.
	ErrNotApplied = dispatch.ErrNotApplied
	// ErrUnknownOutcome reports that a write may have applied, or may still apply, at most once.
	ErrUnknownOutcome = dispatch.ErrUnknownOutcome
)

// These causes are answers of the cluster. Their outcome is [ErrNotApplied].
var (
	// ErrNotFound reports that the key of Get, Expire or Persist is absent.
	ErrNotFound = errors.New("key not found")
	// ErrConditionFailed reports that a condition did not hold. The [Result] has the current record.
	ErrConditionFailed = errors.New("condition failed")
	// ErrOutOfBounds reports that an increment would cross a bound.
	ErrOutOfBounds = errors.New("the increment would cross a bound")
	// ErrOverflow reports that an increment would overflow int64.
	ErrOverflow = errors.New("the increment would overflow int64")
	// ErrNotInteger reports that the value of an increment's key is not a decimal int64.
	ErrNotInteger = errors.New("the value is not a decimal int64")
	// ErrIdempotencyMismatch reports that the idempotency key was used for a write with other arguments.
	ErrIdempotencyMismatch = errors.New("the idempotency key was used with other arguments")
	// ErrResultTooLarge reports that the values that a transaction would return exceed their limit.
	ErrResultTooLarge = errors.New("the transaction returns over 4 MiB of values, or 1 MiB with an idempotency key")
	// ErrInvalidArgument reports an exceeded limit or an option that does not suit the operation.
	ErrInvalidArgument = wire.ErrInvalidOperation
)

// ErrRetentionExceeded reports that the time given to [WithFirstAttempt] is so long ago that the cluster
// may have forgotten that attempt. This call changed nothing, but the outcome is [ErrUnknownOutcome],
// because an earlier one may have applied.
var ErrRetentionExceeded = errors.New("the first attempt is older than the retention of idempotency keys")

// These causes come with either outcome, as does context.Canceled. If the context's deadline has
// passed, the error also matches context.DeadlineExceeded.
var (
	// ErrTimeout reports that no result arrived before the deadline.
	ErrTimeout = dispatch.ErrTimeout
	// ErrOverloaded reports that the key's group shed load until the deadline was near, or that
	// Config.MaxPendingBytes was reached.
	ErrOverloaded = dispatch.ErrOverloaded
	// ErrConflict accompanies ErrTimeout if a transaction's last attempt was aborted, by a lock or a slow group.
	ErrConflict = coordinator.ErrConflict
	// ErrDiskFull reports that the key's group refuses writes until it has disk space.
	ErrDiskFull = dispatch.ErrDiskFull
	// ErrPermissionDenied reports an insufficient or rejected credential, or another cluster.
	ErrPermissionDenied = dispatch.ErrPermissionDenied
	// ErrDisconnected accompanies ErrTimeout if Config.Gateway was unreachable.
	ErrDisconnected = relay.ErrDisconnected
	// ErrResultExpired reports that a retried write's group no longer has its result. A group keeps
	// results for at most five minutes, and at most 4 MiB of them.
	ErrResultExpired = dispatch.ErrResultExpired
	// ErrClosed reports a call of [Client.Close].
	ErrClosed = dispatch.ErrClosed
)

// OperationError names the operation that made a transaction fail. It matches [ErrNotApplied], and one of
// [ErrConditionFailed], [ErrOutOfBounds], [ErrOverflow] and [ErrNotInteger].
type OperationError struct {
	// Index is the operation's index in the transaction, and Key its key.
	Index int
	Key   string
	// Result describes the key's current record, as after the failure of a single operation. If an earlier operation
	// of the transaction has written the key, it is that uncommitted record, whose Revision the key will never have.
	Result Result
	err    error
}

func (e *OperationError) Error() string {
	return fmt.Sprintf("%v (operation %d, key %.200q)", e.err, e.Index, e.Key)
}

// Unwrap returns the error that the operation would have had alone.
func (e *OperationError) Unwrap() error { return e.err }

// failureCauses has the cause of each final status that is a failure.
var failureCauses = [wire.StatusCount]error{
	wire.StatusConditionFailed:     ErrConditionFailed,
	wire.StatusOutOfBounds:         ErrOutOfBounds,
	wire.StatusOverflow:            ErrOverflow,
	wire.StatusNotInteger:          ErrNotInteger,
	wire.StatusIdempotencyMismatch: ErrIdempotencyMismatch,
	wire.StatusRetentionExceeded:   ErrRetentionExceeded,
	wire.StatusValueTooLarge:       ErrResultTooLarge,
	wire.StatusFenced:              wire.ErrFenced,
}

// convertStatus returns the error that a final status stands for, or nil.
func convertStatus(status wire.Status) error {
	if failureCauses[status] == nil {
		return nil
	}
	return &dispatch.Error{Cause: failureCauses[status], Unknown: status == wire.StatusRetentionExceeded}
}

package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RestoreBounds is what each group must know of a restore.
type RestoreBounds struct {
	// Revision is below every revision that the cluster issues afterwards.
	Revision uint64
	// Retention, unless it is 0, is the only one that the idempotency records of all earlier writes had.
	Retention time.Duration
	// ForgottenAttemptTimeMs, unless it is 0, is the latest first attempt whose record the source may have forgotten.
	ForgottenAttemptTimeMs int64
	// Epoch fences the earlier runs.
	Epoch uint64
	// IsExclusive refuses all writes but those of the restore, until a later Epoch.
	IsExclusive bool
}

// SetRestoreBounds sends bounds to every group. One that is added later inherits them with its first handoff.
func (c *Client) SetRestoreBounds(ctx context.Context, bounds RestoreBounds) error {
	hasBounds := map[keyspace.GroupID]bool{}
	// A group that is added meanwhile may receive keys from one that lacks the bounds.
	for previousCount := -1; len(hasBounds) > previousCount; {
		previousCount = len(hasBounds)
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, group := range status.Groups {
			if hasBounds[group.ID] {
				continue
			}
			request := &pb.RaiseRevisionRequest{
				Group: uint32(group.ID), Revision: bounds.Revision, RestoreEpoch: bounds.Epoch,
				MaxIdempotencyRetentionMs: bounds.Retention.Milliseconds(), IsExclusive: bounds.IsExclusive,
				ForgottenAttemptTimeMs: bounds.ForgottenAttemptTimeMs,
			}
			if _, err := rpc.Invoke(ctx, rpc.NewGroup(c.calls, group.ListAddresses(), attemptTimeout), api.RaiseRevision,
				request, c.config.CallTimeout); err != nil {
				return fmt.Errorf("raise the revisions of group %d: %w", group.ID, err)
			}
			hasBounds[group.ID] = true
		}
	}
	return nil
}

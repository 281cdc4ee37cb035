package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ClockChange is the document of the clock commands. Its times precede the change.
type ClockChange struct {
	// ClusterTime expires keys. WallTime is the median of the catalog nodes' wall clocks.
	ClusterTime time.Time `json:"cluster_time"`
	WallTime    time.Time `json:"wall_time"`
	// AwaitsAcceptance is true if the cluster serves nothing until the wall time is accepted. ClusterTime is then the
	// time of the catalog's last entry.
	AwaitsAcceptance bool `json:"awaits_acceptance"`
	// Applied is false for a dry run.
	Applied bool `json:"applied"`
}

// ClockOptions configures [Client.AcceptClock].
type ClockOptions struct {
	// DryRun only reports the times.
	DryRun bool
	// AllowLaggingGroups permits a step back although some groups have not reached the cluster time.
	AllowLaggingGroups bool
}

// AcceptClock sets the cluster time to the catalog nodes' median wall time.
func (c *Client) AcceptClock(ctx context.Context, options ClockOptions) (ClockChange, error) {
	request := &pb.AcceptClockRequest{DryRun: options.DryRun, AllowLaggingGroups: options.AllowLaggingGroups}
	response, err := callCatalog(ctx, c, api.AcceptClock, request)
	if err != nil {
		return ClockChange{}, err
	}
	// The storage nodes delay a step back, and until they have stored it, a restart of all processes would undo it. The
	// response shows no step if an earlier attempt of this call has taken it.
	if !options.DryRun && !response.AwaitsAcceptance {
		select {
		case <-ctx.Done():
			return ClockChange{}, fmt.Errorf("waiting for the nodes to store the accepted time: %w", ctx.Err())
		case <-time.After(max(timing.AnchorUpdateDelay, timing.StepBackDelay+timing.HeartbeatInterval)):
		}
	}
	return ClockChange{
		ClusterTime:      time.UnixMilli(response.ClusterTimeMs).UTC(),
		WallTime:         time.UnixMilli(response.WallTimeMs).UTC(),
		AwaitsAcceptance: response.AwaitsAcceptance,
		Applied:          !options.DryRun,
	}, nil
}

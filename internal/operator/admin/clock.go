package admin

import (
	"context"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ClockChange is the document of the clock commands. Its times precede the change.
type ClockChange struct {
	// ClusterTime expires keys. WallTime is the median of the catalog nodes' wall clocks.
	ClusterTime time.Time `json:"cluster_time"`
	WallTime    time.Time `json:"wall_time"`
	// Applied is false for a dry run.
	Applied bool `json:"applied"`
}

// AcceptClock sets the cluster time to the catalog nodes' median wall time. Unless apply is set, it
// only reports both.
func (c *Client) AcceptClock(ctx context.Context, apply bool) (ClockChange, error) {
	response, err := callCatalog(ctx, c, api.AcceptClock, &pb.AcceptClockRequest{DryRun: !apply})
	if err != nil {
		return ClockChange{}, err
	}
	return ClockChange{
		ClusterTime: time.UnixMilli(response.ClusterTimeMs).UTC(),
		WallTime:    time.UnixMilli(response.WallTimeMs).UTC(),
		Applied:     apply,
	}, nil
}

package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxClockSkew is the difference between the cluster time and the wall time from which status warns.
const maxClockSkew = 10 * time.Second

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

func (s Status) listClockWarnings() []string {
	skew := time.Duration(s.ClockSkewSeconds * float64(time.Second))
	if skew.Abs() <= maxClockSkew {
		return nil
	}
	return []string{fmt.Sprintf("the time that expires keys differs from the catalog's wall clocks by %s; "+
		"correct those clocks, or run \"hollowbrook clock accept\" if they are right", skew.Round(time.Second))}
}

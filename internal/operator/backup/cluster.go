package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
)

const (
	// OperationTimeout is the timeout that [Cluster.Data] should have: it outlasts any failover.
	OperationTimeout  = 30 * time.Second
	limiterBurstBytes = 1 << 20
)

// Cluster is the cluster that a command copies from or to.
type Cluster struct {
	Data  *client.Client
	Admin *admin.Client
	// Limiter paces the bytes of keys and values. See [NewLimiter].
	Limiter *rate.Limiter
	// Progress receives at most one line a second.
	Progress func(line string)

	progressPacing rate.Sometimes
}

// NewLimiter returns a limiter of mibPerSecond, or no limit for 0.
func NewLimiter(mibPerSecond float64) *rate.Limiter {
	if mibPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(mibPerSecond*(1<<20)), limiterBurstBytes)
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	c.progressPacing.Do(func() {
		c.progressPacing.Interval = time.Second
		c.Progress(fmt.Sprintf(format, arguments...))
	})
}

func (c *Cluster) waitForLimiter(ctx context.Context, byteCount int) error {
	if c.Limiter.Limit() == rate.Inf {
		return nil
	}
	for ; byteCount > 0; byteCount -= c.Limiter.Burst() {
		if err := c.Limiter.WaitN(ctx, min(byteCount, c.Limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) isEmpty(ctx context.Context, span keyspace.Span) (bool, error) {
	for _, err := range c.Data.Scan(ctx, string(span.Start), string(span.End)) {
		return false, err
	}
	return true, nil
}

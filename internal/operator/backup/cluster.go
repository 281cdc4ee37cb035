package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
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

	progressPacing, refusalPacing rate.Sometimes
	limiterInitialization         sync.Once
	limiterLock                   *semaphore.Weighted
	// In tests, partBytes replaces the sizes of parts, batches and runs, and smallBackupBytes [maxSmallBackupBytes].
	partBytes, smallBackupBytes int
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

// reportRefusal says once that a node does not use the location of a backup.
func (c *Cluster) reportRefusal(reason string) {
	c.refusalPacing.Do(func() { c.Progress("Data passes through this command; " + reason) })
}

func (c *Cluster) waitForLimiter(ctx context.Context, byteCount int) error {
	if c.Limiter.Limit() == rate.Inf {
		return nil
	}
	// Batches that waited concurrently would share the rate, and end their waits together in one burst.
	c.limiterInitialization.Do(func() { c.limiterLock = semaphore.NewWeighted(1) })
	if err := c.limiterLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.limiterLock.Release(1)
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

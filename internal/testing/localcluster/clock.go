package localcluster

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
)

// clockCheckInterval gives a storage node that starts late the time to confirm the catalog's clock.
const clockCheckInterval = 2 * time.Second

// watchClock accepts the wall clock if the catalog waits for that and accepts is true, and otherwise passes that wait
// to fail. It runs until stop is called.
func (c *Cluster) watchClock(ctx context.Context, client *admin.Client, accepts bool, fail func(error)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if err := c.resolveClockWait(ctx, client, accepts); err != nil && ctx.Err() == nil {
			fail(err)
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

func (c *Cluster) resolveClockWait(ctx context.Context, client *admin.Client, accepts bool) error {
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(clockCheckInterval):
	}
	// The caller's own calls report a catalog that does not answer.
	times, _ := client.AcceptClock(ctx, admin.ClockOptions{DryRun: true})
	switch {
	case !times.AwaitsAcceptance:
		return nil
	case accepts:
		_, err := client.AcceptClock(ctx, admin.ClockOptions{})
		return err
	}
	return fmt.Errorf("the cluster last ran at %s, and after a reboot waits for a confirmation that it is now %s; "+
		"if it is, run \"hollowbrook clock accept --dir %s\", which expires the keys that are due",
		times.ClusterTime.Format(time.RFC3339), times.WallTime.Format(time.RFC3339), c.directory)
}

//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

const (
	// routeMiB is the mean size of the routes that the scheduler has split by size.
	routeMiB = 192
	// concurrentMoveCount is that of a drain, for one target.
	concurrentMoveCount = 2
	// outageDuration is how long a fault keeps its node down or paused.
	outageDuration = 2 * time.Second
)

// cutRoutes divides the records into routes of about routeMiB, and returns their first keys.
func (b *benchmark) cutRoutes() (starts [][]byte, err error) {
	count := b.settings.dataMiB/routeMiB + 1
	var cuts []admin.Cut
	for index := range count {
		starts = append(starts, []byte(b.generator.dataset.getKey(index*b.generator.recordCount/count)))
		cuts = append(cuts, admin.Cut{Key: starts[index]})
	}
	_, err = b.cluster.admin.Split(b.ctx, cuts)
	return starts, err
}

// moveRoutes moves the route of each of starts to the group that selectGroup returns for its index.
func (b *benchmark) moveRoutes(starts [][]byte, selectGroup func(index int) keyspace.GroupID) error {
	var moves errgroup.Group
	moves.SetLimit(concurrentMoveCount)
	for index, start := range starts {
		moves.Go(func() error {
			_, err := b.cluster.admin.Split(b.ctx, []admin.Cut{{Key: start, Group: selectGroup(index)}})
			return err
		})
	}
	return moves.Wait()
}

// newMovePhase returns a phase that moves all records between the first two groups.
func newMovePhase(hasLoad bool) func(*benchmark) error {
	return func(b *benchmark) error {
		starts, err := b.cutRoutes()
		if err != nil {
			return err
		}
		routes, _, err := b.cluster.admin.ListRoutes(b.ctx, 0)
		if err != nil {
			return err
		}
		target := 1 + routes[len(routes)-1].Group%2
		return b.measureMoves(hasLoad, 1, func() error {
			return b.moveRoutes(starts, func(int) keyspace.GroupID { return target })
		})
	}
}

// measureDoubling spreads the records over the groups, adds as many again, and waits until the scheduler has balanced
// their bytes.
func (b *benchmark) measureDoubling() error {
	c := b.cluster
	groupCount := b.settings.groupCount
	starts, err := b.cutRoutes()
	if err == nil {
		err = b.moveRoutes(starts, func(index int) keyspace.GroupID { return keyspace.GroupID(1 + index%groupCount) })
	}
	if err := cmp.Or(err, c.admin.SetSchedulerPaused(b.ctx, false)); err != nil {
		return err
	}
	return b.measureMoves(true, groupCount, func() error {
		if _, err := c.admin.AddGroups(b.ctx, groupCount); err != nil {
			return err
		}
		for ; b.ctx.Err() == nil; time.Sleep(pollInterval) {
			status, err := c.admin.GetStatus(b.ctx)
			if err == nil && status.Balance != nil && status.Balance.IsEven && status.PendingHandoffs == 0 {
				b.addSummary("the groups store %d to %d MiB", status.Balance.MinBytes>>20, status.Balance.MaxBytes>>20)
				return nil
			}
		}
		return b.ctx.Err()
	})
}

// measureHalving drains the later half of the groups at once.
func (b *benchmark) measureHalving() error {
	status, err := b.cluster.admin.GetStatus(b.ctx)
	if err != nil {
		return err
	}
	keptCount := len(status.Groups) / 2
	return b.measureMoves(true, keptCount, func() error {
		var drains errgroup.Group
		for _, group := range status.Groups[keptCount:] {
			drains.Go(func() error { return b.cluster.admin.DrainGroup(b.ctx, group.ID) })
		}
		return drains.Wait()
	})
}

// measureMoves runs task, whose moves have targetCount targets, beside the normal load if hasLoad, and the faults
// of -fault-interval. Its rate counts from the first handoff to the last.
func (b *benchmark) measureMoves(hasLoad bool, targetCount int, task func() error) error {
	c := b.cluster
	before, err := c.admin.GetStatus(b.ctx)
	if err != nil {
		return err
	}
	usages := measureProcesses(c.allNodes)
	var movingTime time.Duration
	run := func() error {
		ctx, cancel := context.WithCancel(b.ctx)
		var observers errgroup.Group
		observers.Go(func() error { return b.injectFaults(ctx) })
		observers.Go(func() error { movingTime = b.measureMovingTime(ctx); return nil })
		err := task()
		cancel()
		return errors.Join(err, observers.Wait())
	}
	if hasLoad {
		err = b.measureBeside(run)
	} else {
		err = run()
	}
	after, statusErr := c.admin.GetStatus(b.ctx)
	if err := cmp.Or(err, statusErr); err != nil {
		return err
	}
	movedMB := float64(after.BytesMoved-before.BytesMoved) / 1e6
	var cpuTimes []string
	for index, end := range measureProcesses(c.allNodes) {
		cpuTimes = append(cpuTimes, fmt.Sprintf("%.1f", max(end.cpuSeconds-usages[index].cpuSeconds, 0)))
	}
	b.addSummary("moved %.0f MB in %.1f s, %.0f MB/s a target; CPU seconds by node: %s", movedMB, movingTime.Seconds(),
		movedMB/movingTime.Seconds()/float64(targetCount), strings.Join(cpuTimes, " "))
	return nil
}

// measureMovingTime returns the time from the first pending handoff until ctx ends.
func (b *benchmark) measureMovingTime(ctx context.Context) time.Duration {
	startTime := time.Now()
	for status := (documents.Status{}); ctx.Err() == nil && status.PendingHandoffs == 0; {
		startTime = time.Now()
		time.Sleep(pollInterval)
		status, _ = b.cluster.admin.GetStatus(ctx)
	}
	<-ctx.Done()
	return time.Since(startTime)
}

// injectFaults kills or pauses one random storage node at a time, until ctx ends.
func (b *benchmark) injectFaults(ctx context.Context) (err error) {
	c := b.cluster
	random := rand.New(rand.NewPCG(b.settings.seed, 1))
	faults := []struct {
		name       string
		begin, end func(node string) error
	}{{"kill", c.Kill, c.Restart}, {"pause", c.Pause, c.Resume}}
	for b.settings.faultInterval > 0 && err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(b.settings.faultInterval):
		}
		name := c.allNodes[random.IntN(len(c.allNodes))].Name
		fault := faults[random.IntN(len(faults))]
		fmt.Printf("%s: %s %s\n", b.phaseName, fault.name, name)
		err = fault.begin(name)
		time.Sleep(outageDuration)
		err = errors.Join(err, fault.end(name))
	}
	return err
}

// verifyRecords reads every record.
func (b *benchmark) verifyRecords() error {
	g := b.newBulkGenerator()
	number := -1
	m, err := b.measureLoad(load{count: g.recordCount, window: bulkWindow, start: func() func() error {
		number++
		return g.startGetOf(g.dataset.acquireRecord(number, false))
	}})
	return cmp.Or(err, m.firstError)
}

//go:build linux

package main

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

// settleTime lets the catalog hear the leader after a start or a transfer, so that its status is current.
const settleTime = 3 * time.Second

// verifiedRecordCount is the random records that are read from a rebuilt replica.
const verifiedRecordCount = 200_000

func (b *benchmark) measureIdleRebuild() error { return b.measureRebuildBeside(0) }

// measureRebuild plays the normal load.
func (b *benchmark) measureRebuild() error { return b.measureRebuildBeside(b.settings.normalRate) }

// measureBusyRebuild plays the normal operations at half of the rate of their closed loop.
func (b *benchmark) measureBusyRebuild() error {
	rate, err := b.measureHalfCapacity()
	if err != nil {
		return err
	}
	return b.measureRebuildBeside(rate)
}

func (b *benchmark) measureHalfCapacity() (rate float64, err error) {
	m, err := b.measureLoad(load{start: b.generator.startNormalOperation, window: b.settings.window})
	successCount := m.total.latencies.TotalCount() - m.total.failureCount
	return float64(successCount) / b.settings.duration.Seconds() / 2, err
}

// measureRebuildBeside erases a follower, and plays the normal operations at rate until it is a voter again. That
// includes its start, the copy and the log since. It then makes the follower the leader, and checks its answers.
func (b *benchmark) measureRebuildBeside(rate float64) error {
	c := b.cluster
	group, err := c.getGroupStatus(b.ctx)
	if err != nil {
		return err
	}
	follower := c.nodes[slices.IndexFunc(c.nodes, func(node *localcluster.Process) bool {
		return node.Name != group.Leader
	})].Name
	b.waitForVoter(follower, true)
	time.Sleep(settleTime)
	if err := c.Wipe(follower); err != nil {
		return err
	}
	b.waitForVoter(follower, false)
	var isDone atomic.Bool
	var player errgroup.Group
	if rate > 0 {
		player.Go(func() error {
			_, err := b.measureLoad(load{start: b.generator.startNormalOperation, rate: rate, isDone: &isDone})
			return err
		})
	}
	startTime := time.Now()
	startUsages := c.measureNodes()
	err = c.Restart(follower)
	if err == nil {
		b.waitForVoter(follower, true)
	}
	seconds := time.Since(startTime).Seconds()
	isDone.Store(true)
	if err := errors.Join(err, player.Wait(), b.ctx.Err()); err != nil {
		return err
	}
	var cpuSeconds []float64
	for index, usage := range c.measureNodes() {
		cpuSeconds = append(cpuSeconds, usage.cpuSeconds-startUsages[index].cpuSeconds)
	}
	b.addSummary("took %.1f s, %.0f MB/s of live data; tables of %d MiB; CPU seconds %.1f",
		seconds, float64(b.settings.dataMiB<<20)/1e6/seconds, c.MeasureUsage().StoreMiB, cpuSeconds)
	return b.verifyReplica(follower)
}

func (b *benchmark) waitForVoter(name string, isExpectedVoter bool) {
	for b.ctx.Err() == nil && b.cluster.isVoter(b.ctx, name) != isExpectedVoter {
		time.Sleep(pollInterval)
	}
}

func (b *benchmark) verifyReplica(name string) error {
	if _, err := b.cluster.admin.TransferLeadership(b.ctx, 1, name); err != nil {
		return err
	}
	summaries := b.summaries
	g := b.newBulkGenerator()
	m, err := b.measureLoad(load{start: g.startGet, count: verifiedRecordCount, window: b.settings.window})
	b.summaries = summaries
	return cmp.Or(err, m.firstError)
}

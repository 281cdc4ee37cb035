//go:build !race

package faulttest

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	openLoopKeyCount = 200
	openLoopTimeout  = time.Second
)

// openLoop offers increments and gets at a rate that does not depend on their outcomes. It keeps no history, which
// would be too long to check, and verifies the counters' totals instead.
type openLoop struct {
	cluster *cluster
	clients []*client
	// rate is in operations per second, of which readPercent are gets.
	rate, readPercent int
	// latencies and failureCount are of the operations that have ended since the last measure.
	latencies    []time.Duration
	failureCount int

	pendingCount                    int
	acknowledgedCount, unknownCount int
}

// loadSummary describes the operations that have ended in an interval.
type loadSummary struct {
	successRate  float64
	failureCount int
	median, p99  time.Duration
}

// startOpenLoop starts clientCount clients that together offer rate operations per second.
func (c *cluster) startOpenLoop(clientCount, rate int) *openLoop {
	const interval = time.Millisecond
	load := &openLoop{cluster: c, rate: rate, readPercent: 25}
	for range clientCount {
		load.clients = append(load.clients, c.newClient())
	}
	var credit float64
	var submitDue func()
	submitDue = func() {
		sender := drawElement(c, load.clients)
		for credit += float64(load.rate) * interval.Seconds(); credit >= 1; credit-- {
			load.submitOperation(sender)
		}
		c.world.After(interval, submitDue)
	}
	submitDue()
	return load
}

func (l *openLoop) submitOperation(sender *client) {
	c := l.cluster
	operation := newIncrement(formatKey(c.random.IntN(openLoopKeyCount)))
	isRead := c.random.IntN(100) < l.readPercent
	if isRead {
		operation = newGet(string(operation.Key))
	}
	startTime := c.world.Now()
	recordOutcome := func(_ uint64, _ *wire.Result, err error) {
		l.pendingCount--
		if err != nil {
			l.failureCount++
		} else {
			l.latencies = append(l.latencies, c.world.Now()-startTime)
		}
		switch {
		case isRead:
		case err == nil:
			l.acknowledgedCount++
		case !errors.Is(err, dispatch.ErrNotApplied):
			l.unknownCount++
		}
	}
	l.pendingCount++
	deadline := sender.process.Monotonic() + openLoopTimeout
	if err := sender.submitter.Submit(&operation, deadline, recordOutcome, 0); err != nil {
		recordOutcome(0, nil, err)
	}
}

// measure runs the world for duration.
func (l *openLoop) measure(duration time.Duration) loadSummary {
	l.latencies = l.latencies[:0]
	l.failureCount = 0
	l.cluster.runFor(duration)
	summary := loadSummary{successRate: float64(len(l.latencies)) / duration.Seconds(), failureCount: l.failureCount}
	slices.Sort(l.latencies)
	if len(l.latencies) > 0 {
		summary.median = l.latencies[len(l.latencies)/2]
		summary.p99 = l.latencies[len(l.latencies)*99/100]
	}
	l.cluster.trace("%d/s offered: %+v", l.rate, summary)
	return summary
}

// stop ends the load, and returns the failures among the operations that were unfinished.
func (l *openLoop) stop() (failureCount int) {
	l.rate = 0
	l.failureCount = 0
	l.cluster.waitUntil("the operations of the open loop", func() bool { return l.pendingCount == 0 })
	return l.failureCount
}

// verify checks the cluster, and that each acknowledged increment has applied once.
func (l *openLoop) verify() {
	c := l.cluster
	l.stop()
	c.verify()
	total := 0
	for index := range openLoopKeyCount {
		count, _ := strconv.Atoi(string(l.clients[0].execute(newGet(formatKey(index))).Value)) // An absent key is 0.
		total += count
	}
	require.GreaterOrEqual(c.t, total, l.acknowledgedCount)
	require.LessOrEqual(c.t, total, l.acknowledgedCount+l.unknownCount)
}

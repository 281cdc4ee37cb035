//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// maxCleanLatency bounds the p99 of a clean second, in which nothing fails either.
	maxCleanLatency = 50 * time.Millisecond
	minSleep        = 500 * time.Microsecond
)

// load is a stream of operations. It ends after count of them if that is not 0, otherwise once isDone is set if that
// is not nil, and otherwise after the duration of a phase.
type load struct {
	start startOperation
	// rate is the operations per second of an open loop. A closed loop has 0, and keeps window operations in flight.
	rate   float64
	window int
	count  int
	isDone *atomic.Bool
}

// period counts the operations that were scheduled from startTime on. An operation's latency lasts until all earlier
// ones have finished too.
type period struct {
	startTime    time.Time
	startUsages  []nodeUsage
	latencies    *hdrhistogram.Histogram
	failureCount int64
}

func newPeriod(startTime time.Time, usages []nodeUsage) *period {
	const significantDigits = 2
	latencies := hdrhistogram.New(1, bulkTimeout.Microseconds(), significantDigits)
	return &period{startTime: startTime, startUsages: usages, latencies: latencies}
}

func (p *period) recordOperation(latency time.Duration, err error) {
	_ = p.latencies.RecordValue(min(latency, bulkTimeout).Microseconds()) // It is within the histogram's range.
	if err != nil {
		p.failureCount++
	}
}

func (p *period) getLatency(percentile float64) time.Duration {
	return time.Duration(p.latencies.ValueAtPercentile(percentile)) * time.Microsecond
}

func (p *period) isClean() bool { return p.failureCount == 0 && p.getLatency(99) <= maxCleanLatency }

// describe returns the figures of the period until now. Those of the nodes are for each successful operation.
func (p *period) describe(usages []nodeUsage) string {
	seconds := time.Since(p.startTime).Seconds()
	count := float64(max(p.latencies.TotalCount()-p.failureCount, 1))
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f/s, %d failed, p50 %.1f ms, p99 %.1f ms", count/seconds, p.failureCount,
		1000*p.getLatency(50).Seconds(), 1000*p.getLatency(99).Seconds())
	for index, end := range usages {
		start := p.startUsages[index]
		if start.pid != end.pid || end.cpuSeconds == 0 { // The node has exited during the period.
			start = nodeUsage{}
		}
		cpuSeconds := end.cpuSeconds - start.cpuSeconds
		fmt.Fprintf(&text, " | %.0f%% %.1f µs r%.0f w%.0f B", 100*cpuSeconds/seconds, 1e6*cpuSeconds/count,
			(end.readBytes-start.readBytes)/count, (end.writtenBytes-start.writtenBytes)/count)
	}
	return text.String()
}

// measurement is the outcome of one load.
type measurement struct {
	total, interval, second *period
	secondCount             int
	cleanSecondCount        int
	// lastUncleanEnd is the end of the last second that was not clean, or the zero time.
	lastUncleanEnd time.Time
	// maxStoreMiB is the largest size of a store at the end of an interval.
	maxStoreMiB int64
	firstError  error
}

func (m *measurement) closeSecond() {
	end := m.second.startTime.Add(time.Second)
	m.secondCount++
	if m.second.isClean() {
		m.cleanSecondCount++
	} else {
		m.lastUncleanEnd = end
	}
	m.second = newPeriod(end, nil)
}

type pendingOperation struct {
	finish        func() error
	scheduledTime time.Time
}

// startOperations sends each started operation of l to pending, and then closes that.
func (b *benchmark) startOperations(ctx context.Context, l load, startTime time.Time, pending chan<- pendingOperation) {
	defer close(pending)
	for index := 0; ctx.Err() == nil; index++ {
		scheduledTime := time.Now()
		if l.rate > 0 {
			scheduledTime = startTime.Add(time.Duration(float64(index) / l.rate * float64(time.Second)))
			if delay := time.Until(scheduledTime); delay > 0 {
				time.Sleep(max(delay, minSleep))
			}
		}
		isDone := scheduledTime.Sub(startTime) >= b.settings.duration
		if l.count > 0 {
			isDone = index == l.count
		} else if l.isDone != nil {
			isDone = l.isDone.Load()
		}
		if isDone {
			return
		}
		pending <- pendingOperation{finish: l.start(), scheduledTime: scheduledTime}
	}
}

// measureLoad plays l, prints its progress, and adds its summary. It stops at a wrong answer.
func (b *benchmark) measureLoad(l load) (*measurement, error) {
	ctx, cancel := context.WithCancelCause(b.ctx)
	defer cancel(nil)
	startTime := time.Now()
	usages := b.cluster.measureNodes()
	m := &measurement{
		total:    newPeriod(startTime, usages),
		interval: newPeriod(startTime, usages),
		second:   newPeriod(startTime, nil),
	}
	pending := make(chan pendingOperation, max(l.window, int(2*l.rate*operationTimeout.Seconds())))
	go b.startOperations(ctx, l, startTime, pending)
	for operation := range pending {
		err := operation.finish()
		now := time.Now()
		if errors.Is(err, errWrongAnswer) {
			cancel(err)
		}
		if m.firstError == nil {
			m.firstError = err
		}
		for operation.scheduledTime.Sub(m.second.startTime) >= time.Second {
			m.closeSecond()
		}
		for _, p := range [...]*period{m.total, m.interval, m.second} {
			p.recordOperation(now.Sub(operation.scheduledTime), err)
		}
		if now.Sub(m.interval.startTime) >= b.settings.interval {
			b.closeInterval(m)
		}
	}
	m.closeSecond()
	summary := m.total.describe(b.cluster.measureNodes())
	b.addSummary("%s; %d of %d seconds clean", summary, m.cleanSecondCount, m.secondCount)
	if m.firstError != nil {
		fmt.Printf("%s: first error: %v\n", b.phaseName, m.firstError)
	}
	return m, context.Cause(ctx)
}

func (b *benchmark) closeInterval(m *measurement) {
	usages := b.cluster.measureNodes()
	storeMiB := b.cluster.MeasureUsage().StoreMiB
	m.maxStoreMiB = max(m.maxStoreMiB, storeMiB)
	fmt.Printf("%s %4.0f s: %s; store %d MiB; %s\n", b.phaseName, time.Since(m.total.startTime).Seconds(),
		m.interval.describe(usages), storeMiB, *b.reportedLoad.Load())
	m.interval = newPeriod(time.Now(), usages)
}

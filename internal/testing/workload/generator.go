package workload

import (
	"math/rand/v2"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	// minSubmitInterval is the shortest sleep between two rounds of submissions.
	minSubmitInterval = 200 * time.Microsecond
	// maxSubmitCount bounds one round, so that a generator that is behind still handles responses.
	maxSubmitCount = 2048
	flushInterval  = 50 * time.Millisecond
	// A shard rounds its latencies up to shardLatencyResolution, which makes its output several times smaller.
	shardLatencyResolution = 500 * time.Microsecond
	// minRecordedGap is the shortest interval without a successful write that counts as a gap.
	minRecordedGap = 5 * time.Millisecond
)

// generator plays one thread's share of every stream. All its state belongs to the thread's
// executor. Times are offsets from the start of the run.
type generator struct {
	run                 *run
	index               int
	thread              *thread
	random              *rand.Rand
	streams             []streamState
	callback            dispatch.Callback
	transactionCallback coordinator.Callback
	submitTask          func()
	values              []byte

	// tasks holds the unfinished operations; a callback's token is an index into it.
	tasks          []task
	freeTasks      []uint64
	watermark      watermarkTracker
	operation      wire.Operation
	key            []byte
	value          []byte
	idempotencyKey []byte
	buffers        transactionBuffers

	lag       *result.Recorder
	nextFlush time.Duration
	lastWrite time.Duration
	// longestWriteGap is the longest time between two successful writes.
	longestWriteGap time.Duration
	writeGaps       []interval
	history         *historyBuffer // Nil unless the run is checked.
}

type interval struct{ from, to time.Duration }

type streamState struct {
	*scenario.Stream
	chooser          *scenario.Chooser
	arrivals         *scenario.Arrivals
	nextArrival      time.Duration
	recorder         *result.Recorder
	checkedReadShare float64
	failureCauses    [len(failureCauses)]int64
}

// task is one scheduled operation, which may take several calls.
type task struct {
	stream      *streamState // Nil while the task is free.
	engine      dispatch.Submitter
	scheduledAt time.Duration
	// periodNumber is that of generator.watermark.
	periodNumber int
	scenario.Draw
	// isWriting is set in the second call of a compare-and-swap.
	isWriting bool
	// scanStart and scanLimit are the arguments of a scan's current page.
	scanStart []byte
	scanLimit uint32
	// keyIndex is the key's index in the checked sample, or negative.
	keyIndex int
	// event.Call is valid for every task, and the other fields for a checked key.
	event   checker.Event
	checked checkedTransaction
	// feedWrites are those of the current call. They are empty unless the run checks a feed.
	feedWrites []feedWrite
}

func newGenerator(r *run, index int, choosers []*scenario.Chooser) *generator {
	played := r.scenario
	threadCount := len(r.pool.threads)
	g := &generator{
		run: r, index: index, thread: r.pool.threads[index], values: getValuePool(),
		random: played.NewRandom(uint64(r.options.Shard.Index)<<32 | uint64(index)), lag: result.NewRecorder(played.Timeout),
	}
	g.callback = g.handleOutcome
	g.transactionCallback = g.handleTransactionOutcome
	g.submitTask = g.submitOperations
	for _, stream := range played.Streams {
		arrivals := scenario.NewArrivals(stream.Rate, 1/float64(threadCount*r.options.Shard.Count), played.Duration, g.random)
		g.streams = append(g.streams, streamState{
			Stream: stream, chooser: choosers[stream.Index], arrivals: arrivals, nextArrival: arrivals.Next(),
			recorder: result.NewRecorder(played.Timeout), checkedReadShare: getCheckedReadShare(stream),
		})
	}
	if r.verifier != nil {
		g.history = r.verifier.newBuffer(index)
	}
	return g
}

// submitOperations starts the operations that are due, and schedules its own next round.
func (g *generator) submitOperations() {
	now := g.run.getElapsed()
	nextArrival := scenario.Never
	if !g.run.isStopping.Load() {
		nextArrival = g.startDue(now)
	}
	if isFinished := nextArrival == scenario.Never && len(g.freeTasks) == len(g.tasks); isFinished {
		g.flush(scenario.Never)
		g.run.generating.Done()
		return
	}
	if now >= g.nextFlush {
		g.flush(nextArrival)
		g.nextFlush = now + flushInterval
	}
	if nextArrival <= now {
		g.thread.executor.Submit(g.submitTask)
	} else {
		g.thread.executor.After(max(min(nextArrival, g.nextFlush)-g.run.getElapsed(), minSubmitInterval), g.submitTask)
	}
}

// startDue returns the earliest arrival that it has not started.
func (g *generator) startDue(now time.Duration) (nextArrival time.Duration) {
	// A generator that is behind advances all streams by the same time, so that they lag equally.
	oldest := scenario.Never
	rate := 0.0
	for index := range g.streams {
		oldest = min(oldest, g.streams[index].nextArrival)
	}
	if oldest > now {
		return oldest
	}
	for index := range g.streams {
		rate += max(g.streams[index].Rate.At(oldest), g.streams[index].Rate.At(now))
	}
	threadCount := float64(len(g.run.pool.threads) * g.run.options.Shard.Count)
	until := oldest + time.Duration(min(maxSubmitCount*threadCount/(rate+1)*float64(time.Second), float64(now-oldest)))
	nextArrival = scenario.Never
	startedCount := int64(0)
	for index := range g.streams {
		stream := &g.streams[index]
		for ; stream.nextArrival <= until; stream.nextArrival = stream.arrivals.Next() {
			g.startTask(stream, now)
			startedCount++
		}
		nextArrival = min(nextArrival, stream.nextArrival)
	}
	g.lag.RecordEnd(oldest, now-oldest, result.Succeeded, startedCount)
	return nextArrival
}

func (g *generator) startTask(stream *streamState, now time.Duration) {
	scheduledAt := stream.nextArrival
	stream.recorder.RecordStart(scheduledAt, 1)
	// A generator that sent operations just before their deadline would never catch up.
	if now >= scheduledAt+g.run.scenario.Timeout/2 {
		stream.failureCauses[causeNeverSent]++
		stream.recorder.RecordEnd(scheduledAt, 0, result.Failed, 1)
		return
	}
	token := uint64(len(g.tasks))
	if last := len(g.freeTasks) - 1; last >= 0 {
		token = g.freeTasks[last]
		g.freeTasks = g.freeTasks[:last]
	} else {
		g.tasks = append(g.tasks, task{})
	}
	t := &g.tasks[token]
	t.stream = stream
	t.scheduledAt = scheduledAt
	t.periodNumber = g.watermark.addTask(now)
	t.isWriting = false
	clientIndex := 0
	if count := len(g.thread.engines); count > 1 {
		clientIndex = g.random.IntN(count)
	}
	t.engine = g.thread.engines[clientIndex]
	t.Draw = stream.chooser.Next(g.random, scheduledAt)
	if t.Operation.IsTransaction() {
		g.startTransaction(token, clientIndex, now)
		return
	}
	g.buildFirstCall(t)
	g.submit(token, now)
}

// submit sends g.operation as the next call of a task. now is not after the present.
func (g *generator) submit(token uint64, now time.Duration) {
	t := &g.tasks[token]
	if t.stream.IsIdempotent && g.operation.Opcode.IsWrite() {
		g.operation.IdempotencyKey = g.drawIdempotencyKey()
	}
	t.event.Call = now
	if t.keyIndex >= 0 {
		t.event = newEvent(&g.operation, t.stream.Dataset, now)
	}
	g.noteFeedWrites(t, g.operation)
	if t.stream.Client == scenario.RedisClient {
		g.submitToRedis(token)
	} else if err := t.engine.Submit(&g.operation, g.getDeadline(t), g.callback, token); err != nil {
		g.handleOutcome(token, nil, err)
	}
}

// getDeadline returns the deadline of t on the clients' clock.
func (g *generator) getDeadline(t *task) time.Duration {
	return g.run.start + t.scheduledAt + g.run.scenario.Timeout
}

// drawIdempotencyKey returns a key that is valid until the next call. It is not seeded, because a repeated run would
// get the stored results of the first.
func (g *generator) drawIdempotencyKey() []byte {
	g.idempotencyKey = scenario.UUID{rand.Uint64(), rand.Uint64()}.Append(g.idempotencyKey[:0])
	return g.idempotencyKey
}

func (g *generator) finishTask(token uint64, now time.Duration, outcome result.Outcome) {
	t := &g.tasks[token]
	latency := now - t.scheduledAt
	if g.run.options.Shard.Count > 1 {
		latency = (latency + shardLatencyResolution - 1).Truncate(shardLatencyResolution)
	}
	if outcome != result.Failed && latency > g.run.scenario.Timeout {
		t.stream.failureCauses[causeTimeout]++
	}
	t.stream.recorder.RecordEnd(t.scheduledAt, latency, outcome, 1)
	if outcome == result.Changed {
		if g.lastWrite != 0 {
			g.longestWriteGap = max(g.longestWriteGap, now-g.lastWrite)
		}
		if g.run.options.recordsWriteGaps && now-g.lastWrite >= minRecordedGap {
			g.writeGaps = append(g.writeGaps, interval{g.lastWrite, now})
		}
		g.lastWrite = now
	}
	g.watermark.removeTask(t.periodNumber)
	t.stream = nil
	g.freeTasks = append(g.freeTasks, token)
}

// flush publishes what the generator has recorded. Every arrival before started has been counted.
func (g *generator) flush(started time.Duration) {
	watermark := g.watermark.endPeriod(g.run.getElapsed())
	if g.history != nil {
		g.history.flush(watermark)
	}
	totals := &g.run.totals
	totals.mutex.Lock()
	defer totals.mutex.Unlock()
	totals.started[g.index] = started
	g.lag.Flush(totals.lag)
	for index := range g.streams {
		stream := &g.streams[index]
		series := totals.streams[index]
		stream.recorder.Flush(series)
		for cause, count := range stream.failureCauses {
			if count > 0 {
				series.FailureCauses[failureCauses[cause].name] += count
			}
		}
		clear(stream.failureCauses[:])
	}
}

package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	// expiryTolerance is how far the cluster's expiry times may be from the generator's clock.
	expiryTolerance = 500 * time.Millisecond
	// queuedFlushCount is how many flushes of each generator a monitor may fall behind before the
	// generators wait for it, which their lag then shows.
	queuedFlushCount = 40
	maxMonitorCount  = 4
	searchTime       = 3 * time.Second
	// minSerialOverlap is how far apart the operations of a violation across keys may be at the default timeout of 1 s.
	// Operations that overlap in time are at most two timeouts apart.
	minSerialOverlap = 3 * time.Second
)

// verifier checks the histories of the sampled keys while the run proceeds. Key k belongs to monitor
// k modulo the number of monitors. Its clock is the client pool's.
type verifier struct {
	run      *run
	sample   *keySample
	monitors []*checker.RevisionResolver
	queues   []chan *eventBatch
	// serialMonitor receives every operation on the keys of transactions, through serialQueue.
	serialMonitor *checker.SerialMonitor
	serialQueue   chan transactionBatch
	orderProber   *orderProber
	stopProbing   context.CancelFunc
	checking      sync.WaitGroup
	// isExact says by dataset index whether increments and takes are the only writes of a counter.
	isExact []bool
	buffers []*historyBuffer
	// initialCounters holds the values before the run, which an earlier run may have changed.
	initialCounters []Counter
	// feeds is empty except in shard 0.
	feeds []*feedVerifier
}

// eventBatch holds every event of one generator with a call before watermark that was not sent yet.
type eventBatch struct {
	generator int
	watermark time.Duration
	events    []checker.Access
}

// transactionBatch is like [eventBatch], for the serial monitor.
type transactionBatch struct {
	generator     int
	watermark     time.Duration
	transactions  []*checker.Transaction
	unknownOrders []*unknownOrder
}

var batchPool = sync.Pool{New: func() any { return &eventBatch{} }}

func (r *run) getCheckerOptions() checker.Options {
	return checker.Options{ExpiryTolerance: expiryTolerance, HasOtherWriters: r.options.Shard.Count > 1}
}

func newVerifier(r *run) *verifier {
	v := &verifier{run: r, sample: selectSample(r.scenario), isExact: findExactCounters(r.scenario)}
	v.orderProber = &orderProber{pool: r.pool}
	options := r.getCheckerOptions()
	for range min(len(r.pool.threads), maxMonitorCount) {
		v.monitors = append(v.monitors,
			checker.NewRevisionResolver(checker.NewMonitor(v.sample.keys, options), v.sample.redisReadIndexes))
		v.queues = append(v.queues, make(chan *eventBatch, queuedFlushCount*len(r.pool.threads)))
	}
	v.serialMonitor = checker.NewSerialMonitor(v.sample.keys, options,
		max(minSerialOverlap, 2*r.scenario.Timeout+time.Second))
	v.serialQueue = make(chan transactionBatch, queuedFlushCount*len(r.pool.threads))
	for index, isRemovable := range v.sample.isRemovable {
		if isRemovable && options.HasOtherWriters {
			v.monitors[index%len(v.monitors)].AllowRemovals(index)
		}
	}
	return v
}

// readSample reads every sampled key into its history. The monitors must be idle.
func (v *verifier) readSample(ctx context.Context, isInitial bool) error {
	clock := v.run.pool.platform
	events := make([]checker.Event, len(v.sample.keys))
	call := clock.Monotonic()
	err := v.run.pool.runBulk(ctx, &bulkJob{
		count: int64(len(events)), valueSize: v.sample.maxValueSize,
		build: func(index int64, operation *wire.Operation) {
			operation.Opcode = wire.OpGet
			operation.Key = append(operation.Key, v.sample.keys[index]...)
		},
		handle: func(index int64, result *wire.Result) {
			events[index] = checker.Event{Call: call, Opcode: wire.OpGet, IsInitial: isInitial}
			events[index].Complete(result, clock.Monotonic())
		},
	})
	if err != nil {
		return fmt.Errorf("read the checked keys: %w", err)
	}
	for index := range events {
		v.monitors[index%len(v.monitors)].Add(index, &events[index])
		if v.sample.isTransactional[index] {
			v.serialMonitor.Add(&checker.Transaction{Accesses: []checker.Access{{KeyIndex: index, Event: events[index]}}})
		}
	}
	return nil
}

func (v *verifier) start(ctx context.Context) {
	ctx, v.stopProbing = context.WithCancel(ctx)
	v.checking.Go(func() {
		for sleep(ctx, flushInterval) == nil {
			_ = v.orderProber.readOrders(ctx, false) // finish reads each order again.
		}
	})
	v.checking.Go(func() {
		watermarks := make([]time.Duration, len(v.run.pool.threads))
		for batch := range v.serialQueue {
			for _, transaction := range batch.transactions {
				v.serialMonitor.Add(transaction)
			}
			v.orderProber.addOrders(batch.unknownOrders)
			v.orderProber.confirmCommits(v.serialMonitor)
			watermarks[batch.generator] = batch.watermark
			v.serialMonitor.Advance(slices.Min(watermarks))
		}
	})
	for index, monitor := range v.monitors {
		v.checking.Go(func() {
			watermarks := make([]time.Duration, len(v.run.pool.threads))
			var advanced time.Duration
			for batch := range v.queues[index] {
				for position := range batch.events {
					monitor.Add(batch.events[position].KeyIndex, &batch.events[position].Event)
				}
				watermarks[batch.generator] = batch.watermark
				batch.events = batch.events[:0]
				batchPool.Put(batch)
				if watermark := slices.Min(watermarks); watermark >= advanced+flushInterval/2 {
					monitor.Advance(watermark)
					advanced = watermark
				}
			}
		})
	}
}

// stop waits for the monitors, after the generators have ended.
func (v *verifier) stop() {
	for _, queue := range v.queues {
		close(queue)
	}
	close(v.serialQueue)
	v.stopProbing()
	v.checking.Wait()
}

// finish reads the final state, adds the findings on histories to report and returns the counters.
func (v *verifier) finish(ctx context.Context, report *checker.Report) []Counter {
	err := v.orderProber.readOrders(ctx, true) // The last reads of the seats must follow the commits that it confirms.
	if err == nil {
		err = v.readSample(ctx, false)
	} else {
		err = fmt.Errorf("read the orders with unknown outcomes: %w", err)
	}
	v.orderProber.confirmCommits(v.serialMonitor)
	reports := make([]*checker.Report, len(v.monitors))
	for index, monitor := range v.monitors {
		v.checking.Go(func() { reports[index] = monitor.Finish(searchTime) })
	}
	report.Merge(v.serialMonitor.Finish())
	if err == nil {
		err = v.checkOrders(ctx, report)
	}
	var counters []Counter
	if err == nil {
		counters, err = v.finishCounters(ctx)
	}
	if err != nil {
		report.AddViolation(checker.CheckIncomplete, "%v", err)
	}
	v.checking.Wait()
	for _, feed := range v.feeds {
		feed.finish(report)
	}
	for _, buffer := range v.buffers {
		reports = append(reports, buffer.report)
	}
	for _, part := range reports {
		report.Merge(part)
	}
	return counters
}

// historyBuffer collects one generator's events between flushes.
type historyBuffer struct {
	verifier     *verifier
	generator    int
	batches      []*eventBatch
	transactions []*checker.Transaction
	orders       orderLedger
	totals       map[counterID]checker.CounterTotals
	report       *checker.Report
}

func (v *verifier) newBuffer(generator int) *historyBuffer {
	buffer := &historyBuffer{
		verifier: v, generator: generator, totals: map[counterID]checker.CounterTotals{}, report: checker.NewReport(),
		orders: orderLedger{unknown: map[orderRecord]*checker.Transaction{}},
	}
	for range v.monitors {
		buffer.batches = append(buffer.batches, &eventBatch{})
	}
	v.buffers = append(v.buffers, buffer)
	return buffer
}

// addEvent takes a single-key operation whose times are offsets from the start of the run.
func (b *historyBuffer) addEvent(keyIndex int, event checker.Event) {
	access := checker.Access{KeyIndex: keyIndex, Event: event}
	b.addAccess(&access)
	if b.verifier.sample.isTransactional[keyIndex] && !event.LacksRevision() {
		b.transactions = append(b.transactions, &checker.Transaction{Accesses: []checker.Access{access}})
	}
}

// addAccess converts the times of access to the verifier's clock, and passes it to the monitor of its key.
func (b *historyBuffer) addAccess(access *checker.Access) {
	access.Call += b.verifier.run.start
	if access.Status != wire.StatusUnknown {
		access.Return += b.verifier.run.start
	}
	batch := b.batches[access.KeyIndex%len(b.batches)]
	batch.events = append(batch.events, *access)
}

func hasNoEffect(err error) bool { return err != nil && !errors.Is(err, dispatch.ErrUnknownOutcome) }

// recordCall records the outcome of the current call of t.
func (b *historyBuffer) recordCall(t *task, result *wire.Result, err error, now time.Duration) {
	isCounterWrite := t.Operation == scenario.Increment || t.Operation == scenario.Take
	if isCounterWrite && b.verifier.isExact[t.stream.Dataset.Index] && !hasNoEffect(err) {
		b.countCall(t, result)
	}
	if err == nil && t.stream.Client == scenario.RedisClient && t.Operation.IsWrite() {
		err = getRedisWriteError(result.Status)
	}
	if err != nil {
		b.verifier.recordFeedWrites(t, nil, err, now)
	} else if len(t.feedWrites) > 0 {
		b.verifier.recordFeedWrites(t, []wire.Result{*result}, nil, now)
	}
	switch {
	case hasNoEffect(err), err != nil && !t.Operation.IsWrite():
	case t.Operation == scenario.Scan:
		scan := wire.Operation{Key: t.scanStart, Options: wire.Options{Limit: t.scanLimit}}
		if err := checker.SplitScan(&scan, result, t.event.Call, now, b.verifier.sample.keys, b.addEvent); err != nil {
			b.report.AddViolation(checker.CheckLinearizable, "%v", err)
		}
	case t.keyIndex >= 0:
		if err == nil {
			t.event.Complete(result, now)
		}
		b.addEvent(t.keyIndex, t.event)
	}
}

func (b *historyBuffer) flush(watermark time.Duration) {
	b.verifier.serialQueue <- transactionBatch{
		b.generator, b.verifier.run.start + watermark, b.transactions, b.orders.unflushed,
	}
	b.transactions = nil
	b.orders.unflushed = nil
	for index, batch := range b.batches {
		batch.generator = b.generator
		batch.watermark = b.verifier.run.start + watermark
		b.verifier.queues[index] <- batch
		b.batches[index] = batchPool.Get().(*eventBatch)
	}
}

package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// snapshotInterval separates the end of a replay from the next snapshot.
const snapshotInterval = 500 * time.Millisecond

func getFeedName(index int) string { return "workload-" + strconv.Itoa(index) }

// startFeeds creates those of the scenario, and their readers for a check. stopFeeds must follow, also after an error.
func (r *run) startFeeds(ctx context.Context) error {
	for index, feed := range r.scenario.Feeds {
		r.createdFeedCount++
		if err := r.admin.CreateFeed(ctx, getFeedName(index), []byte(feed.Prefix), feed.Retention); err != nil {
			return fmt.Errorf("create the feed of prefix %q: %w", feed.Prefix, err)
		}
		if r.verifier == nil {
			continue
		}
		verifier, err := startFeedVerifier(ctx, r, feed)
		if err != nil {
			return err
		}
		r.verifier.feeds = append(r.verifier.feeds, verifier)
	}
	return nil
}

// stopFeeds undoes startFeeds, also if ctx has ended.
func (r *run) stopFeeds(ctx context.Context) {
	if r.verifier != nil {
		for _, feed := range r.verifier.feeds {
			feed.close()
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bulkTimeout)
	defer cancel()
	for index := range r.createdFeedCount {
		if err := r.admin.RemoveFeed(ctx, getFeedName(index)); err != nil {
			r.options.Progress(fmt.Sprintf("Could not remove feed %s: %v", getFeedName(index), err))
		}
	}
}

// feedClient is a client with its own connections and routes, which only reads feeds.
type feedClient struct{ watch.Config }

func (r *run) newFeedClient() *feedClient {
	endpoints := r.target.Endpoints
	if r.target.Gateway != "" && r.target.Gateway != NoGateway {
		endpoints = nil
	}
	engine := r.target.newClient(r.pool, nil, 0)
	return &feedClient{watch.NewClientConfig(r.pool.platform, r.target.Network, endpoints, engine, bulkTimeout)}
}

func (c *feedClient) close() {
	closed := make(chan struct{})
	c.Submitter.Close(func() { close(closed) })
	<-closed
	c.Close()
}

// awaitNext runs next on the executor of c, and waits for its result.
func awaitNext[Element any](ctx context.Context, c *feedClient, next func(func(Element, error))) (Element, error) {
	var element, zero Element
	done := make(chan error, 1)
	c.Executor.Submit(func() {
		next(func(received Element, err error) {
			element = received
			done <- err
		})
	})
	select {
	case err := <-done:
		return element, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

func (c *feedClient) takeSnapshot(ctx context.Context, span keyspace.Span) (watch.Snapshot, error) {
	call := watch.NewSnapshotCall(&c.Config, span)
	defer c.Executor.Submit(call.Close)
	return awaitNext(ctx, c, call.Next)
}

// readBatches passes the batches of span after cursor to visit until that returns false. Once catchUp has ended, the
// cursor also advances to the present without events.
func (c *feedClient) readBatches(
	ctx, catchUp context.Context, span keyspace.Span, cursor watch.Cursor, visit func(watch.Batch) bool,
) error {
	var stream *watch.Stream
	c.Executor.Submit(func() { stream = watch.StartStream(&c.Config, span, cursor) })
	defer c.Executor.Submit(func() { stream.Close() })
	defer context.AfterFunc(catchUp, func() { c.Executor.Submit(func() { stream.CatchUp() }) })()
	for {
		batch, err := awaitNext(ctx, c, func(done func(watch.Batch, error)) { stream.Next(done) })
		if err != nil || !visit(batch) {
			return err
		}
	}
}

// feedVerifier runs both readers of a [checker.FeedMonitor].
type feedVerifier struct {
	run     *run
	prefix  string
	span    keyspace.Span
	monitor *checker.FeedMonitor
	readers *errgroup.Group
	cancel  context.CancelCauseFunc
	// isEnding makes the next snapshot the last one. endStamp is the stamp of that, and the maximum before.
	isEnding atomic.Bool
	endStamp atomic.Uint64
}

// startFeedVerifier takes the first snapshot. The readers run until finish, or until ctx ends.
func startFeedVerifier(ctx context.Context, r *run, feed scenario.Feed) (*feedVerifier, error) {
	v := &feedVerifier{run: r, prefix: feed.Prefix, span: keyspace.PrefixSpan([]byte(feed.Prefix))}
	v.endStamp.Store(math.MaxUint64)
	client := r.newFeedClient()
	initial, err := client.takeSnapshot(ctx, v.span)
	if err != nil {
		client.close()
		return nil, fmt.Errorf("take a snapshot of prefix %q: %w", feed.Prefix, err)
	}
	v.monitor = checker.NewFeedMonitor(initial.Records, initial.Cursor.Stamp, r.getCheckerOptions())
	cursor := initial.Cursor
	ctx, v.cancel = context.WithCancelCause(ctx)
	v.readers, ctx = errgroup.WithContext(ctx)
	replaying, endReplay := context.WithCancel(ctx)
	v.readers.Go(func() error {
		defer client.close()
		return client.readBatches(ctx, replaying, v.span, cursor, func(batch watch.Batch) bool {
			v.monitor.AddLiveBatch(batch.Events, batch.Cursor.Stamp)
			return uint64(batch.Cursor.Stamp) < v.endStamp.Load()
		})
	})
	v.readers.Go(func() error {
		defer endReplay()
		return v.checkSnapshots(ctx, cursor)
	})
	return v, nil
}

// checkSnapshots takes snapshots, and replays the events between them, up to the first that begins after finish.
func (v *feedVerifier) checkSnapshots(ctx context.Context, cursor watch.Cursor) error {
	for {
		isLast := v.isEnding.Load()
		next, err := v.checkSnapshot(ctx, cursor)
		switch {
		case err == nil && isLast:
			v.endStamp.Store(uint64(next.Stamp))
			return nil
		case err == nil:
			cursor = next
		case isLast || !errors.Is(err, dispatch.ErrTimeout) && !errors.Is(err, dispatch.ErrOverloaded):
			return err
		case next != cursor: // The replay has failed, so the monitor may be between two snapshots.
			return err
		}
		if err := sleep(ctx, snapshotInterval); err != nil {
			return err
		}
	}
}

// checkSnapshot takes a snapshot with a new client, which also resumes cursor. It returns the cursor of the snapshot,
// or cursor if there is none.
func (v *feedVerifier) checkSnapshot(ctx context.Context, cursor watch.Cursor) (watch.Cursor, error) {
	client := v.run.newFeedClient()
	defer client.close()
	check := v.monitor.BeginSnapshot(client.Platform.Monotonic())
	snapshot, err := client.takeSnapshot(ctx, v.span)
	if err != nil {
		return cursor, fmt.Errorf("take a snapshot: %w", err)
	}
	end := snapshot.Cursor.Stamp
	ended, cancel := context.WithCancel(ctx)
	cancel()
	err = client.readBatches(ctx, ended, v.span, cursor, func(batch watch.Batch) bool {
		count := sort.Search(len(batch.Events), func(index int) bool { return batch.Events[index].Stamp > end })
		v.monitor.AddReplayedBatch(batch.Events[:count], min(batch.Cursor.Stamp, end))
		return batch.Cursor.Stamp < end
	})
	if err != nil {
		return snapshot.Cursor, fmt.Errorf("resume cursor %s: %w", cursor, err)
	}
	v.monitor.EndSnapshot(check, snapshot.Records, snapshot.TimeMs)
	return snapshot.Cursor, nil
}

// finish adds the findings to report, after the generators have ended.
func (v *feedVerifier) finish(report *checker.Report) {
	v.isEnding.Store(true)
	timeout := time.AfterFunc(2*bulkTimeout, func() { v.cancel(errors.New("the readers have not reached the end")) })
	defer timeout.Stop()
	if err := v.readers.Wait(); err != nil {
		report.Merge(v.monitor.GetPartialReport())
		report.AddViolation(checker.CheckIncomplete, "read the feed of prefix %q: %v", v.prefix, err)
		return
	}
	report.Merge(v.monitor.Finish())
}

// close ends the readers, unless finish has.
func (v *feedVerifier) close() {
	v.cancel(nil)
	_ = v.readers.Wait() // Only finish reports their errors.
}

// feedWrite is a write in flight.
type feedWrite struct {
	// operationIndex is the index in its transaction, or 0.
	operationIndex int
	opcode         wire.Opcode
	key            string
	value          checker.Value
}

func (v *verifier) isInFeed(key []byte) bool {
	return slices.ContainsFunc(v.feeds, func(feed *feedVerifier) bool { return feed.span.Contains(key) })
}

// noteFeedWrites sets the writes of t to those of operations, if the run checks a feed.
func (g *generator) noteFeedWrites(t *task, operations ...wire.Operation) {
	t.feedWrites = t.feedWrites[:0]
	if g.history == nil || len(g.history.verifier.feeds) == 0 {
		return
	}
	for index := range operations {
		if operation := &operations[index]; operation.Opcode.IsWrite() && g.history.verifier.isInFeed(operation.Key) {
			write := feedWrite{index, operation.Opcode, string(operation.Key), checker.NewValue(operation.Value)}
			t.feedWrites = append(t.feedWrites, write)
		}
	}
}

// recordFeedWrites passes the outcome of the current call of t to the monitors. results is nil unless it has applied.
func (v *verifier) recordFeedWrites(t *task, results []wire.Result, err error, now time.Duration) {
	for _, feed := range v.feeds {
		var acknowledged []checker.AcknowledgedWrite
		for _, write := range t.feedWrites {
			switch {
			case !feed.span.Contains([]byte(write.key)):
			case errors.Is(err, dispatch.ErrUnknownOutcome):
				feed.monitor.AddUnknown(write.key)
			case results != nil:
				acknowledged = write.appendEffect(acknowledged, &results[write.operationIndex])
			}
		}
		if len(acknowledged) > 0 {
			feed.monitor.AddAcknowledged(acknowledged, v.run.start+now)
		}
	}
}

// appendEffect appends what w has changed according to result, if anything.
func (w feedWrite) appendEffect(effects []checker.AcknowledgedWrite, result *wire.Result) []checker.AcknowledgedWrite {
	effect := checker.AcknowledgedWrite{Key: w.key, Revision: result.Revision, Value: w.value}
	switch {
	case result.Status != wire.StatusOK, w.opcode == wire.OpDelete && !result.Found:
		return effects
	case w.opcode == wire.OpDelete:
		effect = checker.AcknowledgedWrite{Key: w.key}
	case w.opcode == wire.OpIncrement:
		effect.Value = checker.NewValue(result.Value)
	}
	return append(effects, effect)
}

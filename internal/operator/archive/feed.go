package archive

import (
	"context"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// feedReader reads one feed for one goroutine. Each request delivers one element on its channel, and must not be
// repeated before that.
type feedReader struct {
	config   watch.Config
	feedID   uint64
	presents chan present
	batches  chan batch

	// The executor of config owns these fields. stream is nil before startStream.
	finder *watch.PresentFinder
	stream *watch.Stream
}

// present is a cut with every write that was acknowledged before the cluster time timeMs.
type present struct {
	stamp  wire.Stamp
	timeMs int64
	// acceptedMs is the time to which an operator has set the timeline of timeMs, or 0.
	acceptedMs int64
	// requestTime precedes timeMs.
	requestTime time.Time
	err         error
}

// getLatestTime returns a cluster time that is not before the current one.
func (p present) getLatestTime() int64 {
	return p.timeMs + time.Since(p.requestTime).Milliseconds() + 1
}

type batch struct {
	watch.Batch
	err error
}

func openFeedReader(client *admin.Client, feedID uint64) *feedReader {
	host := platform.New()
	executor := host.NewExecutor("archive")
	network, endpoints := client.GetConnection()
	r := &feedReader{feedID: feedID, presents: make(chan present, 1), batches: make(chan batch, 1)}
	r.config = watch.Config{
		Platform: host,
		Executor: executor,
		Source:   watch.NewDirectSource(host, network, executor, endpoints, func() []string { return nil }),
		Stamps:   &wire.StampTracker{},
		Timeout:  requestTimeout,
	}
	r.finder = watch.NewPresentFinder(&r.config, watch.Cursor{FeedID: feedID})
	return r
}

func (r *feedReader) close() {
	r.config.Executor.Submit(func() {
		r.finder.Close()
		if r.stream != nil {
			r.stream.Close()
		}
	})
	r.config.Close()
}

func (r *feedReader) requestPresent() {
	requestTime := time.Now()
	r.config.Executor.Submit(func() {
		r.finder.Find(func(stamp wire.Stamp, timeMs, acceptedMs int64, err error) {
			r.presents <- present{stamp, timeMs, acceptedMs, requestTime, err}
		})
	})
}

// findPresent waits for the present.
func (r *feedReader) findPresent(ctx context.Context) (present, error) {
	r.requestPresent()
	select {
	case found := <-r.presents:
		return found, found.err
	case <-ctx.Done():
		return present{}, context.Cause(ctx)
	}
}

func (r *feedReader) startStream(span keyspace.Span, position wire.Stamp) {
	r.config.Executor.Submit(func() {
		r.stream = watch.StartStream(&r.config, span, watch.Cursor{FeedID: r.feedID, Stamp: position})
	})
}

func (r *feedReader) requestBatch() {
	r.config.Executor.Submit(func() {
		r.stream.Next(func(next watch.Batch, err error) { r.batches <- batch{next, err} })
	})
}

// advanceStream makes a batch reach stamp, also without events.
func (r *feedReader) advanceStream(stamp wire.Stamp) {
	r.config.Executor.Submit(func() { r.stream.Advance(stamp) })
}

//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
)

// feedSpan is the span of the tests' feed, which has the keys of formatKey.
var feedSpan = keyspace.PrefixSpan([]byte("k"))

func (o *operator) createFeed(retention time.Duration) {
	created := &pb.Feed{Name: "test", Prefix: feedSpan.Start, RetentionMs: retention.Milliseconds()}
	invoke(o.cluster, o.catalog, api.UpdateSettings,
		&pb.UpdateSettingsRequest{RequestId: o.cluster.random.Uint64(), CreateFeed: created})
}

// feedClient reads feeds. Its methods that start a reader must run on its executor or between tasks.
type feedClient struct {
	cluster *cluster
	config  watch.Config
}

// newFeedClient returns a client with role, which uses the gateway called gatewayName unless that is empty.
func (c *cluster) newFeedClient(role transport.Role, gatewayName string) *feedClient {
	process := c.world.NewProcess(fmt.Sprintf("client-feed-%x", c.random.Uint32()), role)
	executor := process.NewExecutor("watch")
	engine := dispatch.New(dispatch.Config{Platform: process, Network: process, Endpoints: c.endpoints})
	k := &feedClient{cluster: c, config: watch.Config{
		Platform:  process,
		Executor:  executor,
		Source:    watch.NewDirectSource(process, process, executor, c.endpoints, engine.GetCatalogAddresses),
		Submitter: engine,
		Stamps:    engine.Stamps(),
		Timeout:   waitTimeout / 2,
	}}
	if gatewayName != "" {
		k.config.Source = watch.NewGatewaySource(watch.GatewayConfig{
			Platform: process, Executor: executor, Network: process, GetAddress: func() string { return gatewayName },
		})
	}
	return k
}

func (k *feedClient) takeSnapshot(span keyspace.Span) (snapshot watch.Snapshot) {
	c := k.cluster
	c.t.Helper()
	watch.NewSnapshotCall(&k.config, span).Next(func(taken watch.Snapshot, err error) {
		require.NoError(c.t, err, "seed %d", c.seed)
		snapshot = taken
	})
	c.waitUntil("a snapshot", func() bool { return snapshot.Cursor.Stamp != 0 })
	return snapshot
}

// feedReader consumes a stream as fast as it can.
type feedReader struct {
	cluster *cluster
	stream  *watch.Stream
	cursor  watch.Cursor
	events  []wire.Event
	batches []checker.FeedBatch
	err     error
}

func (k *feedClient) startReader(span keyspace.Span, cursor watch.Cursor) *feedReader {
	r := &feedReader{cluster: k.cluster, stream: watch.StartStream(&k.config, span, cursor), cursor: cursor}
	var handleBatch func(watch.Batch, error)
	handleBatch = func(batch watch.Batch, err error) {
		r.err = err
		if err != nil {
			return
		}
		if r.cursor.Stamp != 0 {
			r.batches = append(r.batches, checker.FeedBatch{
				Span: span, Start: r.cursor.Stamp, End: batch.Cursor.Stamp, Events: batch.Events,
			})
		}
		r.cursor = batch.Cursor
		r.events = append(r.events, batch.Events...)
		k.config.Executor.Submit(func() { r.stream.Next(handleBatch) })
	}
	r.stream.Next(handleBatch)
	return r
}

// startAtPresent returns a reader of the whole feed that has its first cursor.
func (k *feedClient) startAtPresent() *feedReader {
	r := k.startReader(feedSpan, watch.Cursor{})
	k.cluster.waitUntil("the first cursor", func() bool { return r.cursor.Stamp != 0 || r.err != nil })
	require.NoError(k.cluster.t, r.err)
	return r
}

func (r *feedReader) listValues() (values []string) {
	for _, event := range r.events {
		values = append(values, string(event.Value))
	}
	return values
}

// requireValues waits for events with the expected values, which must be all.
func (r *feedReader) requireValues(expected ...string) {
	c := r.cluster
	c.t.Helper()
	c.waitUntil("the events", func() bool { return len(r.events) >= len(expected) || r.err != nil })
	require.NoError(c.t, r.err)
	require.Equal(c.t, expected, r.listValues())
}

func (r *feedReader) requireExpiry() {
	r.cluster.t.Helper()
	r.cluster.waitUntil("an error", func() bool { return r.err != nil })
	require.ErrorIs(r.cluster.t, r.err, watch.ErrCursorExpired)
}

// mirrorCopy is the state that the updates of a mirror describe.
type mirrorCopy struct {
	records       map[string]wire.Record
	expiredKeys   []string
	snapshotCount int
}

func (k *feedClient) startMirror(span keyspace.Span) *mirrorCopy {
	c := k.cluster
	mirrored := &mirrorCopy{}
	mirror := watch.StartMirror(&k.config, span)
	revisions := map[string]uint64{}
	var handleUpdate func(watch.Update, error)
	handleUpdate = func(update watch.Update, err error) {
		require.NoError(c.t, err, "seed %d", c.seed)
		if update.IsSnapshot {
			mirrored.snapshotCount++
			mirrored.records = map[string]wire.Record{}
		}
		for _, change := range update.Changes {
			key := string(change.Key)
			if change.IsExpiry {
				mirrored.expiredKeys = append(mirrored.expiredKeys, key)
			}
			delete(mirrored.records, key)
			if !change.IsDelete {
				require.GreaterOrEqual(c.t, change.Revision, revisions[key], "seed %d: key %q", c.seed, key)
				revisions[key] = change.Revision
				mirrored.records[key] = change.Record
			}
		}
		k.config.Executor.Submit(func() { mirror.Next(handleUpdate) })
	}
	mirror.Next(handleUpdate)
	return mirrored
}

// feedAudit writes unique values beside the other clients, reads the feed in every way, and checks all of it.
type feedAudit struct {
	cluster *cluster
	clients []*feedClient
	history checker.FeedHistory
	// cursors are those that any reader has got, beginning with the initial one.
	cursors []watch.Cursor
	readers []*feedReader
	mirror  *mirrorCopy
	// mayExpire is set if the faults may destroy events.
	mayExpire, isStopped bool
	counts               map[string]int
}

// startFeedAudit needs a feed. The readers use the read role directly, and the write role through gatewayName.
func (c *cluster) startFeedAudit(writers []*transactionClient, gatewayName string) *feedAudit {
	a := &feedAudit{cluster: c, counts: map[string]int{}}
	a.clients = []*feedClient{c.newFeedClient(transport.RoleRead, ""), c.newFeedClient(transport.RoleWrite, gatewayName)}
	initial := a.clients[0].takeSnapshot(feedSpan)
	a.history.Initial = checker.FeedCut{Stamp: initial.Cursor.Stamp, Records: initial.Records}
	a.cursors = append(a.cursors, initial.Cursor)
	a.readers = append(a.readers, a.clients[0].startReader(feedSpan, initial.Cursor))
	a.mirror = a.clients[1].startMirror(feedSpan)
	for _, writer := range writers {
		a.repeatWrites(writer, nil)
	}
	a.repeatResumes()
	a.repeatSnapshots()
	return a
}

// repeatWrites forgets predecessor once its process has crashed.
func (a *feedAudit) repeatWrites(writer *transactionClient, predecessor *checker.FeedWrite) {
	c := a.cluster
	process := writer.process
	c.world.After(c.drawDuration(40*time.Millisecond), func() {
		if a.isStopped {
			return
		}
		write := &checker.FeedWrite{Value: fmt.Sprint("write-", len(a.history.Writes))}
		if writer.process == process {
			write.Predecessor = predecessor
		}
		a.history.Writes = append(a.history.Writes, write)
		var transaction coordinator.Transaction
		for _, index := range c.random.Perm(randomKeyCount)[:1+c.random.IntN(3)] {
			write.Keys = append(write.Keys, formatKey(index)+"/audit")
			transaction.Operations = append(transaction.Operations, newPut(formatKey(index)+"/audit", write.Value))
		}
		writer.submitUnrecorded(transaction, c.drawDuration(2*time.Second), func(ended *transactionOutcome) {
			write.ReturnTime = c.world.Now()
			write.IsAcknowledged = ended.err == nil
			write.IsRefused = errors.Is(ended.err, dispatch.ErrNotApplied)
			if write.IsAcknowledged {
				a.repeatWrites(writer, write)
			} else {
				a.repeatWrites(writer, nil)
			}
		})
	})
}

func (a *feedAudit) drawSpan() keyspace.Span {
	random := a.cluster.random
	if random.IntN(2) == 0 {
		return feedSpan
	}
	start := random.IntN(randomKeyCount)
	return keyspace.Span{Start: []byte(formatKey(start)), End: []byte(formatKey(start + 1 + random.IntN(8)))}
}

// repeatResumes replaces the last reader by one that resumes from an earlier cursor of any reader.
func (a *feedAudit) repeatResumes() {
	c := a.cluster
	c.world.After(c.drawDuration(600*time.Millisecond), func() {
		if a.isStopped {
			return
		}
		last := a.readers[len(a.readers)-1]
		a.cursors = append(a.cursors, last.cursor, a.readers[0].cursor)
		if last != a.readers[0] {
			last.stream.Close()
		}
		a.readers = append(a.readers, drawElement(c, a.clients).startReader(a.drawSpan(), drawElement(c, a.cursors)))
		a.repeatResumes()
	})
}

func (a *feedAudit) repeatSnapshots() {
	c := a.cluster
	c.world.After(c.drawDuration(300*time.Millisecond), func() {
		if a.isStopped {
			return
		}
		cut := checker.FeedCut{Span: a.drawSpan(), CallTime: c.world.Now()}
		watch.NewSnapshotCall(&drawElement(c, a.clients).config, cut.Span).Next(func(snapshot watch.Snapshot, err error) {
			if !a.isPermitted(err) {
				require.NoError(c.t, err, "seed %d", c.seed)
				cut.Stamp = snapshot.Cursor.Stamp
				cut.Records = snapshot.Records
				a.history.Snapshots = append(a.history.Snapshots, cut)
				a.cursors = append(a.cursors, snapshot.Cursor)
			}
			a.repeatSnapshots()
		})
	})
}

func (a *feedAudit) isPermitted(err error) bool {
	return a.mayExpire && errors.Is(err, watch.ErrCursorExpired)
}

// verify needs a cluster without faults and other writers. If the first reader has lost events, it checks the
// earlier ones.
func (a *feedAudit) verify(writer *client) {
	c := a.cluster
	c.t.Helper()
	a.isStopped = true
	c.runFor(3 * time.Second) // The unknown writes end.
	final := a.clients[1].takeSnapshot(feedSpan)
	a.history.Snapshots = append(a.history.Snapshots,
		checker.FeedCut{Span: feedSpan, Stamp: final.Cursor.Stamp, CallTime: c.world.Now(), Records: final.Records})
	c.waitUntil("the mirror", func() bool {
		return len(a.mirror.records) == len(final.Records) &&
			!slices.ContainsFunc(final.Records, func(record wire.Record) bool {
				return a.mirror.records[string(record.Key)].Revision != record.Revision
			})
	})
	writer.execute(newPut("k/end", "end"))
	if !a.mayExpire {
		a.readers = append(a.readers, a.clients[1].startReader(feedSpan, a.cursors[0]))
	}
	first := a.readers[0]
	for _, r := range []*feedReader{first, a.readers[len(a.readers)-1]} {
		c.waitUntil("the last event", func() bool { return r.cursor.Stamp > final.Cursor.Stamp || r.err != nil })
	}
	for _, r := range a.readers {
		r.stream.Close()
		if !a.isPermitted(r.err) {
			require.NoError(c.t, r.err, "seed %d", c.seed)
		}
		a.history.Batches = append(a.history.Batches, r.batches...)
	}
	a.history.Events = first.events
	a.history.Batches = slices.DeleteFunc(a.history.Batches, func(batch checker.FeedBatch) bool {
		return batch.End > first.cursor.Stamp
	})
	if first.err != nil {
		a.history.Writes = nil
		a.history.Snapshots = slices.DeleteFunc(a.history.Snapshots, func(cut checker.FeedCut) bool {
			return cut.Stamp > first.cursor.Stamp
		})
	}
	require.NoError(c.t, a.history.Check(), "seed %d", c.seed)
	a.counts["feed events"] = len(a.history.Events)
	a.counts["feed batches"] = len(a.history.Batches)
	a.counts["feed snapshots"] = len(a.history.Snapshots)
	a.counts["feed writes"] = len(a.history.Writes)
}

// getStampAhead returns the stamp of a clock that is ahead by lead.
func (c *cluster) getStampAhead(lead time.Duration) wire.Stamp {
	return wire.GetTimeStamp(c.clients[0].process.WallTime().Add(lead).UnixMilli())
}

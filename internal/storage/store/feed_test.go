package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const testFeedID = 2

var testFeedSpan = keyspace.PrefixSpan([]byte("k"))

// startFeed creates the feed of the keys that begin with "k", and returns its first position.
func (r *testReplica) startFeed(retention time.Duration) wire.Stamp {
	feeds := feed.Definitions{{ID: testFeedID, Prefix: testFeedSpan.Start, Retention: retention}}
	r.commit(EncodeSettings(Settings{Revision: testFeedID, ClusterVersion: version.MaxCluster, Feeds: feeds}))
	return r.Stamp()
}

// changes is one answer, which must have one piece.
type changes struct {
	*pb.FeedPiece
	isExpired, isTruncated bool
	events                 []wire.Event
}

func (c changes) listKeys() (keys []string) {
	for _, event := range c.events {
		keys = append(keys, string(event.Key))
	}
	return keys
}

func (r *testReplica) readChanges(position wire.Stamp) changes {
	r.t.Helper()
	return r.readChangesOf(testFeedSpan, position)
}

func (r *testReplica) readChangesOf(span keyspace.Span, position wire.Stamp) (read changes) {
	r.t.Helper()
	pieces := []*pb.FeedPiece{{Span: pb.NewSpan(span), Position: uint64(position)}}
	response, err := r.ReadChanges(testFeedID, pieces, false)
	require.NoError(r.t, err)
	if response.GetExpiryReason() != "" {
		return changes{isExpired: true}
	}
	require.Len(r.t, response.Pieces, 1)
	read = changes{FeedPiece: response.Pieces[0], isTruncated: response.IsTruncated}
	for blocks := response.Blocks; len(blocks) > 0; {
		stamp, events, rest, err := wire.NextBlock(blocks)
		require.NoError(r.t, err)
		for len(events) > 0 {
			var event wire.Event
			size, err := event.Decode(events, stamp)
			require.NoError(r.t, err)
			read.events = append(read.events, event)
			events = events[size:]
		}
		blocks = rest
	}
	return read
}

// readAllChanges returns the keys of all events after position, and the number of answers.
func (r *testReplica) readAllChanges(position wire.Stamp) (keys []string, answerCount int) {
	for {
		read := r.readChanges(position)
		require.False(r.t, read.isExpired)
		keys = append(keys, read.listKeys()...)
		answerCount++
		if !read.isTruncated {
			return keys, answerCount
		}
		position = wire.Stamp(read.Position)
	}
}

// writeLargeValues puts count values of 100 KiB, and returns their keys.
func (r *testReplica) writeLargeValues(count int) (keys []string) {
	for range count {
		keys = append(keys, fmt.Sprint("k", r.sequence))
		r.write(newPut(keys[len(keys)-1], strings.Repeat("v", 100<<10)))
		r.runBackground()
	}
	return keys
}

func newStampedFinish(id wire.TransactionID, key string, commitTime int64, stamp wire.Stamp) wire.Operation {
	return newTransactional(wire.OpFinish, key, wire.Transaction{ID: id, CommitTime: commitTime, CommitStamp: stamp})
}

func TestFeedHasTheEffectsOfWritesAndNoImports(t *testing.T) {
	source := newStampedReplica(t, 1)
	target := newStampedReplica(t, 2)
	source.write(newPut("k0", "before"))
	start := source.startFeed(0)
	source.write(newPut("j", "outside"))
	counter := source.write(newIncrement("k1", 5))
	source.write(newInsert("k1", "refused"))
	source.write(newStepDelete("k2"))
	source.write(newCommit(newPut("k3", "a"), newPut("k3", "b"), newStepDelete("k0")))
	read := source.readChanges(start)
	require.Equal(t, []string{"k1", "k3", "k0"}, read.listKeys())
	require.Equal(t, wire.Record{Key: []byte("k1"), Value: []byte("5"), Revision: counter.Revision}, read.events[0].Record)
	require.Equal(t, "b", string(read.events[1].Value))
	require.True(t, read.events[2].IsDelete)
	require.Equal(t, [2]uint64{uint64(source.Stamp()), uint64(source.Stamp())}, [2]uint64{read.Position, read.Watermark})

	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	deletion := newStepDelete("k1")
	handoff.fetch(1<<20, deletion)
	target.write(deletion) // It stores a tombstone.
	handoff.importAll(1 << 20)
	moved := target.readChanges(wire.Stamp(source.readChanges(start).Position))
	require.Equal(t, []string{"k1"}, moved.listKeys())
	require.True(t, moved.events[0].IsDelete)
}

func TestIntentHoldsTheWatermarkThroughAMoveAndItsEventHasTheCommitStamp(t *testing.T) {
	source := newStampedReplica(t, 1)
	target := newStampedReplica(t, 2)
	start := source.startFeed(0)
	source.write(newPrepare(newID(2), newGet("k0"))) // A shared lock has no event.
	source.write(newPrepare(newID(1), newPut("k", "new")))
	prepareStamp := source.Stamp()
	prepareTime := source.now
	source.advanceTime(time.Second)
	commitStamp := source.Stamp() - 1
	read := source.readChanges(start)
	require.Equal(t, uint64(prepareStamp), read.Watermark)
	require.Equal(t, prepareTime, read.TimeMs)

	moveSpan(source, target, keyspace.Span{}, 2)
	released := source.readChanges(start)
	require.Equal(t, uint64(prepareStamp), released.Watermark)
	acquired := target.readChanges(wire.Stamp(released.Position))
	require.Equal(t, uint64(prepareStamp), acquired.Watermark)
	require.Equal(t, prepareTime, acquired.TimeMs)

	target.write(newStampedFinish(newID(1), "k", source.now, commitStamp))
	finished := target.readChanges(wire.Stamp(acquired.Position))
	require.Equal(t, commitStamp, finished.events[0].Stamp)
	require.Equal(t, uint64(target.Stamp()), finished.Watermark)
}

func TestOnlyTheOwnerAtAPositionReportsProgress(t *testing.T) {
	a := newStampedReplica(t, 1)
	b := newStampedReplica(t, 2)
	start := a.startFeed(0)
	b.startFeed(0)
	a.write(newPut("k1", ""))
	handoff := prepareHandoff(a, b, keyspace.Span{}, 2)
	handoff.release()
	releaseStamp := a.Stamp()
	a.advanceTime(time.Second)
	b.advanceTime(2 * time.Second)
	first := a.readChanges(start)
	require.Equal(t, [3]uint64{uint64(releaseStamp), uint64(releaseStamp), 2},
		[3]uint64{first.Position, first.Watermark, uint64(first.Group)})
	waiting := b.readChanges(releaseStamp)
	require.Equal(t, [3]uint64{uint64(releaseStamp), 0, 2},
		[3]uint64{waiting.Position, waiting.Watermark, uint64(waiting.Group)})

	require.NoError(t, handoff.acquire(handoff.release())) // The record of a repeated Release has the first one's stamp.
	handoff.importAll(1 << 20)
	handoff.finish()
	b.write(newPut("k2", ""))
	moveSpan(b, a, keyspace.Span{}, 3)
	a.write(newPut("k3", ""))
	require.Equal(t, []string{"k1"}, a.readChanges(start).listKeys())
	skipped := a.readChanges(releaseStamp)
	require.True(t, skipped.IsFormerOwner && skipped.Group == 2 && len(skipped.events) == 0)
	second := b.readChanges(releaseStamp)
	require.Equal(t, []string{"k2"}, second.listKeys())
	require.Equal(t, []string{"k3"}, a.readChanges(wire.Stamp(second.Position)).listKeys())
}

func TestFeedRefusesEarlierPositionsExceptBetweenAReleaseAndItsAcquire(t *testing.T) {
	source := newStampedReplica(t, 1)
	target := newStampedReplica(t, 2)
	source.advanceTime(time.Second)
	start := source.startFeed(0)
	require.True(t, source.readChanges(start-1).isExpired)
	source.write(newPut("k", ""))
	source.writeCheckpoint()
	checkpointStamp := source.Stamp()
	source.write(newPut("k1", ""))
	source.crash(0)
	source.replayLog()
	require.True(t, source.readChanges(start).isExpired)
	require.Equal(t, []string{"k1"}, source.readChanges(checkpointStamp).listKeys())

	target.advanceTime(time.Minute) // It learns of the feed from the release record.
	moveSpan(source, target, keyspace.Span{}, 2)
	target.write(newPut("k2", ""))
	releaseStamp := wire.Stamp(source.readChanges(checkpointStamp).Position)
	require.Equal(t, []string{"k2"}, target.readChanges(releaseStamp).listKeys())
	require.True(t, target.readChanges(releaseStamp-1).IsFormerOwner)
}

func TestFeedInMemoryDropsItsOldestEvents(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(0)
	r.writeLargeValues(40)
	recent := r.Stamp()
	expected := r.writeLargeValues(5)
	require.Less(t, r.GetFeedStats().MemoryBytes, r.config.MemoryBudget/feedBudgetDivisor+1<<20)
	require.True(t, r.readChanges(start).isExpired)
	keys, _ := r.readAllChanges(recent)
	require.Equal(t, expected, keys)
}

func TestTruncatedAnswerHasTheWatermarkOfItsTime(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(time.Hour)
	r.write(newPrepare(newID(1), newPut("k", "new")))
	prepareStamp := r.Stamp()
	r.writeLargeValues(30)
	r.write(newStampedFinish(newID(1), "k", r.now, prepareStamp+1))
	read := r.readChanges(start)
	require.True(t, read.isTruncated)
	require.Equal(t, uint64(prepareStamp), read.Watermark)
	require.Zero(t, read.TimeMs)
}

func TestLargeEffectsOfOneEntryGetSeveralStamps(t *testing.T) {
	r := newStampedReplica(t, 1)
	var expiries []wire.Operation
	for _, key := range r.writeLargeValues(30) {
		expiries = append(expiries, withTTL(wire.Operation{Opcode: wire.OpExpire, Key: []byte(key)}, 60_000))
	}
	start := r.startFeed(time.Hour)
	r.commit(r.encodeNew(expiries...))
	keys, answerCount := r.readAllChanges(start)
	require.Len(t, keys, len(expiries))
	require.Equal(t, 3, answerCount)
}

func TestDurableFeedSurvivesACrashAndARebuildUntilItsRetention(t *testing.T) {
	t.Parallel()
	r := newStampedReplica(t, 1)
	start := r.startFeed(time.Hour)
	expected := r.writeLargeValues(60)
	r.writeCheckpoint()
	require.Less(t, r.GetFeedStats().MemoryBytes, r.config.MemoryBudget/feedBudgetDivisor+1<<20)
	r.advanceTime(30 * time.Minute)
	middle := r.Stamp()
	expected = append(expected, r.writeLargeValues(3)...)
	r.crash(1)
	r.replayLog()
	keys, _ := r.readAllChanges(start)
	require.Equal(t, expected, keys)

	r.writeCheckpoint()
	rebuilt := newTestReplica(t, 1)
	rebuilt.installSnapshotOf(r)
	keys, _ = rebuilt.readAllChanges(start)
	require.Equal(t, expected, keys)
	size, err := r.EstimateSize(keyspace.Span{Start: []byte("l")})
	require.NoError(t, err)
	require.Less(t, size, uint64(1<<20), "the size of a span omits events")

	r.advanceTime(31 * time.Minute)
	r.writeCheckpoint()
	r.crash(1)
	require.True(t, r.readChanges(start).isExpired)
	keys, _ = r.readAllChanges(middle)
	require.Equal(t, expected[60:], keys)
	r.commit(EncodeSettings(Settings{Revision: testFeedID + 1}))
	r.writeCheckpoint()
	require.True(t, r.readChanges(middle).isExpired)
	require.Zero(t, r.countStoredKeys(layout.FeedPrefix))
}

func (r *testReplica) installSnapshotOf(source *testReplica) {
	position, data := source.readSnapshot()
	writer, err := r.BeginRestore(position)
	require.NoError(r.t, err)
	_, err = writer.Write(data)
	require.NoError(r.t, err)
	require.NoError(r.t, writer.Finish())
	require.NoError(r.t, writer.Install())
}

func TestEntryWaitsForTheCheckpointOfEventsWithoutBlocking(t *testing.T) {
	r := newStampedReplica(t, 1)
	r.startFeed(time.Hour)
	var err error
	for count := 0; err == nil && count < 1000; count++ { // One key adds nothing to the cache.
		err = r.Apply(r.newEntry(r.encodeNew(newPut("k", strings.Repeat("v", 100<<10)))))
	}
	require.ErrorIs(t, err, statemachine.ErrBusy)
	require.Less(t, r.GetFeedStats().MemoryBytes, 2*r.config.MemoryBudget)
}

// smallDisk has totalBytes, of which the store's files take their part.
type smallDisk struct {
	vfs.FS
	totalBytes   uint64
	getUsedBytes func() uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.totalBytes, AvailBytes: d.totalBytes - min(d.getUsedBytes(), d.totalBytes)}, nil
}

// Only a checkpoint deletes events, and refused writes would not cause one.
func TestEventsGiveWayToAnotherUserOfTheDisk(t *testing.T) {
	t.Parallel()
	t.Run("after a write", func(t *testing.T) { checkEventsGiveWay(t, false) })
	t.Run("idle", func(t *testing.T) { checkEventsGiveWay(t, true) })
}

func checkEventsGiveWay(t *testing.T, isIdle bool) {
	disk := &smallDisk{totalBytes: 160 << 20, getUsedBytes: func() uint64 { return 0 }}
	r := newTestReplica(t, 1, func(config *Config) {
		disk.FS = config.FS
		config.FS = disk
	})
	start := r.startFeed(time.Hour)
	for range 500 {
		r.write(newPut("k", strings.Repeat("v", 100<<10)))
		r.runBackground()
	}
	r.writeCheckpoint()
	if !isIdle {
		r.write(newPut("j", "outside"))
	}
	disk.getUsedBytes = func() uint64 { return 105<<20 + r.GetStats().DiskBytes }
	r.world.RunFor(5 * time.Second)
	require.False(t, r.IsDiskFull())
	require.True(t, r.readChanges(start).isExpired)
	storedBytes := r.GetFeedStats().DiskBytes
	r.crash(0)
	require.Equal(t, storedBytes, r.GetFeedStats().DiskBytes)
	require.Len(t, r.write(newGet("k")).Value, 100<<10)
}

func TestEventsGiveWayBeforeTheDiskRefusesWrites(t *testing.T) {
	t.Parallel()
	disk := &smallDisk{totalBytes: 160 << 20, getUsedBytes: func() uint64 { return 0 }}
	r := newTestReplica(t, 1, func(config *Config) {
		disk.FS = config.FS
		config.FS = disk
	})
	disk.getUsedBytes = func() uint64 { return r.GetStats().DiskBytes }
	start := r.startFeed(time.Hour)
	for index := range 2000 {
		r.write(newPut("k", strings.Repeat("v", 100<<10)))
		if index%10 == 0 {
			r.world.RunFor(500 * time.Millisecond)
		}
		require.False(t, r.IsDiskFull(), "write %d", index)
	}
	require.True(t, r.readChanges(start).isExpired)
	require.Greater(t, r.GetFeedStats().DiskBytes, int64(64<<20))
}

func TestMovesThatOnlyMessagesNeedExpireNoCursorOfAnotherFeed(t *testing.T) {
	source := newStampedReplica(t, 1)
	target := newStampedReplica(t, 2)
	start := source.startFeed(time.Hour)
	source.write(newPut("k", ""))
	moveSpan(source, target, keyspace.Span{Start: []byte("x")}, 2)
	source.advanceTime(10 * time.Minute)
	source.writeCheckpoint()
	source.crash(0)
	require.Equal(t, []string{"k"}, source.readChanges(start).listKeys())
}

func TestMessageIsNeitherStoredNorInAFeedOfKeys(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(0)
	r.write(wire.Operation{Opcode: wire.OpPublish, Key: []byte("k"), Value: []byte("message")})
	require.Empty(t, r.readChanges(start).events)
	require.Equal(t, wire.StatusOK, r.write(newInsert("k", "value")).Status)
	pieces := []*pb.FeedPiece{{Span: pb.NewSpan(testFeedSpan), Position: uint64(start)}}
	response, err := r.ReadChanges(wire.MessageFeedID, pieces, false)
	require.NoError(t, err)
	require.Contains(t, string(response.Blocks), "message")
	require.NotContains(t, string(response.Blocks), "value")
}

// The anchor's keys have puts with the same expiry, so a delete would show readers a part of the transaction.
func TestFinishAfterTheExpiryOfItsRecordIsStillAPut(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(0)
	r.write(newPrepare(newID(1), withTTL(newPut("k", "held"), 200)))
	commitTime := r.now
	commitStamp := r.Stamp() + 1
	r.advanceTime(time.Second)
	r.write(newStampedFinish(newID(1), "k", commitTime, commitStamp))
	events := r.readChanges(start).events
	require.Len(t, events, 1)
	require.False(t, events[0].IsDelete)
	require.Equal(t, "held", string(events[0].Value))
	require.Equal(t, commitTime+200, events[0].ExpiresAt)
}

func TestEventHasTheLeadOfItsStampOverTheTimeOfItsCommit(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(0)
	r.write(newPut("k1", "no lead"))
	r.write(newPrepare(newID(1), newPut("k3", "finished late")))
	commitTime := r.now
	r.writeAfter(wire.GetTimeStamp(commitTime+300), newPut("k2", "raised"))
	commitStamp := r.Stamp() + 1
	r.advanceTime(time.Second)
	r.write(newStampedFinish(newID(1), "k3", commitTime, commitStamp))
	r.write(newPut("k4", "no lead"))
	var leadsMs []int64
	for _, event := range r.readChanges(start).events {
		leadsMs = append(leadsMs, event.LeadMs)
	}
	require.Equal(t, []int64{0, 300, 300, 0}, leadsMs)
}

func TestEventHasTheLeadOfItsStampOverAClusterTimeThatHasSteppedBack(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(0)
	r.write(newPrepare(newID(1), newPut("k3", "finished")))
	logTime := r.now
	r.now -= 4000
	r.write(newPut("k1", "after the step"))
	r.write(newStampedFinish(newID(1), "k3", logTime, r.Stamp()+1))
	events := r.readChanges(start).events
	require.Len(t, events, 2)
	for _, event := range events {
		require.Equal(t, r.now, event.Stamp.GetTime()-event.LeadMs, "key %s", event.Key)
	}
}

// A finish states only the log time of its commit, so an archive needs the cluster time from the anchor's group.
func TestCommitAfterAStepBackStatesItsTimeWithoutAWriteOnItsGroup(t *testing.T) {
	for name, step := range map[string]wire.Operation{"get": newGet(anchorKey), "put": newPut(anchorKey, "v")} {
		r := newStampedReplica(t, 1)
		start := r.startArchiveFeed()
		r.requireStatus(wire.StatusOK, newDecision(newID(1), "remote", newGet(anchorKey)))
		require.Empty(t, r.readChangesOf(keyspace.Span{}, start).events, "the log time is not ahead")
		r.now -= 4000
		result := r.write(newDecision(newID(2), "remote", step))
		events := r.readChangesOf(keyspace.Span{}, start).events
		require.Len(t, events, 1, name)
		require.Equal(t, name == "get", events[0].IsTimeMarker())
		require.Equal(t, result.GetCommitStamp(), events[0].Stamp)
		require.Equal(t, r.now, events[0].Stamp.GetTime()-events[0].LeadMs)
	}
}

func (r *testReplica) startArchiveFeed() wire.Stamp {
	feeds := feed.Definitions{{ID: testFeedID, Retention: time.Hour, IsArchive: true}}
	r.commit(EncodeSettings(Settings{Revision: testFeedID, ClusterVersion: version.MaxCluster, Feeds: feeds}))
	return r.Stamp()
}

func TestOnlyAnArchiveFeedHasIdempotencyRecordsAndARestoreTakesThem(t *testing.T) {
	increment := newIncrement("k", 5)
	increment.IdempotencyKey = []byte("order")
	plain := newStampedReplica(t, 1)
	start := plain.startFeed(time.Hour)
	plain.write(increment)
	require.Len(t, plain.readChanges(start).events, 1)

	source := newStampedReplica(t, 1)
	start = source.startArchiveFeed()
	source.writeCheckpoint()
	source.crash(0)
	expected := source.write(increment)
	source.write(increment)
	events := source.readChanges(start).events
	require.Len(t, events, 2)
	require.True(t, events[1].IsIdempotencyRecord)
	require.Equal(t, events[0].Stamp, events[1].Stamp)
	require.EqualValues(t, source.Settings().IdempotencyRetention.Milliseconds(), events[1].Revision)

	target := newStampedReplica(t, 1)
	start = target.startArchiveFeed()
	events[1].Revision = 0
	target.commit(EncodeRestoreIdempotency(events[1].Record.Append(nil)))
	require.Equal(t, expected.Value, target.write(increment).Value)
	archived := target.readChanges(start).events
	require.Len(t, archived, 1, "the repeat writes nothing")
	require.Equal(t, events[1].Value, archived[0].Value)
}

func TestPendingRecordHoldsTheWatermarkAndHasTheCommitStamp(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startArchiveFeed()
	prepare := newTransactional(wire.OpPrepare, "k1", wire.Transaction{ID: newID(1), Anchor: []byte("a"), Fingerprint: 1},
		newGet("k1"))
	prepare.IdempotencyKey = []byte("order")
	require.Equal(t, wire.StatusOK, r.write(prepare).Status)
	prepareStamp := r.Stamp()
	r.advanceTime(time.Second)
	commitStamp := r.Stamp() - 1
	require.Equal(t, uint64(prepareStamp), r.readChanges(start).Watermark)
	r.write(newStampedFinish(newID(1), "k1", r.now, commitStamp))
	events := r.readChanges(start).events
	require.Len(t, events, 1)
	require.True(t, events[0].IsIdempotencyRecord)
	require.Equal(t, commitStamp, events[0].Stamp)
}

func TestEventsThatAreWrittenAfterTheLastCheckpointAreReplacedAfterACrashOrARebuild(t *testing.T) {
	r := newStampedReplica(t, 1)
	start := r.startFeed(time.Hour)
	r.writeCheckpoint()
	checkpointCount := r.GetStats().CheckpointCount
	var expected []string
	// One key adds nothing to the cache, and no time passes.
	writeValues := func(count int) {
		for range count {
			expected = append(expected, "k")
			r.write(newPut("k", strings.Repeat("v", 100<<10)))
			r.world.RunFor(time.Millisecond)
		}
	}
	writeValues(100)
	require.Equal(t, checkpointCount, r.GetStats().CheckpointCount)
	require.Greater(t, r.countStoredKeys(layout.FeedPrefix), 20)
	require.Less(t, r.GetFeedStats().MemoryBytes, r.config.MemoryBudget/feedBudgetDivisor+1<<20)
	keys, _ := r.readAllChanges(start)
	require.Equal(t, expected, keys)

	rebuilt := newTestReplica(t, 1)
	rebuilt.installSnapshotOf(r)
	keys, _ = rebuilt.readAllChanges(start)
	require.Empty(t, keys, "the state of the snapshot precedes its later chunks")
	rebuilt.log = slices.Clone(r.log[:r.DurablePosition().Index])
	rebuilt.commit(EncodeSettings(Settings{Revision: testFeedID + 1}))
	rebuilt.writeCheckpoint()
	require.Zero(t, rebuilt.countStoredKeys(layout.FeedPrefix))

	r.crash(1)
	r.replayLog()
	writeValues(7)
	r.writeCheckpoint()
	r.crash(1)
	keys, _ = r.readAllChanges(start)
	require.Equal(t, expected, keys)
	var storedBytes int64
	require.NoError(t, r.visitStoredChunks(testFeedID, 0, func(chunk feed.Chunk) bool {
		storedBytes += int64(len(chunk.Blocks))
		return true
	}))
	require.Equal(t, r.GetFeedStats().DiskBytes, storedBytes)
}

func TestDurableFeedHasEachEventOnceAfterCrashesAndRebuildsAtRandomSteps(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	r := newStampedReplica(t, 1)
	start := r.startFeed(time.Hour)
	r.writeCheckpoint()
	var expected []string
	for range 60 {
		for range random.IntN(12) {
			expected = append(expected, fmt.Sprint("k", random.IntN(4)))
			r.write(newPut(expected[len(expected)-1], strings.Repeat("v", random.IntN(150<<10))))
		}
		if random.IntN(4) == 0 {
			r.RequestCheckpoint()
		}
		stepCount := random.IntN(4)
		r.world.RunUntil(func() bool {
			stepCount--
			return stepCount < 0
		}, time.Millisecond)
		switch random.IntN(5) {
		case 0:
			r.crash(random.Uint64())
			r.replayLog()
		case 1:
			r.installSnapshotOf(r)
			r.replayLog()
		}
		keys, _ := r.readAllChanges(start)
		require.Equal(t, expected, keys)
	}
}

package archive

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const waitTimeout = 2 * time.Minute

// fastOptions compress an hour into two seconds.
var fastOptions = Options{
	ShardCount: 1, SegmentInterval: 100 * time.Millisecond, PointInterval: time.Second, MergeInterval: 2 * time.Second,
}

type testCluster struct {
	*backup.Cluster
	local *localcluster.Cluster
}

func startCluster(t *testing.T, groupCount int) testCluster {
	suite.RequireFull(t)
	options := localcluster.Options{Executable: clustertest.BuildExecutable(t), Groups: groupCount, NoAutoSplit: true}
	return connectCluster(t, clustertest.Start(t, options))
}

func connectCluster(t *testing.T, local *localcluster.Cluster) testCluster {
	store, err := client.New(client.Config{Endpoints: local.Endpoints, Timeout: backup.OperationTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // A test may have closed it.
	return testCluster{local: local, Cluster: &backup.Cluster{
		Data: store, Admin: clustertest.NewAdmin(t, local), Limiter: backup.NewLimiter(0),
		Progress: func(line string) { t.Log(line) },
	}}
}

func openDirectory(t *testing.T) objectstore.Store {
	store, err := objectstore.Open(t.TempDir(), objectstore.S3Config{})
	require.NoError(t, err)
	return store
}

// startTask runs task until the test ends, or the result is called.
func startTask(t *testing.T, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func (c testCluster) startArchiver(t *testing.T, store objectstore.Store) (stop func()) {
	return startTask(t, func(ctx context.Context) { assert.NoError(t, Run(ctx, c.Cluster, store, fastOptions)) })
}

// startFaults moves the keys of a bank between the groups, and kills one storage node after another.
func (c testCluster) startFaults(t *testing.T) (stop func()) {
	stopMoves := clustertest.StartMoving(t, c.local, formatAccount(5), formatCount(2), formatAccount(15), "receipt/1")
	stopKills := startTask(t, func(ctx context.Context) {
		random := rand.New(rand.NewPCG(1, 0))
		for ctx.Err() == nil {
			if process := c.local.Processes[random.IntN(len(c.local.Processes))]; process.Role == localcluster.RoleStorage {
				assert.NoError(t, c.local.Kill(process.Name))
				waitFor(ctx, 500*time.Millisecond)
				assert.NoError(t, c.local.Restart(process.Name))
				waitFor(ctx, 2*time.Second)
			}
		}
	})
	return func() {
		stopKills()
		require.Positive(t, stopMoves())
	}
}

// waitForTime waits until the archive in store restores some time from instant on.
func waitForTime(t *testing.T, store objectstore.Store, instant time.Time) (a *Archive, ranges []Range) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var err error
		a, err = Open(t.Context(), store)
		require.NoError(collect, err)
		description, err := a.Describe(t.Context())
		require.NoError(collect, err)
		ranges = description.Ranges
		require.NotEmpty(collect, ranges)
		require.Greater(collect, ranges[len(ranges)-1].To, instant.Add(clockTolerance))
	}, waitTimeout, 50*time.Millisecond)
	return a, ranges
}

// readState returns the keys that a restore of target would write, and their time.
func readState(t *testing.T, a *Archive, target Target) (map[string]client.Entry, time.Time) {
	t.Helper()
	x, err := a.readIndex(t.Context())
	require.NoError(t, err)
	planned, err := x.planTarget(target)
	require.NoError(t, err)
	state, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: errorLogger{}})
	require.NoError(t, err)
	require.NoError(t, a.collectState(t.Context(), planned, keyspace.Span{}, state))
	records, err := state.NewIter(nil)
	require.NoError(t, err)
	entries := map[string]client.Entry{}
	for records.First(); records.Valid(); records.Next() {
		var record wire.Record
		_, err := record.Decode(records.Value())
		require.NoError(t, err)
		entry := client.Entry{Value: append([]byte(nil), record.Value...)}
		if record.ExpiresAt != 0 {
			entry.ExpiresAt = time.UnixMilli(record.ExpiresAt)
		}
		entries[string(record.Key)] = entry
	}
	require.NoError(t, records.Close())
	require.NoError(t, state.Close())
	return entries, time.UnixMilli(planned.timeMs)
}

// requireRestoredTime permits the lead that exact cuts and the errors of the nodes' cluster times give the stamps.
func requireRestoredTime(t *testing.T, requested, restored time.Time) {
	t.Helper()
	require.WithinRange(t, restored, requested.Add(-maxTimeError), requested)
}

// drawTime returns a whole millisecond of r.
func drawTime(random *rand.Rand, r Range) time.Time {
	return r.From.Add(time.Duration(random.Int64N(int64(r.To.Sub(r.From)) + 1))).Truncate(time.Millisecond)
}

func TestRestoresAtRandomTimesKeepTheTransfers(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 2)
	store := openDirectory(t)
	_, err := source.Admin.Split(t.Context(), []admin.Cut{{Key: []byte(formatAccount(10)), Group: 2}})
	require.NoError(t, err)
	transfers := startBank(t, source.Data)
	// Each shard dies at its first write, then at its second, and so on.
	var killCounts [2]atomic.Int64
	var stopFunctions []func()
	for shard := range killCounts {
		options := fastOptions
		options.Shard = shard
		options.ShardCount = len(killCounts)
		options.LogRetention = 6 * time.Second
		options.BaseInterval = 4 * time.Second
		stopFunctions = append(stopFunctions, startTask(t, func(ctx context.Context) {
			for count := 0; ctx.Err() == nil; count++ {
				processContext, cancel := context.WithCancel(ctx)
				kill := &killSwitch{remainingCount: count % 30, appliesLastWrite: count%2 == 1, onDeath: cancel}
				_ = Run(processContext, source.Cluster, killedStore{store, kill}, options) // It may die at its start.
				cancel()
				killCounts[shard].Add(1)
			}
		}))
	}
	waitForTime(t, store, time.Now())
	stopFaults := source.startFaults(t)
	waitForTime(t, store, time.Now().Add(12*time.Second))
	stopFaults()
	transfers.stop()
	endTime := time.Now()
	waitForTime(t, store, endTime)
	for _, stop := range stopFunctions {
		stop()
	}
	a, ranges := waitForTime(t, store, endTime)
	t.Logf("the shards died %d and %d times, and restore %v", killCounts[0].Load(), killCounts[1].Load(), ranges)

	random := rand.New(rand.NewPCG(1, 0))
	last := ranges[len(ranges)-1]
	var targets []Target
	for range 30 {
		targets = append(targets, Target{Time: drawTime(random, last)})
	}
	for _, r := range ranges {
		if r.From.Equal(r.To) { // The search for an ordinary point may have begun long before its time.
			state, restoredTime := readState(t, a, Target{Time: r.To})
			transfers.checkState(t, state, restoredTime, r.To)
		} else {
			targets = append(targets, Target{Time: r.From}, Target{Time: r.To})
		}
	}
	for _, target := range targets {
		state, restoredTime := readState(t, a, target)
		requireRestoredTime(t, target.Time, restoredTime)
		transfers.checkState(t, state, target.Time, target.Time)
	}
	state, cutTime := readState(t, a, Target{IsExact: true})
	transfers.checkState(t, state, cutTime.Add(-time.Second), cutTime)

	target := startCluster(t, 1)
	instant := drawTime(random, last)
	// The first run fails in its replay, because it cannot read a segment.
	broken := &Archive{store: unreadableStore{a.store}, descriptor: a.descriptor}
	_, err = broken.Restore(t.Context(), target.Cluster, Target{Time: instant})
	require.ErrorContains(t, err, "run it again with --resume")
	_, err = a.Restore(t.Context(), target.Cluster, Target{Time: instant})
	require.ErrorContains(t, err, "has an unfinished restore")
	result, err := a.Resume(t.Context(), target.Cluster)
	require.NoError(t, err)
	requireRestoredTime(t, instant, result.Time)
	transfers.checkCluster(t, target.Data, instant, instant)
	_, err = a.Restore(t.Context(), target.Cluster, Target{Time: instant})
	require.ErrorContains(t, err, "not empty")
}

func putValues(t *testing.T, store *client.Client, pairs ...string) {
	for index := 0; index < len(pairs); index += 2 {
		_, err := store.Put(t.Context(), pairs[index], []byte(pairs[index+1]))
		require.NoError(t, err)
	}
}

func scanValues(t *testing.T, store *client.Client) map[string]string {
	values := map[string]string{}
	for key, entry := range scanEntries(t, store) {
		values[key] = string(entry.Value)
	}
	return values
}

// takeTime returns a time that separates the earlier writes from the later ones.
func takeTime() time.Time {
	time.Sleep(clockTolerance)
	defer time.Sleep(clockTolerance)
	return time.Now().Truncate(time.Millisecond)
}

func TestPrefixReturnsToItsTimeInALiveCluster(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := startCluster(t, 1)
	store := openDirectory(t)
	putValues(t, c.Data, "price/base", "1", "price/kept", "2", "price/gone", "3", "sale/1", "old")
	c.startArchiver(t, store)
	waitForTime(t, store, time.Now())
	putValues(t, c.Data, "price/log", "4", "price/raced", "5")
	_, err := c.Data.Delete(ctx, "price/gone")
	require.NoError(t, err)
	_, err = c.Data.Put(ctx, "price/hold", []byte("6"), client.WithExpiry(receiptExpiry))
	require.NoError(t, err)
	_, err = c.Data.Put(ctx, "price/brief", []byte("7"), client.WithTTL(time.Second))
	require.NoError(t, err)
	target := Target{Time: takeTime()}

	err = c.Data.DeletePrefix(ctx, "price/")
	require.NoError(t, err)
	emptyTime := takeTime()
	putValues(t, c.Data, "price/kept", "2", "price/hold", "6", "price/brief", "bad", "price/new", "bad", "sale/2", "new")
	a, _ := waitForTime(t, store, emptyTime.Add(time.Second))
	state, _ := readState(t, a, Target{Time: emptyTime})
	if !state["price/brief"].ExpiresAt.IsZero() { // It has expired before the deletion, and an expiry has no event.
		require.Less(t, state["price/brief"].ExpiresAt, emptyTime)
		delete(state, "price/brief")
	}
	require.Len(t, state, 1, "the archive has the deletion of the prefix")

	before := scanEntries(t, c.Data)
	expected := PrefixResult{
		IsDryRun: true, CreatedCount: 3, ReplacedCount: 1, DeletedCount: 2, UnchangedCount: 1,
	}
	result, err := a.RestorePrefix(ctx, c.Cluster, target, []byte("price/"), true)
	require.NoError(t, err)
	requireRestoredTime(t, target.Time, result.Time)
	expected.Result = result.Result
	require.Equal(t, expected, result)
	require.Equal(t, before, scanEntries(t, c.Data))

	// The limit delays the writes after the scan, during which another client writes a key.
	slow := connectCluster(t, c.local)
	slow.Limiter = backup.NewLimiter(50.0 / (1 << 20))
	slow.Limiter.SetBurst(1)
	startTask(t, func(ctx context.Context) {
		for ctx.Err() == nil {
			if result, _ := c.Data.Get(ctx, "price/base"); result.Found {
				_, err := c.Data.Put(ctx, "price/raced", []byte("newer"))
				assert.NoError(t, err)
				return
			}
		}
	})
	result, err = a.RestorePrefix(ctx, slow.Cluster, target, []byte("price/"), false)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.SkippedCount)
	require.Equal(t, map[string]string{
		"price/base": "1", "price/kept": "2", "price/log": "4", "price/hold": "6", "price/raced": "newer",
		"sale/1": "old", "sale/2": "new",
	}, scanValues(t, c.Data))
	require.True(t, scanEntries(t, c.Data)["price/hold"].ExpiresAt.Equal(receiptExpiry))
}

func TestRestoredTimeAccountsForAStampThatAReaderHasRaised(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	store := openDirectory(t)
	stop := c.startArchiver(t, store)
	waitForTime(t, store, time.Now())
	stop()
	status, err := c.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	reader := openFeedReader(c.Admin, status.FindArchive().ID)
	defer reader.close()
	found, err := reader.findPresent(t.Context())
	require.NoError(t, err)
	raised := found.stamp + wire.GetTimeStamp(2000)
	reader.startStream(keyspace.Span{}, found.stamp)
	reader.advanceStream(raised)
	for next := (batch{}); next.Cursor.Stamp < raised; {
		reader.requestBatch()
		next = <-reader.batches
		require.NoError(t, next.err)
	}
	putValues(t, c.Data, "key", "value")
	writeTime := time.Now()
	target := Target{Time: writeTime.Add(5 * clockTolerance)}

	time.Sleep(time.Until(time.UnixMilli(raised.GetTime()))) // No segment ends during the lead.
	c.startArchiver(t, store)
	a, _ := waitForTime(t, store, target.Time)
	if state, restoredTime := readState(t, a, target); len(state) == 0 {
		require.Less(t, restoredTime, writeTime.Add(clockTolerance), "the state lacks a write from before its time")
	}
}

func TestNewBaseFollowsEachKindOfGap(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := startCluster(t, 1)
	store := openDirectory(t)
	stop := c.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	stop()
	for _, err := range c.Data.Watch(ctx, client.Prefix("key"), "") {
		require.ErrorIs(t, err, client.ErrNoFeed, "a watch must not get the idempotency records")
	}

	for round, name := range []string{"restarted feed", "trimmed feed"} {
		require.NoError(t, c.Admin.RemoveFeed(ctx, FeedName))
		putValues(t, c.Data, "key", name)
		gapTime := takeTime()
		if round == 1 {
			// The shard continues at a position that the feed does not have.
			require.NoError(t, c.Admin.CreateArchiveFeed(ctx, FeedName, time.Hour))
			status, err := c.Admin.GetStatus(ctx)
			require.NoError(t, err)
			position := wire.GetTimeStamp(gapTime.UnixMilli()) - 1
			last := segment{feedID: status.FindArchive().ID, start: position, end: position}
			require.NoError(t, a.writeSegment(ctx, last, nil))
		}
		stop := c.startArchiver(t, store)
		_, ranges := waitForTime(t, store, time.Now())
		require.Len(t, ranges, round+2, name)
		state, _ := readState(t, a, Target{})
		require.Equal(t, name, string(state["key"].Value))
		_, err := a.RestorePrefix(ctx, c.Cluster, Target{Time: gapTime}, []byte("key"), true)
		require.ErrorContains(t, err, "it has a gap there", name)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			status, err := c.Admin.GetStatus(ctx)
			require.NoError(collect, err)
			require.Greater(collect, status.FindArchive().ArchivedTime, gapTime)
		}, waitTimeout, 50*time.Millisecond)
		stop()
	}

	options := fastOptions
	options.ShardCount = 2
	require.ErrorContains(t, Run(ctx, c.Cluster, store, options), "has 1 shards, not 2")
	require.ErrorContains(t, Run(ctx, c.Cluster, store.Sub("log"), fastOptions), "neither empty nor an archive")
	require.ErrorContains(t, Run(ctx, c.Cluster, openDirectory(t), options), "2 shards need as many routes")
}

//go:build !race

package faulttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func (c *cluster) readStatus() (status documents.Status) {
	require.NoError(c.t, json.Unmarshal(invoke(c, c.operator.catalog, api.GetStatus, &pb.AdminQuery{}).Json, &status))
	return status
}

// startArchiveReader creates the feed of an archive, and reads it from the present.
func (c *cluster) startArchiveReader() *feedReader {
	created := &pb.Feed{Name: "archive", RetentionMs: time.Hour.Milliseconds(), IsArchive: true}
	invoke(c, c.operator.catalog, api.UpdateSettings,
		&pb.UpdateSettingsRequest{RequestId: c.random.Uint64(), CreateFeed: created})
	k := c.newFeedClient(transport.RoleAdmin, "")
	c.runFor(time.Second) // Each group learns of the feed.
	cursor := watch.Cursor{FeedID: c.readStatus().Feeds[0].Archive.ID}
	watch.NewPresentFinder(&k.config, cursor).Find(func(stamp wire.Stamp, _, _ int64, err error) {
		require.NoError(c.t, err)
		cursor.Stamp = stamp
	})
	c.waitUntil("the present", func() bool { return cursor.Stamp != 0 })
	return k.startReader(keyspace.Span{}, cursor)
}

// startExactCut is startBackup for an exact cut, whose contents are empty until [backup.addEvents].
func (c *cluster) startExactCut(done func(*backup)) *backup {
	b := &backup{startTime: c.world.Now(), values: map[string]string{}, idempotencyRecords: map[string]map[string]bool{}}
	process := c.world.NewProcess(fmt.Sprintf("cut-%d", b.startTime), transport.RoleAdmin)
	capture.Start(capture.Config{
		Platform: process, Network: process, Endpoints: c.endpoints, Timeout: waitTimeout / 4, IsCut: true,
		OnRetry: func(error) { b.retryCount++ },
	}, func(result capture.Result, err error) {
		b.result = result
		b.isDone = true
		b.err = err
		done(b)
	})
	return b
}

// addEvents gives b the state of the cut at its stamp.
func (b *backup) addEvents(t *testing.T, reader *feedReader) *backup {
	reader.stream.Advance(b.result.Stamp)
	reader.cluster.waitUntil("the cut", func() bool { return reader.cursor.Stamp >= b.result.Stamp || reader.err != nil })
	require.NoError(t, reader.err)
	for _, event := range reader.events {
		switch {
		case event.Stamp > b.result.Stamp, event.IsTimeMarker():
		case event.IsIdempotencyRecord:
			require.NoError(t, b.addPage(pb.Section_SECTION_IDEMPOTENCY, event.Record.Append(nil)))
		case event.IsDelete:
			delete(b.values, string(event.Key))
		default:
			b.values[string(event.Key)] = string(event.Value)
		}
	}
	return b
}

func TestExactCutsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, groupCount: 2 + int(seed%2), logLimits: tinyLogLimits})
		reader := c.startArchiveReader()
		checker := c.startCutWorkload()
		var cuts []*backup
		var last *backup
		var startNext func()
		startNext = func() {
			if checker.isStopped {
				return
			}
			last = c.startExactCut(func(cut *backup) {
				if cut.err == nil {
					cuts = append(cuts, cut)
				}
				c.world.After(c.drawDuration(4*api.MinLogPauseInterval), startNext)
			})
		}
		startNext()
		c.injectRandomFaults(newRandom(^seed), faults)
		c.endFaults()
		checker.isStopped = true
		c.waitUntil("the writes and the last cut", func() bool { return checker.pendingCount == 0 && last.isDone })
		c.verify()
		for _, cut := range cuts {
			require.NoError(t, checker.check(cut.addEvents(t, reader)), "seed %d: the cut from %s", seed, cut.startTime)
		}
		return map[string]int{"exact cuts": len(cuts)}
	})
}

// The writes after the cut follow it, although their group and their client have never seen the stamp that is ahead.
func TestExactCutRaisesTheStampOfEveryGroup(t *testing.T) {
	c, _, reader := startFeedCluster(t, time.Hour)
	reader.stream.Close()
	writer := c.newClient()
	c.raiseStampOf(highKey)
	cut := c.waitForBackup(c.startExactCut(func(*backup) {}))
	writer.execute(newPut(lowKey, "later"))
	resumed := c.newFeedClient(transport.RoleWrite, "").startReader(feedSpan, reader.cursor)
	resumed.requireValues("ahead", "later")
	require.LessOrEqual(t, resumed.events[0].Stamp, cut.result.Stamp)
	require.Greater(t, resumed.events[1].Stamp, cut.result.Stamp)
	require.Zero(t, c.countPins())
}

// The reply to a pause lacks the stamp of an entry that has not applied yet.
func TestExactCutIsRepeatedIfAnUnappliedEntryHasPassedItsStamp(t *testing.T) {
	c, _, reader := startFeedCluster(t, time.Hour)
	reader.stream.Close()
	writer := c.newClient()
	writer.execute(newGet(highKey))
	leader := c.waitForLeader(targetGroup)
	callCount := 0
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if frame.To == leader.name && matchCall(api.PauseLog.Name)(c, frame) {
			callCount++
			if callCount == 2 { // The first call only finds the leader.
				fate.Delay = 5 * time.Millisecond
				writer.engine.Stamps().Observe(c.getStampAhead(time.Hour))
				put := newPut(highKey, "ahead")
				require.NoError(t, writer.engine.Submit(&put, time.Hour, func(uint64, *wire.Result, error) {}, 0))
			}
		} else if frame.To == leader.name && callCount == 2 &&
			slices.ContainsFunc(c.machines, func(m *machine) bool { return m.name == frame.From }) {
			fate.Delay = 15 * time.Millisecond
		}
		return fate
	}
	cut := c.waitForBackup(c.startExactCut(func(*backup) {}))
	require.Equal(t, 1, cut.retryCount)
	require.Greater(t, cut.result.Stamp, c.getStampAhead(time.Minute))
}

func TestOnlyTheBackupRoleReadsTheFeedOfAnArchive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	cursor := c.startArchiveReader().cursor
	c.newClient().execute(newPut(lowKey, "value"))
	for _, change := range []*pb.UserChange{{Name: "shop", Role: pb.User_READ}, {Name: "nightly", Role: pb.User_BACKUP}} {
		user := c.addUser(change)
		k := c.newFeedClient(transport.RoleRead, "")
		k.config.Platform.(*simworld.Process).User = user.process.User
		reader := k.startReader(keyspace.Span{}, cursor)
		c.waitUntil("the answer", func() bool { return reader.err != nil || len(reader.events) > 0 })
		require.Equal(t, change.Role == pb.User_READ, errors.Is(reader.err, dispatch.ErrPermissionDenied), "%v", reader.err)
	}
}

// The recovery may have undone writes of the standby.
func TestForcedRecoveryFencesAStandbyAndReturnsItToItsBase(t *testing.T) {
	c, _, _ := startFeedCluster(t, 0)
	invoke(c, c.operator.catalog, api.UpdateSettings, &pb.UpdateSettingsRequest{RequestId: 1, BeginRestore: "standby"})
	report := &pb.ReportProgressRequest{
		RequestId: 3, Standby: &pb.StandbyProgress{AppliedStamp: 5, GoalStamp: 5},
		ExpectedRestoreEpoch: new(c.readStatus().RestoreEpoch),
	}
	invoke(c, c.operator.catalog, api.ReportProgress, report)
	require.EqualValues(t, 5, c.readStatus().Standby.AppliedStamp)
	c.loseLogEntries(targetGroup, func() {})
	c.recoverCluster()
	standby := c.readStatus().Standby
	require.Equal(t, [2]uint64{0, 5}, [2]uint64{standby.AppliedStamp, standby.GoalStamp})
	report.RequestId = 5
	require.ErrorContains(t, callCatalogForError(c, api.ReportProgress, report), "another restore")
}

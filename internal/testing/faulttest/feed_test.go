//go:build !race

package faulttest

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The keys of startFeedCluster on sourceGroup and on targetGroup.
const lowKey, highKey = "k1", "k9"

// startFeedCluster returns a cluster whose feed has keys on two groups, and a reader with the read role.
func startFeedCluster(t *testing.T, retention time.Duration) (*cluster, *feedClient, *feedReader) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	c.operator.finishChange(newSplit(newCut("k5", targetGroup)))
	c.operator.createFeed(retention)
	k := c.newFeedClient(transport.RoleRead, "")
	return c, k, k.startAtPresent()
}

// raiseStampOf puts key from a client whose stamp is a day ahead, as that of a group with such a clock would be.
func (c *cluster) raiseStampOf(key string) {
	writer := c.newClient()
	writer.engine.Stamps().Observe(c.getStampAhead(day))
	writer.execute(newPut(key, "ahead"))
}

func TestWriteFollowsWhatItsClientHasRead(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"direct", "two gateways"} {
		t.Run(path, func(t *testing.T) {
			c, _, reader := startFeedCluster(t, 0)
			reader.stream.Close() // It would raise the other group too.
			c.raiseStampOf(highKey)
			user := c.newClient()
			leavePath := func() {}
			if path != "direct" {
				gateways := c.startGateways(2)
				user = c.newRelayClient(relay.ClientConfig{Gateway: gateways[0].name, Endpoints: c.endpoints}, 0)
				user.execute(newGet(lowKey))
				c.runFor(time.Second)
				leavePath = gateways[0].process.Kill
			}
			user.execute(newGet(highKey))
			leavePath()
			user.execute(newPut(lowKey, "later"))
			c.newFeedClient(transport.RoleWrite, "").startReader(feedSpan, reader.cursor).requireValues("ahead", "later")
		})
	}
}

func TestTransactionHasOneStampAndPrecedesTheWritesOfWhatItRead(t *testing.T) {
	t.Parallel()
	for name, participant := range map[string]wire.Operation{"put": newPut(lowKey, "both"), "get": newGet(lowKey)} {
		for _, finisher := range []string{"coordinator", "resolver"} {
			for _, aheadKey := range []string{lowKey, highKey} {
				t.Run(fmt.Sprintf("%s/%s/%s ahead", name, finisher, aheadKey), func(t *testing.T) {
					c, _, reader := startFeedCluster(t, 0)
					reader.stream.Close()
					k := c.newTransactionClient("")
					k.execute(newGet(lowKey))
					k.execute(newGet(highKey))
					c.raiseStampOf(aheadKey)
					operations := []wire.Operation{newPut(highKey, "both"), participant}
					if finisher == "resolver" {
						k.runToStep(afterCommit, operations...)
						k.crash((*simworld.Process).Kill)
						c.endFaults()
					} else {
						k.waitForOutcome(k.startTransaction(operations...), wire.StatusOK)
					}
					c.newClient().execute(newPut(lowKey, "later"))

					expected := map[string][]string{"put": {"ahead", "both", "both", "later"}, "get": {"ahead", "both", "later"}}[name]
					resumed := c.newFeedClient(transport.RoleWrite, "").startReader(feedSpan, reader.cursor)
					resumed.requireValues(expected...)
					require.Equal(t, resumed.events[1].Stamp, resumed.events[len(expected)-2].Stamp)
				})
			}
		}
	}
}

func TestWatchFollowsAnIdleGroupWithinMilliseconds(t *testing.T) {
	c, _, reader := startFeedCluster(t, 0)
	writer := c.newClient()
	for index := range 20 {
		c.runFor(c.drawDuration(time.Second))
		writer.execute(newPut(lowKey, "value"))
		require.True(t, c.runUntil(func() bool { return len(reader.events) > index }, 30*time.Millisecond), "write %d", index)
	}
}

func TestReadRoleFollowsStampsThatAreAheadButCannotRaiseThem(t *testing.T) {
	c, k, reader := startFeedCluster(t, 0)
	k.config.Stamps.Observe(math.MaxUint64)
	lock := wire.Operation{Opcode: wire.OpWatch, Key: []byte(lowKey)}
	require.NoError(t, k.config.Submitter.Submit(&lock, time.Hour, func(uint64, *wire.Result, error) {}, 0))
	k.config.Source.ReadChanges(&pb.ReadChangesRequest{
		Group: uint32(sourceGroup), FeedId: reader.cursor.FeedID, MinWatermark: math.MaxUint64,
		Pieces: []*pb.FeedPiece{{Span: pb.NewSpan(keyspace.KeySpan(lock.Key)), Position: uint64(reader.cursor.Stamp)}},
	}, func(*pb.ReadChangesResponse, error) {})
	c.runFor(time.Second)
	c.newClient().execute(newPut(lowKey, "first"))
	reader.requireValues("first")
	require.Less(t, reader.events[0].Stamp, c.getStampAhead(2*wire.MaxReadRoleStampLead))

	c.raiseStampOf(highKey)
	require.True(t, c.runUntil(func() bool { return len(reader.events) == 2 }, 3*time.Second))
}

func TestTransactionWithoutStampsIsRefusedWhileAFeedExists(t *testing.T) {
	c, _, _ := startFeedCluster(t, 0)
	gateway := c.startGateways(1)[0]
	for _, address := range []string{c.waitForLeader(sourceGroup).name, gateway.name} {
		process := c.world.NewProcess("client-of-"+address, transport.RoleWrite)
		var replies frameRecorder
		body := wire.Transaction{ID: wire.TransactionID{StartTime: process.WallTime().UnixMilli()}, Anchor: []byte(highKey)}
		step := newPut(lowKey, "old client")
		prepare := wire.Operation{Opcode: wire.OpPrepare, Key: step.Key, Sequence: 1, Value: step.Append(body.Append(nil))}
		request := wire.Request{
			Group: sourceGroup, Session: wire.SessionID{StartTime: body.ID.StartTime, Random: 1}, Timeout: time.Second,
			Operations: prepare.Append(nil),
		}
		kind := map[bool]transport.Kind{false: transport.KindData, true: transport.KindRelay}[address == gateway.name]
		process.Dial(address, &replies).Send(kind, request.Append(nil))
		c.waitUntil("the reply of "+address, func() bool { return replies.last != "" })
		refusal := wire.NewStampRefusal(1)
		if kind == transport.KindData {
			require.True(t, strings.HasSuffix(replies.last, string(refusal.Append(nil))))
		} else {
			require.Contains(t, replies.last, "needs a client of release 0.3.0")
		}
	}
}

// frameRecorder keeps the last frame of a connection.
type frameRecorder struct{ last string }

func (r *frameRecorder) HandleFrame(_ transport.Conn, _ transport.Kind, payload []byte) error {
	r.last = string(payload)
	return nil
}

func (*frameRecorder) HandleClose(transport.Conn, error) {}

func TestMirrorReportsAnExpiryOnTimeButNotUnderARenewal(t *testing.T) {
	c, k, _ := startFeedCluster(t, 0)
	writer := c.newTransactionClient("")
	writer.execute(newGet(highKey))
	mirror := k.startMirror(feedSpan)
	writer.putWithTTL("k2", 300*time.Millisecond)
	c.runFor(290 * time.Millisecond)
	require.Contains(t, mirror.records, "k2")
	require.True(t, c.runUntil(func() bool { return len(mirror.expiredKeys) == 1 }, 3*watch.UpdateInterval))

	writer.putWithTTL(lowKey, 50*time.Millisecond)
	renewal := wire.Operation{Opcode: wire.OpExpire, Key: []byte(lowKey), Options: wire.Options{Expiry: 60_000}}
	writer.runToStep(afterCommit, newPut(highKey, "paid"), renewal)
	c.runFor(2 * time.Second) // The resolver finishes it long after the first expiry.
	require.Equal(t, []string{"k2"}, mirror.expiredKeys)
	require.Contains(t, mirror.records, lowKey)
}

func TestMirrorContinuesWithoutOneGroupAndWatchWaitsForIt(t *testing.T) {
	c, k, reader := startFeedCluster(t, 0)
	mirror := k.startMirror(feedSpan)
	c.waitUntil("the snapshot", func() bool { return mirror.snapshotCount == 1 })
	forEach(c.groups[targetGroup], (*machine).kill)
	c.newClient().putWithTTL(lowKey, time.Second)
	c.runFor(500 * time.Millisecond)
	require.Contains(t, mirror.records, lowKey)
	c.runFor(time.Second)
	require.Equal(t, []string{lowKey}, mirror.expiredKeys)
	require.Empty(t, reader.events)
	c.endFaults()
	c.waitUntil("the event", func() bool { return len(reader.events) == 1 })
}

func TestSlowReaderDelaysNoWriteAndGetsAnError(t *testing.T) {
	c, k, reader := startFeedCluster(t, 0)
	reader.stream.Close()
	slow := watch.StartStream(&k.config, feedSpan, reader.cursor)
	writer := c.newClient()
	for range 64 {
		startTime := c.world.Now()
		put := newPut(lowKey, strings.Repeat("v", wire.MaxValueSize))
		isDone := false
		require.NoError(t, writer.engine.Submit(&put, writer.process.Monotonic()+time.Minute,
			func(_ uint64, _ *wire.Result, err error) { isDone = err == nil }, 0))
		c.waitUntil("the put", func() bool { return isDone })
		require.Less(t, c.world.Now()-startTime, time.Second)
		c.runFor(20 * time.Millisecond)
	}
	var failure error
	var handleBatch func(watch.Batch, error)
	handleBatch = func(_ watch.Batch, err error) {
		failure = err
		if err == nil {
			k.config.Executor.Submit(func() { slow.Next(handleBatch) })
		}
	}
	slow.Next(handleBatch)
	c.waitUntil("the error", func() bool { return failure != nil })
	require.ErrorIs(t, failure, watch.ErrCursorExpired)
}

func TestDrainWaitsForTheRetention(t *testing.T) {
	c, k, reader := startFeedCluster(t, wire.MinFeedRetention)
	start := reader.cursor
	c.newClient().execute(newPut(highKey, "before"))
	invoke(c, c.operator.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(targetGroup)})
	c.runFor(wire.MinFeedRetention - time.Second)
	c.newClient().execute(newPut(highKey, "after"))
	k.startReader(feedSpan, start).requireValues("before", "after")

	c.waitUntil("the removal", func() bool { return c.findView().GetGroup(targetGroup) == nil })
	c.runFor(5 * time.Second)
	k.startReader(feedSpan, start).requireExpiry()
	c.newClient().execute(newPut(highKey, "last"))
	reader.requireValues("before", "after", "last")
}

func TestForcedRecoveryEndsAllCursors(t *testing.T) {
	c, k, reader := startFeedCluster(t, time.Hour)
	mirror := k.startMirror(feedSpan)
	c.newClient().execute(newPut(lowKey, "kept"))
	c.loseLogEntries(targetGroup, func() {
		put := newPut(highKey, "lost")
		require.NoError(t, c.newClient().engine.Submit(&put, time.Hour, func(uint64, *wire.Result, error) {}, 0))
		reader.requireValues("kept", "lost")
		c.waitUntil("the mirror", func() bool { return len(mirror.records) == 2 })
	})
	c.recoverCluster()
	reader.requireExpiry()
	c.waitUntil("another snapshot", func() bool { return mirror.snapshotCount > 1 && len(mirror.records) == 1 })
	restarted := k.startAtPresent()
	c.newClient().execute(newPut(highKey, "new"))
	restarted.requireValues("new")
}

// The client sends no operation, so its engine does not follow the catalog.
func TestWatchSurvivesTheReplacementOfTheCatalogAndThenOfAGroup(t *testing.T) {
	c, _, reader := startFeedCluster(t, time.Hour)
	for _, m := range slices.Clone(c.groups[keyspace.CatalogGroup]) {
		c.operator.replaceCatalogNode(m)
		c.runFor(2 * time.Second)
	}
	for _, m := range slices.Clone(c.groups[targetGroup]) {
		c.operator.finishReplacement(m, c.operator.startReplacement(m))
	}
	c.newClient().execute(newPut(highKey, "value"))
	reader.requireValues("value")
}

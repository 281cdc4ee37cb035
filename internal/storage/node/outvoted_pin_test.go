package node

import (
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

func TestOutvotedReplicaServesNoPin(t *testing.T) {
	c := startScrubCluster(t, replication.Limits{RetainedBytes: 256})
	diverged := c.getFollower()
	name := &pb.PinName{Group: uint32(diverged.node.process.GetRunningReplica().group), Id: 7}
	readPin := func() (records string, describeErr, readErr error) {
		service := diverged.node.backups
		service.describePin(name, func(_ *pb.PinDescription, err error) { describeErr = err })
		request := &pb.ReadPinRequest{Pin: name, Section: pb.Section_SECTION_DATA, Cursor: []byte("key050+")}
		service.readPin(request, func(page *pb.PinPage, err error) {
			records = string(page.GetRecords())
			readErr = err
		})
		return records, describeErr, readErr
	}
	assertRefusal := func(phase string) {
		records, describeErr, readErr := readPin()
		assert.Empty(t, records, phase)
		assert.Equal(t, rpc.CodeUnavailable, rpc.GetCode(describeErr), phase)
		assert.Equal(t, rpc.CodeUnavailable, rpc.GetCode(readErr), phase)
	}
	c.plantDivergence(map[*machine]string{diverged: "wrong"})
	c.getLeader().node.process.GetLog().Propose(replication.Proposal{
		Data: store.Marker{PinID: store.PinID(name.GetId())}.Encode(),
		Tag:  completion(func(_ []byte, err error) { require.NoError(t, err) }),
	})
	c.waitUntil(func() bool {
		_, describeErr, readErr := readPin()
		return errors.Join(describeErr, readErr) == nil
	})
	records, _, _ := readPin()
	require.Contains(t, records, "wrong")
	// From a snapshot that precedes the marker, the rebuilt replica would make a new, valid pin.
	c.getLeader().node.process.GetRunningReplica().store.RequestCheckpoint()

	c.waitUntil(diverged.node.process.GetRunningReplica().awaitsRebuild.Load)
	assertRefusal("before the rebuild")
	c.waitUntil(func() bool { return len(c.failures) > 0 })
	c.world.RunFor(2 * time.Second)
	c.waitUntilReady(diverged)
	assertRefusal("after the rebuild")
}

func TestOutvotedReplicaStaysOutOfServiceAfterARestart(t *testing.T) {
	c := startScrubCluster(t, replication.Limits{RetainedBytes: 256})
	diverged := c.getFollower()
	c.plantDivergence(map[*machine]string{diverged: "wrong"})
	c.waitUntil(diverged.node.process.GetRunningReplica().awaitsRebuild.Load)
	c.kill(diverged)
	c.start(diverged)
	c.waitUntil(func() bool { return diverged.node.process.GetRunningReplica() != nil })
	require.True(t, diverged.node.process.GetRunningReplica().awaitsRebuild.Load())
	c.waitUntil(func() bool { return len(c.failures) > 0 })
	c.world.RunFor(2 * time.Second)
	c.waitUntilReady(diverged)
	require.False(t, diverged.node.process.GetRunningReplica().awaitsRebuild.Load())
}

func TestOutvotedReplicaDoesNotLeadDuringASlowStart(t *testing.T) {
	c := startScrubCluster(t, replication.Limits{})
	leader := c.getLeader().node.process.GetRunningReplica()
	follower := c.getFollower()
	outvoted := follower.node.process.GetRunningReplica()
	require.NoError(t, outvoted.store.MarkOutvoted())
	c.kill(follower)
	var leadership *replication.Leadership
	// The other executors run while the start is blocked in its log message.
	blockLogger := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Value.String() == errAwaitsRebuild.Error() && leadership == nil {
			leadership = &replication.Leadership{}
			c.world.RunFor(3 * time.Second)
			leader.log.TransferLeadership(outvoted.id)
			c.world.RunFor(time.Second)
			leadership = leader.leadership.Load()
		}
		return attribute
	}
	configure := c.configure
	c.configure = func(config *Config) {
		configure(config)
		config.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: blockLogger}))
	}
	c.start(follower)
	c.waitUntil(func() bool { return leadership != nil })
	require.Equal(t, leader.id, leadership.LeaderID)
}

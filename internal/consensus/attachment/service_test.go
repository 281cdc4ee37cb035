package attachment_test

import (
	"bytes"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	directory = "/log/attachments"
	fileSize  = 4 << 20
)

type testNode struct {
	*attachment.Service
	config     attachment.Config
	process    *simworld.Process
	disk       *vfs.MemFS
	spareBytes int64
	peers      []string
}

// testGroup is a leader, two followers, and a source that has published one file.
type testGroup struct {
	t                        *testing.T
	world                    *simworld.World
	source, leader, follower *testNode
	other                    *testNode
	contents                 []byte
	entry                    attachment.Entry
}

func newTestGroup(t *testing.T) *testGroup {
	g := &testGroup{t: t, world: simworld.NewWorld(1), contents: bytes.Repeat([]byte("file"), fileSize/4)}
	g.source = g.startNode("source")
	g.leader = g.startNode("leader")
	g.follower = g.startNode("follower")
	g.other = g.startNode("other")
	g.leader.peers = []string{"follower", "other"}
	g.entry = attachment.Entry{Index: 7, Descriptors: g.source.Publish([][]byte{g.contents})}
	return g
}

func (g *testGroup) startNode(name string) *testNode {
	n := &testNode{process: g.world.NewProcess(name, transport.RoleNode), disk: vfs.NewCrashableMem(), spareBytes: 1 << 30}
	require.NoError(g.t, n.disk.MkdirAll("/log", 0o750))
	require.NoError(g.t, durable.SyncDirectory(n.disk, "/"))
	mux := &transport.Mux{}
	_, err := n.process.Listen(name, mux)
	require.NoError(g.t, err)
	n.config = attachment.Config{
		Platform: n.process, Network: n.process, Mux: mux, Server: rpc.NewServer(mux), Pacer: bulk.NewPacer(n.process),
		Logger: slog.New(slog.DiscardHandler), FS: n.disk, Directory: directory, Group: 2,
		GetFreeBytes: func() int64 { return 1 << 30 }, GetSpareBytes: func() int64 { return n.spareBytes },
		ListCurrentPeers: func() ([]string, bool) { return n.peers, len(n.peers) > 0 },
		HandleDamage:     func(err error) { g.t.Error(err) },
	}
	n.Service = attachment.New(n.config)
	n.Start()
	return n
}

func (g *testGroup) distribute() (err error) {
	isDone := false
	g.leader.Distribute(g.entry.Descriptors, "source", func(result error) {
		err = result
		isDone = true
	})
	require.True(g.t, g.world.RunUntil(func() bool { return isDone }, time.Minute))
	return err
}

func (n *testNode) countFiles() int {
	names, _ := n.disk.List(directory)
	return len(names)
}

func TestDistributedFilesSurviveAPowerLossUntilTheirRelease(t *testing.T) {
	g := newTestGroup(t)
	require.False(t, g.follower.Retain(g.entry))
	require.NoError(t, g.distribute())
	config := g.follower.config
	config.FS = g.follower.disk.CrashClone(vfs.CrashCloneCfg{})
	restarted := attachment.New(config)
	require.NoError(t, restarted.Load([]attachment.Entry{g.entry}, true))
	file, err := config.FS.Open(restarted.GetPath(g.entry.Descriptors[0]))
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, g.contents, contents)
	require.NoError(t, restarted.Load(nil, false))
	require.ErrorIs(t, restarted.Load([]attachment.Entry{g.entry}, false), attachment.ErrDamaged)

	require.True(t, g.leader.Retain(g.entry))
	require.EqualValues(t, fileSize, g.leader.GetBytesAfter(g.entry.Index-1))
	g.other.Release(100)
	g.world.RunFor(2 * time.Minute)
	require.Equal(t, 1, g.other.countFiles(), "a file without an entry must stay until its timeout")
	g.other.Release(0)
	g.leader.Release(g.entry.Index - 1)
	g.world.RunFor(time.Second)
	require.Zero(t, g.other.countFiles())
	require.Equal(t, 1, g.leader.countFiles())
	g.leader.Release(g.entry.Index)
	require.False(t, g.leader.Retain(g.entry))
	g.world.RunFor(time.Second)
	require.Zero(t, g.leader.countFiles())
}

func TestDistributionFailsWithoutSpaceAQuorumOrTheRightContents(t *testing.T) {
	for expected, injectFault := range map[string]func(*testGroup){
		"no spare space": func(g *testGroup) { g.other.spareBytes = fileSize - 1 },
		"too few voters": func(g *testGroup) { g.leader.peers = nil },
		"does not have":  func(g *testGroup) { g.source.Withdraw(g.entry.Descriptors) },
		"with checksum":  func(g *testGroup) { g.contents[fileSize/2]++ },
	} {
		g := newTestGroup(t)
		injectFault(g)
		require.ErrorContains(t, g.distribute(), expected)
		g.world.RunFor(time.Second)
		require.False(t, g.other.Retain(g.entry), expected)
		require.Zero(t, g.other.countFiles(), expected)
	}
}

func TestSilentFollowerIsLeftOutAndFetchesUrgentlyDespiteItsPace(t *testing.T) {
	g := newTestGroup(t)
	g.follower.process.Pause()
	g.world.After(time.Second, func() { g.leader.peers = []string{"other"} })
	require.NoError(t, g.distribute())
	require.Less(t, g.world.Now(), 1500*time.Millisecond)
	g.source.Withdraw(g.entry.Descriptors)
	g.follower.process.Resume()
	g.follower.config.Pacer.Yield(time.Hour)
	fetchFor := func(duration time.Duration, isUrgent bool) bool {
		for range duration / (10 * time.Millisecond) {
			g.follower.FetchMissing(g.entry, "leader", isUrgent)
			g.world.RunFor(10 * time.Millisecond)
		}
		return g.follower.Retain(g.entry)
	}
	const pacedTime = fileSize * time.Second / bulk.MinRate
	require.False(t, fetchFor(pacedTime/4, false))
	require.True(t, fetchFor(pacedTime/4, true))
}

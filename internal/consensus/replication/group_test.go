package replication

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

var isLogging = flag.Bool("replica-log", false, "print the log of every simulated replica")

const (
	testGroupID   = 7
	logDirectory  = "data/log"
	settleTimeout = 20 * time.Second
)

// disk is what a replica keeps across restarts.
type disk struct {
	fs         *vfs.MemFS
	checkpoint ledger
}

func newDisk() disk { return disk{fs: vfs.NewCrashableMem()} }

// clone returns the synced contents.
func (d disk) clone() disk { return disk{d.fs.CrashClone(vfs.CrashCloneCfg{}), d.checkpoint.clone()} }

// testNode is one replica across its restarts.
type testNode struct {
	disk
	group           *testGroup
	id              uint64
	address         string
	isDiskFull      bool
	readCount       int // Of the log files.
	isDiskImpaired  bool
	isDiskExhausted bool
	delaysDeletes   bool
	clockOffset     time.Duration
	// The values that the replica measures. The default of freeBytes is unlimited.
	stateBytes    int64
	maxStateBytes int64
	maxWriteRate  int64
	freeBytes     uint64
	totalBytes    uint64
	syncLatency   time.Duration
	shedCount     uint64
	readProgress  ReadProgress
	source        ProposalSource

	process    *simworld.Process
	replica    *Replica
	machine    *testMachine
	leadership Leadership
	failure    error
}

// testGroup is a simulated group. Its cleanup fails the test if a guarantee was violated.
type testGroup struct {
	t          testing.TB
	world      *simworld.World
	checker    *checker
	limits     Limits
	nodes      []*testNode
	writeCount int
	// canDelegateSnapshots is the result of Config.CanDelegateSnapshots.
	canDelegateSnapshots bool
}

// smallLimits makes a few dozen writes roll segments, checkpoint and truncate.
var smallLimits = Limits{
	SegmentBytes: 2 << 10, CheckpointBytes: 8 << 10, RetainedBytes: 1 << 10, CacheBytes: 1 << 10,
	SnapshotBytesPerSecond: 1 << 20,
}

// newStoppedGroup returns a bootstrapped group.
func newStoppedGroup(t testing.TB, seed uint64, size int, limits Limits) *testGroup {
	g := &testGroup{t: t, world: simworld.NewWorld(seed), checker: newChecker(), limits: limits}
	for range size {
		g.addNode()
	}
	for _, node := range g.nodes {
		require.NoError(t, Bootstrap(node.fs, logDirectory, testGroupID, node.id, listMembers(g.nodes...)))
	}
	checked := g.checker
	t.Cleanup(func() {
		require.Empty(t, checked.violations, "seed %d", seed)
		checked = nil // A finished parallel test retains this function until its siblings end.
	})
	return g
}

// newGroup returns a group whose replicas have all caught up with a leader.
func newGroup(t testing.TB, seed uint64, size int, limits Limits) *testGroup {
	g := newStoppedGroup(t, seed, size, limits)
	for _, node := range g.nodes {
		node.start()
	}
	g.waitUntilConverged()
	return g
}

func (g *testGroup) addNode() *testNode {
	id := uint64(len(g.nodes) + 1)
	node := &testNode{
		disk: newDisk(), group: g, id: id, address: fmt.Sprintf("address-%d", id), syncLatency: 500 * time.Microsecond,
	}
	g.nodes = append(g.nodes, node)
	return node
}

func listMembers(nodes ...*testNode) (members []*pb.Member) {
	for _, node := range nodes {
		members = append(members, &pb.Member{ReplicaId: node.id, Name: node.getName(), Address: node.address})
	}
	return members
}

func (n *testNode) getName() string { return fmt.Sprintf("node-%d", n.id) }
func (n *testNode) isRunning() bool { return n.process != nil && n.process.IsAlive() }

func (n *testNode) newConfig() Config {
	n.process = n.group.world.NewProcess(n.getName(), transport.RoleNode)
	n.process.ClockOffset = n.clockOffset
	n.process.TaskDelay = func(executorName string) time.Duration {
		if executorName == "log" {
			return n.syncLatency
		}
		return 0
	}
	n.machine = &testMachine{node: n, state: n.checkpoint.clone()}
	n.leadership = Leadership{}
	n.failure = nil
	fs := errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			n.readCount++
		}
		if n.isDiskFull && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	return Config{
		Platform: n.process, Network: n.process, Mux: &transport.Mux{}, FS: usageReportingFS{fs, n},
		Directory: logDirectory,
		Group:     testGroupID, ReplicaID: n.id, Address: n.address, Members: listMembers(n.group.nodes...),
		StateMachine: n.machine, Observer: n.machine, ApplyExecutor: n.process.NewExecutor("apply"),
		Source: n.source, Limits: n.group.limits, Logger: n.group.newLogger(),
		GetMaxWriteRate: func() int64 { return n.maxWriteRate },
		GetStateSize:    func() int64 { return n.stateBytes }, IsDiskImpaired: func() bool { return n.isDiskImpaired },
		GetMaxStateSize: func() int64 { return n.maxStateBytes }, IsDiskExhausted: func() bool { return n.isDiskExhausted },
		DelaysDeletes:        func() bool { return n.delaysDeletes },
		CanProbeLinks:        func() bool { return true },
		CountShedOperations:  func() uint64 { return n.shedCount },
		GetReadProgress:      func() ReadProgress { return n.readProgress },
		CanDelegateSnapshots: func() bool { return n.group.canDelegateSnapshots },
	}
}

type usageReportingFS struct {
	vfs.FS
	node *testNode
}

func (f usageReportingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: cmp.Or(f.node.freeBytes, math.MaxUint64), TotalBytes: f.node.totalBytes}, nil
}

func (g *testGroup) newLogger() *slog.Logger {
	if !*isLogging {
		return nil
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, g.world.Now())
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

func (n *testNode) start() {
	config := n.newConfig()
	_, err := n.process.Listen(n.address, config.Mux)
	require.NoError(n.group.t, err)
	n.replica, err = Open(config)
	require.NoError(n.group.t, err)
	n.replica.Start()
}

func (n *testNode) kill() { n.process.Kill() }

func (n *testNode) restart() {
	n.kill()
	n.start()
}

// cutPower stops the node silently and loses its unsynced writes.
func (n *testNode) cutPower() {
	n.process.PowerOff()
	n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(n.id, 0))})
}

// restartWith restarts the node on another disk.
func (n *testNode) restartWith(replacement disk) {
	n.kill()
	n.disk = replacement
	n.start()
}

func (n *testNode) setIsolated(isolated bool) {
	for _, other := range n.group.nodes {
		n.setDisconnected(other, isolated)
	}
}

func (n *testNode) setDisconnected(other *testNode, disconnected bool) {
	n.group.world.SetBlocked(n.getName(), other.getName(), disconnected)
	n.group.world.SetBlocked(other.getName(), n.getName(), disconnected)
}

func (g *testGroup) newWrite(size int) *testWrite {
	g.writeCount++
	return &testWrite{checker: g.checker, value: fmt.Sprintf("%d%s", g.writeCount, strings.Repeat(".", size))}
}

func (n *testNode) propose(size int) *testWrite {
	write := n.group.newWrite(size)
	n.replica.Propose(Proposal{Data: []byte(write.value), Tag: write})
	return write
}

// testRead is a read barrier and its outcome.
type testRead struct {
	isDone bool
	term   uint64
	err    error
}

func (n *testNode) read() *testRead {
	read := &testRead{}
	machine := n.machine
	checker := n.group.checker
	requiredIndex := checker.acknowledgedIndex
	n.replica.ReadBarrier(func(term uint64, err error) {
		checker.check(!read.isDone, "a read has two outcomes")
		*read = testRead{true, term, err}
		if err == nil {
			checker.recordRead(requiredIndex, machine.state.Position.Index)
		}
	})
	return read
}

func (g *testGroup) waitUntil(description string, timeout time.Duration, condition func() bool) {
	g.t.Helper()
	if g.world.RunUntil(condition, timeout) {
		return
	}
	for _, node := range g.nodes {
		if node.isRunning() {
			g.t.Logf("%s: failure %v, status %+v", node.getName(), node.failure, *node.replica.Status())
		}
	}
	require.FailNow(g.t, "timed out", "waited %s until %s", timeout, description)
}

// findLeader returns the running leader of the highest term, or nil.
func (g *testGroup) findLeader() (leader *testNode) {
	for _, node := range g.nodes {
		hasLaterTerm := leader == nil || node.leadership.Term > leader.leadership.Term
		if node.isRunning() && node.leadership.IsLeader && hasLaterTerm {
			leader = node
		}
	}
	return leader
}

// getRoles returns the leader and all other nodes.
func (g *testGroup) getRoles() (leader *testNode, followers []*testNode) {
	g.t.Helper()
	g.waitUntil("there is a leader", settleTimeout, func() bool { return g.findLeader() != nil })
	leader = g.findLeader()
	return leader, slices.DeleteFunc(slices.Clone(g.nodes), func(node *testNode) bool { return node == leader })
}

// commit proposes on the current leader, again if needed, until a write is applied.
func (g *testGroup) commit() *testWrite {
	g.t.Helper()
	var write *testWrite
	var proposer *Replica
	g.waitUntil("a write is applied", settleTimeout, func() bool {
		if write != nil && write.isApplied() {
			return true
		}
		if leader := g.findLeader(); leader != nil && (leader.replica != proposer || write.isDone) {
			write = leader.propose(16)
			proposer = leader.replica
		}
		return false
	})
	return write
}

func (g *testGroup) commitMany(count int) {
	g.t.Helper()
	for range count {
		g.commit()
	}
}

// measureOutage returns the virtual time from fault to the next applied write.
func (g *testGroup) measureOutage(fault func()) time.Duration {
	g.t.Helper()
	start := g.world.Now()
	fault()
	g.commit()
	return g.world.Now() - start
}

// waitUntilConverged waits until every running member has caught up, and checks their states.
func (g *testGroup) waitUntilConverged() {
	g.t.Helper()
	g.commit()
	var members []*testNode
	g.waitUntil("all members have caught up", settleTimeout, func() bool {
		leader := g.findLeader()
		if leader == nil {
			return false
		}
		members = slices.DeleteFunc(slices.Clone(g.nodes), func(node *testNode) bool {
			return !node.isRunning() || membership.FindMember(leader.replica.membership.Members, node.id) == nil
		})
		return !slices.ContainsFunc(members, func(node *testNode) bool {
			return node.replica.Status().Suspect || node.machine.state.Position.Index != leader.replica.raft.Last.Index
		})
	})
	for _, node := range members {
		require.NoError(g.t, node.failure)
		g.checker.checkState(node.machine.state)
	}
}

// requireNoLeader runs the group for a while and fails if any replica leads.
func (g *testGroup) requireNoLeader() {
	g.t.Helper()
	g.world.RunFor(2 * time.Second)
	hasLeader := func() bool { return g.findLeader() != nil }
	require.False(g.t, g.world.RunUntil(hasLeader, 5*time.Second), "a leader was elected")
}

// interceptFrames decides the fate of each replication frame.
func (g *testGroup) interceptFrames(decide func(*frame) simworld.Fate) {
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		decoded, err := decodeFrame(sent.Payload)
		require.NoError(g.t, err)
		return decide(decoded)
	}
}

// replaceMembers repeats SetDesiredMembers until nodes are the only members and all vote.
func (g *testGroup) replaceMembers(nodes ...*testNode) {
	g.t.Helper()
	for range 200 {
		leader, _ := g.getRoles()
		status := leader.replica.Status()
		hasMembers := slices.EqualFunc(status.Members, nodes, func(member MemberStatus, node *testNode) bool {
			return member.Member.ReplicaId == node.id && member.Member.Address == node.address && !member.Member.Learner
		})
		if hasMembers && !status.ChangingMembers {
			return
		}
		leader.replica.SetDesiredMembers(listMembers(nodes...))
		g.world.RunFor(100 * time.Millisecond)
	}
	require.FailNow(g.t, "the members did not change")
}

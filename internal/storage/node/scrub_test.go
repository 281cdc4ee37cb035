package node

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	scrubTestKeyCount  = 100
	scrubTestValueSize = 20_000
)

// scrubCluster holds several rounds of data, and collects the errors that stop replicas.
type scrubCluster struct {
	*cluster
	failures []error
}

func startScrubCluster(t *testing.T, limits replication.Limits) *scrubCluster {
	c := &scrubCluster{}
	c.cluster = startCluster(t, func(config *Config) {
		config.LogLimits = limits
		config.ScrubInterval = 100 * time.Millisecond
		config.OnFailure = func(err error) { c.failures = append(c.failures, err) }
	})
	for index := range scrubTestKeyCount {
		value := bytes.Repeat([]byte("v"), scrubTestValueSize)
		c.execute(&wire.Operation{Opcode: wire.OpPut, Key: fmt.Appendf(nil, "key%03d", index), Value: value})
	}
	return c
}

// execute returns the value of the operation's result.
func (c *scrubCluster) execute(operation *wire.Operation) (value string) {
	isDone := false
	callback := func(_ uint64, result *wire.Result, err error) {
		require.NoError(c.t, err)
		value = string(result.Value)
		isDone = true
	}
	require.NoError(c.t, c.client.Submit(operation, c.clientProcess.Monotonic()+waitTimeout, callback, 0))
	c.waitUntil(func() bool { return isDone })
	return value
}

// plantDivergence applies a put outside the log, with a value for each machine. The replicas that
// valueByMachine omits put "right", so that only the record differs.
func (c *scrubCluster) plantDivergence(valueByMachine map[*machine]string) {
	c.world.RunFor(time.Second)
	// A status is up to a tick old, so only a pause shows that no replica has applied a later entry.
	var position statemachine.Position
	log := c.getLeader().node.process.GetLog()
	log.PauseProposals(400*time.Millisecond, func(last statemachine.Position, err error) {
		require.NoError(c.t, err)
		position = statemachine.Position{Index: last.Index, Term: last.Term}
	})
	c.waitUntil(func() bool {
		return position.Index != 0 && !slices.ContainsFunc(c.machines[:3], func(m *machine) bool {
			return m.process.IsAlive() && m.node.process.GetLog().Status().AppliedIndex != position.Index
		})
	})
	session := wire.SessionID{StartTime: c.getLeader().node.process.GetRunningReplica().store.LogTime(), Random: 1}
	for _, m := range c.machines[:3] {
		if !m.process.IsAlive() {
			continue
		}
		value, isWrong := valueByMachine[m]
		if !isWrong {
			value = "right"
		}
		var builder store.EntryBuilder
		builder.BeginBatch(session, 0)
		put := wire.Operation{Opcode: wire.OpPut, Sequence: 1, Key: []byte("key050+"), Value: []byte(value)}
		builder.AppendOperations(put.Append(nil))
		entry := statemachine.Entry{Position: position, Data: builder.Bytes()}
		require.NoError(c.t, m.node.process.GetRunningReplica().store.Apply(entry))
	}
}

func (c *scrubCluster) waitForPasses(count float64) {
	leader := c.getLeader()
	expected := c.getMetric(leader, "scrub_passes_total") + count
	for deadline := c.world.Now() + waitTimeout; c.getMetric(leader, "scrub_passes_total") < expected; {
		require.Less(c.t, c.world.Now(), deadline)
		c.world.RunFor(100 * time.Millisecond)
	}
}

func (c *scrubCluster) getFollower() *machine {
	return c.machines[(slices.Index(c.machines, c.getLeader())+1)%3]
}

func TestDivergedReplicaIsRebuilt(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		c := startScrubCluster(t, replication.Limits{CheckpointBytes: 64 << 10, RetainedBytes: 256})
		diverged := c.getFollower()
		if isLeader {
			diverged = c.getLeader()
		}
		c.plantDivergence(map[*machine]string{diverged: "wrong"})
		c.increment(1)
		for _, m := range c.machines[:3] { // The log lacks the planted record, so the rebuild needs a later snapshot.
			m.node.process.GetRunningReplica().store.RequestCheckpoint()
		}
		c.waitUntil(func() bool { return len(c.failures) > 0 })
		require.ErrorContains(t, c.failures[0], "the other replicas contradict")
		require.EqualValues(t, 1, c.getMetric(diverged, "scrub_divergences_total"))
		require.Equal(t, "right", c.execute(&wire.Operation{Opcode: wire.OpGet, Key: []byte("key050+")}))

		c.waitUntilReady(diverged)
		c.waitForPasses(2)
		require.Len(t, c.failures, 1)
		require.Zero(t, c.getMetric(c.getLeader(), "scrub_mismatch"))
	}
}

func TestMismatchWithoutAMajorityErasesNothing(t *testing.T) {
	for _, replicaCount := range []int{2, 3} {
		c := startScrubCluster(t, replication.Limits{})
		if replicaCount == 2 {
			c.kill(c.getFollower())
		}
		c.plantDivergence(map[*machine]string{c.machines[0]: "one", c.machines[1]: "two", c.machines[2]: "six"})
		c.waitForPasses(2)
		require.EqualValues(t, 1, c.getMetric(c.getLeader(), "scrub_mismatch"))
		require.Empty(t, c.failures)
	}
}

// outvoteThirdReplica gives two replicas the same wrong record, and returns the third once it has been rebuilt.
func (c *scrubCluster) outvoteThirdReplica() *machine {
	c.plantDivergence(map[*machine]string{c.machines[0]: "wrong", c.machines[1]: "wrong"})
	c.increment(1)
	for _, m := range c.machines[:2] { // The log lacks the planted record, so the rebuild needs a later snapshot.
		m.node.process.GetRunningReplica().store.RequestCheckpoint()
	}
	c.waitUntil(func() bool { return len(c.failures) > 0 })
	c.world.RunFor(2 * time.Second)
	c.waitUntilReady(c.machines[2])
	return c.machines[2]
}

// The replicas have the same disks and messages as if a client had written "wrong" and the third had diverged. The
// group must then serve that value.
func TestTwoReplicasWithTheSameWrongDataOutvoteTheThird(t *testing.T) {
	c := startScrubCluster(t, replication.Limits{RetainedBytes: 256})
	c.outvoteThirdReplica()
	require.Equal(t, "wrong", c.execute(&wire.Operation{Opcode: wire.OpGet, Key: []byte("key050+")}))
}

func TestOutvotedReplicaKeepsItsDataBeyondTheRebuild(t *testing.T) {
	c := startScrubCluster(t, replication.Limits{RetainedBytes: 256})
	outvoted := c.outvoteThirdReplica()
	c.world.RunFor(15 * time.Second) // The first checkpoint removes damaged files.
	directory := outvoted.node.process.Directory.Join(storeDirectory)
	group := outvoted.node.process.GetRunningReplica().group
	c.kill(outvoted)

	require.NoError(t, outvoted.disk.MkdirAll("/copy", 0o700))
	require.NoError(t, outvoted.disk.Rename(directory+"/outvoted", "/copy/pebble"))
	require.NoError(t, outvoted.disk.Remove("/copy/pebble/CORRUPT"))
	kept, err := store.Open(store.Config{
		Platform: c.clientProcess, FS: outvoted.disk, Directory: "/copy", Group: group, MemoryBudget: 16 << 20,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, kept.Close()) }()
	var outcome store.Outcome
	_, err = kept.Read((&wire.Operation{Opcode: wire.OpGet, Key: []byte("key050+")}).Append(nil), 0, &outcome)
	require.NoError(t, err)
	var result wire.Result
	_, err = result.Decode(outcome.Results)
	require.NoError(t, err)
	require.Equal(t, "right", string(result.Value))
}

func TestScrubPassEndsWhileAscendingKeysAreWritten(t *testing.T) {
	suite.RequireFull(t)
	c := &scrubCluster{cluster: startCluster(t, func(*Config) {})}
	put := wire.Operation{Opcode: wire.OpPut, Value: make([]byte, 100_000)}
	put.Expiry = 5000
	passCount := c.getMetric(c.getLeader(), "scrub_passes_total")
	for index := 0; c.getMetric(c.getLeader(), "scrub_passes_total") < passCount+2; index++ {
		require.Less(t, index, 500, "two passes have not ended after 250 s")
		operation := put
		operation.Key = fmt.Appendf(nil, "hold/%06d", index)
		c.execute(&operation)
		c.world.RunFor(500 * time.Millisecond)
	}
}

func TestScrubFindsDamageThatNoClientReads(t *testing.T) {
	c := startScrubCluster(t, replication.Limits{})
	damaged := c.getFollower()
	damaged.node.process.GetRunningReplica().store.RequestCheckpoint()
	c.world.RunFor(time.Second)
	c.kill(damaged)
	flipValueByte(t, damaged.disk)
	c.start(damaged)
	c.waitUntil(func() bool { return len(c.failures) > 0 })
	require.ErrorIs(t, c.failures[0], store.ErrCorrupt)

	c.world.RunFor(2 * time.Second)
	c.waitUntilReady(damaged)
	agreedCount := c.getMetric(c.getLeader(), "scrub_agreed_rounds_total")
	c.waitForPasses(2)
	require.Greater(t, c.getMetric(c.getLeader(), "scrub_agreed_rounds_total"), agreedCount)
	require.Len(t, c.failures, 1)
}

// flipValueByte changes one byte of a value in the middle of a table that holds records.
func flipValueByte(t *testing.T, disk *vfs.MemFS) {
	const directory = "/data/store/pebble"
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
		file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		contents, err := io.ReadAll(file)
		require.NoError(t, err)
		if len(contents) > 10*scrubTestValueSize {
			_, err = file.WriteAt([]byte("w"), int64(len(contents)/2+scrubTestValueSize/2))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			return
		}
		require.NoError(t, file.Close())
	}
	require.Fail(t, "no table holds records")
}

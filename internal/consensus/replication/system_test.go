package replication

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

type outcomeTag chan error

func (t outcomeTag) Fail(err error) { t <- err }

// discardMachine keeps no state, so every applied entry counts as checkpointed.
type discardMachine struct {
	position atomic.Pointer[statemachine.Position]
}

func (m *discardMachine) DurablePosition() statemachine.Position { return *m.position.Load() }

func (m *discardMachine) Apply(entry statemachine.Entry) error {
	m.position.Store(&entry.Position)
	if outcome, isProposer := entry.Tag.(outcomeTag); isProposer {
		outcome <- nil
	}
	return nil
}

func (*discardMachine) RequestCheckpoint() {}
func (*discardMachine) OpenSnapshot() (statemachine.SnapshotReader, error) {
	return nil, errors.ErrUnsupported
}
func (*discardMachine) BeginRestore(statemachine.Position) (statemachine.SnapshotWriter, error) {
	return nil, errors.ErrUnsupported
}
func (*discardMachine) HandleLeadership(Leadership) {}
func (*discardMachine) HandleFailure(err error)     { panic(err) }

func shutDown(replica *Replica) {
	done := make(chan struct{})
	replica.Shutdown(func() { close(done) })
	<-done
}

// startSystemGroup runs three replicas on goroutines, loopback sockets and real files, and returns
// them with the leader first. The caller shuts the leader down.
func startSystemGroup(t testing.TB) []*Replica {
	var members []*pb.Member
	var muxes [3]transport.Mux
	network := transport.NewTCP(transport.RoleNode, nil)
	for index := range muxes {
		address := suite.ReserveAddress(t)
		listener, err := network.Listen(address, &muxes[index])
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
		members = append(members, &pb.Member{ReplicaId: uint64(index + 1), Address: address})
	}
	var replicas []*Replica
	for index, member := range members {
		system := platform.New()
		machine := &discardMachine{}
		directory := t.TempDir()
		machine.position.Store(&statemachine.Position{})
		require.NoError(t, Bootstrap(vfs.Default, directory, testGroupID, member.ReplicaId, members))
		replica, err := Open(Config{
			Platform: system, Network: network, Mux: &muxes[index], FS: vfs.Default, Directory: directory,
			Group:     testGroupID,
			ReplicaID: member.ReplicaId, Address: member.Address, StateMachine: machine, Observer: machine,
			ApplyExecutor: system.NewExecutor("apply"),
		})
		require.NoError(t, err)
		replica.Start()
		replicas = append(replicas, replica)
	}
	waitForSystemLeader(t, replicas)
	t.Cleanup(func() {
		shutDown(replicas[1])
		shutDown(replicas[2])
	})
	return replicas
}

// waitForSystemLeader moves the leader to the front of replicas, and returns its term.
func waitForSystemLeader(t testing.TB, replicas []*Replica) (term uint64) {
	require.Eventually(t, func() bool {
		replicas[0], replicas[1], replicas[2] = replicas[1], replicas[2], replicas[0]
		status := replicas[0].Status()
		term = status.Term
		return status.IsLeader && !replicas[1].Status().Suspect && !replicas[2].Status().Suspect
	}, time.Minute, time.Millisecond)
	return term
}

// This test gives the race detector real concurrency.
func TestConcurrentRequestsGetOutcomesThroughShutdown(t *testing.T) {
	const minAppliedCount = 200
	replicas := startSystemGroup(t)
	var clients sync.WaitGroup
	var appliedCount atomic.Int64
	sendUntilError := func(leader *Replica) {
		outcome := make(chan error, 2)
		for ; ; appliedCount.Add(1) {
			leader.Propose(Proposal{Data: make([]byte, 1000), Tag: outcomeTag(outcome)})
			leader.ReadBarrier(func(_ uint64, err error) { outcome <- err })
			if errors.Join(<-outcome, <-outcome) != nil {
				return
			}
		}
	}
	// A stall of this process deposes the leader, which ends its clients. The next leader gets new ones.
	for appliedCount.Load() <= minAppliedCount {
		term := waitForSystemLeader(t, replicas)
		leader := replicas[0]
		for range 8 {
			clients.Go(func() { sendUntilError(leader) })
		}
		require.Eventually(t, func() bool {
			status := leader.Status()
			return appliedCount.Load() > minAppliedCount || !status.IsLeader || status.Term != term
		}, time.Minute, time.Millisecond)
	}
	shutDown(replicas[0])
	clients.Wait()
	require.False(t, replicas[0].Status().IsLeader)
}

// BenchmarkCommit reports the CPU time of all three replicas together.
func BenchmarkCommit(b *testing.B) {
	const operationBytes = 170
	for _, test := range []struct{ operationCount, depth int }{{1, 1}, {256, 2}, {6000, 4}} {
		b.Run(fmt.Sprintf("operations=%d/depth=%d", test.operationCount, test.depth), func(b *testing.B) {
			leader := startSystemGroup(b)[0]
			defer shutDown(leader)
			data := make([]byte, test.operationCount*operationBytes)
			outcome := make(chan error, test.depth)
			for range test.depth {
				outcome <- nil
			}
			b.SetBytes(int64(len(data)))
			start := platform.New().CPUTime()
			for b.Loop() {
				require.NoError(b, <-outcome)
				leader.Propose(Proposal{Data: data, Tag: outcomeTag(outcome)})
			}
			operationCount := float64(b.N * test.operationCount)
			b.ReportMetric(operationCount/b.Elapsed().Seconds(), "operations/s")
			b.ReportMetric(float64(platform.New().CPUTime()-start)/operationCount, "cpu-ns/operation")
		})
	}
}

package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// mixedNetwork makes the nodes with runsPreviousRelease communicate like release 0.1.0: they negotiate protocol
// version 2, and neither send nor read the flags of a request.
type mixedNetwork struct {
	transport.Network
	node *testNode
}

func (n mixedNetwork) Dial(address string, handler transport.Handler) transport.Conn {
	return mixedConn{n.Network.Dial(address, mixedHandler{handler, n.node}), n.node}
}

type mixedConn struct {
	transport.Conn
	node *testNode
}

// previousReleaseName is the name in the handshake of a node with runsPreviousRelease.
const previousReleaseName = "0.1.0"

func (c mixedConn) Peer() transport.Peer {
	peer := c.Conn.Peer()
	if peer.Name == previousReleaseName && !c.node.runsPreviousRelease { // That release ignores the version.
		peer.Version = transport.MinProtocolVersion
	}
	return peer
}

type mixedHandler struct {
	transport.Handler
	node *testNode
}

func (h mixedHandler) HandleFrame(conn transport.Conn, kind transport.Kind, payload []byte) error {
	if h.node.runsPreviousRelease || conn.Peer().Name == previousReleaseName {
		if f, err := decodeFrame(payload); err == nil && f.message != nil && !raft.IsResponseMsg(f.message.GetType()) {
			f.message.RejectHint = nil
			payload = appendFrame(nil, f)
		}
	}
	return h.Handler.HandleFrame(mixedConn{conn, h.node}, kind, payload)
}

func (h mixedHandler) HandleClose(conn transport.Conn, cause error) {
	h.Handler.HandleClose(mixedConn{conn, h.node}, cause)
}

// restartWithBuild restarts the node on a mixedNetwork.
func (n *testNode) restartWithBuild(runsPreviousRelease bool) {
	n.kill()
	n.runsPreviousRelease = runsPreviousRelease
	config := n.newConfig()
	config.Network = mixedNetwork{config.Network, n}
	if runsPreviousRelease {
		n.process.SetName(previousReleaseName)
	}
	_, err := n.process.Listen(n.address, mixedHandler{config.Mux, n})
	require.NoError(n.group.t, err)
	n.replica, err = Open(config)
	require.NoError(n.group.t, err)
	n.replica.Start()
}

// newMixedGroup returns a group with one node for each of runsPreviousRelease, which the first node leads.
func newMixedGroup(t *testing.T, seed uint64, runsPreviousRelease ...bool) *testGroup {
	g := newGroup(t, seed, len(runsPreviousRelease), Limits{})
	for index, node := range g.nodes {
		node.restartWithBuild(runsPreviousRelease[index])
	}
	g.waitUntilConverged()
	g.world.RunFor(time.Second)
	g.findLeader().replica.TransferLeadership(g.nodes[0].id)
	g.waitUntil("the first node leads", settleTimeout, func() bool { return g.findLeader() == g.nodes[0] })
	g.waitUntilConverged()
	return g
}

// Only the demoted replica is told that the leader is lost. The other voter would not check that.
func TestVoterOfThePreviousReleaseElectsNobodyUnderAStaleDeclaration(t *testing.T) {
	searchSeeds(t, func(t *testing.T, seed uint64) {
		g := newMixedGroup(t, seed, seed%2 == 0, true, false)
		declared := g.nodes[0]
		voter := g.nodes[1]
		demoted := g.nodes[2]
		g.partition(demoted)
		g.waitForVoterCount(2)
		g.world.RunFor(time.Second)
		// The demoted replica gets the whole log, and is cut off again before its promotion.
		declared.replica.reconfigurer.proposedIndex = maxCounter
		g.partition()
		g.world.RunFor(8 * time.Second)
		g.partition(demoted)
		g.world.RunFor(8 * time.Second)
		declared.replica.reconfigurer.proposedIndex = 0
		g.declareLostOnce(declared, demoted)
		require.True(t, g.isReportedAsVoter(declared))

		g.partition(declared)
		g.tryWrite()
		g.partition(demoted)
		voter.restartWith(newDisk())
		g.requireNoLoss()
	})
}

// A write is on three disks of five. The first is rolled back, and is told that the second is lost. The third is then
// emptied. The two that lack the write would not compare declarations.
func TestDeclarationBesideTwoReplicasOfThePreviousReleaseLosesNoWrite(t *testing.T) {
	searchSeeds(t, func(t *testing.T, seed uint64) {
		g := newMixedGroup(t, seed, false, false, false, true, true)
		leader := g.nodes[0]
		rolledBack := g.nodes[1]
		declared := g.nodes[2]
		oldDisk := rolledBack.clone()
		commitWithout(g, g.nodes[3:]...)
		g.partition(rolledBack)
		rolledBack.kill()
		rolledBack.disk = oldDisk
		rolledBack.restartWithBuild(false)
		g.world.RunFor(2 * time.Second)
		g.declareLostOnce(declared, rolledBack)
		require.True(t, g.isReportedAsVoter(declared))

		g.partition(declared)
		leader.restartWith(newDisk())
		if seed%2 == 1 { // The declaration is revoked between a pre-vote request and its responses.
			g.world.RunFor(3 * time.Second)
			g.interceptFrames(func(f *frame) simworld.Fate {
				if f.to == rolledBack.id && f.message.GetType() == raftpb.MsgPreVoteResp {
					return simworld.Fate{Delay: 500 * time.Millisecond}
				}
				return simworld.Fate{}
			})
			g.world.RunFor(time.Second)
			rolledBack.setDisconnected(declared, false)
			g.tryWrite()
		}
		g.requireNoLoss()
	})
}

func TestDeclarationWaitsForTheUpgradeOfEachSurvivor(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		g := newMixedGroup(t, 1, true, true, false)
		lost := g.nodes[0]
		outdated := g.nodes[1]
		upgraded := g.nodes[2]
		lost.cutPower()
		upgraded.setIsolated(!isConnected)
		upgraded.restartWithBuild(false)
		g.requireNoLeader()
		g.declareLostOnce(lost, upgraded)
		require.Equal(t, !isConnected, upgraded.replica.recovery.HasDeclaration())
		g.partition()
		g.requireNoLeader()
		wait := upgraded.replica.Status().Wait
		require.Contains(t, wait.Reason, "upgrade "+outdated.getName())
		require.Equal(t, DeclareLostCommand+" "+lost.getName(), wait.Command)

		outdated.restartWithBuild(false)
		g.declareLostUntilSettled(lost, outdated, upgraded)
		g.waitUntilConverged()
	}
}

// The command of release 0.1.0 has told a replica of that release, which keeps the declaration although the declared
// voter has returned. The two replicas that then commit do not run this build.
func TestDeclarationThatThePreviousReleaseHasKeptLosesNoWrite(t *testing.T) {
	g := newMixedGroup(t, 1, false, true, true)
	declared := g.nodes[0]
	voter := g.nodes[1]
	demoted := g.nodes[2]
	g.partition(demoted)
	g.waitForVoterCount(2)
	g.world.RunFor(time.Second)
	require.True(t, g.isReportedAsVoter(declared))

	g.partition(declared)
	g.world.RunFor(3 * time.Second)
	g.declareLostOnce(declared, voter) // This build would have revoked an earlier one.
	g.tryWrite()
	g.partition(demoted)
	voter.restartWith(newDisk())
	g.tryWrite()
	var violation error
	if len(g.checker.violations) > 0 {
		violation = fmt.Errorf("%v", g.checker.violations)
	}
	g.checker.violations = nil
	knownbug.ExpectFailure(t, "previous-release-keeps-declaration", "misses the acknowledged index", violation)
}

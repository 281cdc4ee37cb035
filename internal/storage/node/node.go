// Package node is the storage process: a spare, or one replica of one group. Package lifecycle starts and
// stops that replica. A load window is reported only after a quorum round has confirmed its group term.
package node

import (
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const storeDirectory = "store"

// Node is a running storage process. Its methods are safe for concurrent use.
type Node struct {
	detours detourServer
	config  Config
	process *lifecycle.Process[replica]
	metrics *metrics
	backups *backupService
	clock   *clusterclock.Clock
	// pacer limits all rebuilds and moves.
	pacer *bulk.Pacer
}

// Start opens the directory and its replica, listens, and begins to register with the catalog.
func Start(config Config) (*Node, error) {
	config, err := config.applyDefaults()
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, clock: clusterclock.New(config.Platform, clusterclock.Storage)}
	n.pacer = bulk.NewPacer(config.Platform)
	n.process, err = lifecycle.Open(config.Config, lifecycle.Role[replica]{
		Kind: identity.KindStorage, StateDirectory: storeDirectory, Clock: n.clock,
		OpenReplica:      func(stored identity.Identity) (*replica, error) { return openReplica(n, stored) },
		StartReplica:     (*replica).start,
		StopReplica:      (*replica).stop,
		GetLog:           func(r *replica) *replication.Replica { return r.log },
		HandleAssignment: (*replica).handleAssignment,
	})
	if err != nil {
		return nil, err
	}
	n.metrics, err = registerMetrics(n)
	if err != nil {
		return nil, errors.Join(err, n.process.Close())
	}
	if err := n.process.Start(); err != nil {
		return nil, fmt.Errorf("start node %s: %w", config.Name, err)
	}
	n.registerMethods()
	n.registerRecoveryMethods()
	n.backups = startBackupService(n)
	n.process.Executor.Submit(n.exchangeClock)
	return n, nil
}

// Ready reports whether the node is a registered spare, or a caught-up replica that knows its leader.
func (n *Node) Ready() bool { return n.process.Ready() }

// DescribeWait says why the node is not ready.
func (n *Node) DescribeWait() string { return n.process.DescribeWait() }

// IsLeader reports whether the node's replica believes that it leads its group.
func (n *Node) IsLeader() bool {
	r := n.process.GetRunningReplica()
	return r != nil && r.leadership.Load().IsLeader
}

// Identity returns what the node's directory says about its replica.
func (n *Node) Identity() identity.Identity { return n.process.Directory.Identity() }

// GetLogStatus returns the zero status unless the node runs a replica.
func (n *Node) GetLogStatus() replication.Status {
	if log := n.process.GetLog(); log != nil {
		return *log.Status()
	}
	return replication.Status{}
}

// Ownership returns the replica's applied ownership state, also while it stops, or nil if the node
// has no replica.
func (n *Node) Ownership() *ownership.State {
	if r := n.process.GetOpenedReplica(); r != nil {
		return r.store.Ownership()
	}
	return nil
}

// Shutdown hands over leadership, answers the admitted operations, closes the node and calls done.
// It must be called at most once.
func (n *Node) Shutdown(done func()) {
	n.process.Shutdown(func() {
		n.backups.close()
		done()
	})
}

// Abort frees the files and memory of a simulated process that has been killed. It uses no executor.
func (n *Node) Abort() {
	if r := n.process.GetOpenedReplica(); r != nil {
		_ = r.store.Close() // The files belong to a crashed file system.
	}
	_ = n.process.Directory.Close()
}

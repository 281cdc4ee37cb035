// Package node is the storage process: a spare, or one replica of one group.
//
// A node registers with the catalog by name and runs the replica that the catalog assigns to it.
// It guarantees:
//
//   - A directory that holds a replica starts and serves without the catalog.
//   - A group is created only while the catalog says that it has never been active. An empty
//     directory otherwise joins as a suspect and is restored from its group.
//   - Data is erased only when the catalog says that the replica has left its group for good.
//   - A replica that fails, for example on corrupt files, is restarted within the process.
//   - A load window is reported only after a quorum round has confirmed its group term.
package node

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// catalogAttemptTimeout is how long a silent catalog node delays a call to the next one.
	catalogAttemptTimeout = 250 * time.Millisecond
	// drainDelay is how long a node that has stopped its replica still names the new leader to
	// clients, and lets its last responses leave.
	drainDelay = 50 * time.Millisecond
)

// Node is a running storage process. Its methods are safe for concurrent use.
type Node struct {
	config   Config
	mux      *transport.Mux
	server   *rpc.Server
	listener io.Closer
	metrics  *metrics
	backups  *backupService
	clock    *clusterclock.Clock
	// replica is nil while the node is a spare, and while its replica restarts.
	replica atomic.Pointer[replica]
	// applying is replica, and stays set until it has stopped.
	applying atomic.Pointer[replica]
	// isSpare is true once the catalog has said that the node has no replica.
	isSpare, isShuttingDown atomic.Bool

	// executor runs the life cycle, which blocks on the disk, and owns the fields below.
	executor  platform.Executor
	directory *identity.Directory
	client    *rpc.Client
	catalog   *rpc.Group
	// stopping is the replica that is being stopped, and afterStop what waits for that.
	stopping  *replica
	afterStop []func()
	// lastRegistrationError is the text of the last logged failure, or empty.
	lastRegistrationError string
}

// Start opens the directory and its replica, listens, and begins to register with the catalog.
func Start(config Config) (*Node, error) {
	config, err := config.applyDefaults()
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, mux: &transport.Mux{}, clock: clusterclock.New(config.Platform, clusterclock.Storage)}
	if n.directory, err = identity.Open(config.FS, config.Directory, identity.KindStorage, config.Name); err != nil {
		return nil, err
	}
	config.Network.SetName(config.Name)
	config.Network.SetClusterID(n.directory.Identity().ClusterID)
	n.server = rpc.NewAuditedServer(n.mux, config.Logger)
	n.executor = config.Platform.NewExecutor("node")
	n.client = rpc.NewClient(config.Platform, config.Network, n.executor)
	n.catalog = rpc.NewGroup(n.client, n.getCatalogAddresses(), catalogAttemptTimeout)
	if n.metrics, err = registerMetrics(n); err == nil {
		n.listener, err = config.Network.Listen(config.ListenAddress, n.mux)
	}
	if err == nil {
		if err = n.startReplica(); err != nil {
			err = errors.Join(err, n.listener.Close())
		}
	}
	if err != nil {
		n.executor.Close()
		return nil, errors.Join(fmt.Errorf("start node %s: %w", config.Name, err), n.directory.Close())
	}
	n.registerMethods()
	n.backups = startBackupService(n)
	n.executor.Submit(n.register)
	n.executor.Submit(n.exchangeClock)
	return n, nil
}

// Ready reports whether the node is a registered spare, or a caught-up replica that knows its leader.
func (n *Node) Ready() bool {
	if n.isShuttingDown.Load() {
		return false
	}
	if r := n.replica.Load(); r != nil {
		status := r.log.Status()
		return !status.Suspect && status.LeaderID != 0
	}
	return n.isSpare.Load()
}

// IsLeader reports whether the node's replica believes that it leads its group.
func (n *Node) IsLeader() bool {
	r := n.replica.Load()
	return r != nil && r.leadership.Load().IsLeader
}

// Ownership returns the replica's applied ownership state, also while it stops, or nil if the node
// has no replica.
func (n *Node) Ownership() *ownership.State {
	if r := n.applying.Load(); r != nil {
		return r.store.Ownership()
	}
	return nil
}

// Shutdown hands over leadership, answers the admitted operations, closes the node and calls done.
// It must be called at most once.
func (n *Node) Shutdown(done func()) {
	n.isShuttingDown.Store(true)
	n.executor.Submit(func() {
		n.client.Close()
		n.stopReplica(func() {
			n.executor.After(drainDelay, func() {
				if err := errors.Join(n.listener.Close(), n.directory.Close()); err != nil {
					n.config.Logger.Warn("shutdown was incomplete", "error", err)
				}
				n.backups.close()
				n.executor.Close()
				done()
			})
		})
	})
}

// Abort frees the files and memory of a simulated process that has been killed. It uses no executor.
func (n *Node) Abort() {
	for _, r := range []*replica{n.replica.Load(), n.stopping} {
		if r != nil {
			_ = r.store.Close() // The files belong to a crashed file system.
		}
	}
	_ = n.directory.Close()
}

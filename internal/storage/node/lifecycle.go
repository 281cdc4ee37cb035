package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A node that waits for an assignment or is recovering registers more often.
	settledRegistrationInterval = timing.HeartbeatInterval
	waitingRegistrationInterval = 100 * time.Millisecond
	registrationTimeout         = time.Second
	// restartDelay keeps a replica that fails at every start from disturbing its group.
	restartDelay = time.Second

	logDirectory   = "log"
	storeDirectory = "store"
)

// getCatalogAddresses returns the configured addresses and those that the catalog last named.
func (n *Node) getCatalogAddresses() []string {
	addresses := slices.Concat(n.config.Endpoints, n.directory.Identity().CatalogAddresses)
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// getLog returns the log of the node's replica, or nil.
func (n *Node) getLog() *replication.Replica {
	if r := n.replica.Load(); r != nil {
		return r.log
	}
	return nil
}

// register reports the node's health, obeys the reply, and repeats.
func (n *Node) register() {
	request := n.config.NewRegistration(n.directory.Identity(), n.getLog())
	rpc.CallGroup(n.catalog, api.RegisterNode, request, registrationTimeout, func(assignment *pb.NodeAssignment, err error) {
		if n.isShuttingDown.Load() {
			return
		}
		if err == nil && n.stopping == nil && n.directory.Identity().ReplicaID == request.GetReplicaId() {
			err = n.applyAssignment(assignment)
		}
		n.logRegistration(err)
		interval := waitingRegistrationInterval
		if request.GetRecovered() {
			interval = settledRegistrationInterval
		}
		n.executor.After(interval, n.register)
	})
}

// logRegistration logs the start and the end of a run of failures.
func (n *Node) logRegistration(err error) {
	text := ""
	if code := rpc.GetCode(err); code == rpc.CodeUnavailable || code == rpc.CodeNotLeader {
		text = "the catalog is unavailable"
	} else if err != nil {
		text = err.Error()
	}
	switch {
	case text == n.lastRegistrationError:
	case err == nil:
		n.config.Logger.Info("registered with the catalog")
	default:
		n.config.Logger.Warn("registration failed, retrying", "error", err)
	}
	n.lastRegistrationError = text
}

func (n *Node) applyAssignment(assignment *pb.NodeAssignment) error {
	stored := n.directory.Identity()
	if stored.ClusterID != 0 && stored.ClusterID != assignment.GetClusterId() {
		return fmt.Errorf("the directory belongs to cluster %016x, the catalog to cluster %016x", stored.ClusterID, assignment.GetClusterId())
	}
	if assignment.GetDiscard() {
		n.config.Logger.Info("the replica has left its group, erasing its data", "group", stored.Group, "replica_id", stored.ReplicaID)
		n.stopReplica(n.discardReplica)
		return nil
	}
	stored.ClusterID, stored.CatalogAddresses = assignment.GetClusterId(), slices.Sorted(slices.Values(assignment.GetCatalogAddresses()))
	isJoining := stored.ReplicaID == 0 && assignment.GetReplicaId() != 0
	if isJoining {
		stored.ReplicaID, stored.Group = assignment.GetReplicaId(), keyspace.GroupID(assignment.GetGroup())
		if err := n.prepareReplica(assignment); err != nil {
			return err
		}
	}
	if stored.ReplicaID == assignment.GetReplicaId() {
		stored.Members = assignment.GetMembers()
	}
	if err := n.directory.Save(stored); err != nil {
		return err
	}
	n.config.Network.SetClusterID(stored.ClusterID)
	n.catalog.SetAddresses(n.getCatalogAddresses())
	n.isSpare.Store(stored.ReplicaID == 0)
	if isJoining {
		n.config.Logger.Info("joining a group", "group", stored.Group, "replica_id", stored.ReplicaID, "create", assignment.GetCreate())
		n.restartReplica()
	} else if r := n.replica.Load(); r != nil {
		r.reporter.catalog.SetAddresses(n.getCatalogAddresses())
		r.log.UpdateAddresses(stored.Members)
	}
	return nil
}

// prepareReplica readies the directory for a new replica. It precedes the identity's update, so
// the files that it erases never belonged to a replica that the identity names.
func (n *Node) prepareReplica(assignment *pb.NodeAssignment) error {
	if err := n.directory.Erase(logDirectory, storeDirectory); err != nil || !assignment.GetCreate() {
		return err
	}
	return replication.Bootstrap(n.config.FS, n.directory.Join(logDirectory), assignment.GetGroup(), assignment.GetReplicaId(), assignment.GetMembers())
}

// discardReplica makes the node a spare. The identity changes first, so a crash cannot leave a
// replica with a part of its files.
func (n *Node) discardReplica() {
	stored := n.directory.Identity()
	err := n.directory.Save(identity.Identity{Kind: stored.Kind, Name: stored.Name, ClusterID: stored.ClusterID, CatalogAddresses: stored.CatalogAddresses})
	if err == nil {
		err = n.directory.Erase(logDirectory, storeDirectory)
	}
	if err != nil {
		n.config.Logger.Error("erasing the replica failed", "error", err)
	}
}

// startReplica starts the replica that the identity names, if it names one and none is running.
func (n *Node) startReplica() error {
	stored := n.directory.Identity()
	if stored.ReplicaID == 0 || n.replica.Load() != nil || n.stopping != nil || n.isShuttingDown.Load() {
		return nil
	}
	r, err := openReplica(n, stored)
	if err != nil {
		return fmt.Errorf("open replica %d of group %d: %w", stored.ReplicaID, stored.Group, err)
	}
	n.replica.Store(r)
	n.applying.Store(r)
	r.start()
	return nil
}

// restartReplica repeats startReplica until it succeeds.
func (n *Node) restartReplica() {
	if err := n.startReplica(); err != nil {
		n.reportFailure(err)
		n.executor.After(restartDelay, n.restartReplica)
	}
}

func (n *Node) reportFailure(err error) {
	n.config.Logger.Error("the replica failed, restarting it", "error", err)
	n.metrics.failures.Inc()
	if n.config.OnFailure != nil {
		n.config.OnFailure(err)
	}
}

// handleFailure restarts failed, unless it has been stopped already. It may be called from anywhere.
func (n *Node) handleFailure(failed *replica, err error) {
	n.executor.Submit(func() {
		if n.replica.Load() == failed {
			n.reportFailure(err)
			n.stopReplica(func() { n.executor.After(restartDelay, n.restartReplica) })
		}
	})
}

// stopReplica runs done on the executor once no replica is running.
func (n *Node) stopReplica(done func()) {
	if n.stopping != nil {
		n.afterStop = append(n.afterStop, done)
		return
	}
	if n.stopping = n.replica.Swap(nil); n.stopping == nil {
		done()
		return
	}
	n.afterStop = []func(){done}
	n.stopping.stop(func() {
		waiting := n.afterStop
		n.stopping, n.afterStop = nil, nil
		n.applying.Store(nil)
		for _, task := range waiting {
			task()
		}
	})
}

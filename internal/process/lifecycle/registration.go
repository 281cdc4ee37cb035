package lifecycle

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// WaitingInterval is the time between the registrations of a process that waits for an assignment or
	// is recovering. Other processes register every [timing.HeartbeatInterval].
	WaitingInterval     = 100 * time.Millisecond
	registrationTimeout = time.Second
	stoppedReason       = "the replica is stopped, because a recovery has left it out; " +
		"copy the data directory if you need it, and empty it"
)

// ListCatalogAddresses returns the configured addresses and those that the catalog last named.
func (p *Process[Replica]) ListCatalogAddresses() []string {
	stored := p.Directory.Identity()
	addresses := slices.Concat(p.config.Endpoints, stored.CatalogAddresses)
	if stored.Kind == identity.KindCatalog {
		for _, member := range stored.Members {
			addresses = append(addresses, member.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// register reports the process's health, applies the reply, and repeats.
func (p *Process[Replica]) register() {
	registeredLog := p.GetLog()
	request := p.config.NewRegistration(p.Directory.Identity(), registeredLog)
	request.StartId = p.firstStartID + p.failureCount.Load()
	handleReply := func(assignment *pb.NodeAssignment, err error) {
		if p.isShuttingDown.Load() {
			return
		}
		hasNewUsers := err == nil && p.applyUsers(assignment)
		p.recordUsersSource(err)
		isCurrent := !p.isStopping() && p.Directory.Identity().ReplicaID == request.GetReplicaId()
		if log := p.GetLog(); assignment.GetDiscard() && request.GetIsEmpty() { // The catalog may have relied on that.
			isCurrent = isCurrent && log != nil && log.Status().IsEmpty
		}
		if err == nil && isCurrent {
			err = p.applyAssignment(assignment)
		}
		if err == nil && isCurrent && registeredLog != nil {
			confirmMembers(registeredLog, assignment)
		}
		p.logRegistration(err)
		p.saveClockAnchor()
		interval := WaitingInterval
		if (request.GetRecovered() || request.GetIsStopped()) && !hasNewUsers { // An operator waits for new users.
			interval = timing.HeartbeatInterval
		}
		p.Executor.After(interval, p.register)
	}
	rpc.CallGroupHedged(p.Catalog, api.RegisterNode, request, registrationTimeout, handleReply)
}

// confirmMembers passes assignment to log, which was running before the registration that assignment answers.
func confirmMembers(log *replication.Replica, assignment *pb.NodeAssignment) {
	switch {
	case assignment.GetDiscard(), assignment.GetStop():
	case assignment.GetIsProvisional():
		log.WaiveConfirmation()
	default:
		log.ConfirmMembership(listStayingIDs(assignment), assignment.GetDepartingIds())
	}
}

func listStayingIDs(assignment *pb.NodeAssignment) []uint64 {
	return slices.DeleteFunc(membership.ListIDs(assignment.GetMembers()), func(id uint64) bool {
		return slices.Contains(assignment.GetDepartingIds(), id)
	})
}

// saveClockAnchor writes only if the anchor has changed. The next call repeats a failed write.
func (p *Process[Replica]) saveClockAnchor() {
	stored := p.Directory.Identity()
	stored.ClockAnchor = p.role.Clock.UpdateAnchor(stored.ClockAnchor)
	if err := p.Directory.Save(stored); err != nil {
		p.config.Logger.Debug("cannot store the cluster time", "error", err)
	}
}

func isCatalogUnavailable(err error) bool {
	code := rpc.GetCode(err)
	return code == rpc.CodeUnavailable || code == rpc.CodeNotLeader
}

// logRegistration logs the start and the end of a run of failures.
func (p *Process[Replica]) logRegistration(err error) {
	text := ""
	if isCatalogUnavailable(err) {
		text = "the catalog is unavailable"
	} else if err != nil {
		text = err.Error()
	}
	switch {
	case text == p.lastRegistrationError:
	case err == nil:
		p.config.Logger.Info("registered with the catalog")
	default:
		p.config.Logger.Warn("registration failed, retrying", "error", err)
	}
	p.lastRegistrationError = text
}

func (p *Process[Replica]) applyAssignment(assignment *pb.NodeAssignment) error {
	stored := p.Directory.Identity()
	if stored.ClusterID != 0 && stored.ClusterID != assignment.GetClusterId() {
		return fmt.Errorf("the directory belongs to cluster %016x, the catalog to cluster %016x",
			stored.ClusterID, assignment.GetClusterId())
	}
	if assignment.GetIncarnation() < stored.Incarnation {
		return fmt.Errorf("the catalog at %s has incarnation %d, but the directory has %d", p.Catalog.Preferred(),
			assignment.GetIncarnation(), stored.Incarnation)
	}
	if assignment.GetDiscard() {
		p.DiscardReplica()
		return nil
	}
	stored.ClusterID = assignment.GetClusterId()
	stored.ClusterVersion = max(stored.ClusterVersion, assignment.GetClusterVersion())
	stored.CatalogAddresses = slices.Sorted(slices.Values(assignment.GetCatalogAddresses()))
	stored.Incarnation = assignment.GetIncarnation()
	if assignment.GetStop() {
		return p.stopUnlistedReplica(stored)
	}
	if assignment.GetIsProvisional() {
		if log := p.GetLog(); log != nil {
			log.UpdateAddresses(assignment.GetMembers())
		}
		p.isSpare.Store(stored.ReplicaID == 0)
		return p.saveIdentity(stored)
	}
	wasStopped := stored.IsStopped
	if stored.ReplicaID == assignment.GetReplicaId() {
		stored.IsStopped = false
		stored.Members = assignment.GetMembers()
		stored.MemberHosts = assignment.GetMemberHosts()
		stored.UserRelayAddresses = assignment.GetUserRelayAddresses()
	}
	if err := p.saveIdentity(stored); err != nil {
		return err
	}
	p.isSpare.Store(stored.ReplicaID == 0 && assignment.GetReplicaId() == 0)
	if stored.ReplicaID == 0 && assignment.GetReplicaId() != 0 {
		return p.JoinGroup(assignment)
	}
	if wasStopped {
		p.restartReplica()
	}
	if replica := p.running.Load(); replica != nil {
		p.role.GetLog(replica).UpdateAddresses(stored.Members)
		if p.role.HandleAssignment != nil {
			p.role.HandleAssignment(replica, assignment)
		}
	}
	return nil
}

// stopUnlistedReplica stops the replica even if stored cannot be saved.
func (p *Process[Replica]) stopUnlistedReplica(stored identity.Identity) error {
	if !stored.IsStopped {
		p.config.Logger.Error(stoppedReason, "group", stored.Group, "replica_id", stored.ReplicaID)
	}
	stored.IsStopped = true
	p.stopReplica(func() {})
	return p.saveIdentity(stored)
}

func (p *Process[Replica]) saveIdentity(stored identity.Identity) error {
	if err := p.Directory.Save(stored); err != nil {
		return err
	}
	p.config.Network.SetClusterID(stored.ClusterID)
	p.config.Network.SetClusterVersion(stored.ClusterVersion)
	p.Catalog.SetAddresses(p.ListCatalogAddresses())
	return nil
}

// JoinGroup starts the assigned replica, unless the process has one or has erased that one. It saves the
// identity last, so the files that it erases never belonged to a replica that the identity names, and a
// crash leaves a process without a replica.
func (p *Process[Replica]) JoinGroup(assignment *pb.NodeAssignment) error {
	stored := p.Directory.Identity()
	if stored.ReplicaID != 0 || assignment.GetReplicaId() <= stored.RetiredReplicaID || p.isShuttingDown.Load() {
		return nil
	}
	stored.ClusterID = assignment.GetClusterId()
	stored.ClusterVersion = max(stored.ClusterVersion, assignment.GetClusterVersion())
	stored.ReplicaID = assignment.GetReplicaId()
	stored.DirectoryID = p.drawDirectoryID()
	stored.Holders = nil
	stored.Group = keyspace.GroupID(assignment.GetGroup())
	stored.Members = assignment.GetMembers()
	p.config.Logger.Info("joining a group", "cluster", fmt.Sprintf("%016x", stored.ClusterID),
		"group", stored.Group, "replica_id", stored.ReplicaID, "create", assignment.GetCreate())
	err := p.Directory.Erase(LogDirectory, p.role.StateDirectory)
	if err == nil && assignment.GetCreate() {
		logDirectory := p.Directory.Join(LogDirectory)
		err = replication.Bootstrap(p.config.FS, logDirectory, assignment.GetGroup(), stored.ReplicaID, stored.Members)
	}
	if err == nil {
		err = p.saveIdentity(stored)
	}
	if err != nil {
		return err
	}
	p.isSpare.Store(false)
	p.restartReplica()
	return nil
}

// DiscardReplica stops and erases a replica that has left its group permanently.
func (p *Process[Replica]) DiscardReplica() {
	stored := p.Directory.Identity()
	p.config.Logger.Info("the replica has left its group, erasing its data",
		"group", stored.Group, "replica_id", stored.ReplicaID)
	p.stopReplica(p.eraseReplica)
}

// eraseReplica makes the process a spare. The files go first, because a full disk has no space for the new
// identity. A crash in between leaves a damaged replica, which is discarded again.
func (p *Process[Replica]) eraseReplica() {
	stored := p.Directory.Identity()
	stored.RetiredReplicaID = stored.ReplicaID
	stored.ReplicaID = 0
	stored.IsStopped = false
	stored.Group = 0
	stored.Members = nil
	err := p.Directory.Erase(LogDirectory, p.role.StateDirectory)
	if err == nil {
		err = p.Directory.Save(stored)
	}
	if err != nil {
		p.config.Logger.Error("erasing the replica failed", "error", err)
	}
}

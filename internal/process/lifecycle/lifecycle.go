// Package lifecycle is what storage nodes and catalog nodes share: a process that registers with the
// catalog by name, and runs the replica that the catalog assigns to it. It guarantees:
//
//   - A directory that holds a replica starts without the catalog, and serves unless most of its group has restarted.
//   - A group is created only on the word of the catalog or of init. An empty directory otherwise joins
//     as a suspect, and is restored from its group.
//   - Data is erased only when the catalog or its group says that the replica has left its group permanently. A
//     replica that the cluster does not list for another reason is stopped, and keeps its files.
//   - A replica that fails, for example on corrupt files, is restarted within the process.
package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// LogDirectory is the subdirectory of the replica's Raft log.
	LogDirectory = "log"
	// CatalogAttemptTimeout is how long a silent catalog node delays a call to the next one.
	CatalogAttemptTimeout = 250 * time.Millisecond
	// drainDelay is how long a process that has stopped its replica still names the new leader to
	// clients, and lets its last responses leave.
	drainDelay = 50 * time.Millisecond
)

// Role is what distinguishes a storage node from a catalog node. Its functions run on [Process.Executor],
// or before [Process.Start] returns.
type Role[Replica any] struct {
	Kind  identity.Kind
	Clock *clusterclock.Clock
	// StateDirectory is the subdirectory of the replica's state machine.
	StateDirectory string
	// OpenReplica opens the files of the replica that stored names. Nothing runs until StartReplica.
	OpenReplica  func(stored identity.Identity) (*Replica, error)
	StartReplica func(*Replica)
	// StopReplica hands over leadership, and runs done on the executor once nothing writes to the files.
	StopReplica func(replica *Replica, done func())
	GetLog      func(*Replica) *replication.Replica
	// HandleAssignment, if set, receives each reply to a registration while the replica runs.
	HandleAssignment func(*Replica, *pb.NodeAssignment)
}

// Process is one storage node or catalog node.
type Process[Replica any] struct {
	// Executor blocks on the disk. It owns Directory, and every unexported field that is not atomic.
	Executor  platform.Executor
	Directory *identity.Directory
	Mux       *transport.Mux
	Server    *rpc.Server
	Client    *rpc.Client
	// Catalog calls the catalog's leader.
	Catalog *rpc.Group

	config   serverconfig.Config
	role     Role[Replica]
	listener io.Closer
	// forwarder has its own connections, so that large replies for other nodes do not delay the calls of Client.
	forwarder *rpc.Client
	// running is nil while the process is a spare, and from the moment at which its replica begins to
	// stop. opened stays set until the replica has stopped.
	running, opened atomic.Pointer[Replica]
	// afterStop holds what waits for a replica that is stopping.
	afterStop []func()
	// isSpare is true once the catalog has said that the process has no replica.
	isSpare, isShuttingDown atomic.Bool
	failureCount            atomic.Uint64
	firstStartID            uint64
	// savedUsersVersion is that of the users that the process has written to its directory, or 0.
	savedUsersVersion uint64
	// isRefused is set if the catalog's last answer to a registration was a refusal.
	isRefused bool
	// nextUsersReadTime is the monotonic time from which the process may ask its group for the users again.
	nextUsersReadTime time.Duration
	// lastRegistrationError is the text of the last logged failure, or empty.
	lastRegistrationError string
}

// Open locks the directory. The caller has applied the defaults of config, and calls Start next.
func Open[Replica any](config serverconfig.Config, role Role[Replica]) (*Process[Replica], error) {
	directory, err := identity.Open(config.FS, config.Directory, role.Kind, config.Name)
	if err != nil {
		return nil, err
	}
	stored := directory.Identity()
	if stored.ClusterVersion > config.MaxClusterVersion {
		err = fmt.Errorf("data directory %s has cluster version %d, but this build supports cluster version %d",
			config.Directory, stored.ClusterVersion, config.MaxClusterVersion)
		return nil, errors.Join(err, directory.Close())
	}
	if err := loadUsers(config.Users, stored); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	role.Clock.RestoreAnchor(stored.ClockAnchor)
	config.Network.SetName(config.Name)
	config.Network.SetClusterID(stored.ClusterID)
	config.Network.SetClusterVersion(stored.ClusterVersion)
	p := &Process[Replica]{
		config: config, role: role, Directory: directory, Mux: &transport.Mux{},
		Executor: config.Platform.NewExecutor("lifecycle"), firstStartID: config.Platform.Random(),
	}
	p.Server = rpc.NewAuditedServer(p.Mux, config.Logger)
	p.Client = rpc.NewClient(config.Platform, config.Network, p.Executor)
	p.forwarder = rpc.NewClient(config.Platform, config.Network, p.Executor)
	p.Server.EnableForwarding(p.forwarder)
	p.Catalog = rpc.NewGroup(p.Client, p.ListCatalogAddresses(), CatalogAttemptTimeout)
	if err := config.Registerer.Register(waitCollector{p.GetLog}); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Start listens, starts the directory's replica, and begins to register. After an error p is closed.
func (p *Process[Replica]) Start() (err error) {
	p.listener, err = p.config.Network.Listen(p.config.ListenAddress, p.Mux)
	if err != nil {
		return errors.Join(err, p.Close())
	}
	replica, err := p.openReplica()
	if err != nil {
		return errors.Join(err, p.Close())
	}
	p.Executor.Submit(func() {
		if replica != nil {
			p.startOpenedReplica(replica)
		}
		rpc.Handle(p.Server, api.ForceReplica, p.Executor, p.forceReplica)
		rpc.Handle(p.Server, api.DeclareLost, p.Executor, p.declareLost)
		p.register()
	})
	return nil
}

// GetRunningReplica returns nil unless a replica runs and has not begun to stop. Any goroutine may call it.
func (p *Process[Replica]) GetRunningReplica() *Replica { return p.running.Load() }

// GetOpenedReplica is like GetRunningReplica, and also returns a replica that is stopping.
func (p *Process[Replica]) GetOpenedReplica() *Replica { return p.opened.Load() }

// GetLog returns the log of the running replica, or nil. Any goroutine may call it.
func (p *Process[Replica]) GetLog() *replication.Replica {
	if replica := p.running.Load(); replica != nil {
		return p.role.GetLog(replica)
	}
	return nil
}

// GetFailureCount returns the number of errors after which the replica was restarted.
func (p *Process[Replica]) GetFailureCount() uint64 { return p.failureCount.Load() }

// IsShuttingDown reports whether Shutdown has been called.
func (p *Process[Replica]) IsShuttingDown() bool { return p.isShuttingDown.Load() }

// Ready reports whether the process is a registered spare, or a working, caught-up replica that knows its leader.
func (p *Process[Replica]) Ready() bool {
	if p.isShuttingDown.Load() {
		return false
	}
	if log := p.GetLog(); log != nil {
		status := log.Status()
		return !status.Suspect && !status.Stalled && status.LeaderID != 0
	}
	return p.isSpare.Load()
}

// Describe returns the process's local state.
func (p *Process[Replica]) Describe() *pb.ProcessDescription {
	stored := p.Directory.Identity()
	description := &pb.ProcessDescription{
		Node: p.config.NewNodeRecord(stored.Kind), ClusterId: stored.ClusterID, ReplicaId: stored.ReplicaID,
		Group: uint32(stored.Group), Suspect: stored.ReplicaID != 0, Endpoints: p.config.Endpoints,
		ClusterVersion: stored.ClusterVersion, MaxClusterVersion: p.config.MaxClusterVersion,
	}
	log := p.GetLog()
	if log == nil {
		return description
	}
	status := log.Status()
	description.Term = status.Term
	description.LastIndex = status.LastIndex
	description.Suspect = status.Suspect
	description.LeaderReplicaId = status.LeaderID
	description.VoterCount = uint32(status.VoterCount)
	for _, member := range status.Members {
		described := proto.CloneOf(member.Member)
		// The log has a new address only once a leader has heard of it from the catalog.
		described.Address = cmp.Or(stored.Holders[described.ReplicaId].Address, described.Address)
		description.Members = append(description.Members, described)
	}
	return description
}

func (p *Process[Replica]) forceReplica(request *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error)) {
	p.config.ForceReplica(p.GetLog(), request, reply)
}

// Shutdown stops the replica, closes p and calls done. It must be called at most once.
func (p *Process[Replica]) Shutdown(done func()) {
	p.isShuttingDown.Store(true)
	p.Executor.Submit(func() {
		p.stopReplica(func() {
			p.Executor.After(drainDelay, func() {
				if err := p.Close(); err != nil {
					p.config.Logger.Warn("shutdown was incomplete", "error", err)
				}
				done()
			})
		})
	})
}

// Close releases a process that runs no replica.
func (p *Process[Replica]) Close() (err error) {
	if p.listener != nil {
		err = p.listener.Close()
	}
	p.Client.Close()
	p.forwarder.Close()
	p.Executor.Close()
	return errors.Join(err, p.Directory.Close())
}

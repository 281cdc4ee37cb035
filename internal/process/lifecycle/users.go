package lifecycle

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// loadUsers gives directory the stored users, so that a process enforces them without the catalog.
func loadUsers(directory *users.Directory, stored identity.Identity) error {
	if stored.ClusterID == 0 {
		return nil
	}
	table := &pb.UserTable{}
	if err := proto.Unmarshal(stored.Users, table); err != nil {
		return fmt.Errorf("decode the stored users: %w", err)
	}
	directory.ApplyDirective(&pb.UserDirective{Version: table.Version, Table: table})
	directory.SetSuspended(true) // The node may have been removed since it has stored them.
	return nil
}

// applyUsers takes the users from assignment, whatever becomes of its other fields. It reports whether they are new.
func (p *Process[Replica]) applyUsers(assignment *pb.NodeAssignment) (isChanged bool) {
	stored := p.Directory.Identity()
	if stored.ClusterID != 0 && stored.ClusterID != assignment.GetClusterId() {
		return false
	}
	return p.storeUsers(assignment.GetUsers())
}

// recordUsersSource follows each registration, which has ended with err. A node that the catalog refuses learns of no
// change, so its pages admit no user. One that gets no users from the catalog asks the other members of its group,
// and its relays in other groups.
func (p *Process[Replica]) recordUsersSource(err error) {
	if !isCatalogUnavailable(err) {
		p.isRefused = err != nil
	}
	p.config.Users.SetSuspended(p.isRefused)
	stored := p.Directory.Identity()
	now := p.config.Platform.Monotonic()
	if err == nil || stored.Kind == identity.KindCatalog || stored.ReplicaID == 0 || now < p.nextUsersReadTime {
		return
	}
	p.nextUsersReadTime = now + timing.HeartbeatInterval
	request := &pb.ReadUsersRequest{KnownVersion: p.config.Users.GetTable().GetVersion()}
	addresses := slices.Clone(stored.UserRelayAddresses)
	for _, member := range stored.Members {
		if member.GetReplicaId() != stored.ReplicaID {
			addresses = append(addresses, member.GetAddress())
		}
	}
	for _, address := range addresses {
		rpc.Call(p.Client, address, api.ReadUsers, request, registrationTimeout,
			func(directive *pb.UserDirective, err error) {
				isNewer := directive.GetTable().GetVersion() > p.config.Users.GetTable().GetVersion()
				if err == nil && isNewer && !p.isShuttingDown.Load() { // The next failed registration is the retry.
					p.storeUsers(directive)
				}
			})
	}
}

// storeUsers applies directive, saves the table, and reports whether that is new.
func (p *Process[Replica]) storeUsers(directive *pb.UserDirective) (isChanged bool) {
	isChanged = p.config.Users.ApplyDirective(directive)
	table := p.config.Users.GetTable()
	if table.GetVersion() == p.savedUsersVersion {
		return isChanged
	}
	stored := p.Directory.Identity()
	var err error
	stored.Users, err = proto.Marshal(table)
	if err == nil {
		err = p.Directory.Save(stored)
	}
	if err == nil {
		p.savedUsersVersion = table.GetVersion()
	} else if isChanged { // The next heartbeat repeats the write.
		p.config.Logger.Warn("cannot store the users; after a restart, the earlier ones apply until the catalog answers",
			"error", err)
	}
	return isChanged
}

package lifecycle

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/process/identity"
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
	return nil
}

// applyUsers takes the users from assignment, whatever becomes of its other fields. It reports whether they are new.
func (p *Process[Replica]) applyUsers(assignment *pb.NodeAssignment) (isChanged bool) {
	stored := p.Directory.Identity()
	if stored.ClusterID != 0 && stored.ClusterID != assignment.GetClusterId() {
		return false
	}
	isChanged = p.config.Users.ApplyDirective(assignment.GetUsers())
	table := p.config.Users.GetTable()
	if table.GetVersion() == p.savedUsersVersion {
		return isChanged
	}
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

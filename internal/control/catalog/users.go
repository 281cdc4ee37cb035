package catalog

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Users returns the users and the revoked certificates. It is nil until the first change.
func (v *View) Users() *pb.UserTable { return v.users }

// PreviewUserChange returns the table that change would make.
func (v *View) PreviewUserChange(change *pb.UserChange) (*pb.UserTable, error) {
	if clusterVersion := v.settings.GetClusterVersion(); !version.NamedUsers.IsEnabled(clusterVersion) {
		return nil, Errorf(ErrConflict, "users and revocations need cluster version %d, but the cluster has version %d; "+
			"upgrade all nodes", version.NamedUsers, clusterVersion)
	}
	namesIssuer := change.GetAction() == pb.UserChange_REVOKE_CERTIFICATE && usertable.HasIssuer(change.GetSerial())
	if namesIssuer && !version.RevokedIssuers.IsEnabled(v.settings.GetClusterVersion()) {
		return nil, Errorf(ErrInvalid, "serial number %.80q is not 1 to 64 hexadecimal digits", change.GetSerial())
	}
	table, err := usertable.ApplyChange(v.users, change, v.timeMs)
	switch {
	case err == nil:
		return table, nil
	case errors.Is(err, usertable.ErrExists):
		return nil, Errorf(ErrConflict, "%v", err)
	case errors.Is(err, usertable.ErrNotFound):
		return nil, Errorf(ErrNotFound, "%v", err)
	default:
		return nil, Errorf(ErrInvalid, "%v", err)
	}
}

func (s *State) changeUser(change *pb.UserChange) error {
	table, err := s.PreviewUserChange(change)
	if err == nil {
		s.users = table
	}
	return err
}

func (s *State) adoptUsers(table *pb.UserTable) {
	if table.GetVersion() > s.users.GetVersion() {
		s.users = table
	}
}

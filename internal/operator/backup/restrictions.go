package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Restrictions is what a cluster denies to the credentials of its authority, and a new cluster with the same authority
// would permit. It has no named user, because a new cluster admits none.
type Restrictions struct {
	// UsersVersion orders the restrictions of one cluster.
	UsersVersion   uint64   `json:"users_version,omitempty"`
	RevokedSerials []string `json:"revoked_serials,omitempty"`
	// BuiltInUsers has those that differ from their defaults.
	BuiltInUsers []RestrictedUser `json:"built_in_users,omitempty"`
}

// RestrictedUser is a built-in user. A field is zero if it has its default.
type RestrictedUser struct {
	Name      string `json:"name"`
	IsRemoved bool   `json:"removed,omitempty"`
	Role      string `json:"role,omitempty"`
	// Prefixes are escaped by keyspace.FormatKey.
	Prefixes       []string `json:"prefixes,omitempty"`
	Rate           uint32   `json:"rate,omitempty"`
	MaxConnections uint32   `json:"max_connections,omitempty"`
}

// NewRestrictions returns those of the cluster that has list.
func NewRestrictions(list documents.UserList) Restrictions {
	restrictions := Restrictions{UsersVersion: list.UsersVersion, RevokedSerials: list.RevokedSerials}
	if len(list.Users) == 0 { // Release 0.2.0 lists none. A later one always has admin.
		return restrictions
	}
	for _, builtIn := range usertable.ListUsers(nil) {
		current, exists := findUser(list, builtIn.Name)
		user := RestrictedUser{
			Name: builtIn.Name, IsRemoved: !exists, Prefixes: current.Prefixes, Rate: current.Rate,
			MaxConnections: current.MaxConnections,
		}
		if current.Role != usertable.FormatRole(builtIn.Role) {
			user.Role = current.Role
		}
		if user.IsRemoved || user.Role != "" || len(user.Prefixes) > 0 || user.Rate != 0 || user.MaxConnections != 0 {
			restrictions.BuiltInUsers = append(restrictions.BuiltInUsers, user)
		}
	}
	return restrictions
}

func findUser(list documents.UserList, name string) (user documents.UserStatus, exists bool) {
	index := slices.IndexFunc(list.Users, func(user documents.UserStatus) bool { return user.Name == name })
	if index < 0 {
		return user, false
	}
	return list.Users[index], true
}

// listChanges returns what gives r to a cluster that has list. It widens no limit of that cluster. It also returns
// the other changes with an error that matches errDisjointPrefixes.
func (r Restrictions) listChanges(list documents.UserList) (changes []*pb.UserChange, conflict error) {
	for _, user := range r.BuiltInUsers {
		if !usertable.IsBuiltIn(user.Name) {
			return nil, fmt.Errorf("user %.80q is not built in", user.Name)
		}
		current, exists := findUser(list, user.Name)
		if !exists {
			continue
		}
		change, err := user.newChange(current)
		if errors.Is(err, errDisjointPrefixes) {
			conflict = errors.Join(conflict, err)
		} else if err != nil {
			return nil, fmt.Errorf("user %s: %w", user.Name, err)
		}
		if change != nil {
			changes = append(changes, change)
		}
	}
	for _, serial := range r.RevokedSerials {
		if _, isRevoked := slices.BinarySearch(list.RevokedSerials, serial); !isRevoked {
			changes = append(changes, &pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: serial})
		}
	}
	return changes, conflict
}

var errDisjointPrefixes = errors.New("no key is in both")

// intersectPrefixes returns the prefixes of the keys that are in both first and second. first must be limited.
func intersectPrefixes(first, second users.Prefixes) (shared users.Prefixes) {
	shared = slices.DeleteFunc(slices.Concat(first, second), func(prefix []byte) bool {
		return !first.Contains(prefix) || !second.Contains(prefix)
	})
	slices.SortFunc(shared, bytes.Compare)
	return slices.CompactFunc(shared, bytes.Equal)
}

// isLowerLimit compares two limits, of which 0 is none.
func isLowerLimit(limit, current uint32) bool { return limit != 0 && (current == 0 || limit < current) }

// newChange returns nil if current has the restrictions of u, or stricter ones.
func (u RestrictedUser) newChange(current documents.UserStatus) (*pb.UserChange, error) {
	if u.IsRemoved {
		return &pb.UserChange{Action: pb.UserChange_REMOVE, Name: u.Name}, nil
	}
	change := &pb.UserChange{Action: pb.UserChange_UPDATE, Name: u.Name}
	if u.Role != "" {
		role, err := usertable.ParseRole(u.Role)
		if err != nil {
			return nil, err
		}
		if currentRole, _ := usertable.ParseRole(current.Role); role < currentRole { // The catalog has formatted it.
			change.Role = role
		}
	}
	if len(u.Prefixes) > 0 {
		prefixes, err := u.parsePrefixes()
		if err != nil {
			return nil, err
		}
		currentPrefixes, _ := RestrictedUser{Prefixes: current.Prefixes}.parsePrefixes() // The catalog has formatted them.
		shared := intersectPrefixes(prefixes, currentPrefixes)
		if len(shared) == 0 {
			return nil, fmt.Errorf(`user %s has the prefixes %q there and %q here, and %w; change them with "user update"`,
				u.Name, u.Prefixes, current.Prefixes, errDisjointPrefixes)
		}
		if !slices.EqualFunc(shared, currentPrefixes, bytes.Equal) {
			change.SetsPrefixes = true
			change.Prefixes = shared
		}
	}
	if isLowerLimit(u.Rate, current.Rate) {
		change.Rate = &u.Rate
	}
	if isLowerLimit(u.MaxConnections, current.MaxConnections) {
		change.MaxConnections = &u.MaxConnections
	}
	if change.Role == 0 && !change.SetsPrefixes && change.Rate == nil && change.MaxConnections == nil {
		return nil, nil
	}
	return change, nil
}

func (u RestrictedUser) parsePrefixes() (prefixes [][]byte, _ error) {
	for _, text := range u.Prefixes {
		prefix, err := keyspace.ParseKey(text)
		if err != nil {
			return nil, err
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// ApplyRestrictions gives the cluster restrictions, and waits until its servers enforce them. A change that the catalog
// refuses, such as the revocation of a running server's certificate, does not prevent the others. Unless own is nil, it
// lifts each limit of a built-in user that neither restrictions nor own has.
func (c *Cluster) ApplyRestrictions(ctx context.Context, restrictions Restrictions, own *Restrictions) error {
	if err := c.changeUsers(ctx, restrictions, own); err != nil {
		return fmt.Errorf("apply the revocations and built-in users of the original cluster: %w", err)
	}
	return nil
}

// applyUserChanges continues after a change that the catalog refuses.
func (c *Cluster) applyUserChanges(ctx context.Context, changes []*pb.UserChange) (refusals []error, _ error) {
	for _, change := range changes {
		switch err := c.Admin.ChangeUser(ctx, change); {
		case rpc.GetCode(err) == rpc.CodeConflict:
			refusals = append(refusals, err)
		case err != nil:
			return nil, err
		}
	}
	return refusals, nil
}

func (c *Cluster) changeUsers(ctx context.Context, restrictions Restrictions, own *Restrictions) error {
	if len(restrictions.RevokedSerials) == 0 && len(restrictions.BuiltInUsers) == 0 && own == nil {
		return nil
	}
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	var relaxations []*pb.UserChange
	if own != nil {
		relaxations, err = restrictions.listRelaxations(status.UserList, *own)
		if err != nil {
			return err
		}
	}
	refusals, err := c.applyUserChanges(ctx, relaxations)
	if err == nil && len(relaxations) > 0 {
		status, err = c.Admin.GetStatus(ctx)
	}
	if err != nil {
		return err
	}
	changes, conflict := restrictions.listChanges(status.UserList)
	laterRefusals, err := c.applyUserChanges(ctx, changes)
	if err := errors.Join(err, conflict, errors.Join(refusals...), errors.Join(laterRefusals...)); err != nil {
		return err
	}
	changes = append(changes, relaxations...)
	if len(changes) > 0 {
		c.Progress(fmt.Sprintf("Applied the original cluster's restrictions: %s, and %s",
			english.Plural(len(restrictions.RevokedSerials), "revoked certificate", ""),
			english.Plural(len(restrictions.BuiltInUsers), "removed or limited built-in user", "")))
	}
	silentServers, err := c.Admin.WaitForUsers(ctx)
	if len(silentServers) > 0 && len(changes) > 0 {
		c.Progress("These servers apply them only once they reach the catalog: " + strings.Join(silentServers, ", "))
	}
	return err
}

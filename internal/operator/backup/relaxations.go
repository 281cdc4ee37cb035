package backup

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// getUser returns the built-in user called name, which may have no restriction.
func (r Restrictions) getUser(name string) RestrictedUser {
	for _, user := range r.BuiltInUsers {
		if user.Name == name {
			return user
		}
	}
	return RestrictedUser{Name: name}
}

// listRelaxations returns the changes that replace what a cluster with list has taken from superseded by the values of
// r. Any other restriction is that of the cluster's own operator, and stays.
func (r Restrictions) listRelaxations(
	list documents.UserList, superseded []Restrictions,
) (changes []*pb.UserChange, _ error) {
	for _, current := range NewRestrictions(list).BuiltInUsers {
		latest := r.getUser(current.Name)
		relaxed := current
		for _, restrictions := range superseded {
			relaxed = relaxed.replaceFields(restrictions.getUser(current.Name), latest)
		}
		if latest.IsRemoved || reflect.DeepEqual(relaxed, current) {
			continue
		}
		change, err := relaxed.newReplacement(current)
		if err != nil {
			return nil, fmt.Errorf("user %s: %w", current.Name, err)
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// replaceFields returns u with the value of latest in each field that has the value of earlier.
func (u RestrictedUser) replaceFields(earlier, latest RestrictedUser) RestrictedUser {
	if u.IsRemoved && earlier.IsRemoved {
		return latest
	}
	if u.IsRemoved || earlier.IsRemoved {
		return u
	}
	if slices.Equal(u.Prefixes, earlier.Prefixes) {
		u.Prefixes = latest.Prefixes
	}
	if u.Role == earlier.Role {
		u.Role = latest.Role
	}
	if u.Rate == earlier.Rate {
		u.Rate = latest.Rate
	}
	if u.MaxConnections == earlier.MaxConnections {
		u.MaxConnections = latest.MaxConnections
	}
	return u
}

// newReplacement returns the change that gives current all fields of u, which is not removed.
func (u RestrictedUser) newReplacement(current RestrictedUser) (*pb.UserChange, error) {
	change := &pb.UserChange{
		Action: pb.UserChange_UPDATE, Name: u.Name, SetsPrefixes: true, Rate: &u.Rate, MaxConnections: &u.MaxConnections,
	}
	if current.IsRemoved {
		change.Action = pb.UserChange_ADD
	}
	prefixes, err := u.parsePrefixes()
	if err != nil {
		return nil, err
	}
	change.Prefixes = prefixes
	change.Role, err = usertable.ParseRole(cmp.Or(u.Role, usertable.FormatRole(usertable.FindUser(nil, u.Name).Role)))
	if change.Role == pb.User_BACKUP && len(change.Prefixes) > 0 { // That role permits no prefix.
		change.Role = pb.User_READ
	}
	return change, err
}

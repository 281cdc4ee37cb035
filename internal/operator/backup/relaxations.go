package backup

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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

// FindOwnRestrictions returns the limits of built-in users that the operator of a standby with list has set. previous
// is the last result, and the standby may since have applied any of imposed.
func FindOwnRestrictions(list documents.UserList, previous Restrictions, imposed []Restrictions) (own Restrictions) {
	for _, user := range NewRestrictions(list).BuiltInUsers {
		earlier := previous.getUser(user.Name)
		for _, restrictions := range imposed {
			user = user.replaceFields(earlier.selectStricter(restrictions.getUser(user.Name)), earlier)
		}
		own.BuiltInUsers = append(own.BuiltInUsers, user)
	}
	return own
}

// listRelaxations returns the changes that leave a cluster with list only the limits of own and r.
func (r Restrictions) listRelaxations(list documents.UserList, own Restrictions) (changes []*pb.UserChange, _ error) {
	for _, current := range NewRestrictions(list).BuiltInUsers {
		relaxed := own.getUser(current.Name).selectStricter(r.getUser(current.Name))
		if relaxed.IsRemoved || reflect.DeepEqual(relaxed, current) {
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

// selectStricter returns u after [RestrictedUser.newChange] of other, or u itself if that fails.
func (u RestrictedUser) selectStricter(other RestrictedUser) RestrictedUser {
	if u.IsRemoved || other.IsRemoved {
		return RestrictedUser{Name: u.Name, IsRemoved: true}
	}
	change, _ := other.newChange(documents.UserStatus{
		Role: u.getRole(), Prefixes: u.Prefixes, Rate: u.Rate, MaxConnections: u.MaxConnections,
	})
	if change.GetRole() != 0 {
		u.Role = other.Role
	}
	if change.GetSetsPrefixes() {
		u.Prefixes = nil
		for _, prefix := range change.Prefixes {
			u.Prefixes = append(u.Prefixes, keyspace.FormatKey(prefix))
		}
	}
	u.Rate = cmp.Or(change.GetRate(), u.Rate)
	u.MaxConnections = cmp.Or(change.GetMaxConnections(), u.MaxConnections)
	return u
}

func (u RestrictedUser) getRole() string {
	return cmp.Or(u.Role, usertable.FormatRole(usertable.FindUser(nil, u.Name).Role))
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
	change.Role, err = usertable.ParseRole(u.getRole())
	if change.Role == pb.User_BACKUP && len(change.Prefixes) > 0 { // That role permits no prefix.
		change.Role = pb.User_READ
	}
	return change, err
}

package replication

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// FreezeMembers makes this leader add and remove no member until the next [Replica.SetDesiredMembers]. done runs on
// the apply executor with the members, or with nil if the replica does not lead or a change is still under way. It is
// not called if the replica stops first.
func (r *Replica) FreezeMembers(done func(members []*pb.Member)) {
	r.submit(func() {
		logged := r.reconfigurer.logged
		// The learners that a forced recovery has kept still become voters.
		if !slices.Equal(membership.ListIDs(r.reconfigurer.desired), membership.ListIDs(logged.Members)) {
			r.reconfigurer.desired = nil
		}
		var members []*pb.Member
		if r.isLeader() && !membership.IsJoint(logged) && !r.reconfigurer.hasPendingEntry() {
			members = logged.Members
		}
		r.config.ApplyExecutor.Submit(func() { done(members) })
	})
}

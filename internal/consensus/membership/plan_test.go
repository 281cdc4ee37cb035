package membership

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func newMembers(ids []uint64) (members []*pb.Member) {
	for _, id := range ids {
		members = append(members, &pb.Member{ReplicaId: id})
	}
	return members
}

func formatMembership(m *pb.Membership) string {
	text := fmt.Sprintf("voters=%v", m.Voters)
	if IsJoint(m) {
		text += fmt.Sprintf(" outgoing=%v", m.OutgoingVoters)
	}
	if m.DemotedId != 0 {
		text += fmt.Sprintf(" demoted=%d", m.DemotedId)
	}
	for _, member := range m.Members {
		if member.Learner {
			text += fmt.Sprintf(" learner=%d", member.ReplicaId)
		}
	}
	if len(m.RemovedIds) > 0 {
		text += fmt.Sprintf(" removed=%v", m.RemovedIds)
	}
	return text
}

// TestPlan runs the scripts in testdata. Its flag -rewrite records their output.
//
//	create voters=(1,2,3)
//	plan [desired=(..)] [ready=(..)] [heard=(..)] [silent=(..)] [declared]: each step until none is due
func TestPlan(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var current *pb.Membership
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			scanIDs := func(name string) (ids []uint64) {
				data.MaybeScanArgs(t, name, &ids)
				return ids
			}
			if data.Cmd == "create" {
				current = New(1, newMembers(scanIDs("voters")))
				return formatMembership(current)
			}
			situation := Situation{
				Current: current, Desired: newMembers(scanIDs("desired")), ReadyIDs: scanIDs("ready"),
				HeardIDs: scanIDs("heard"), SilentIDs: scanIDs("silent"), HasDeclaration: data.HasArg("declared"),
			}
			var lines []string
			for next := situation.PlanNext(); next != nil; next = situation.PlanNext() {
				require.NoError(t, Validate(next))
				require.Less(t, len(lines), 10, "the plan does not end")
				lines = append(lines, formatMembership(next))
				current = next
				situation.Current = next
			}
			return strings.Join(append(lines, "done"), "\n")
		})
	})
}

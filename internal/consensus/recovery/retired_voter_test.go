package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Replica 2 has the list either from the catalog or from the reply of replica 3.
func TestOnlyANewerListBlocksOnlyASuspect(t *testing.T) {
	original := &pb.Membership{Index: 1, Voters: []uint64{1, 2, 3}}
	joint := &pb.Membership{Index: 2, Voters: []uint64{2, 3, 7}, OutgoingVoters: []uint64{1, 2, 3}}
	swapped := &pb.Membership{Index: 3, Voters: []uint64{2, 3, 7}, RemovedIds: []uint64{1}}
	members := []*pb.Member{{ReplicaId: 2}, {ReplicaId: 3}}
	forced := &pb.Membership{Index: 3, Voters: []uint64{2}, Forced: true, Members: members}
	for name, test := range map[string]struct {
		newest    *pb.Membership
		listedIDs []uint64
		canVote   bool
	}{
		"a peer is retired":                                  {original, []uint64{2, 3, 7}, false},
		"the voter itself is retired":                        {original, []uint64{1, 3, 7}, false},
		"a peer is departing":                                {original, []uint64{1, 2, 3, 7}, true},
		"the list precedes the new voter":                    {joint, []uint64{1, 2, 3}, true},
		"a restored catalog repeats a completed replacement": {swapped, []uint64{1, 2, 3, 8}, true},
		"an operator has forced a retired log":               {forced, []uint64{1, 3, 7}, true},
	} {
		for _, isRelayed := range []bool{false, true} {
			state := New(2, false)
			for _, id := range []uint64{1, 3, 7} {
				state.RecordReply(id, Reply{})
			}
			if isRelayed {
				state.RecordReply(3, Reply{ListedIDs: test.listedIDs})
			} else {
				state.RecordListedIDs(test.listedIDs)
			}
			log := statemachine.EntryID{}
			require.Equal(t, test.canVote, state.CanVoteFor(test.newest, log), "%s, isRelayed=%t", name, isRelayed)
			require.True(t, state.RecordApplied(state.Join(test.newest, 0, log)))
			require.True(t, state.CanVoteFor(test.newest, log), "%s, isRelayed=%t", name, isRelayed)
		}
	}
}

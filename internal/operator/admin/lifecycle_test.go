package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementNamesTheOtherMissingReplica(t *testing.T) {
	group := GroupStatus{ID: 1, Replicas: []ReplicaStatus{
		{Node: Node{Name: "spare"}, State: ReplicaLearner},
		{Node: Node{Name: "missing"}, State: ReplicaDown},
		{Node: Node{Name: "kept"}, State: ReplicaVoter},
		{Node: Node{Name: "replaced"}, State: ReplicaDown, Departing: true},
	}}
	const progress = "the replacement of replaced is catching up with group 1"
	require.Equal(t, progress+"; it may wait until missing, which is down, is started or replaced too",
		describeReplacement("replaced", group))
	group.Replicas[1].State = ReplicaVoter
	require.Equal(t, progress, describeReplacement("replaced", group))
}

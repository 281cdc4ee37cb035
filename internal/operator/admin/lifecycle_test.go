package admin

import (
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"

	"github.com/stretchr/testify/require"
)

func TestReplacementNamesTheOtherMissingReplica(t *testing.T) {
	group := documents.GroupStatus{ID: 1, Replicas: []documents.ReplicaStatus{
		{Node: documents.Node{Name: "spare"}, State: documents.ReplicaLearner},
		{Node: documents.Node{Name: "missing"}, State: documents.ReplicaDown},
		{Node: documents.Node{Name: "kept"}, State: documents.ReplicaVoter},
		{Node: documents.Node{Name: "replaced"}, State: documents.ReplicaDown, Departing: true},
	}}
	const progress = "the replacement of replaced is catching up with group 1"
	require.Equal(t, progress+"; it may wait until missing, which is down, is started or replaced too",
		describeReplacement("replaced", group))
	group.Replicas[1].State = documents.ReplicaVoter
	require.Equal(t, progress, describeReplacement("replaced", group))
}

package documents

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWarningsNameEachConditionThatNeedsAnOperator(t *testing.T) {
	newReplica := func(name string, state ReplicaState, freeBytes uint64) ReplicaStatus {
		return ReplicaStatus{Node: Node{Name: name, DiskFreeBytes: freeBytes, DiskTotalBytes: 100 << 30}, State: state}
	}
	healthy := newReplica("a", ReplicaVoter, 50<<30)
	down := newReplica("b", ReplicaDown, 0)
	for _, test := range []struct {
		leader           string
		replicas         []ReplicaStatus
		replacementDelay float64
		expected         []string
	}{
		{"a", []ReplicaStatus{healthy, healthy, down}, 60, nil},
		{"", []ReplicaStatus{healthy, healthy, down}, 60, nil},
		{"", []ReplicaStatus{down, down, down}, 60, []string{"group 1 has no leader: start b, b, b"}},
		{"a", []ReplicaStatus{healthy, healthy, down}, 0, []string{
			`b is down, and automatic replacement is off; start it, or run "hollowbrook node replace"`,
		}},
		{"a", []ReplicaStatus{healthy, healthy, newReplica("c", ReplicaVoter, 3<<20)}, 60, []string{
			"the disk of c has 3 MiB free; free or add space",
		}},
	} {
		status := Status{
			Groups:                  []GroupStatus{{ID: 1, Leader: test.leader, Replicas: test.replicas}},
			ReplacementDelaySeconds: test.replacementDelay,
		}
		require.Equal(t, test.expected, status.ListWarnings(time.Now()))
	}
}

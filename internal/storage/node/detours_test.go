package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/storage/datapath"
)

var _ transport.ClientProgressCounter = (*transport.TCP)(nil)

// slowFrameNetwork receives a frame that has advanced at each count, and never completes.
type slowFrameNetwork struct {
	transport.Network
	progressCount uint64
}

func (n *slowFrameNetwork) CountClientProgress() uint64 {
	n.progressCount++
	return n.progressCount
}

func TestSlowFrameCountsAsAClientOnlyAtTheLeader(t *testing.T) {
	r := &replica{node: &Node{}, data: &datapath.Server{}}
	r.node.config.Network = &slowFrameNetwork{}
	for _, isLeader := range []bool{false, true} {
		r.leadership.Store(&replication.Leadership{IsLeader: isLeader})
		previousCount := r.countClientFrames()
		require.Equal(t, isLeader, r.countClientFrames() != previousCount)
	}
}

package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// A replica of release 0.1.0 cannot decode the token.
func TestFencingTokenEntersTheLogOnlyFromClusterVersion3(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	put := newPut("a", "1")
	put.Fence = wire.FencingToken{Job: wire.RestoreJob, Epoch: 1}
	for range 1000 { // Only a put that the sampler skips is admitted with its run.
		require.Equal(t, wire.StatusRetry, c.run(put).Status)
	}
	settings := store.Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Hour}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	require.Equal(t, wire.StatusOK, c.run(put).Status)
}

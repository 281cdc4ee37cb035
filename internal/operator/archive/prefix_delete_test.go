package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The put fails before its AbsentFrom.
func TestRestoreKeepsADeleteLongBeforeTheExpiry(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	target := startCluster(t, 1)
	_, err := target.Data.Put(ctx, "deleted", []byte("bad"), client.WithTTL(time.Hour))
	require.NoError(t, err)
	live := scanEntries(t, target.Data)["deleted"]
	_, err = target.Data.Delete(ctx, live.Key)
	require.NoError(t, err)

	live.ExpiresAt = time.Now().Add(maxClockDifference + waitTimeout)

	c := comparison{cluster: target.Cluster, writer: target.NewWriter(wire.FencingToken{}), startTime: time.Now()}
	require.NoError(t, c.restoreRecord(ctx, wire.Record{Key: []byte(live.Key), Value: []byte("archived")}, &live))
	require.NoError(t, c.writer.Flush(ctx))
	require.Empty(t, scanValues(t, target.Data))
}

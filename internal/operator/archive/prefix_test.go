package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestKeyThatExpiresAfterItsComparisonIsRestored(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	target := startCluster(t, 1)
	for _, key := range []string{"expired", "overwritten", "deleted"} {
		_, err := target.Data.Put(ctx, key, []byte("bad"), client.WithTTL(time.Hour))
		require.NoError(t, err)
	}
	compared := scanEntries(t, target.Data)
	// A key that has expired on schedule would race with the scan.
	expired := compared["expired"]
	expired.ExpiresAt = time.Now()
	compared["expired"] = expired
	for _, key := range []string{"expired", "deleted"} {
		_, err := target.Data.Delete(ctx, key)
		require.NoError(t, err)
	}
	putValues(t, target.Data, "overwritten", "newer")

	c := comparison{cluster: target.Cluster, writer: target.NewWriter(wire.FencingToken{}), startTime: time.Now()}
	for key, live := range compared {
		require.NoError(t, c.restoreRecord(ctx, wire.Record{Key: []byte(key), Value: []byte("archived")}, &live))
	}
	require.NoError(t, c.writer.Flush(ctx))
	require.Equal(t, map[string]string{"expired": "archived", "overwritten": "newer"}, scanValues(t, target.Data))
	require.EqualValues(t, 2, c.writer.CountSkipped())
}

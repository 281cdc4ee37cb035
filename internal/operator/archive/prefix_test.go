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
	for _, key := range []string{"expired", "overwritten"} {
		_, err := target.Data.Put(ctx, key, []byte("bad"), client.WithTTL(time.Hour))
		require.NoError(t, err)
	}
	compared := scanEntries(t, target.Data)
	_, err := target.Data.Put(ctx, "expired", []byte("bad"), client.WithTTL(time.Millisecond))
	require.NoError(t, err)
	putValues(t, target.Data, "overwritten", "newer")
	require.Eventually(t, func() bool { return len(scanValues(t, target.Data)) == 1 }, waitTimeout, time.Millisecond)

	c := comparison{cluster: target.Cluster, writer: target.NewWriter(wire.FencingToken{}), startTime: time.Now()}
	for key, live := range compared {
		require.NoError(t, c.restoreRecord(ctx, wire.Record{Key: []byte(key), Value: []byte("archived")}, &live))
	}
	require.NoError(t, c.writer.Flush(ctx))
	require.Equal(t, map[string]string{"expired": "archived", "overwritten": "newer"}, scanValues(t, target.Data))
	require.EqualValues(t, 1, c.writer.CountSkipped())
}

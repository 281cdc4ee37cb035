package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// The writer examines each failed put after its AbsentFrom. The test sets that relative to the time of the failure, so
// the duration of the put does not matter.
func TestLateFlushKeepsADeleteThatPrecedesAbsentFrom(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clustertest.BuildExecutable(t), 1)
	for key, offset := range map[string]time.Duration{"deleted": time.Millisecond, "expired": -time.Millisecond} {
		writer := cluster.newRecordWriter(wire.FencingToken{})
		require.NoError(t, writer.write(t.Context(), Change{
			Record: wire.Record{Key: []byte(key), Value: []byte("archived")}, IfRevision: 1,
			PermitsAbsent: true, AbsentFrom: time.Now().Add(time.Hour),
		}))
		put := &writer.pending[0]
		require.NotNil(t, put.resultTime)
		require.Eventually(t, func() bool { return len(put.resultTime) > 0 }, OperationTimeout, time.Millisecond)
		failureTime := <-put.resultTime
		put.resultTime <- failureTime
		put.change.AbsentFrom = failureTime.Add(offset)
		time.Sleep(2 * time.Millisecond)

		require.NoError(t, writer.flush(t.Context()))
		_, err := cluster.Data.Get(t.Context(), key)
		if key == "deleted" {
			require.ErrorIs(t, err, client.ErrNotFound)
		} else {
			require.NoError(t, err)
		}
	}
}

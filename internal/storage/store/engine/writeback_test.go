package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// putWithStride writes every stride-th of 5,000 keys with values of 1 kB.
func (r *testReplica) putWithStride(stride int, expiry time.Duration) {
	var operations []wire.Operation
	for index := 0; index < 5000; index += stride {
		put := newPut(fmt.Sprintf("key/%04d", index), strings.Repeat("v", 1000))
		put.Expiry = expiry.Milliseconds()
		operations = append(operations, put)
	}
	r.commit(operations...)
}

func TestParallelWriteBackKeepsRecordsDeletionsAndExpiries(t *testing.T) {
	r := newMulticoreReplica(t, 4)
	r.putWithStride(1, 0)
	r.writeCheckpoint()
	r.putWithStride(2, 0)
	r.writeCheckpoint()

	r.deleteSpan(newSpan("key/0500", "key/4500"))
	for index := 2000; index < 3000; index++ {
		r.commit(newPut(fmt.Sprintf("key/%04d", index), strings.Repeat("v", 1000)))
	}
	r.putWithStride(5, time.Minute)
	r.writeCheckpoint()
	r.crash()
	require.Equal(t, 2600, r.countStoredKeys())
	r.advanceTime(2 * time.Minute)
	r.writeCheckpoint()
	require.Equal(t, 1600, r.countStoredKeys())
}

func TestSmallHotSetIsCheckpointedAfterAShortLog(t *testing.T) {
	r := newTestReplica(t)
	put := newPut("key", strings.Repeat("v", 256<<10))
	for range minCheckpointLogBytes / len(put.Value) / 2 {
		r.commit(put)
	}
	r.runBackground()
	require.Zero(t, r.GetStats().CheckpointCount)
	for range minCheckpointLogBytes / len(put.Value) * 4 / 5 {
		r.commit(put)
	}
	r.runBackground()
	require.EqualValues(t, 1, r.GetStats().CheckpointCount)
}

func TestCheckpointIsDividedEvenly(t *testing.T) {
	const partCount = 4
	r := newTestReplica(t)
	r.putWithStride(1, 0)
	first := checkpoint{layer: r.cache.GetDirtyLayers()[0]}
	nodeCount := first.layer.CountNodes(keyspace.Span{})
	require.Empty(t, first.selectCuts(partCount, 2000*nodeCount), "a small checkpoint stays whole")

	cuts := first.selectCuts(partCount, 1000*nodeCount/7)
	require.Len(t, cuts, partCount-1)
	var start []byte
	for _, end := range append(cuts, nil) {
		require.InEpsilon(t, nodeCount/partCount, first.layer.CountNodes(keyspace.Span{Start: start, End: end}), 0.3)
		start = end
	}
}

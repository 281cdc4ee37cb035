package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartLoadsTheIndexesOfAllTables(t *testing.T) {
	r := newTestReplica(t)
	r.putKeys(5000, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	r.crash()
	loadedBytes := r.GetStats().Tables.MemoryBytes
	require.Positive(t, loadedBytes)
	require.Len(t, r.scanAll(), 5000)
	require.Equal(t, loadedBytes, r.GetStats().Tables.MemoryBytes)
}

func TestCheckpointBoundsTheDiskReadsOfAReplay(t *testing.T) {
	const readCount = 2 * maxReplayReadCount
	r := newTestReplica(t, withLargeBudget)
	r.lookupCount.Add(readCount)
	r.commit(newPut("k", "v"))
	require.Nil(t, r.checkpoint, "a replay does not repeat the reads of gets")
	r.commitEntry(testEntry{size: readCount * minOperationBytes})
	require.NotNil(t, r.checkpoint)
}

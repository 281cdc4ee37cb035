package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const longKeyCount, longKeySize = 1500, 4008

// putLongKeys writes the keys with a common prefix whose numbers are first, first+step and so on.
func (r *testReplica) putLongKeys(first, step int) {
	var puts []wire.Operation
	for number := first; number < longKeyCount; number += step {
		puts = append(puts, newPut(fmt.Sprintf("k%0*d", longKeySize-1, number), "v"))
	}
	r.commit(puts...)
}

func (r *testReplica) requireCompactLongKeys() {
	_, size := r.measureTables()
	require.Less(r.t, int(size), longKeyCount*longKeySize/2)
	require.Len(r.t, r.scanAll(), longKeyCount+1)
}

func TestIndexOfLongKeysWithACommonPrefixIsSmall(t *testing.T) {
	t.Parallel()
	source := newTestReplica(t, withLargeBudget)
	source.compactor.executor.Close()
	source.commit(newPut("a", "v")) // A table starts with a short key.
	source.putLongKeys(0, 1)
	source.writeCheckpoint()
	source.requireCompactLongKeys()

	rebuilt := newTestReplica(t, withLargeBudget)
	position, data := source.readSnapshot()
	writer, err := rebuilt.stageSnapshot(position, data, 64<<10)
	require.NoError(t, err)
	require.NoError(t, writer.Install())
	rebuilt.requireCompactLongKeys()
}

func TestMergesKeepTheIndexOfLongKeysSmall(t *testing.T) {
	t.Parallel()
	const checkpointCount = 2 * maxFanIn
	r := newTestReplica(t, withLargeBudget)
	r.commit(newPut("a", "v"))
	for first := range checkpointCount {
		r.putLongKeys(first, checkpointCount)
		r.writeCheckpoint()
	}
	require.Less(t, r.GetStats().Level0Sublevels, maxFanIn)
	r.requireCompactLongKeys()
}

func TestLargeIndexOfACompactionOfPebbleIsRepaired(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, withLargeBudget)
	r.commit(newPut("a", "v"))
	for first := range 2 {
		r.putLongKeys(first, 2)
		r.writeCheckpoint()
	}
	r.changeWithPebble(func(db *pebble.DB) error { return db.Compact(t.Context(), []byte("d"), []byte("e"), false) })
	_, size := r.measureTables()
	require.Greater(t, int(size), longKeyCount*longKeySize)
	r.runBackground()
	r.requireCompactLongKeys()
}

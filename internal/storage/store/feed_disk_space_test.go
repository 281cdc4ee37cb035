package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTablesOfAFeedWhoseKeysAreDeletedAreMerged(t *testing.T) {
	t.Parallel()
	const checkpointCount, maxTableCount = 200, 100
	r := newTestReplica(t, 1)
	r.startFeed(24 * time.Hour)
	for index := range checkpointCount {
		key := fmt.Sprintf("k%04d", index)
		r.write(newPut(key, strings.Repeat("v", 200)))
		r.write(newStepDelete(key))
		r.writeCheckpoint()
	}
	names, err := r.disk.List("store/pebble")
	require.NoError(t, err)
	require.LessOrEqual(t, strings.Count(strings.Join(names, " "), ".sst"), maxTableCount)
}

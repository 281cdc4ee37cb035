package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// putHolds writes count new keys that expire in a second, and makes them due without starting a sweep.
func (r *testReplica) putHolds(count, keySize int) {
	holds := make([]wire.Operation, count)
	for index := range holds {
		holds[index] = withExpiry(newPut(fmt.Sprintf("%09d/%09d", len(r.log), index)+strings.Repeat("k", keySize), "v"), time.Second)
	}
	r.commit(r.encodeNew(holds...))
	for range 2 { // The first checkpoint stores the records, and the second makes them due.
		r.RequestCheckpoint()
		r.world.RunFor(time.Millisecond)
		r.advanceTime(10 * time.Second)
	}
}

func TestSweepsFollowEachOtherUntilNothingIsDue(t *testing.T) {
	const keySize = 1000
	const keyCount = 4 * maxSweepBytes / keySize
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 64 << 20 })
	r.commit(r.encodeNew(newPut("kept", "v")))
	r.putHolds(keyCount, keySize)
	require.Equal(t, keyCount+1, r.countStoredKeys(namespaceData))
	r.world.RunFor(maintenanceInterval)
	require.Equal(t, 1, r.countStoredKeys(namespaceData))
	require.Zero(t, r.countStoredKeys(namespaceExpiry))
	require.EqualValues(t, keyCount, r.GetStats().RemovedExpiredCount)
}

func TestWritesAreShedOnlyWhileABacklogOfExpiredRecordsGrows(t *testing.T) {
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = MinMemoryBudget })
	batchCount := r.sweeper.getDebtLimit()/1000 + 1
	for range 1 + batchCount {
		require.False(t, r.IsOverloaded())
		r.putHolds(1000, 0)
	}
	require.True(t, r.IsOverloaded())
	r.world.RunFor(maintenanceInterval)
	require.False(t, r.IsOverloaded())
	require.Zero(t, r.countStoredKeys(namespaceData))
}

func TestRecordsThatExpireTogetherShedNoWrites(t *testing.T) {
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = MinMemoryBudget })
	r.putKeys(3*r.sweeper.getDebtLimit(), withExpiry(newPut("", "v"), time.Hour))
	r.writeCheckpoint()
	r.world.RunFor(maintenanceInterval / 2) // No sweep starts in the next milliseconds.
	r.advanceTime(2 * time.Hour)
	r.putHolds(10, 0)
	r.putHolds(10, 0)
	require.Greater(t, r.countStoredKeys(namespaceExpiry), r.sweeper.getDebtLimit())
	require.False(t, r.IsOverloaded())
}

func TestRecordsThatExpireBeforeTheirCheckpointAreCounted(t *testing.T) {
	r := newTestReplica(t, 1)
	r.putKeys(10, withExpiry(newPut("", "v"), time.Second))
	r.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("key00003")})
	r.advanceTime(time.Minute)
	r.writeCheckpoint()
	require.EqualValues(t, 9, r.GetStats().RemovedExpiredCount)
}

func TestMidpointOfManyTablesIsATableStart(t *testing.T) {
	const keyCount = 8000
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = MinMemoryBudget })
	for number := 0; number < keyCount; number += 100 {
		puts := make([]wire.Operation, 100)
		for index := range puts {
			puts[index] = newPut(formatModelKey(number+index), strings.Repeat("v", 100))
		}
		r.commit(r.encodeNew(puts...))
	}
	r.writeCheckpoint()
	span := newSpan(formatModelKey(2000), "")
	size, err := r.EstimateSize(span)
	require.NoError(t, err)
	expected, err := r.findMiddleTable(getDataSpan(span), size)
	require.NoError(t, err)
	require.NotNil(t, expected)
	midpoint, err := r.FindMidpoint(span)
	require.NoError(t, err)
	require.Equal(t, getUserKey(expected), midpoint)
	require.True(t, newSpan(formatModelKey(4500), formatModelKey(5500)).Contains(midpoint), "midpoint %q", midpoint)
}

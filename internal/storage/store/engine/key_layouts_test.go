//go:build !race

package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestAlternatingPermanentAndExpiringPrefixesShareTables(t *testing.T) {
	t.Parallel()
	const userCount, maxTableCount = 200, 40
	r := newTestReplica(t)
	value := strings.Repeat("v", 100)
	for user := range userCount {
		var puts []wire.Operation
		for field := range 4 {
			puts = append(puts, newPut(fmt.Sprintf("user:%04d:profile:%d", user, field), value),
				withExpiry(newPut(fmt.Sprintf("user:%04d:session:%d", user, field), value), 24*time.Hour))
		}
		r.commit(puts...)
	}
	r.writeCheckpoint()
	count, _ := r.measureTables()
	require.LessOrEqual(t, count, maxTableCount)
}

// Each job fills one block, whose middle byte belongs to the permanent record.
func TestSpaceOfExpiredRecordsAroundPermanentOnesReturns(t *testing.T) {
	t.Parallel()
	const jobCount, metadataSize = 2000, 300
	r := newTestReplica(t, withLargeBudget)
	for job := range jobCount {
		r.commit(withExpiry(newPut(fmt.Sprintf("job:%06d:input", job), strings.Repeat("i", 3300)), time.Hour),
			newPut(fmt.Sprintf("job:%06d:meta", job), strings.Repeat("m", metadataSize)),
			withExpiry(newPut(fmt.Sprintf("job:%06d:output", job), strings.Repeat("o", 3450)), time.Hour))
	}
	r.writeCheckpoint()
	r.advanceTime(2 * time.Hour)
	r.writeCheckpoint()
	r.world.RunFor(2 * time.Minute)
	_, size := r.measureTables()
	require.LessOrEqual(t, int(size), 4*jobCount*metadataSize)
}

// Each entity fills one block, whose middle byte belongs to the small record.
func TestOverwritesOfSmallRecordsBetweenLargeOnesRewriteNothing(t *testing.T) {
	t.Parallel()
	const entityCount = 4000
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	for entity := range entityCount {
		r.commit(newPut(fmt.Sprintf("job:%06d:input", entity), strings.Repeat("i", 3400)),
			newPut(fmt.Sprintf("job:%06d:meta", entity), "old"),
			newPut(fmt.Sprintf("job:%06d:output", entity), strings.Repeat("o", 3400)))
	}
	r.writeCheckpoint()
	for entity := range entityCount {
		r.commit(newPut(fmt.Sprintf("job:%06d:meta", entity), "new"))
	}
	r.writeCheckpoint()
	r.world.RunFor(time.Minute)
	require.Zero(t, r.GetStats().CompactedBytes)
}

func TestTablesOfAlternatingSizesAreMerged(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	for number := range 200 {
		r.putInOrder(number, 1, newPut("", strings.Repeat("v", number%2*30_000)))
		r.writeCheckpoint()
	}
	count, _ := r.measureTables()
	require.Less(t, count, maxStepFileCount+2*maxFanIn)
}

func TestSmallTablesAreMergedWithoutTheSpaceForTiers(t *testing.T) {
	t.Parallel()
	for freeBytes, needsFewerRuns := range map[uint64]bool{12 << 20: true, 14 << 20: false} {
		r := newTestReplica(t)
		r.putInOrder(0, 2000, newPut("", strings.Repeat("v", 2000)))
		r.writeCheckpoint()
		r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 100 << 20})
		r.ageReplica(1000, 200)
		r.runBackground()
		require.True(t, r.diskSpace.Load().lacksCompactionSpace)
		require.Equal(t, needsFewerRuns, r.diskSpace.Load().needsFewerRuns)
		require.False(t, r.GetDiskStatus().IsFull)
		count, _ := r.measureTables()
		require.Less(t, count, maxStepFileCount+2*maxFanIn)
	}
}

// keyFamily is keys that each entity has under one prefix.
type keyFamily struct {
	keyCount, valueSize int
	lifetime            time.Duration
	// removal is nil, or is applied to the keys a few checkpoints after their write.
	removal *wire.Operation
}

// keyLayout is a regular layout of keys.
type keyLayout struct {
	families []keyFamily
	// tenantCount prefixes divide the entities. Those ascend within each, unless isScattered.
	tenantCount                int
	isScattered, isFamilyFirst bool
}

func newKeyLayout(random *rand.Rand) keyLayout {
	l := keyLayout{
		tenantCount: []int{1, 1, 5, 40}[random.IntN(4)], isScattered: random.IntN(3) == 0, isFamilyFirst: random.IntN(4) == 0,
	}
	// Entities have runs of small keys, or fill about one block, or mix all sizes.
	shape := random.IntN(3)
	keyCounts := [][]int{{4, 9}, {1}, {1, 1, 4, 9}}[shape]
	valueSizes := [][]int{{100, 400, 2000}, {300, 2200, 3400}, {100, 2000, 9000, 100_000}}[shape]
	for range 2 + random.IntN([]int{4, 2, 4}[shape]) {
		family := keyFamily{
			keyCount:  keyCounts[random.IntN(len(keyCounts))],
			valueSize: valueSizes[random.IntN(len(valueSizes))] * (90 + random.IntN(20)) / 100,
			lifetime:  []time.Duration{0, 0, 30 * time.Second, time.Hour, time.Hour, 1000 * time.Hour}[random.IntN(6)],
		}
		family.removal = []*wire.Operation{nil, nil, nil, nil, {Opcode: wire.OpDelete}, new(newPut("", "v"))}[random.IntN(6)]
		l.families = append(l.families, family)
	}
	return l
}

// listOperations returns the writes of the keys of entity, or else their removals.
func (l keyLayout) listOperations(entity int, isRemoval bool) (operations []wire.Operation) {
	id := uint64(entity)
	if l.isScattered {
		id *= 0x9e3779b97f4a7c15
	}
	for index, family := range l.families {
		if isRemoval && family.removal == nil {
			continue
		}
		operation := withExpiry(newPut("", strings.Repeat("v", family.valueSize)), family.lifetime)
		if isRemoval {
			operation = *family.removal
		}
		prefix := fmt.Sprintf("%02d:%016x:family%d", entity%l.tenantCount, id, index)
		if l.isFamilyFirst {
			prefix = fmt.Sprintf("family%d:%02d:%016x", index, entity%l.tenantCount, id)
		}
		for field := range family.keyCount {
			operation.Key = fmt.Appendf(nil, "%s:%d", prefix, field)
			operations = append(operations, operation)
		}
	}
	return operations
}

// checkKeyLayout writes the layout of seed in checkpoints of very different sizes, and lets most lifetimes end.
func checkKeyLayout(t *testing.T, seed uint64) {
	const checkpointCount, removalDelay = 48, 3
	random := rand.New(rand.NewPCG(seed, 0))
	l := newKeyLayout(random)
	t.Logf("%+v", l)
	r := newMulticoreReplica(t, 1+random.IntN(3), withLargeBudget)
	liveSizes := map[string]int{}
	commit := func(operations []wire.Operation) (size int) {
		for _, operation := range operations {
			size += len(operation.Key) + len(operation.Value) + 2*recordOverhead
			liveSizes[string(operation.Key)] = len(operation.Key) + len(operation.Value) + 2*recordOverhead
			if operation.Opcode == wire.OpDelete || operation.Expiry > 0 && operation.Expiry <= time.Hour.Milliseconds() {
				delete(liveSizes, string(operation.Key))
			}
		}
		r.commit(operations...)
		clear(r.log[len(r.log)-1:])
		return size
	}
	requireFewTables := func() {
		count, size := r.measureTables()
		// The tables of checkpoints await a tier, which is due after maxFanIn of them.
		require.Less(t, count, 2*maxStepFileCount+maxFanIn*maxCheckpointLifetimeCuts*r.coreCount+int(size/fileGarbageBytes))
	}
	bounds := []int{0} // The entities of each checkpoint.
	for number := range checkpointCount {
		entity := bounds[number]
		for size := []int{1, 20 << 10, 200 << 10, 2 << 20}[random.IntN(4)]; size > 0; entity++ {
			size -= commit(l.listOperations(entity, false))
		}
		bounds = append(bounds, entity)
		if removed := number - removalDelay; removed >= 0 {
			for entity := bounds[removed]; entity < bounds[removed+1]; entity++ {
				commit(l.listOperations(entity, true))
			}
		}
		r.advanceTime(10 * time.Second)
		r.writeCheckpoint()
		requireFewTables()
	}
	r.advanceTime(2 * time.Hour)
	r.writeCheckpoint()
	r.world.RunFor(time.Minute)
	requireFewTables()
	liveSize := 0
	for _, size := range liveSizes {
		liveSize += size
	}
	count, size := r.measureTables()
	stats := r.GetStats()
	t.Logf("%d tables of %d bytes for %d live bytes; %d bytes ingested, %d merged",
		count, size, liveSize, stats.IngestedBytes, stats.CompactedBytes)
	maxIgnoredSize := 1 << 20
	if slices.ContainsFunc(l.families, func(family keyFamily) bool { return family.removal != nil }) {
		maxIgnoredSize = minOverwrittenBytes
	}
	require.Less(t, int(size), liveSize*3/2+maxIgnoredSize)
	require.Less(t, stats.CompactedBytes, 10*stats.IngestedBytes)
	require.Len(t, r.scanAll(), len(liveSizes))
	r.advanceTime(time.Second)
	r.writeCheckpoint()
	require.Equal(t, stats.CompactedBytes, r.GetStats().CompactedBytes, "an idle store keeps merging")
}

func TestAnyLayoutOfKeysHasFewTablesAndLittleGarbage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed >= 4 {
				suite.RequireFull(t)
			}
			t.Parallel()
			checkKeyLayout(t, seed)
		})
	}
}

package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var preloadBuckets = []int64{1, 2}

// preloadModel keeps loaders between their lookups and their loads while the records change in every way. The cache
// must never get a record that differs from a map's.
type preloadModel struct {
	*testReplica
	random   *rand.Rand
	keys     [][]byte
	expected map[string]Record
	// finishLoads has the second step of each loader in progress.
	finishLoads []func() error
	eventCounts map[string]int
}

func newPreloadModel(t *testing.T, seed uint64) *preloadModel {
	m := &preloadModel{
		testReplica: newTestReplica(t, func(config *Config) { config.MemoryBudget = minMemoryBudget << (seed % 3) }),
		random:      rand.New(rand.NewPCG(seed, 0)),
		expected:    map[string]Record{},
		eventCounts: map[string]int{},
	}
	for number := range 60 {
		userKey := fmt.Sprintf("%02d", number)
		m.keys = append(m.keys, newDataKey(userKey))
		key := append(layout.RecordNamespaces[1].AppendUserKey(nil, []byte(userKey)), 0, layout.BucketTerminator)
		key = append(key, make([]byte, layout.BucketSize+layout.DigestSize)...)
		for _, bucket := range preloadBuckets {
			lookup.SetBucket(key, bucket)
			m.keys = append(m.keys, bytes.Clone(key))
		}
	}
	slices.SortFunc(m.keys, bytes.Compare)
	return m
}

func (m *preloadModel) selectKey() []byte { return m.keys[m.random.IntN(len(m.keys))] }

func (m *preloadModel) writeRecords() {
	changes := map[string]Record{}
	for range 1 + m.random.IntN(20) {
		var record Record
		if m.random.IntN(5) > 0 {
			record = Record{Present: true, Revision: uint64(len(m.log)), Value: make([]byte, 1+m.random.IntN(6000))}
		}
		changes[string(m.selectKey())] = record
	}
	maps.Copy(m.expected, changes)
	m.commitEntry(testEntry{size: 1, apply: func(writer *Writer) error {
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			writer.Put(NewKey([]byte(key)), new(changes[key]))
		}
		return nil
	}})
}

func (m *preloadModel) deleteRecords() {
	first := m.random.IntN(len(m.keys) - 10)
	span := keyspace.Span{Start: m.keys[first], End: m.keys[first+10]}
	maps.DeleteFunc(m.expected, func(key string, _ Record) bool { return span.Contains([]byte(key)) })
	m.commitEntry(testEntry{size: 1, apply: func(writer *Writer) error {
		writer.DeleteSpan(span)
		return nil
	}})
}

func (m *preloadModel) beginLoad() {
	loader := m.NewLoader(ForEntry)
	isPreload := m.random.IntN(4) > 0
	expected := maps.Clone(m.expected)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	loader.Begin()
	for range 1 + m.random.IntN(40) {
		key := m.selectKey()
		if _, digest := layout.SplitBucketKey(key); digest != nil && isPreload {
			loader.LookUpBuckets(NewKey(key), preloadBuckets)
		} else {
			loader.LookUp(NewKey(key), key, &Record{})
		}
	}
	require.NoError(m.t, loader.EndLookUps())
	m.finishLoads = append(m.finishLoads, func() error {
		if !m.cache.HasLayer(loader.stamp) {
			m.eventCounts["late load"]++
		}
		if !isPreload {
			return loader.LoadAll(func(key []byte, record *Record) { require.Equal(m.t, expected[string(key)], *record) })
		}
		if !m.canFillCache() {
			m.eventCounts["staging"]++
		}
		return loader.Preload(maxLoadBytes)
	})
}

func (m *preloadModel) finishLoad() {
	if len(m.finishLoads) > 0 {
		index := m.random.IntN(len(m.finishLoads))
		require.NoError(m.t, m.finishLoads[index]())
		m.finishLoads = slices.Delete(m.finishLoads, index, index+1)
	}
}

// installSnapshot returns to the last checkpoint, and applies the log again.
func (m *preloadModel) installSnapshot() {
	if m.DurablePosition().Index == 0 {
		return
	}
	m.runBackground()
	position, data := m.readSnapshot()
	writer, err := m.stageSnapshot(position, data, 1<<20)
	require.NoError(m.t, err)
	require.NoError(m.t, writer.Install())
	m.replayLog()
}

func (m *preloadModel) checkCache() {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, key := range m.keys {
		var actual Record
		expected := m.expected[string(key)]
		if m.cache.Get(NewKey(key), &actual) != cache.Miss && actual.Revision != expected.Revision {
			require.Equal(m.t, expected.Revision, actual.Revision, "key %q", key)
		}
	}
}

func (m *preloadModel) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 30:
		m.writeRecords()
	case choice < 36:
		m.deleteRecords()
	case choice < 56:
		m.beginLoad()
	case choice < 76:
		m.finishLoad()
	case choice < 88:
		m.RequestCheckpoint()
	case choice < 99:
		m.world.RunFor(time.Duration(m.random.IntN(1000)) * time.Millisecond)
	default:
		m.installSnapshot()
	}
	m.checkCache()
}

func TestLoadsThatOverlapChangesCacheNoStaleRecord(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]int{}
	for seed := range uint64(suite.Select(6, 60)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newPreloadModel(t, seed)
			m.eventCounts = eventCounts
			for range 800 {
				m.runStep()
			}
			for len(m.finishLoads) > 0 {
				m.finishLoad()
				m.checkCache()
			}
		})
	}
	require.Positive(t, eventCounts["late load"])
	require.Positive(t, eventCounts["staging"])
}

func TestLoaderReadsLargeValuesInPortions(t *testing.T) {
	for _, isInDeletedSpan := range []bool{false, true} { // The lookup index leaves such keys to the loader.
		const keyCount, valueSize = 12, maxLoadBytes / 3
		r := newTestReplica(t, func(config *Config) { config.MemoryBudget = 64 << 20 })
		var remaining []byte
		if isInDeletedSpan {
			r.deleteSpan(newSpan("\x00", "\xff"))
		}
		for key := range byte(keyCount) {
			remaining = append(remaining, key)
			r.commit(newPut(string(key), string(bytes.Repeat([]byte{key}, valueSize))))
		}
		r.writeCheckpoint()
		r.crash()
		loader := r.NewLoader(ForRead)
		loadedCount := 0
		for len(remaining) > 0 {
			loader.Begin()
			for index, key := range remaining {
				require.False(t, loader.LookUp(NewKey(newDataKey(string(key))), remaining[index:index+1], &Record{}))
			}
			require.NoError(t, loader.EndLookUps())
			unloaded, err := loader.LoadSome(func(tag []byte, record *Record) {
				require.Equal(t, valueSize, bytes.Count(record.Value, tag))
				loadedCount++
			})
			require.NoError(t, err)
			require.Contains(t, []int{1, 2, 3, 4}, len(remaining)-len(unloaded))
			remaining = unloaded
		}
		require.Equal(t, keyCount, loadedCount)
	}
}

package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const scanModelKeyCount = 3000

// scanModel is an array of records, compared with two groups whose tables have many blocks.
type scanModel struct {
	t        *testing.T
	random   *rand.Rand
	replicas [2]*testReplica
	// records is indexed by key number. A record with an empty value is absent.
	records    [scanModelKeyCount]modelRecord
	generation keyspace.Generation
}

func formatModelKey(number int) string { return fmt.Sprintf("key/%05d", number) }

func (m *scanModel) selectInterval() (start, end int) {
	start = m.random.IntN(scanModelKeyCount)
	return start, min(start+1+m.random.IntN(scanModelKeyCount>>m.random.IntN(5)), scanModelKeyCount)
}

// writeInterval puts or deletes all or some of the keys of a random interval.
func (m *scanModel) writeInterval(start, end int) {
	r := m.replicas[0]
	stride := 1 + m.random.IntN(2)*m.random.IntN(40)
	choice := m.random.IntN(5)
	var operations []wire.Operation
	for number := start; number < end; number += stride {
		record := modelRecord{value: fmt.Sprint(m.random.Uint32()) + strings.Repeat("v", m.random.IntN(200))}
		operation := newPut(formatModelKey(number), record.value)
		switch choice {
		case 0:
			record = modelRecord{}
			operation = wire.Operation{Opcode: wire.OpDelete, Key: operation.Key}
		case 1, 2:
			operation.Expiry = 1 + m.random.Int64N(30_000)
			record.expiresAt = r.now + operation.Expiry
		}
		m.records[number] = record
		operations = append(operations, operation)
	}
	r.commit(r.encodeNew(operations...))
}

// checkScan requires one full page: no size bound or route ends it early.
func (m *scanModel) checkScan() {
	start, end := m.selectInterval()
	limit := 1 + m.random.IntN(80)
	r := m.replicas[0]
	var expected, actual []string
	nextKey := formatModelKey(end)
	for number := start; number < end; number++ {
		if record := m.records[number]; record.value != "" && (record.expiresAt == 0 || record.expiresAt > r.now) {
			if len(expected) == limit {
				nextKey = formatModelKey(number)
				break
			}
			expected = append(expected, formatModelKey(number)+record.value)
		}
	}
	span := newSpan(formatModelKey(start), formatModelKey(end))
	for {
		records, resumeKey := decodePage(m.t, r.read(newScan(span, uint32(limit-len(actual)))))
		for _, record := range records {
			actual = append(actual, string(record.Key)+string(record.Value))
			require.True(m.t, keyspace.IsBeforeEnd(record.Key, resumeKey))
		}
		if len(resumeKey) == 0 || len(actual) == limit {
			require.Equal(m.t, expected, actual)
			require.True(m.t, nextKey == string(span.End) || len(resumeKey) > 0 && string(resumeKey) <= nextKey,
				"resume key %q skips %q", resumeKey, nextKey)
			return
		}
		require.True(m.t, bytes.Equal(r.Ownership().Find(span.Start).End, resumeKey), "page of %d records ends early at %q",
			len(records), resumeKey)
		span.Start = resumeKey
	}
}

// moveAndReturn leaves a range deletion under the keys of an interval.
func (m *scanModel) moveAndReturn(start, end int) {
	span := newSpan(formatModelKey(start), formatModelKey(end))
	span = span.Intersect(m.replicas[0].Ownership().Find(span.Start).Span)
	moveSpan(m.replicas[0], m.replicas[1], span, m.generation+1)
	// The key is absent from the data that returns, so only the range deletion hides its old record.
	m.replicas[1].write(wire.Operation{Opcode: wire.OpDelete, Key: span.Start})
	m.records[start] = modelRecord{}
	moveSpan(m.replicas[1], m.replicas[0], span, m.generation+2)
	m.generation += 2
}

func (m *scanModel) applyRandomChange() {
	r := m.replicas[0]
	start, end := m.selectInterval()
	switch m.random.IntN(12) {
	case 0, 1:
		r.writeCheckpoint()
	case 2:
		r.RequestCheckpoint()
	case 3:
		for _, replica := range m.replicas {
			replica.advanceTime(10 * time.Second)
		}
	case 4:
		m.moveAndReturn(start, end)
	case 5: // Gets add clean records to the cache.
		var gets []wire.Operation
		for number := start; number < end; number += 2 {
			gets = append(gets, newGet(formatModelKey(number)))
		}
		r.readAt(0, gets...)
	default:
		m.writeInterval(start, end)
	}
}

// The keys of [TestStoreMatchesMap] fit one block, so they reach neither read-ahead nor an estimated end.
func TestScansOfManyBlocksMatchArray(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for seed := range uint64(9) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			m := &scanModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), generation: 1}
			for index := range m.replicas {
				m.replicas[index] = newTestReplica(t, keyspace.GroupID(index+1), func(config *Config) {
					config.MemoryBudget = 4 << 20 << (seed % 3)
				})
			}
			for range 120 {
				m.applyRandomChange()
				if seed >= 6 {
					m.replicas[0].activateScanCache()
				}
				for range 10 {
					m.checkScan()
				}
			}
			for _, replica := range m.replicas {
				replica.advanceTime(time.Hour)
			}
			r := m.replicas[0]
			r.world.RunFor(2 * engine.CheckpointInterval)
			const minGarbageShare = 1.0 / 8 // The engine leaves less.
			maxStoredCount := int(float64(len(r.scanAll())) / (1 - 2*minGarbageShare))
			require.LessOrEqual(t, r.countStoredKeys(layout.DataPrefix), maxStoredCount, "expired records remain on the disk")
			for range 100 {
				m.checkScan()
			}
		})
	}
}

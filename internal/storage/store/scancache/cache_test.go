package scancache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const modelKeyCount = 400

// model is an array of records, compared with a cache that is filled from it.
type model struct {
	cache   Cache
	result  Result
	records [modelKeyCount]*wire.Record
	logTime int64
	random  *rand.Rand
}

// formatKey returns the empty key, which also ends an unbounded span, for both ends of the model.
func formatKey(number int) []byte {
	if number%modelKeyCount == 0 {
		return nil
	}
	// Neighbors tie in their abbreviations, and some keys are prefixes of their successors.
	return fmt.Appendf(nil, "key%03d%s", number/4, []string{"", "\x00", "/hold/1", "/hold/2"}[number%4])
}

func (m *model) drawSpan() keyspace.Span {
	first := m.random.IntN(modelKeyCount)
	return keyspace.Span{Start: formatKey(first), End: formatKey(first + 1 + m.random.IntN(modelKeyCount-first))}
}

// listLive returns the live records of span, and how many they are.
func (m *model) listLive(span keyspace.Span, omitsValues bool) (encoded []byte, count int) {
	for _, stored := range m.records {
		if stored == nil || !span.Contains(stored.Key) || stored.ExpiresAt != 0 && stored.ExpiresAt <= m.logTime {
			continue
		}
		record := *stored
		if omitsValues {
			record.Value = nil
		}
		encoded = record.Append(encoded)
		count++
	}
	return encoded, count
}

func (m *model) write() {
	number := m.random.IntN(modelKeyCount)
	m.records[number] = nil
	if m.random.IntN(4) > 0 {
		value := bytes.Repeat([]byte{byte(m.logTime)}, m.random.IntN(2<<m.random.IntN(14)))
		m.records[number] = &wire.Record{Key: formatKey(number), Value: value, Revision: m.random.Uint64()}
		m.records[number].ExpiresAt = int64(m.random.IntN(2)) * (m.logTime + m.random.Int64N(2000))
	}
	m.cache.Put(formatKey(number), m.records[number], m.logTime)
}

func (m *model) scan(t *testing.T) Status {
	request := Request{
		Span: m.drawSpan(), Limit: 1 + m.random.IntN(60), MaxBytes: 1 << m.random.IntN(20),
		LogTime: m.logTime, Now: m.logTime + m.random.Int64N(2)*20, OmitsValues: m.random.IntN(4) == 0,
	}
	result := &m.result
	m.cache.Scan(&request, result)
	records := slices.Concat(result.RecordParts...)
	covered := request.Span.Intersect(keyspace.Span{End: result.ResumeKey})
	switch result.Status {
	case Incomplete:
		require.True(t, request.Span.Contains(result.Gap.Start))
		added := result.Gap.Intersect(keyspace.Span{End: m.drawSpan().End})
		if records, _ := m.listLive(added, false); !added.IsEmpty() {
			m.cache.Add(keyspace.Span{Start: bytes.Clone(added.Start), End: bytes.Clone(added.End)}, records)
		}
	case Complete:
		expected, count := m.listLive(covered, request.OmitsValues)
		require.True(t, bytes.Equal(expected, records), "request %+v", request)
		require.LessOrEqual(t, count, request.Limit)
		require.False(t, covered.IsEmpty())
		require.True(t, result.ResumeKey == nil || count == request.Limit || request.MaxBytes < 1<<19)
		for record, err := range wire.DecodeRecords(records) {
			require.NoError(t, err)
			require.True(t, record.ExpiresAt == 0 || record.ExpiresAt > request.Now)
		}
	case Due:
		require.Greater(t, request.Now, m.logTime)
	}
	return result.Status
}

func TestScansMatchAnArray(t *testing.T) {
	statusCounts := map[Status]int{}
	for seed := range uint64(10) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0)), logTime: 1}
		budget := 100_000 << (seed % 3)
		m.cache.Maintain(budget)
		for step := range 3000 {
			m.logTime++
			m.write()
			statusCounts[m.scan(t)]++
			switch step % 500 {
			case 100:
				m.cache.DeleteSpan(m.drawSpan())
			case 200:
				m.cache.Add(m.cache.pages[len(m.cache.pages)/2].span, nil) // It is cached already.
			case 300:
				m.cache.Maintain(budget)
				require.LessOrEqual(t, m.cache.Size(), addSlack(budget))
			}
		}
		m.cache.DeleteSpan(keyspace.Span{})
		require.Zero(t, m.cache.Size())
	}
	for _, status := range []Status{Complete, Due, Incomplete} {
		require.Greater(t, statusCounts[status], 100)
	}
}

func TestCacheIsUsedOnlyWhileScansAreFrequent(t *testing.T) {
	var c Cache
	runTick := func(scanCount, writeCount int) (canAdd bool) {
		c.Maintain(1 << 20)
		for range writeCount {
			c.Put([]byte("key"), nil, 0)
		}
		for range scanCount {
			c.Scan(&Request{Limit: 1, MaxBytes: 1}, &Result{})
		}
		return c.CanAdd()
	}
	require.False(t, runTick(MinScanCount-1, 0))
	require.False(t, runTick(MinScanCount, MinScanCount*writesPerScan+1))
	require.True(t, runTick(MinScanCount, MinScanCount*writesPerScan))
	c.Add(keyspace.Span{}, nil)
	for range maxIdleTicks {
		runTick(1, 0)
		require.Positive(t, c.Size())
	}
	runTick(1, 0)
	require.Zero(t, c.Size())
}

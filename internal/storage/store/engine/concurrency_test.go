package engine

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var concurrentEntryCount = flag.Int("entries", 1000, "the entries of TestReadsMatchWritesBesideConcurrentMerges")

const concurrentKeyCount = 8000

// concurrentModel runs an engine on real goroutines and files. A task of the simulation is atomic, so there no read,
// checkpoint or span deletion falls within a merge.
type concurrentModel struct {
	*Engine
	owner testOwner
	// records has no values, and is indexed by the number of the key. The engine's mutex guards it.
	records [concurrentKeyCount]Record
}

func newNumberedKey(number int) []byte { return newDataKey(formatOrderedKey(number)) }

func selectNumbers(random *rand.Rand, maxCount int) (first, end int, span keyspace.Span) {
	first = random.IntN(concurrentKeyCount)
	end = min(first+1+random.IntN(maxCount), concurrentKeyCount)
	return first, end, keyspace.Span{Start: newNumberedKey(first), End: newNumberedKey(end)}
}

// compareRecords permits the absence of an expired record. logTime is read after actual.
func compareRecords(number int, expected, actual Record, logTime int64) error {
	isEqual := actual.Present == expected.Present && actual.Revision == expected.Revision
	if isEqual || !actual.Present && expected.IsExpired(logTime) {
		return nil
	}
	return fmt.Errorf("key %d has revision %d, expected %d", number, actual.Revision, expected.Revision)
}

func (m *concurrentModel) getLogTime() int64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.owner.time
}

func (m *concurrentModel) applyEntry(writer *Writer, random *rand.Rand) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !writer.HasCapacity() {
		return statemachine.ErrBusy
	}
	m.owner.index++
	m.owner.time += random.Int64N(4000)
	if random.IntN(30) == 0 {
		first, end, span := selectNumbers(random, 500)
		writer.DeleteSpan(span)
		clear(m.records[first:end])
	}
	size := 1
	for range 100 {
		number := random.IntN(concurrentKeyCount)
		key := NewKey(newNumberedKey(number))
		var record Record
		_, err := readRecord(&writer.Reader, key, &record)
		if err := errors.Join(err, compareRecords(number, m.records[number], record, m.owner.time)); err != nil {
			return errors.Join(err, writer.Close())
		}
		record = Record{}
		if random.IntN(5) > 0 {
			record = Record{Present: true, Revision: m.owner.index}
		}
		if record.Present && (number < concurrentKeyCount/4 || random.IntN(4) == 0) {
			record.ExpiresAt = m.owner.time + 1 + random.Int64N(60_000)
		}
		m.records[number] = record
		if record.Present {
			record.Value = make([]byte, random.IntN(1000))
		}
		size += len(record.Value)
		writer.Put(key, &record)
	}
	err := writer.Close()
	writer.Commit(size, 0)
	return err
}

func (m *concurrentModel) checkLoad(random *rand.Rand) (err error) {
	loader := m.NewLoader(ForRead)
	var expectedRecords, actualRecords [100]Record
	var numbers [len(expectedRecords)]int
	m.mutex.RLock()
	loader.Begin()
	for index := range numbers {
		numbers[index] = random.IntN(concurrentKeyCount)
		expectedRecords[index] = m.records[numbers[index]]
		loader.LookUp(NewKey(newNumberedKey(numbers[index])), []byte{byte(index)}, &actualRecords[index])
	}
	err = loader.EndLookUps()
	m.mutex.RUnlock()
	if random.IntN(2) == 0 {
		return errors.Join(err, loader.Preload(maxLoadBytes))
	}
	err = errors.Join(err, loader.LoadAll(func(tag []byte, record *Record) { actualRecords[tag[0]] = *record }))
	logTime := m.getLogTime()
	for index, number := range numbers {
		err = errors.Join(err, compareRecords(number, expectedRecords[index], actualRecords[index], logTime))
	}
	return err
}

func (m *concurrentModel) checkView(random *rand.Rand) error {
	first, end, span := selectNumbers(random, 300)
	m.mutex.RLock()
	expected := slices.Clone(m.records[first:end])
	view, err := m.OpenView(ViewOptions{Span: span, MaxCount: concurrentKeyCount, MaxBytes: 1 << 30, IsScan: true})
	m.mutex.RUnlock()
	if err != nil {
		return err
	}
	defer view.Close()
	actual := map[string]Record{}
	_, err = view.VisitRecords(func(key []byte, record *Record) bool {
		actual[string(key)] = *record
		return true
	})
	logTime := m.getLogTime()
	for index, record := range expected {
		number := first + index
		err = errors.Join(err, compareRecords(number, record, actual[string(newNumberedKey(number))], logTime))
	}
	return err
}

// checkFiles reads all tables, as a snapshot and a scrub do. Neither may take a removed file for damage.
func (m *concurrentModel) checkFiles(*rand.Rand) error {
	snapshot, err := m.OpenSnapshot(RecordSnapshot)
	if errors.Is(err, statemachine.ErrBusy) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, snapshot)
	return errors.Join(err, snapshot.Close(), m.VerifyTables(layout.AllKeys))
}

func TestReadsMatchWritesBesideConcurrentMerges(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	m := &concurrentModel{}
	var err error
	m.Engine, err = Open(Config{
		Platform:     platform.New(),
		FS:           vfs.Default,
		Directory:    t.TempDir(),
		MemoryBudget: 2 * minMemoryBudget,
		Mutex:        &sync.RWMutex{},
		Logger:       slog.New(slog.DiscardHandler),
	}, &m.owner)
	require.NoError(t, err)
	m.Start()
	defer func() { require.NoError(t, m.Close()) }()
	require.NoError(t, m.BeginUse())
	defer m.EndUse()

	var isFinished atomic.Bool
	group, ctx := errgroup.WithContext(t.Context())
	for seed, check := range []func(*rand.Rand) error{m.checkLoad, m.checkLoad, m.checkView, m.checkFiles} {
		group.Go(func() (err error) {
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			for ; !isFinished.Load() && err == nil; time.Sleep(time.Millisecond) {
				err = check(random)
			}
			return err
		})
	}
	group.Go(func() error {
		defer isFinished.Store(true)
		writer := m.NewWriter()
		random := rand.New(rand.NewPCG(0, 0))
		for count := 0; count < *concurrentEntryCount && ctx.Err() == nil; {
			switch err := m.applyEntry(&writer, random); {
			case errors.Is(err, statemachine.ErrBusy):
				time.Sleep(time.Millisecond)
			case err != nil:
				return err
			default:
				count++
			}
		}
		return nil
	})
	require.NoError(t, group.Wait())
	require.Positive(t, m.database.compactedBytes.Load())
}

package wal

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

const testDirectory = "parent/log"

func newOptions(fs vfs.FS) Options {
	return Options{
		FS: fs, Directory: testDirectory, Owner: Owner{Group: 1, ReplicaID: 2}, SegmentBytes: 16 << 10,
		Random: rand.Uint64,
	}
}

// contents is the model of a log.
type contents struct {
	state   State
	entries []Entry
}

func (c contents) getLastIndex() uint64 { return c.state.BaseIndex + uint64(len(c.entries)) }

func (c contents) applyBatch(batch Batch) contents {
	kept := slices.DeleteFunc(slices.Clone(c.entries), func(entry Entry) bool {
		isOverwritten := len(batch.Entries) > 0 && entry.Index >= batch.Entries[0].Index
		return batch.Reset || entry.Index <= batch.State.BaseIndex || isOverwritten
	})
	return contents{batch.State, append(kept, batch.Entries...)}
}

func (c contents) equals(other contents) bool {
	return c.state == other.state && slices.EqualFunc(c.entries, other.entries, func(a, b Entry) bool {
		return a.Index == b.Index && a.Info() == b.Info() && bytes.Equal(a.Data, b.Data)
	})
}

func readContents(t require.TestingT, log *Log) contents {
	result := contents{state: log.State()}
	for _, info := range log.ListEntries() {
		entry, err := log.ReadEntry(result.getLastIndex() + 1)
		require.NoError(t, err)
		require.Equal(t, info, entry.Info())
		result.entries = append(result.entries, entry)
	}
	return result
}

func drawBatch(t *rapid.T, current contents) Batch {
	batch := Batch{State: current.state, Reset: rapid.IntRange(0, 20).Draw(t, "reset") == 20}
	batch.State.Term++
	batch.State.Incomplete = rapid.Bool().Draw(t, "incomplete")
	lastIndex := current.getLastIndex()
	if batch.Reset {
		batch.State.BaseIndex = rapid.Uint64Range(0, lastIndex+10).Draw(t, "reset index")
		lastIndex = batch.State.BaseIndex
	} else if rapid.IntRange(0, 3).Draw(t, "truncate") == 3 {
		batch.State.BaseIndex = rapid.Uint64Range(batch.State.BaseIndex, lastIndex).Draw(t, "base index")
	}
	firstIndex := lastIndex + 1 - rapid.Uint64Range(0, lastIndex-batch.State.BaseIndex).Draw(t, "overwritten count")
	for offset, size := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 10, 3000, 9000}), 0, 4).Draw(t, "sizes") {
		batch.Entries = append(batch.Entries, Entry{
			Index: firstIndex + uint64(offset), Term: batch.State.Term, Type: uint8(offset),
			Data: bytes.Repeat([]byte{byte(batch.State.Term)}, size),
		})
	}
	return batch
}

// Each Write may fail at any of its file operations. It is then repeated, or the power fails.
func TestLogMatchesModelUnderCrashesAndErrors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		remainingOperationCount := -1
		open := func() *Log {
			log, err := Open(newOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remainingOperationCount == 0 {
					return syscall.ENOSPC
				}
				remainingOperationCount--
				return nil
			}))))
			require.NoError(t, err)
			return log
		}
		log := open()
		expected := contents{}
		for range rapid.IntRange(20, 80).Draw(t, "batch count") {
			batch := drawBatch(t, expected)
			remainingOperationCount = rapid.IntRange(0, 30).Draw(t, "operation count")
			err := log.Write(batch)
			remainingOperationCount = -1
			previous := expected
			expected = expected.applyBatch(batch)
			unsyncedPercent := rapid.SampledFrom([]int{-1, -1, -1, 0, 50, 100}).Draw(t, "crash")
			if unsyncedPercent >= 0 {
				random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random})
				log = open()
				if err != nil && readContents(t, log).equals(previous) {
					expected = previous
				}
			} else if err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				require.True(t, readContents(t, log).equals(previous))
				require.NoError(t, log.Write(batch))
			}
			require.True(t, readContents(t, log).equals(expected))
		}
	})
}

// writeLog returns a closed log of batchCount batches, each with one entry.
func writeLog(t testing.TB, batchCount uint64, entrySize int) vfs.FS {
	fs := vfs.NewMem()
	log, err := Open(newOptions(fs))
	require.NoError(t, err)
	for index := range batchCount {
		require.NoError(t, log.Write(Batch{
			State: State{Term: 1}, Entries: []Entry{{Index: index + 1, Term: 1, Data: make([]byte, entrySize)}},
		}))
	}
	require.NoError(t, log.Close())
	return fs
}

func getSegmentPath(sequence uint64) string {
	return testDirectory + "/" + formatFileName(sequence, segmentSuffix)
}

func readSegment(t testing.TB, fs vfs.FS, sequence uint64) []byte {
	file, err := fs.Open(getSegmentPath(sequence))
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func replaceSegment(t testing.TB, fs vfs.FS, sequence uint64, data []byte) {
	file, err := fs.Create(getSegmentPath(sequence), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, durable.WriteAndSync(file, data, 0))
}

// findEnd returns the offset after the last batch.
func findEnd(t testing.TB, fs vfs.FS) int {
	log, err := Open(newOptions(fs))
	require.NoError(t, err)
	return int(log.writeEnd)
}

func TestEachFlippedByteIsDamageOrTornTail(t *testing.T) {
	fs := writeLog(t, 3, 20)
	original := readSegment(t, fs, 1)[:findEnd(t, fs)]
	lastBatchOffset := findEnd(t, writeLog(t, 2, 20))
	for offset := range original {
		flipped := slices.Clone(original)
		flipped[offset] ^= 0x10
		replaceSegment(t, fs, 1, flipped)
		log, err := Open(newOptions(fs))
		if offset < lastBatchOffset {
			require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
		} else {
			require.NoError(t, err)
			require.Len(t, log.ListEntries(), 2, "offset %d", offset)
		}
	}
}

func TestLossInEarlierSegmentIsDamage(t *testing.T) {
	for name, damage := range map[string]func(vfs.FS){
		"first segment missing":  func(fs vfs.FS) { require.NoError(t, fs.Remove(getSegmentPath(1))) },
		"middle segment missing": func(fs vfs.FS) { require.NoError(t, fs.Remove(getSegmentPath(2))) },
		"segment truncated":      func(fs vfs.FS) { replaceSegment(t, fs, 2, readSegment(t, fs, 2)[:12000]) },
		"segment misplaced":      func(fs vfs.FS) { replaceSegment(t, fs, 2, readSegment(t, fs, 1)) },
	} {
		fs := writeLog(t, 9, 5000)
		damage(fs)
		_, err := Open(newOptions(fs))
		require.ErrorIs(t, err, ErrDamaged, name)

		require.NoError(t, Erase(fs, testDirectory))
		log, err := Open(newOptions(fs))
		require.NoError(t, err)
		require.Empty(t, log.ListEntries())
	}
}

func TestUnknownVersionIsRefusedAndIsNotDamage(t *testing.T) {
	fs := writeLog(t, 1, 1)
	data := readSegment(t, fs, 1)
	data[8] = 2
	binary.LittleEndian.PutUint32(data[segmentHeaderSize-4:], computeChecksum(data[:segmentHeaderSize-4]))
	replaceSegment(t, fs, 1, data)
	_, err := Open(newOptions(fs))
	require.ErrorContains(t, err, "format version is 2")
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestWriteRefusesDiscontinuousBatch(t *testing.T) {
	log, err := Open(newOptions(writeLog(t, 3, 1)))
	require.NoError(t, err)
	for _, batch := range []Batch{
		{Entries: []Entry{{Index: 5}}},
		{Entries: []Entry{{Index: 4}, {Index: 6}}},
		{State: State{BaseIndex: 4}},
		{State: State{BaseIndex: 2}, Entries: []Entry{{Index: 2}}},
	} {
		require.Error(t, log.Write(batch))
	}
	_, err = log.ReadEntry(4)
	require.ErrorContains(t, err, "not in the log")
}

func TestSegmentsAreRecycledOnRealDisk(t *testing.T) {
	options := newOptions(vfs.Default)
	options.Directory = t.TempDir()
	log, err := Open(options)
	require.NoError(t, err)
	var expected contents
	for index := range uint64(60) {
		batch := Batch{
			State:   State{BaseIndex: max(index, 4) - 4},
			Entries: []Entry{{Index: index + 1, Data: bytes.Repeat([]byte{byte(index)}, 5000)}},
		}
		require.NoError(t, log.Write(batch))
		expected = expected.applyBatch(batch)
	}
	require.NoError(t, log.Close())
	names, err := options.FS.List(options.Directory)
	require.NoError(t, err)
	require.LessOrEqual(t, len(names), 4, strings.Join(names, " "))
	log, err = Open(options)
	require.NoError(t, err)
	require.True(t, readContents(t, log).equals(expected))
	require.NoError(t, log.Close())
}

// FuzzOpen reads arbitrary bytes as a segment, and as the descriptor of a batch with a valid checksum.
func FuzzOpen(f *testing.F) {
	seed := writeLog(f, 2, 5)
	valid := readSegment(f, seed, 1)[:findEnd(f, seed)]
	f.Add(valid, []byte{0, 1, 1, 1, 0, 0, 3, 1, 1, 0, 0, 0})
	f.Fuzz(func(t *testing.T, segment, descriptor []byte) {
		descriptor = append(binary.AppendUvarint(nil, uint64(len(segment))), descriptor...)
		sized := append(binary.LittleEndian.AppendUint32(nil, uint32(len(descriptor))), descriptor...)
		prefix := binary.LittleEndian.AppendUint32(slices.Clone(valid[segmentHeaderSize:][:8]), computeChecksum(sized))
		fs := writeLog(t, 0, 0)
		replaceSegment(t, fs, 1, slices.Concat(segment, prefix, sized))
		if log, err := Open(newOptions(fs)); err == nil {
			readContents(t, log)
		}
	})
}

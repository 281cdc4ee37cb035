package store

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

const (
	hotKeyCount  = 200_000
	coldKeyCount = 10_000_000
	batchSize    = 256
	// checkpointLogBytes is the log size at which replication requests a checkpoint.
	checkpointLogBytes = 256 << 20
)

var benchmarkValue = make([]byte, 128)

// benchmarkReplica is a store on the real disk with real background threads. Pin the process to
// one core to get figures per core. They include encoding the operations, about 30 ns each.
type benchmarkReplica struct {
	*testReplica
	builder    EntryBuilder
	encoded    []byte
	logBytes   int
	applyTimes []time.Duration
}

func disableInvariants(b *testing.B) {
	if invariants.Enabled {
		invariants.Enabled = false
		b.Cleanup(func() { invariants.Enabled = true })
	}
}

func newBenchmarkReplica(b *testing.B, group keyspace.GroupID) *benchmarkReplica {
	disableInvariants(b)
	return &benchmarkReplica{testReplica: newTestReplica(b, group, func(config *Config) {
		config.Platform = platform.New()
		config.FS = vfs.Default
		config.Directory = b.TempDir()
		config.MemoryBudget = 256 << 20 // That of a node with the default memory.
	})}
}

func setKey(operation *wire.Operation, number int) {
	operation.Key = append(operation.Key[:0], "event/0042/00000000"...)
	for index := len(operation.Key) - 1; number > 0; index, number = index-1, number/10 {
		operation.Key[index] += byte(number % 10)
	}
}

// applyOperations applies count copies of operation, with the keys that getNumber selects.
func (r *benchmarkReplica) applyOperations(operation wire.Operation, count int, getNumber func(index int) int) {
	for index := 0; index < count; {
		r.builder.Reset(r.builder.Bytes())
		r.builder.BeginBatch(r.session, max(r.sequence, 4096)-4096)
		r.encoded = r.encoded[:0]
		for end := min(index+batchSize, count); index < end; index++ {
			r.sequence++
			operation.Sequence = r.sequence
			setKey(&operation, getNumber(index))
			r.encoded = operation.Append(r.encoded)
		}
		r.builder.AppendOperations(r.encoded)
		r.applyWithBackpressure(r.newEntry(r.builder.Bytes()))
	}
}

func (r *benchmarkReplica) applyWithBackpressure(entry statemachine.Entry) {
	for r.IsOverloaded() {
		time.Sleep(time.Millisecond)
	}
	start := time.Now()
	require.NoError(r.t, r.Apply(entry))
	r.applyTimes = append(r.applyTimes, time.Since(start))
	r.log = append(r.log, statemachine.Entry{})
	r.logBytes += len(entry.Data)
	if r.logBytes >= checkpointLogBytes {
		r.logBytes = 0
		r.RequestCheckpoint()
	}
}

func (r *benchmarkReplica) waitForCheckpoint() {
	for r.DurablePosition().Index < uint64(len(r.log)) {
		r.RequestCheckpoint()
		time.Sleep(time.Millisecond)
	}
}

// load writes the keys with numbers below keyCount that are multiples of stride.
func (r *benchmarkReplica) load(keyCount, stride int) {
	r.applyOperations(wire.Operation{Opcode: wire.OpPut, Value: benchmarkValue}, keyCount/stride,
		func(index int) int { return index * stride })
	r.waitForCheckpoint()
}

func (r *benchmarkReplica) measureWrites(b *testing.B, operation wire.Operation, getNumber func(int) int) {
	r.applyTimes = r.applyTimes[:0]
	b.ReportAllocs()
	b.ResetTimer()
	r.applyOperations(operation, b.N, getNumber)
	b.StopTimer()
	slices.Sort(r.applyTimes)
	b.ReportMetric(float64(r.applyTimes[len(r.applyTimes)*999/1000].Microseconds()), "p999-µs/entry")
	b.ReportMetric(float64(r.GetStats().CheckpointCount), "checkpoints")
}

func selectUniformly(keyCount int) func(int) int { return func(int) int { return rand.IntN(keyCount) } }

func BenchmarkHotPut(b *testing.B) {
	newBenchmarkReplica(b, 1).measureWrites(b, wire.Operation{Opcode: wire.OpPut, Value: benchmarkValue},
		selectUniformly(hotKeyCount))
}

func BenchmarkIncrementOneKey(b *testing.B) {
	increment := wire.Operation{
		Opcode: wire.OpIncrement, Options: wire.Options{Delta: 1, HasUpperBound: true, UpperBound: 1 << 40},
	}
	newBenchmarkReplica(b, 1).measureWrites(b, increment, func(int) int { return 0 })
}

// Run with -benchtime 20000000x, so that compaction reaches its steady state.
func BenchmarkColdPut(b *testing.B) {
	r := newBenchmarkReplica(b, 1)
	r.load(min(coldKeyCount, b.N), 1)
	before := r.GetStats()
	r.measureWrites(b, wire.Operation{Opcode: wire.OpPut, Value: benchmarkValue}, selectUniformly(coldKeyCount))
	after := r.GetStats()
	b.ReportMetric(float64(after.CompactedBytes-before.CompactedBytes)/float64(b.N), "compacted-bytes/op")
	b.ReportMetric(float64(r.GetStats().Level0Sublevels), "level0-sublevels")
}

func BenchmarkColdPutIfAbsent(b *testing.B) {
	r := newBenchmarkReplica(b, 1)
	r.load(min(coldKeyCount, b.N)*10, 10)
	put := wire.Operation{
		Opcode: wire.OpPut, Value: benchmarkValue, Options: wire.Options{Condition: wire.ConditionAbsent},
	}
	r.measureWrites(b, put, func(int) int { return 2*rand.IntN(min(coldKeyCount, b.N)*5) + 1 })
}

func (r *benchmarkReplica) measureReads(b *testing.B, operation wire.Operation, keyCount int) {
	batches := make([][]byte, 4096)
	for index := range batchSize * len(batches) {
		setKey(&operation, rand.IntN(keyCount))
		batches[index/batchSize] = operation.Append(batches[index/batchSize])
	}
	var nextBatch atomic.Int64
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		var outcome Outcome
		for count := 1; iterations.Next(); count++ {
			if count%batchSize != 0 {
				continue
			}
			var err error
			for remaining := batches[int(nextBatch.Add(1))%len(batches)]; len(remaining) > 0 && err == nil; {
				remaining, err = r.Read(remaining, 0, &outcome)
			}
			if err != nil || len(outcome.Results) == 0 {
				b.Error(errors.Join(errors.New("read returned no results"), err))
			}
		}
	})
}

func BenchmarkHotGet(b *testing.B) {
	r := newBenchmarkReplica(b, 1)
	r.load(hotKeyCount, 1)
	r.measureReads(b, wire.Operation{Opcode: wire.OpGet}, hotKeyCount)
}

func BenchmarkColdGet(b *testing.B) {
	r := newBenchmarkReplica(b, 1)
	keyCount := min(coldKeyCount, 10*b.N)
	r.load(keyCount, 1)
	r.measureReads(b, wire.Operation{Opcode: wire.OpGet}, keyCount)
}

// newHotReplica has its keys on the disk and, in random order, in the dirty cache.
func newHotReplica(b *testing.B) *benchmarkReplica {
	r := newBenchmarkReplica(b, 1)
	r.load(hotKeyCount, 1)
	r.applyOperations(wire.Operation{Opcode: wire.OpPut, Value: benchmarkValue}, 3*hotKeyCount,
		selectUniformly(hotKeyCount))
	return r
}

func BenchmarkHotScan(b *testing.B) {
	for _, limit := range []uint32{10, 1000} {
		b.Run(fmt.Sprintf("limit=%d", limit), func(b *testing.B) {
			newHotReplica(b).measureReads(b, wire.Operation{Opcode: wire.OpScan, Options: wire.Options{Limit: limit}},
				hotKeyCount)
		})
	}
}

// BenchmarkHandoff moves 30 MB of hot records in chunks of 64 KiB.
func BenchmarkHandoff(b *testing.B) {
	var firstExport, exportTime, importTime, deleteTime time.Duration
	for range b.N {
		handoff := prepareHandoff(newHotReplica(b).testReplica, newBenchmarkReplica(b, 2).testReplica, keyspace.Span{}, 2)
		handoff.transferOwnership()
		for span, isDone := handoff.route.Span, false; !isDone; {
			start := time.Now()
			chunk, err := handoff.source.Export(2, span, nil, 64<<10)
			exported := time.Now()
			require.NoError(b, errors.Join(err, handoff.importChunk(span.Start, chunk)))
			exportTime += exported.Sub(start)
			importTime += time.Since(exported)
			if len(span.Start) == 0 {
				firstExport += exported.Sub(start)
			}
			span.Start = chunk.Covered.End
			isDone = len(chunk.Covered.End) == 0
		}
		start := time.Now()
		handoff.finish()
		deleteTime += time.Since(start)
	}
	for unit, total := range map[string]time.Duration{
		"first-export-ms": firstExport, "export-ms": exportTime, "import-ms": importTime, "delete-ms": deleteTime,
	} {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), unit)
	}
}

// BenchmarkRemoveExpired reports the processor time per key. Run with -benchtime 1000000x.
func BenchmarkRemoveExpired(b *testing.B) {
	r := newBenchmarkReplica(b, 1)
	order := rand.Perm(b.N)
	hold := wire.Operation{Opcode: wire.OpPut, Value: benchmarkValue, Options: wire.Options{Expiry: 60_000}}
	r.applyOperations(hold, b.N, func(index int) int { return order[index] })
	r.waitForCheckpoint()
	r.advanceTime(2 * time.Minute)
	start := r.config.Platform.CPUTime()
	r.waitForCheckpoint()
	const manifestBytes = 8 << 20
	for r.GetStats().DiskBytes > uint64(b.N)+manifestBytes {
		time.Sleep(50 * time.Millisecond)
	}
	b.ReportMetric(float64(r.config.Platform.CPUTime()-start)/float64(b.N), "ns/op")
}

// BenchmarkSnapshot reads, stages and installs b.N records.
func BenchmarkSnapshot(b *testing.B) {
	source := newBenchmarkReplica(b, 1)
	target := newBenchmarkReplica(b, 1)
	source.load(b.N, 1)
	b.SetBytes(150)
	b.ResetTimer()
	snapshot, err := source.OpenSnapshot()
	require.NoError(b, err)
	writer, err := target.BeginRestore(snapshot.Position())
	require.NoError(b, err)
	_, err = io.CopyBuffer(writer, snapshot, make([]byte, 256<<10))
	require.NoError(b, errors.Join(err, snapshot.Close(), writer.Finish(), writer.Install()))
}

// measureAtRate applies b.N operations as fast as the store admits them, and advances log time as if they
// came at operationsPerSecond. It reports the CPU time of the whole process.
func (r *benchmarkReplica) measureAtRate(b *testing.B, operationsPerSecond int, setOperation func(*wire.Operation)) {
	var operation wire.Operation
	var maxDiskBytes, maxIndexBytes uint64
	b.ResetTimer()
	startTime := r.now
	startCPUTime := r.config.Platform.CPUTime()
	for count := 0; count < b.N; count += batchSize {
		if elapsed := int64(count / operationsPerSecond); r.now < startTime+1000*elapsed {
			r.advanceTime(time.Second)
			stats := r.GetStats()
			maxDiskBytes = max(maxDiskBytes, stats.DiskBytes)
			maxIndexBytes = max(maxIndexBytes, uint64(stats.Tables.MemoryBytes))
		}
		r.applyBatch(batchSize, &operation, setOperation)
	}
	b.ReportMetric(float64(r.config.Platform.CPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
	total := r.GetStats()
	b.ReportMetric(float64(total.IngestedBytes)/float64(b.N), "ingested-bytes/op")
	b.ReportMetric(float64(total.CompactedBytes)/float64(b.N), "compacted-bytes/op")
	lookupCount, _ := r.CountWork()
	b.ReportMetric(float64(lookupCount)/float64(b.N), "block-reads/op")
	b.ReportMetric(float64(maxDiskBytes>>20), "max-disk-MiB")
	b.ReportMetric(float64(maxIndexBytes>>20), "max-index-MiB")
}

// applyBatch applies count operations, each after setOperation has changed it.
func (r *benchmarkReplica) applyBatch(count int, operation *wire.Operation, setOperation func(*wire.Operation)) {
	r.builder.Reset(r.builder.Bytes())
	r.builder.BeginBatch(r.session, r.sequence)
	r.encoded = r.encoded[:0]
	for range count {
		r.sequence++
		setOperation(operation)
		operation.Sequence = r.sequence
		r.encoded = operation.Append(r.encoded)
	}
	r.builder.AppendOperations(r.encoded)
	r.applyWithBackpressure(r.newEntry(r.builder.Bytes()))
}

// appendRandomID appends 36 characters, as many as a UUID has.
func appendRandomID(buffer []byte) []byte {
	var random [24]byte
	for offset := 0; offset < len(random); offset += 8 {
		binary.LittleEndian.PutUint64(random[offset:], rand.Uint64())
	}
	return hex.AppendEncode(buffer, random[:18])
}

// BenchmarkHoldsOfNewKeys holds random new keys. Five minutes are -benchtime 52500000x.
func BenchmarkHoldsOfNewKeys(b *testing.B) {
	for _, lifetime := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		b.Run(fmt.Sprint("ttl=", lifetime), func(b *testing.B) {
			newBenchmarkReplica(b, 1).measureAtRate(b, 175_000, func(hold *wire.Operation) {
				hold.Opcode = wire.OpPut
				hold.Key = appendRandomID(append(hold.Key[:0], "hold/"...))
				hold.Value = benchmarkValue
				hold.Condition = wire.ConditionAbsent
				hold.Expiry = lifetime.Milliseconds()
			})
		})
	}
}

// BenchmarkIdempotentWrites gives each write a new idempotency key. Twelve minutes are -benchtime 144000000x.
func BenchmarkIdempotentWrites(b *testing.B) {
	for _, keyCount := range []int{1, hotKeyCount} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			newBenchmarkReplica(b, 1).measureAtRate(b, 200_000, func(increment *wire.Operation) {
				increment.Opcode = wire.OpIncrement
				setKey(increment, rand.IntN(keyCount))
				increment.Delta = 1
				increment.IdempotencyKey = appendRandomID(increment.IdempotencyKey[:0])
			})
		})
	}
}

// BenchmarkScanAmongHolds scans 60 of 50,000 seats, at 60,000 scans/s of log time. For every second scan, a
// hold with a new key is written between the seats. Half of the holds are deleted, and half expire after 5 s.
func BenchmarkScanAmongHolds(b *testing.B) {
	const seatCount, scansPerSecond, scansPerRound = 50_000, 60_000, 120
	r := newBenchmarkReplica(b, 1)
	r.load(seatCount, 1)
	var write wire.Operation
	var recentKeys [1000][]byte
	holdCount := 0
	setWrite := func(write *wire.Operation) {
		key := &recentKeys[holdCount%len(recentKeys)]
		if len(*key) > 0 && holdCount%2 == 0 {
			*write = wire.Operation{Opcode: wire.OpDelete, Key: *key}
			*key = nil
			return
		}
		*write = wire.Operation{Opcode: wire.OpPut, Value: benchmarkValue[:32]}
		setKey(write, rand.IntN(seatCount))
		write.Key = fmt.Appendf(write.Key, "/hold/%d", holdCount)
		write.Condition = wire.ConditionAbsent
		write.Expiry = 5000
		*key = write.Key
		holdCount++
	}
	scan := wire.Operation{Opcode: wire.OpScan, Options: wire.Options{Limit: 60}}
	var outcome Outcome
	var scans []byte
	visitedCount := 0
	b.ResetTimer()
	startCPUTime := r.config.Platform.CPUTime()
	for count := 0; count < b.N; count += scansPerRound {
		r.now += 1000 * scansPerRound / scansPerSecond
		r.session.StartTime = r.now / 60_000 * 60_000
		r.applyBatch(scansPerRound*3/4, &write, setWrite)
		if count%(scansPerSecond*int(engine.CheckpointInterval/time.Second)) == 0 {
			r.RequestCheckpoint()
		}
		for range scansPerRound {
			setKey(&scan, rand.IntN(seatCount))
			scans = scan.Append(scans[:0])
			_, err := r.Read(scans, 0, &outcome)
			require.NoError(b, err)
			visitedCount += outcome.Scans[0].VisitedCount
		}
	}
	b.ReportMetric(float64(r.config.Platform.CPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(visitedCount)/float64(b.N), "visited/op")
}

func BenchmarkHotPutWithAFeed(b *testing.B) {
	for name, defined := range map[string]feed.Definitions{
		"none":    nil,
		"outside": {{ID: testFeedID, Prefix: []byte("k~")}},
		"memory":  {{ID: testFeedID}},
		"durable": {{ID: testFeedID, Retention: time.Minute}},
	} {
		b.Run(name, func(b *testing.B) {
			r := newBenchmarkReplica(b, 1)
			r.commit(EncodeSettings(Settings{Revision: testFeedID, ClusterVersion: version.MaxCluster, Feeds: defined}))
			r.measureWrites(b, wire.Operation{Opcode: wire.OpPut, Value: benchmarkValue}, selectUniformly(hotKeyCount))
		})
	}
}

//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const (
	batchSize = 256
	// scanLength is the records of a scan. The figures of scans are for each record.
	scanLength    = 64
	holdTTL       = 30 * time.Second
	retryInterval = time.Millisecond
	// overloadTimeout is the wait for admission after which a phase fails.
	overloadTimeout = time.Minute
)

// replica applies entries to a store, and knows the value that each record must have.
type replica struct {
	config store.Config
	store  *store.Store
	random *rand.Rand
	// versions has the number of writes of each record, modulo 256. It is outside the heap, so it does not affect the
	// garbage collector.
	versions []uint8
	// log has the entries after the last checkpoint, while keepsLog is set.
	log      []statemachine.Entry
	keepsLog bool

	session         wire.SessionID
	index, sequence uint64
	// acknowledgedCount is the successful results of the current entry, and lastValue the value of the last.
	acknowledgedCount int
	lastValue         []byte
	// incrementCount is the value of the counter.
	incrementCount int

	builder   store.EntryBuilder
	operation wire.Operation
	outcome   store.Outcome
	encoded   []byte
}

func newReplica(s settings, directory string) (_ *replica, err error) {
	r := &replica{
		config: store.Config{
			Platform:     platform.New(),
			FS:           vfs.Default,
			Directory:    directory,
			Group:        1,
			MemoryBudget: s.memoryMiB << 20,
			Logger:       slog.Default(),
		},
		random: rand.New(rand.NewPCG(s.seed, 0)),
	}
	recordCount := int(s.dataMiB<<20) / recordSize
	r.versions, err = syscall.Mmap(-1, 0, recordCount, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate the versions of %d records: %w", recordCount, err)
	}
	r.store, err = store.Open(r.config)
	return r, err
}

// applyEntry applies the next entry, as soon as the store accepts it.
func (r *replica) applyEntry(data []byte) error {
	r.index++
	for startTime := time.Now(); r.store.IsOverloaded(); time.Sleep(retryInterval) {
		if time.Since(startTime) > overloadTimeout {
			return fmt.Errorf("entry %d: the store is overloaded for %s, with %d MiB of writable disk space",
				r.index, overloadTimeout, r.store.GetWritableBytes()>>20)
		}
	}
	entry := statemachine.Entry{Position: statemachine.Position{Index: r.index, Term: 1}, Time: time.Now().UnixMilli()}
	if r.keepsLog {
		entry.Data = bytes.Clone(data)
		r.log = append(r.log, entry)
		r.truncateLog()
	}
	entry.Data = data
	entry.Tag = r
	return r.applyCommitted(entry)
}

// applyCommitted applies entry without admission, as a follower and a replay do.
func (r *replica) applyCommitted(entry statemachine.Entry) error {
	for {
		if err := r.store.Apply(entry); !errors.Is(err, statemachine.ErrBusy) {
			return err
		}
		time.Sleep(retryInterval)
	}
}

func (r *replica) truncateLog() {
	durableIndex := r.store.DurablePosition().Index
	r.log = slices.DeleteFunc(r.log, func(entry statemachine.Entry) bool { return entry.Index <= durableIndex })
}

// Respond implements [store.Responder].
func (r *replica) Respond(_ int, outcome *store.Outcome) {
	var result wire.Result
	for rest := outcome.Results; len(rest) > 0; r.acknowledgedCount++ {
		size, err := result.Decode(rest)
		if err != nil || result.Status != wire.StatusOK {
			return
		}
		rest = rest[size:]
		r.lastValue = result.Value
	}
}

// Fail implements [statemachine.Tag]. Only a log calls it.
func (*replica) Fail(error) {}

// assignKeys gives all keys to the store's group.
func (r *replica) assignKeys() error {
	update := &pb.RouteUpdate{Version: 1, Routes: []*pb.Route{pb.NewRoute(keyspace.Route{Generation: 1, Group: 1})}}
	data, err := store.EncodeOwnershipCommand(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
	if err == nil {
		err = r.applyEntry(data)
	}
	if err != nil {
		return err
	}
	return r.applyEntry(store.EncodeSettings(store.Settings{
		Revision: 1, ClusterVersion: version.MaxCluster, IdempotencyRetention: wire.DefaultIdempotencyRetention,
	}))
}

// loadBatch writes up to batchSize consecutive records from first on.
func (r *replica) loadBatch(first int) error {
	return r.writeBatch(min(batchSize, len(r.versions)-first), func(index int, put *wire.Operation) {
		r.setPut(put, first+index)
	})
}

func (r *replica) waitForCheckpoint() {
	for r.store.DurablePosition().Index < r.index {
		r.store.RequestCheckpoint()
		time.Sleep(retryInterval)
	}
}

// setPut makes put write the next version of record number.
func (r *replica) setPut(put *wire.Operation, number int) {
	r.versions[number]++
	put.Opcode = wire.OpPut
	put.Key = appendKey(put.Key, number, len(r.versions))
	put.Value = appendValue(put.Value, number, r.versions[number])
}

func (r *replica) putRandomBatch() error {
	return r.writeBatch(batchSize, func(_ int, put *wire.Operation) { r.setPut(put, r.random.IntN(len(r.versions))) })
}

func (r *replica) putConditionalBatch() error {
	return r.writeBatch(batchSize, func(_ int, put *wire.Operation) {
		number := r.random.IntN(len(r.versions))
		put.Condition = wire.ConditionValue
		put.ExpectedValue = appendValue(put.ExpectedValue, number, r.versions[number])
		r.setPut(put, number)
	})
}

// holdBatch puts new keys with a TTL, which must be absent.
func (r *replica) holdBatch() error {
	return r.writeBatch(batchSize, func(_ int, put *wire.Operation) {
		number := r.random.Int()
		put.Opcode = wire.OpPut
		put.Key = appendKey(put.Key, number, math.MaxInt)
		copy(put.Key, "hold/")
		put.Value = appendValue(put.Value, number, 0)
		put.Condition = wire.ConditionAbsent
		put.Expiry = holdTTL.Milliseconds()
	})
}

// incrementBatch increments one key, with a new idempotency key each time.
func (r *replica) incrementBatch() error {
	err := r.writeBatch(batchSize, func(_ int, increment *wire.Operation) {
		r.incrementCount++
		increment.Opcode = wire.OpIncrement
		increment.Key = append(increment.Key, "counter"...)
		increment.Delta = 1
		increment.IdempotencyKey = strconv.AppendInt(increment.IdempotencyKey, int64(r.incrementCount), 10)
	})
	if err == nil && string(r.lastValue) != strconv.Itoa(r.incrementCount) {
		return fmt.Errorf("the counter is %q after %d increments", r.lastValue, r.incrementCount)
	}
	return err
}

// writeBatch applies count writes in one entry, which must all succeed. setWrite gets an empty one with buffers.
func (r *replica) writeBatch(count int, setWrite func(index int, write *wire.Operation)) error {
	if now := time.Now().UnixMilli(); now-r.session.StartTime > timing.SessionRetention.Milliseconds()/2 {
		r.session = wire.SessionID{StartTime: now, Random: 1}
		r.sequence = 0
	}
	r.builder.Reset(r.builder.Bytes())
	r.builder.BeginBatch(r.session, r.sequence+1)
	r.encoded = r.encoded[:0]
	write := &r.operation
	for index := range count {
		r.sequence++
		buffers := wire.Options{ExpectedValue: write.ExpectedValue[:0], IdempotencyKey: write.IdempotencyKey[:0]}
		*write = wire.Operation{Sequence: r.sequence, Key: write.Key[:0], Value: write.Value[:0], Options: buffers}
		setWrite(index, write)
		r.encoded = write.Append(r.encoded)
	}
	r.builder.AppendOperations(r.encoded)
	r.acknowledgedCount = 0
	if err := r.applyEntry(r.builder.Bytes()); err != nil {
		return err
	}
	if r.acknowledgedCount != count {
		return fmt.Errorf("entry %d: %d of %d writes succeeded", r.index, r.acknowledgedCount, count)
	}
	return nil
}

// getBatch reads and checks batchSize random records among the count records from first on.
func (r *replica) getBatch(first, count int) (err error) {
	var numbers [batchSize]int
	get := wire.Operation{Opcode: wire.OpGet}
	r.encoded = r.encoded[:0]
	for index := range numbers {
		numbers[index] = first + r.random.IntN(count)
		get.Sequence = uint64(index + 1)
		get.Key = appendKey(get.Key[:0], numbers[index], len(r.versions))
		r.encoded = get.Append(r.encoded)
	}
	var result wire.Result
	var expected []byte
	resultCount := 0
	for remaining := r.encoded; len(remaining) > 0; {
		remaining, err = r.store.Read(remaining, time.Now().UnixMilli(), &r.outcome)
		if err != nil {
			return err
		}
		for rest := r.outcome.Results; len(rest) > 0; resultCount++ {
			size, err := result.Decode(rest)
			if err != nil {
				return err
			}
			rest = rest[size:]
			number := numbers[result.Sequence-1]
			expected = appendValue(expected[:0], number, r.versions[number])
			if !bytes.Equal(result.Value, expected) {
				return fmt.Errorf("record %d has the value %x, expected %x", number, result.Value, expected)
			}
		}
	}
	if resultCount != batchSize {
		return fmt.Errorf("%d of %d gets were answered", resultCount, batchSize)
	}
	return nil
}

// scanBatch reads and checks batchSize records, in scans from random keys.
func (r *replica) scanBatch() error {
	var expected []byte
	for range batchSize / scanLength {
		number := r.random.IntN(len(r.versions) - scanLength)
		scan := wire.Operation{Opcode: wire.OpScan, Key: appendKey(nil, number, len(r.versions))}
		scan.Limit = scanLength
		if _, err := r.store.Read(scan.Append(nil), time.Now().UnixMilli(), &r.outcome); err != nil {
			return err
		}
		var result wire.Result
		if _, err := result.Decode(r.outcome.Results); err != nil {
			return err
		}
		matchCount := 0
		_, err := dispatch.VisitScanPage(result.Value, func(record *wire.Record) {
			expected = appendValue(expected[:0], number+matchCount, r.versions[number+matchCount])
			if bytes.Equal(record.Value, expected) {
				matchCount++
			}
		})
		if err != nil || matchCount != scanLength {
			return errors.Join(err, fmt.Errorf("a scan from record %d has only %d right values", number, matchCount))
		}
	}
	return nil
}

// reopenStore closes the store, which writes no checkpoint, and opens it with none of its files in the page cache.
func (r *replica) reopenStore() (used usage, err error) {
	if err := r.store.Close(); err != nil {
		return used, err
	}
	evictFiles(r.config.Directory)
	debug.FreeOSMemory()
	start := getUsage()
	opened, err := store.Open(r.config)
	if err == nil {
		r.store = opened
	}
	return getUsage().subtract(start), err
}

// replayLog applies the entries that the checkpoint of a reopened store lacks.
func (r *replica) replayLog() (used usage, err error) {
	start := getUsage()
	r.truncateLog()
	for _, entry := range r.log {
		if err := r.applyCommitted(entry); err != nil {
			return used, err
		}
	}
	used = getUsage().subtract(start)
	used.operationCount = int64(batchSize * len(r.log))
	return used, nil
}

//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const (
	batchSize = 256
	// saleDivisor is the inverse of the part of the records that the gets of a cold span read.
	saleDivisor   = 64
	retryInterval = time.Millisecond
)

// replica applies entries to a store, and knows the value that each record must have.
type replica struct {
	config store.Config
	store  *store.Store
	random *rand.Rand
	// versions has the number of writes of each record.
	versions []uint16

	session         wire.SessionID
	index, sequence uint64
	// acknowledgedCount is the successful results of the current entry.
	acknowledgedCount int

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
		random:   rand.New(rand.NewPCG(s.seed, 0)),
		versions: make([]uint16, int(s.dataMiB<<20)/recordSize),
	}
	r.store, err = store.Open(r.config)
	return r, err
}

// applyEntry applies the next entry, as soon as the store accepts it.
func (r *replica) applyEntry(data []byte) error {
	r.index++
	position := statemachine.Position{Index: r.index, Term: 1}
	for {
		if !r.store.IsOverloaded() {
			err := r.store.Apply(statemachine.Entry{Position: position, Time: time.Now().UnixMilli(), Data: data, Tag: r})
			if !errors.Is(err, statemachine.ErrBusy) {
				return err
			}
		}
		time.Sleep(retryInterval)
	}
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
	}
}

// Fail implements [statemachine.Tag]. Only a log calls it.
func (*replica) Fail(error) {}

// loadRecords gives all keys to the store's group, and writes each record once.
func (r *replica) loadRecords() error {
	update := &pb.RouteUpdate{Version: 1, Routes: []*pb.Route{pb.NewRoute(keyspace.Route{Generation: 1, Group: 1})}}
	data, err := store.EncodeOwnershipCommand(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
	if err == nil {
		err = r.applyEntry(data)
	}
	for first := 0; first < len(r.versions) && err == nil; first += batchSize {
		err = r.putBatch(func(index int) int { return first + index }, min(batchSize, len(r.versions)-first))
	}
	if err == nil {
		r.waitForCheckpoint()
	}
	return err
}

func (r *replica) waitForCheckpoint() {
	for r.store.DurablePosition().Index < r.index {
		r.store.RequestCheckpoint()
		time.Sleep(retryInterval)
	}
}

// putBatch writes the next version of count records in one entry.
func (r *replica) putBatch(getNumber func(index int) int, count int) error {
	if now := time.Now().UnixMilli(); now-r.session.StartTime > timing.SessionRetention.Milliseconds()/2 {
		r.session = wire.SessionID{StartTime: now, Random: 1}
		r.sequence = 0
	}
	r.builder.Reset(r.builder.Bytes())
	r.builder.BeginBatch(r.session, r.sequence+1)
	r.encoded = r.encoded[:0]
	put := &r.operation
	put.Opcode = wire.OpPut
	for index := range count {
		number := getNumber(index)
		r.versions[number]++
		r.sequence++
		put.Sequence = r.sequence
		put.Key = appendKey(put.Key[:0], number, len(r.versions))
		put.Value = appendValue(put.Value[:0], number, r.versions[number])
		r.encoded = put.Append(r.encoded)
	}
	r.builder.AppendOperations(r.encoded)
	r.acknowledgedCount = 0
	if err := r.applyEntry(r.builder.Bytes()); err != nil {
		return err
	}
	if r.acknowledgedCount != count {
		return fmt.Errorf("entry %d: %d of %d puts succeeded", r.index, r.acknowledgedCount, count)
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

// reopenStore restarts the store at a checkpoint of its last entry, with none of its files in the page cache.
func (r *replica) reopenStore() (openDuration time.Duration, err error) {
	r.waitForCheckpoint()
	if err := r.store.Close(); err != nil {
		return 0, err
	}
	evictFiles(r.config.Directory)
	start := time.Now()
	opened, err := store.Open(r.config)
	if err == nil {
		r.store = opened
	}
	return time.Since(start), err
}

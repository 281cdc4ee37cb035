package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	smallValueSize   = 128
	largeValueSize   = 1 << 20
	operationTimeout = 10 * time.Second
	verifiedKeyCount = 500
	// The seats of a hold are the first holdSeatCount of the holdStride keys that differ only in their last digit.
	holdSeatCount = 4
	holdStride    = 10
	// holdMultiplier is coprime to the number of blocks, so its multiples visit each once, in a scattered order.
	holdMultiplier = 61_803_403
)

type operationType int

const (
	operationPut operationType = iota
	operationGet
	// operationIncrement is a bounded increment on Hollowbrook, and a plain put on etcd.
	operationIncrement
	// operationHold is one transaction that puts the seats from its key on, if all are absent.
	operationHold
)

var errSeatHeld = errors.New("a seat is already held")

// formatSeatKey appends the key of a seat of the hold that begins at firstKey to buffer.
func formatSeatKey(buffer, firstKey []byte, seat int) []byte {
	return append(append(buffer, firstKey[:len(firstKey)-1]...), byte('0'+seat))
}

type workload struct {
	name                string
	operation           operationType
	keyCount, valueSize int
	clientCount         int // 0 is the system's best number of shared clients.
	inFlightLevels      []int
}

var searchLevels, largeLevels = []int{64, 256, 512, 1024, 4096, 16384, 32768}, []int{1, 4, 16, 64}

var workloads = []workload{
	{"put", operationPut, 200_000, smallValueSize, 0, searchLevels},
	{"cold-put", operationPut, 10_000_000, smallValueSize, 0, searchLevels},
	{"get", operationGet, 50_000, smallValueSize, 0, searchLevels},
	{"increment", operationIncrement, 1, smallValueSize, 0, searchLevels},
	{"hold", operationHold, 1_000_000_000, smallValueSize, 0, searchLevels},
	{"clients", operationPut, 200_000, smallValueSize, 2000, []int{2000}},
	{"latency", operationPut, 200_000, smallValueSize, 1, []int{1}},
	{"large-put", operationPut, 1000, largeValueSize, 1, largeLevels},
	{"large-get", operationGet, 64, largeValueSize, 1, largeLevels},
}

// system is a running cluster.
type system interface {
	// connect returns count independent clients, or the best number of them for 0.
	connect(count int) ([]connection, error)
	stop() error
}

// connection starts an operation and calls done with the value read, or the new counter.
type connection func(operation operationType, key, value []byte, done func(value []byte, err error))

type measurement struct {
	inFlight int
	rate     float64
	p50, p99 time.Duration
	usage    usage
}

func (m measurement) String() string {
	return fmt.Sprintf("%9d %12.0f %8.2f %8.2f %s", m.inFlight, m.rate, m.p50.Seconds()*1000, m.p99.Seconds()*1000,
		m.usage)
}

type run struct {
	workload
	connections    []connection
	incrementCount atomic.Int64
	maxCounter     atomic.Int64
	holdCount      atomic.Int64
	writtenKeys    chan int // The first acknowledged puts or holds.
}

func prepareRun(ctx context.Context, running system, load workload) (*run, error) {
	connections, err := running.connect(load.clientCount)
	if err != nil {
		return nil, err
	}
	prepared := &run{workload: load, connections: connections, writtenKeys: make(chan int, verifiedKeyCount)}
	if load.operation == operationGet {
		var next atomic.Int64
		_, err = prepared.drive(ctx, operationPut, min(512, load.keyCount), func(*slot) (int, bool) {
			index := int(next.Add(1)) - 1
			return index, index < load.keyCount
		})
	} else {
		_, err = prepared.measure(ctx, max(len(connections), load.inFlightLevels[0]), time.Second)
	}
	return prepared, err
}

func (r *run) measure(ctx context.Context, inFlight int, duration time.Duration) (measurement, error) {
	start := time.Now()
	latencies, err := r.drive(ctx, r.operation, inFlight, func(current *slot) (int, bool) {
		return r.drawKeyIndex(), current.startedAt.Sub(start) < duration
	})
	return measurement{
		inFlight: inFlight, rate: float64(latencies.TotalCount()) / time.Since(start).Seconds(),
		p50: time.Duration(latencies.ValueAtQuantile(50)), p99: time.Duration(latencies.ValueAtQuantile(99)),
	}, err
}

// drawKeyIndex never repeats the seats of a hold, so every hold writes.
func (r *run) drawKeyIndex() int {
	if r.operation == operationHold {
		return int(r.holdCount.Add(1)) * holdMultiplier % (r.keyCount / holdStride) * holdStride
	}
	return rand.IntN(r.keyCount)
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1000, int64(time.Minute), 2) }

// slot is one operation in flight. Its value is determined by its key, so every read is checkable.
type slot struct {
	keyIndex  int
	key       []byte
	value     []byte
	startedAt time.Time
}

func (s *slot) selectKey(index int, isSeat bool) {
	s.keyIndex = index
	s.key = strconv.AppendInt(append(s.key[:0], "benchmark/"...), int64(1e9+index), 10)
	if isSeat { // The seats of a hold have one value.
		index /= holdStride
	}
	random := rand.NewPCG(uint64(index), 0)
	for offset := 0; offset < len(s.value); offset += 8 {
		binary.LittleEndian.PutUint64(s.value[offset:], random.Uint64())
	}
}

// recorder holds the latencies of one connection.
type recorder struct {
	mutex     sync.Mutex
	latencies *hdrhistogram.Histogram
	_         [112]byte // Padding to cache lines of its own.
}

// drive keeps inFlight operations running until selectNext returns false or one fails.
func (r *run) drive(
	ctx context.Context, operation operationType, inFlight int, selectNext func(*slot) (int, bool),
) (*hdrhistogram.Histogram, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	recorders := make([]recorder, min(len(r.connections), inFlight))
	var slots sync.WaitGroup
	slots.Add(inFlight)
	for index := range inFlight {
		// A connection gets consecutive slots, so that different threads do not write to one cache line.
		owner := index * len(recorders) / inFlight
		current := &slot{value: make([]byte, r.valueSize), startedAt: time.Now()}
		send := r.connections[owner]
		record := &recorders[owner]
		if record.latencies == nil {
			record.latencies = newHistogram()
		}
		var finish func([]byte, error)
		start := func() {
			if keyIndex, more := selectNext(current); more && ctx.Err() == nil {
				current.selectKey(keyIndex, r.operation == operationHold)
				send(operation, current.key, current.value, finish)
			} else {
				slots.Done()
			}
		}
		finish = func(value []byte, err error) {
			if err == nil {
				err = r.checkAnswer(operation, current, value)
			}
			if err != nil {
				fail(err)
			}
			latency := time.Since(current.startedAt)
			current.startedAt = current.startedAt.Add(latency)
			record.mutex.Lock()
			_ = record.latencies.RecordValue(int64(latency)) // operationTimeout is within its range.
			record.mutex.Unlock()
			start()
		}
		start()
	}
	slots.Wait()
	total := newHistogram()
	for index := range recorders {
		total.Merge(recorders[index].latencies)
	}
	return total, context.Cause(ctx)
}

func (r *run) checkAnswer(operation operationType, current *slot, value []byte) error {
	switch {
	case operation == operationGet && !bytes.Equal(value, current.value):
		return fmt.Errorf("key %s has the wrong value %.128x", current.key, value)
	case (operation == operationPut || operation == operationHold) && len(r.writtenKeys) < verifiedKeyCount:
		select {
		case r.writtenKeys <- current.keyIndex:
		default:
		}
	case operation == operationIncrement && value != nil:
		r.incrementCount.Add(1)
		counter, err := strconv.ParseInt(string(value), 10, 64)
		for highest := r.maxCounter.Load(); counter > highest && !r.maxCounter.CompareAndSwap(highest, counter); {
			highest = r.maxCounter.Load()
		}
		return err
	}
	return nil
}

// verifyData reads a sample of the written keys back, and requires an exact counter and the refusal of a second hold.
func (r *run) verifyData(ctx context.Context) error {
	var indexes []int
	for range len(r.writtenKeys) {
		index := <-r.writtenKeys
		indexes = append(indexes, index)
		for seat := 1; seat < holdSeatCount && r.operation == operationHold; seat++ {
			indexes = append(indexes, index+seat)
		}
	}
	visitKeys := func(operation operationType) error {
		next := -1
		_, err := r.drive(ctx, operation, 1, func(*slot) (int, bool) {
			next++
			if next == len(indexes) {
				return 0, false
			}
			return indexes[next], true
		})
		return err
	}
	err := visitKeys(operationGet)
	if err == nil && r.operation == operationHold && !errors.Is(visitKeys(operationHold), errSeatHeld) {
		err = errors.New("a second hold of the same seats was not refused")
	}
	if r.maxCounter.Load() != r.incrementCount.Load() {
		err = errors.Join(err,
			fmt.Errorf("the counter is %d after %d increments", r.maxCounter.Load(), r.incrementCount.Load()))
	}
	return err
}

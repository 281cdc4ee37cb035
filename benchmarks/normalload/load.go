package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	keyCount     = 200_000
	valueSize    = 128
	preloadBatch = 1000
	// keyStride has no common divisor with keyCount. Consecutive puts take keys that far apart, so a key has at most one
	// put in flight.
	keyStride = 77_773
)

// load is the clients, and what they have written.
type load struct {
	clients  []*client.Client
	putCount atomic.Int64
	// Each key has the numbers of its last put that was sent, and of its last that was acknowledged.
	sentPuts, acknowledgedPuts [keyCount]atomic.Int64

	mutex      sync.Mutex
	latencies  []time.Duration
	firstError error
}

func formatKey(index int64) string { return fmt.Sprintf("user/%09d", index) }

func encodeValue(keyIndex, putNumber int64) []byte {
	pair := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(putNumber)), uint64(keyIndex))
	return bytes.Repeat(pair, valueSize/len(pair))
}

// newLoad connects a client to each gateway, and writes all keys.
func newLoad(ctx context.Context, cluster *localcluster.Cluster) (*load, error) {
	l := &load{}
	for _, gateway := range cluster.ListGateways() {
		connected, err := client.New(client.Config{
			Gateway: gateway.RelayAddress, CredentialsFile: cluster.CredentialsFile, Timeout: 5 * time.Second,
		})
		if err != nil {
			return nil, err
		}
		l.clients = append(l.clients, connected)
	}
	var futures [preloadBatch]*client.Future
	for start := int64(0); start < keyCount; start += preloadBatch {
		for offset := range int64(preloadBatch) {
			futures[offset] = l.clients[0].PutAsync(ctx, formatKey(start+offset), encodeValue(start+offset, 0))
		}
		for _, future := range futures {
			if _, err := future.Wait(); err != nil {
				return nil, err
			}
		}
	}
	return l, nil
}

func (l *load) closeClients() {
	for _, connected := range l.clients {
		_ = connected.Close() // It always returns nil.
	}
}

// startOperation submits a get or a put, and returns the function that waits for its result and checks it.
func (l *load) startOperation(ctx context.Context, sender *client.Client) (wait func() error) {
	if rand.IntN(2) == 0 {
		putNumber := l.putCount.Add(1)
		keyIndex := putNumber * keyStride % keyCount
		l.sentPuts[keyIndex].Store(putNumber)
		future := sender.PutAsync(ctx, formatKey(keyIndex), encodeValue(keyIndex, putNumber))
		return func() error {
			_, err := future.Wait()
			l.acknowledgedPuts[keyIndex].Store(putNumber)
			return err
		}
	}
	// The age of the key's last put is exponential, so some gets follow it closely.
	age := int64(rand.ExpFloat64() * keyCount / 100)
	keyIndex := max(l.putCount.Load()-age, 0) * keyStride % keyCount
	minNumber := l.acknowledgedPuts[keyIndex].Load()
	future := sender.GetAsync(ctx, formatKey(keyIndex))
	return func() error {
		result, err := future.Wait()
		maxNumber := l.sentPuts[keyIndex].Load()
		isExpected := bytes.Equal(result.Value, encodeValue(keyIndex, minNumber)) ||
			bytes.Equal(result.Value, encodeValue(keyIndex, maxNumber))
		if err == nil && !isExpected {
			return fmt.Errorf("key %d has value %x, expected put %d or %d", keyIndex, result.Value, minNumber, maxNumber)
		}
		return err
	}
}

func (l *load) recordResult(startTime time.Time, err error) {
	latency := time.Since(startTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies = append(l.latencies, latency)
	l.firstError = cmp.Or(l.firstError, err)
}

// takeLatencies returns those since its last call, or the first failure or wrong answer.
func (l *load) takeLatencies() ([]time.Duration, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies := l.latencies
	l.latencies = nil
	return latencies, l.firstError
}

// runOpenLoop starts operations at Poisson times, each on a random client. Latencies count from those times.
func (l *load) runOpenLoop(ctx context.Context, rate int, duration time.Duration) {
	var running sync.WaitGroup
	startTime := time.Now()
	for offset := time.Duration(0); offset < duration && ctx.Err() == nil; {
		offset += time.Duration(rand.ExpFloat64() / float64(rate) * float64(time.Second))
		dueTime := startTime.Add(offset)
		sleepUntil(dueTime)
		wait := l.startOperation(ctx, l.clients[rand.IntN(len(l.clients))])
		running.Go(func() { l.recordResult(dueTime, wait()) })
	}
	running.Wait()
}

// runClosedLoop runs callers that each have one operation in flight, on the clients in turn.
func (l *load) runClosedLoop(ctx context.Context, callerCount int, duration time.Duration) {
	var running sync.WaitGroup
	endTime := time.Now().Add(duration)
	for index := range callerCount {
		running.Go(func() {
			for now := time.Now(); now.Before(endTime) && ctx.Err() == nil; now = time.Now() {
				l.recordResult(now, l.startOperation(ctx, l.clients[index%len(l.clients)])())
			}
		})
	}
	running.Wait()
}

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
)

const (
	warmUp    = 2 * time.Second
	valueSize = 128
	// Each of clientCount clients has writersPerClient loops, which each send burstLength puts and wait for them.
	clientCount      = 3
	writersPerClient = 48
	burstLength      = 64
	// lastKey ends the watch.
	lastKey = keyPrefix + "last"
)

// measurement is one run. Each put has a sequence number, at the start of its value.
type measurement struct {
	startTime                   time.Time
	nextSequence, measuredCount atomic.Int64
	// These are indexed by sequence number, and empty without a watch.
	submitTimes, acknowledgeTimes, deliveryTimes []time.Duration
	isWatchOpen                                  chan struct{}
}

func newMeasurement() *measurement {
	m := &measurement{startTime: time.Now(), isWatchOpen: make(chan struct{})}
	if *isWatching {
		count := int((warmUp+*duration).Seconds()*float64(*rate)) + burstLength
		m.submitTimes = make([]time.Duration, count)
		m.acknowledgeTimes = make([]time.Duration, count)
		m.deliveryTimes = make([]time.Duration, count)
	}
	return m
}

func (m *measurement) getTime() time.Duration { return time.Since(m.startTime) }

func (m *measurement) write(ctx context.Context, config client.Config) error {
	keys := make([]string, *keyCount)
	for index := range keys {
		keys[index] = formatKey(index)
	}
	var writers errgroup.Group
	var store *client.Client
	for range clientCount {
		opened, err := client.New(config)
		if err != nil {
			return err
		}
		defer func() { _ = opened.Close() }() // It never fails.
		store = opened
		for range writersPerClient {
			writers.Go(func() error { return m.writeBursts(ctx, opened, keys) })
		}
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	_, err := store.Put(ctx, lastKey, nil)
	return err
}

func (m *measurement) writeBursts(ctx context.Context, store *client.Client, keys []string) error {
	value := make([]byte, valueSize)
	var futures [burstLength]*client.Future
	for {
		first := int(m.nextSequence.Add(burstLength)) - burstLength
		dueTime := m.getTime()
		if *rate > 0 {
			dueTime = time.Duration(first) * time.Second / time.Duration(*rate)
		}
		if dueTime >= warmUp+*duration {
			return nil
		}
		time.Sleep(dueTime - m.getTime())
		submitTime := m.getTime()
		for index := range futures {
			binary.LittleEndian.PutUint64(value, uint64(first+index))
			futures[index] = store.PutAsync(ctx, keys[rand.IntN(len(keys))], value)
		}
		for index, future := range futures {
			if _, err := future.Wait(); err != nil {
				return err
			}
			if *isWatching {
				m.submitTimes[first+index] = submitTime
				m.acknowledgeTimes[first+index] = m.getTime()
			}
		}
		if now := m.getTime(); now >= warmUp && now < warmUp+*duration {
			m.measuredCount.Add(burstLength)
		}
	}
}

func (m *measurement) watch(ctx context.Context, config client.Config) error {
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer func() { _ = store.Close() }() // It never fails.
	isFirst := true
	// Other clients have made the earlier puts, so those may follow lastKey by the difference of the groups' stamps.
	hasLastKey := false
	deliveredCount := 0
	for batch, err := range store.Watch(ctx, client.Prefix(keyPrefix), "") {
		if err != nil {
			return err
		}
		if isFirst {
			isFirst = false
			close(m.isWatchOpen)
		}
		now := m.getTime()
		for _, event := range batch.Events {
			if event.Key == lastKey {
				hasLastKey = true
				continue
			}
			sequence := binary.LittleEndian.Uint64(event.Value)
			if m.deliveryTimes[sequence] != 0 {
				return fmt.Errorf("put %d was delivered twice", sequence)
			}
			m.deliveryTimes[sequence] = now
			deliveredCount++
		}
		if !hasLastKey {
			continue
		}
		if writtenCount := slices.Index(append(m.acknowledgeTimes, 0), 0); deliveredCount == writtenCount {
			return nil
		} else if len(batch.Events) == 0 {
			return fmt.Errorf("%d of %d puts were delivered", deliveredCount, writtenCount)
		}
	}
	return nil
}

func (m *measurement) describe() string {
	text := fmt.Sprintf("%.0f puts/s", float64(m.measuredCount.Load())/duration.Seconds())
	if *isWatching {
		text += fmt.Sprintf("; each delivered once; from acknowledgement %s; from submission %s",
			m.describeDelays(m.acknowledgeTimes), m.describeDelays(m.submitTimes))
	}
	return text
}

// describeDelays summarizes the time from startTimes to the deliveries, after the warm-up.
func (m *measurement) describeDelays(startTimes []time.Duration) string {
	var delays []time.Duration
	for sequence, startTime := range startTimes {
		if startTime >= warmUp {
			delays = append(delays, m.deliveryTimes[sequence]-startTime)
		}
	}
	slices.Sort(delays)
	getMilliseconds := func(share float64) float64 { return delays[int(share*float64(len(delays)-1))].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f p99 %.1f max %.1f ms", getMilliseconds(0.5), getMilliseconds(0.99), getMilliseconds(1))
}

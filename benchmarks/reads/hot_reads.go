package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	seatPrefix    = "event/1/seat/"
	writeInterval = 10 * time.Millisecond
	// Each reader has this many gets in flight, or one scan.
	readerBatchSize = 64
	// Each core of a gateway has this many clients, because one has a single connection.
	clientsPerCore   = 2
	leaderReadSeries = `hollowbrook_node_admitted_operations_total{class="read"}`
)

// readWorkload reads keys, the first of which has a version that rises every writeInterval.
type readWorkload struct {
	keyCount, valueSize int
	isScan              bool
	// inFlightDivisor divides the flag -in-flight.
	inFlightDivisor int
}

var readWorkloads = map[string]readWorkload{
	"get":      {keyCount: 1, valueSize: 128, inFlightDivisor: 1},
	"large":    {keyCount: 1, valueSize: 32 << 10, inFlightDivisor: 16},
	"map":      {keyCount: 1, valueSize: 4 << 10, inFlightDivisor: 16},
	"maps":     {keyCount: 16, valueSize: 4 << 10, inFlightDivisor: 16},
	"scan":     {keyCount: 60, valueSize: 16, isScan: true, inFlightDivisor: 16},
	"distinct": {keyCount: 200_000, valueSize: 128, inFlightDivisor: 1},
}

type hotReads struct {
	readWorkload
	keys []string
	// version is the last acknowledged one. readCount and latencySum cover the finished reads.
	version               atomic.Uint64
	readCount, latencySum atomic.Int64
	isStopped             atomic.Bool
}

func measureHotReads(ctx context.Context, cluster *localcluster.Cluster, name string) error {
	h := &hotReads{readWorkload: readWorkloads[name]}
	h.keys = formatKeys(seatPrefix, h.keyCount)
	clientsPerGateway := clientsPerCore * *gatewayCores
	var clients []*client.Client
	for _, gateway := range slices.Repeat(cluster.ListGateways(), clientsPerGateway) {
		c, err := newClient(cluster, gateway)
		if err != nil {
			return err
		}
		defer func() { _ = c.Close() }()
		clients = append(clients, c)
	}
	if err := putKeys(ctx, clients[0], h.keys, make([]byte, h.valueSize)); err != nil {
		return err
	}
	var load errgroup.Group
	load.Go(func() error { return h.writeVersions(ctx, clients[0]) })
	readsPerClient := max(*inFlightCount/clientsPerGateway/h.inFlightDivisor, 1)
	batchSize := min(readerBatchSize, readsPerClient)
	if h.isScan {
		batchSize = 1
	}
	for _, c := range slices.Repeat(clients, readsPerClient/batchSize) {
		load.Go(func() error { return h.runReader(ctx, c, batchSize) })
	}
	time.Sleep(warmUp)
	summary, err := h.measure(cluster, name)
	h.isStopped.Store(true)
	if err := errors.Join(err, load.Wait()); err != nil {
		return err
	}
	fmt.Println(summary)
	return nil
}

func (h *hotReads) measure(cluster *localcluster.Cluster, name string) (summary string, err error) {
	var profiles errgroup.Group
	startTimes := make([]time.Duration, len(cluster.Processes))
	for index, process := range cluster.Processes {
		startTimes[index] = process.MeasureCPUTime()
		if path := *profilePrefix + name + "-" + process.Name; *profilePrefix != "" {
			profiles.Go(func() error { return cluster.SaveProfile(process, *duration, path) })
		}
	}
	startCount, startErr := countLeaderReads(cluster)
	h.readCount.Store(0)
	h.latencySum.Store(0)
	time.Sleep(*duration)
	readCount := max(h.readCount.Load(), 1)
	latency := time.Duration(h.latencySum.Load() / readCount)
	endCount, endErr := countLeaderReads(cluster)
	var leaderTime, gatewayTime time.Duration
	for index, process := range cluster.Processes {
		switch cpuTime := process.MeasureCPUTime() - startTimes[index]; process.Role {
		case localcluster.RoleStorage:
			leaderTime = max(leaderTime, cpuTime)
		case localcluster.RoleGateway:
			gatewayTime += cpuTime
		}
	}
	summary = fmt.Sprintf(
		"%-8s %2d gateways: %8.0f reads/s, mean %5.2f ms, leader %.0f reads/s and %.2f cores, gateways %.2f us a read",
		name, *gatewayCount, float64(readCount)/duration.Seconds(), latency.Seconds()*1e3,
		(endCount-startCount)/duration.Seconds(), leaderTime.Seconds()/duration.Seconds(),
		gatewayTime.Seconds()*1e6/float64(readCount))
	return summary, errors.Join(startErr, endErr, profiles.Wait())
}

// countLeaderReads returns the reads that the storage nodes have admitted.
func countLeaderReads(cluster *localcluster.Cluster) (total float64, err error) {
	for _, process := range cluster.Processes {
		if process.Role == localcluster.RoleStorage {
			count, readErr := cluster.ReadMetric(process, leaderReadSeries)
			total += count
			err = errors.Join(err, readErr)
		}
	}
	return total, err
}

func (h *hotReads) writeVersions(ctx context.Context, c *client.Client) error {
	value := make([]byte, h.valueSize)
	for version := uint64(1); !h.isStopped.Load(); version++ {
		binary.LittleEndian.PutUint64(value, version)
		if _, err := c.Put(ctx, h.keys[0], value); err != nil {
			return err
		}
		h.version.Store(version)
		time.Sleep(writeInterval)
	}
	return nil
}

func (h *hotReads) runReader(ctx context.Context, c *client.Client, batchSize int) (err error) {
	for err == nil && !h.isStopped.Load() {
		startTime := time.Now()
		if h.isScan {
			err = h.runScan(ctx, c)
		} else {
			err = h.runGets(ctx, c, batchSize)
		}
		h.readCount.Add(int64(batchSize))
		h.latencySum.Add(int64(batchSize) * int64(time.Since(startTime)))
	}
	return err
}

func (h *hotReads) runGets(ctx context.Context, c *client.Client, count int) error {
	var futures [readerBatchSize]*client.Future
	var keyIndexes [readerBatchSize]int
	minVersion := h.version.Load()
	for index := range count {
		keyIndexes[index] = rand.IntN(h.keyCount)
		futures[index] = c.GetAsync(ctx, h.keys[keyIndexes[index]])
	}
	for index := range count {
		result, err := futures[index].Wait()
		if err := errors.Join(err, h.checkValue(keyIndexes[index], result.Value, minVersion)); err != nil {
			return err
		}
	}
	return nil
}

func (h *hotReads) runScan(ctx context.Context, c *client.Client) error {
	minVersion := h.version.Load()
	count := 0
	for entry, err := range c.ScanPrefix(ctx, seatPrefix) {
		if err := errors.Join(err, h.checkValue(count, entry.Value, minVersion)); err != nil {
			return err
		}
		count++
	}
	if count != h.keyCount {
		return fmt.Errorf("the scan has %d keys, expected %d", count, h.keyCount)
	}
	return nil
}

func (h *hotReads) checkValue(keyIndex int, value []byte, minVersion uint64) error {
	if len(value) != h.valueSize {
		return fmt.Errorf("key %d has %d bytes, expected %d", keyIndex, len(value), h.valueSize)
	}
	if version := binary.LittleEndian.Uint64(value); keyIndex == 0 && version < minVersion {
		return fmt.Errorf("a read has version %d, but %d was acknowledged before it began", version, minVersion)
	}
	return nil
}

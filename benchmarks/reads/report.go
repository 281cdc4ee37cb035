package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	reportGroupCount = 3
	seatCount        = 50_000
	seatsPerOrder    = 4
	counterKey       = "event/1/count"
	orderPrefix      = "order/"
	// seatStride is coprime with seatCount, and puts the seats of an order on two groups.
	seatStride = 12_503
)

// latencyLog is safe for concurrent use.
type latencyLog struct {
	mutex       sync.Mutex
	latencies   []time.Duration
	failedCount int
}

func (l *latencyLog) add(startTime time.Time, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies = append(l.latencies, time.Since(startTime))
	if err != nil {
		l.failedCount++
	}
}

func (l *latencyLog) String() string {
	slices.Sort(l.latencies)
	getQuantile := func(percent int) float64 { return l.latencies[(len(l.latencies)-1)*percent/100].Seconds() * 1e3 }
	return fmt.Sprintf("%d, %d failed, p50 %.1f ms, p99 %.1f ms", len(l.latencies), l.failedCount, getQuantile(50),
		getQuantile(99))
}

// measureReports runs an open loop of checkouts, first alone and then beside the reader. Each increments four of the
// seats and the counter, and writes an order. So in each MGET the seats must add up to four times the counter.
func measureReports(ctx context.Context, cluster *localcluster.Cluster) error {
	seats := formatKeys(seatPrefix, seatCount)
	operator, err := cluster.NewAdminClient()
	if err != nil {
		return err
	}
	defer operator.Close()
	cuts := []admin.Cut{{Key: []byte(seats[seatCount/2]), Group: 2}, {Key: []byte(orderPrefix), Group: 3}}
	_, splitErr := operator.Split(ctx, cuts)
	buyer, err := newClient(cluster, cluster.ListGateways()[min(*gatewayCount, 2)-1])
	if err != nil {
		return err
	}
	defer func() { _ = buyer.Close() }()
	tlsConfig, password, err := cluster.ReadPasswordAccess()
	if err := errors.Join(splitErr, err, putKeys(ctx, buyer, append(seats, counterKey), []byte("0"))); err != nil {
		return err
	}
	reader := redis.NewClient(&redis.Options{
		Addr: cluster.RedisAddress, TLSConfig: tlsConfig, Password: password, MaxRetries: -1, ReadTimeout: time.Minute,
	})
	defer func() { _ = reader.Close() }()
	time.Sleep(warmUp)
	var soldCount atomic.Int64
	fmt.Println("report   checkouts alone:", runCheckouts(ctx, buyer, seats, &soldCount))

	checkouts := make(chan *latencyLog, 1)
	go func() { checkouts <- runCheckouts(ctx, buyer, seats, &soldCount) }()
	var reports latencyLog
	for len(checkouts) == 0 {
		startTime := time.Now()
		minCount := soldCount.Load()
		values, err := reader.MGet(ctx, append(seats, counterKey)...).Result()
		reports.add(startTime, err)
		if err == nil {
			if err := checkReport(values, minCount); err != nil {
				return err
			}
		}
	}
	fmt.Printf("report   checkouts beside the reader: %s; MGETs: %s\n", <-checkouts, &reports)
	return nil
}

func runCheckouts(ctx context.Context, buyer *client.Client, seats []string, soldCount *atomic.Int64) *latencyLog {
	var log latencyLog
	var running sync.WaitGroup
	startTime := time.Now()
	for index := range int(duration.Seconds() * float64(*checkoutRate)) {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*checkoutRate))
		time.Sleep(time.Until(dueTime))
		operations := []client.Operation{client.Increment(counterKey, 1), client.Put(orderPrefix+strconv.Itoa(index), nil)}
		for offset := range seatsPerOrder {
			operations = append(operations, client.Increment(seats[(index*seatsPerOrder+offset)*seatStride%seatCount], 1))
		}
		running.Go(func() {
			_, err := buyer.Transact(ctx, operations)
			log.add(dueTime, err)
			if err == nil {
				soldCount.Add(1)
			}
		})
	}
	running.Wait()
	return &log
}

func checkReport(values []any, minCount int64) error {
	var sum, count int64
	for _, value := range values {
		sum += count
		text, _ := value.(string)
		count, _ = strconv.ParseInt(text, 10, 64)
	}
	if sum != seatsPerOrder*count || count < minCount {
		return fmt.Errorf("an MGET has %d seats and %d orders, after %d were acknowledged", sum, count, minCount)
	}
	return nil
}

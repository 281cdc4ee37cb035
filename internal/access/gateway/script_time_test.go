package gateway

import (
	"errors"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Each script returns the counter and its time. The reader is a plain GET between two scripts without keys, so it does
// not share the writers' queue.
func TestScriptTakesEffectAtItsTime(t *testing.T) {
	suite.RequireFull(t)
	const (
		writeCount = 200
		getTime    = `local now = redis.call('TIME') now = now[1] * 1000 + math.floor(now[2] / 1000) `
		increment  = getTime + `return {redis.call('INCR', KEYS[1]), now}`
	)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, GatewayTimeout: testTimeout})
	client := redis.NewClient(&redis.Options{Addr: cluster.RedisAddress, ReadTimeout: testTimeout})
	t.Cleanup(func() { _ = client.Close() })
	require.NoError(t, client.Set(t.Context(), "counter", 0, 0).Err())

	type read struct{ startTime, count, endTime int64 }
	var reads []read
	var workers sync.WaitGroup
	workers.Go(func() {
		for count := int64(0); count < writeCount && !t.Failed(); {
			startTime, startError := client.Eval(t.Context(), getTime+"return now", nil).Int64()
			var err error
			count, err = client.Get(t.Context(), "counter").Int64()
			endTime, endError := client.Eval(t.Context(), getTime+"return now", nil).Int64()
			assert.NoError(t, errors.Join(startError, err, endError))
			reads = append(reads, read{startTime, count, endTime})
		}
	})
	writeTimes := map[int64]int64{}
	for range writeCount {
		reply, err := client.Eval(t.Context(), increment, []string{"counter"}).Int64Slice()
		if !assert.NoError(t, err) {
			break
		}
		writeTimes[reply[0]] = reply[1]
	}
	workers.Wait()
	require.Len(t, writeTimes, writeCount)
	for _, r := range reads {
		require.LessOrEqual(t, writeTimes[r.count], r.endTime, "a read has returned write %d before its time", r.count)
		if r.count < writeCount {
			require.LessOrEqual(t, r.startTime, writeTimes[r.count+1], "a read has missed write %d", r.count+1)
		}
	}
}

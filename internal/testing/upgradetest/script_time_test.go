package upgradetest

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/gateway"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// connectToNewGateway starts a gateway of this build for cluster.
func connectToNewGateway(t *testing.T, cluster *localcluster.Cluster) *redis.Client {
	server, err := gateway.Start(gateway.Config{
		ListenAddress: "127.0.0.1:0",
		Endpoints:     cluster.Endpoints,
		Timeout:       waitTimeout,
		Logger:        slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	client := redis.NewClient(&redis.Options{Addr: server.Address(), ReadTimeout: waitTimeout})
	t.Cleanup(func() {
		_ = client.Close()
		done := make(chan struct{})
		server.Shutdown(func() { close(done) })
		<-done
	})
	return client
}

// The previous release has no exclusive locks, so several gateways can lock the key at once.
func TestScriptOverwritesNoLaterWriteBeforeTheVersionStep(t *testing.T) {
	t.Parallel()
	const (
		gatewayCount      = 3
		writersPerGateway = 2
		minChangeCount    = 300
		storeTime         = `local now = redis.call('TIME')
			return redis.call('SET', KEYS[1], now[1] * 1000 + math.floor(now[2] / 1000))`
	)
	previous := buildRelease(t, previousReleaseCommit)
	cluster := clustertest.Start(t, localcluster.Options{Executable: previous, Groups: 1, NoAutoSplit: true})
	var writers sync.WaitGroup
	var isDone atomic.Bool
	for range gatewayCount {
		client := connectToNewGateway(t, cluster)
		for range writersPerGateway {
			writers.Go(func() {
				for !isDone.Load() && !t.Failed() {
					assert.NoError(t, client.Eval(t.Context(), storeTime, []string{"time"}).Err())
				}
			})
		}
	}
	defer writers.Wait()
	defer isDone.Store(true)
	reader := connectToNewGateway(t, cluster)
	var previousTime int64
	for changeCount := 0; changeCount < minChangeCount && !t.Failed(); {
		storedTime, err := reader.Get(t.Context(), "time").Int64()
		if !errors.Is(err, redis.Nil) {
			require.NoError(t, err)
		}
		require.GreaterOrEqual(t, storedTime, previousTime)
		if storedTime > previousTime {
			changeCount++
		}
		previousTime = storedTime
	}
}

package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// resendClients increment the keys "a:" + suffix and "z:" + suffix once each. Their settings are the
// defaults, except for timeouts that no stall of the host reaches.
var resendClients = map[string]func(t *testing.T, address string, suffix ...string){
	"go-redis":   sendWithGoRedis,
	"script":     sendScriptWithGoRedis,
	"MULTI":      sendTransactionWithGoRedis,
	"redis-py":   newScriptRunner("testdata/resend.py", pythonRuntime),
	"ioredis":    newScriptRunner("testdata/resend.js", nodeRuntime),
	"node-redis": newScriptRunner("testdata/resend.js", nodeRuntime),
}

func sendWithGoRedis(t *testing.T, address string, suffix ...string) {
	ctx := t.Context()
	store := redis.NewClient(&redis.Options{Addr: address, DialTimeout: testTimeout, ReadTimeout: testTimeout})
	defer func() { require.NoError(t, store.Close()) }()
	pipeline := store.Pipeline()
	pipeline.Get(ctx, "z:one")
	increment := pipeline.Incr(ctx, "a:"+suffix[0])
	pipeline.Incr(ctx, "z:"+suffix[0])
	values := pipeline.MGet(ctx, "a:one", "z:one")
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	require.EqualValues(t, 1, increment.Val())
	if values.Err() == nil {
		require.Equal(t, []any{"1", "1"}, values.Val())
	}
}

// atomicClients are the resendClients that increment both keys or neither.
var atomicClients = []string{"script", "MULTI"}

func sendScriptWithGoRedis(t *testing.T, address string, suffix ...string) {
	store := redis.NewClient(&redis.Options{Addr: address, DialTimeout: testTimeout, ReadTimeout: testTimeout})
	defer func() { require.NoError(t, store.Close()) }()
	script := redis.NewScript(`redis.call("incr", KEYS[1]) return redis.call("incr", KEYS[2])`)
	requireOutcome(t, script.Run(t.Context(), store, []string{"a:" + suffix[0], "z:" + suffix[0]}).Err())
}

func sendTransactionWithGoRedis(t *testing.T, address string, suffix ...string) {
	store := redis.NewClient(&redis.Options{Addr: address, DialTimeout: testTimeout, ReadTimeout: testTimeout})
	defer func() { require.NoError(t, store.Close()) }()
	pipeline := store.TxPipeline()
	pipeline.Incr(t.Context(), "a:"+suffix[0])
	pipeline.Incr(t.Context(), "z:"+suffix[0])
	_, err := pipeline.Exec(t.Context())
	requireOutcome(t, err)
}

// requireOutcome requires that err is nil or a reply of the gateway, and not a timeout of the client.
func requireOutcome(t *testing.T, err error) {
	if err != nil {
		require.Regexp(t, "^(ERR not applied|UNKNOWN)", err.Error())
	}
}

// applyToGroup calls action for each process of group 2, which has the keys from "z" on.
func applyToGroup(t *testing.T, cluster *localcluster.Cluster, action func(name string) error) {
	for _, process := range cluster.Processes {
		if process.Role == localcluster.RoleStorage && process.Group == 2 {
			require.NoError(t, action(process.Name))
		}
	}
}

// overloadGroup offers group 2 more than its capacity limit until stop is called.
func overloadGroup(t *testing.T, cluster *localcluster.Cluster) (stop func()) {
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, Timeout: 2 * time.Second})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for index := range 3000 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = store.Put(ctx, fmt.Sprint("z:load:", index), nil) // Most fail.
			}
		})
	}
	require.Eventually(t, func() bool { return store.Stats().Shed > 0 }, testTimeout, time.Millisecond)
	return func() {
		cancel()
		writers.Wait()
		require.NoError(t, store.Close())
	}
}

// The shortest default timeout of the libraries in the manual is the 2 s of Jedis.
func TestStalledCommandIsAnsweredBeforeEachDefaultTimeout(t *testing.T) {
	server, clock := startWithManualClock(t, Config{})
	for _, command := range []string{"INCR a", "MSET a 1 b 2", "EVAL \"" + incrementScript + "\" 1 a"} {
		c := dial(t, server.Address())
		c.writeText(command + "\r\n")
		require.Eventually(t, func() bool { return server.getExternalBytes() > 0 }, testTimeout, time.Millisecond)
		clock.advance(2*time.Second - 100*time.Millisecond)
		require.Regexp(t, notApplied, c.readReply())
		require.Eventually(t, func() bool { return server.getExternalBytes() == 0 }, testTimeout, time.Millisecond)
	}
}

func TestFaultyGroup(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := clustertest.StartInMemory(t, localcluster.Options{Groups: 2, NoAutoSplit: true, CapacityLimit: 500})
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), []admin.Cut{{Key: []byte("z"), Group: 2}})
	require.NoError(t, err)
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	for _, key := range []string{"a:one", "z:one"} {
		_, err := store.Put(t.Context(), key, []byte("1"))
		require.NoError(t, err)
	}

	// Healthy commands must finish within this timeout also during a stall of the host.
	slowServer, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout / 6})
	runClients := func(t *testing.T, fault string) {
		t.Run(fault, func(t *testing.T) {
			var clients sync.WaitGroup
			for name, send := range resendClients {
				clients.Go(func() { t.Run(name, func(t *testing.T) { send(t, slowServer.Address(), fault+":"+name) }) })
			}
			clients.Wait()
		})
	}
	stop := overloadGroup(t, cluster)
	runClients(t, "overloaded")
	stop()
	applyToGroup(t, cluster, cluster.Pause)
	runClients(t, "stalled")
	var cases sync.WaitGroup
	for name, test := range map[string]func(*testing.T, string){
		"timeout from arrival": testTimeoutFromArrival, "healthy keys": testHealthyKeysBehindAStall,
	} {
		cases.Go(func() { t.Run(name, func(t *testing.T) { test(t, slowServer.Address()) }) })
	}
	cases.Wait()
	applyToGroup(t, cluster, cluster.Resume)
	applyToGroup(t, cluster, cluster.Kill)
	runClients(t, "dead")
	applyToGroup(t, cluster, cluster.Restart)

	for entry, err := range store.Scan(t.Context(), "a:", "") {
		require.NoError(t, err)
		if !strings.HasPrefix(entry.Key, "z:load:") && !strings.HasPrefix(entry.Key, "a:order") {
			require.Equal(t, "1", string(entry.Value), "key %s", entry.Key)
		}
	}
	// A long timeout, because an abandoned transaction may still hold its locks.
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	for _, fault := range []string{"overloaded", "stalled", "dead"} {
		for _, name := range atomicClients {
			dial(t, server.Address()).requireReplies(fmt.Sprintf("EXISTS a:%s:%s z:%[1]s:%[2]s", fault, name), ":[02]")
		}
	}
}

// The pipeline has about 200 batches. With a timeout for each, go-redis would send it four times.
func testTimeoutFromArrival(t *testing.T, address string) {
	ctx := t.Context()
	store := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: testTimeout / 2})
	defer func() { require.NoError(t, store.Close()) }()
	pipeline := store.Pipeline()
	increment := pipeline.Incr(ctx, "a:long")
	var keys []string
	for index := range 25_000 {
		keys = append(keys, fmt.Sprint("z:", index/100))
		pipeline.Get(ctx, keys[index])
	}
	pipeline.MGet(ctx, keys...)
	commands, _ := pipeline.Exec(ctx)
	require.EqualValues(t, 1, increment.Val())
	for _, command := range commands[1:] {
		require.ErrorContains(t, command.Err(), "ERR not applied")
	}
}

func testHealthyKeysBehindAStall(t *testing.T, address string) {
	c := dial(t, address)
	const roundCount = 10
	for round := range roundCount {
		c.writeText(fmt.Sprintf("GET z:%d\r\nINCR a:order\r\nGET a:order\r\n", round))
		time.Sleep(2 * pollInterval)
	}
	c.writeText("GET z:0\r\nINCR a:order\r\n")
	for round := 1; round <= roundCount; round++ {
		require.Regexp(t, "^-ERR not applied", c.readReply())
		require.Equal(t, fmt.Sprintf(":%d\r\n", round), c.readReply())
		require.Regexp(t, fmt.Sprintf("\n%d\r\n$", round), c.readReply())
	}
	require.Regexp(t, "^-ERR not applied", c.readReply())
	require.Equal(t, fmt.Sprintf(":%d\r\n", roundCount+1), c.readReply())
	c.requireReplies("GET a:one", `\$1 1`)
}

func TestResendAfterALostReplyAppliesOnceOnlyWithAnID(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, GatewayTimeout: testTimeout})
	sendOnce := func(command ...any) (counter int64) {
		proxy := &faultProxy{dropsReply: true}
		store := redis.NewClient(&redis.Options{Addr: proxy.start(t, cluster.RedisAddress), ReadTimeout: testTimeout})
		defer func() { require.NoError(t, store.Close()) }()
		counter, err := store.Do(t.Context(), command...).Int64()
		require.NoError(t, err)
		return counter
	}
	require.EqualValues(t, 1, sendOnce("IDEMPOTENT", "order", "INCR", "protected"))
	require.EqualValues(t, 2, sendOnce("INCR", "plain"), "a resend without an ID is a new command")
}

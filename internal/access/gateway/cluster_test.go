package gateway

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// TestWhileRangesMove runs against a gateway process while the keys that it uses change groups. Its timeout is
// long, because the round trips of a pipeline follow the host's speed. TestMovesExpireNoShortPipelineOfALoneClient
// checks the default timeout in simulated time.
func TestWhileRangesMove(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	stopMoving := clustertest.StartMoving(t, cluster, "c", "differential:", "differential:2", "key:", "node-redis",
		"order", "python", "scan:0500")
	second, stopSecond := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	var longest sync.WaitGroup
	longest.Go(func() { t.Run("differential", func(t *testing.T) { testDifferential(t, cluster.RedisAddress) }) })
	useBothGateways := func(test func(*testing.T, ...string)) func(*testing.T, string) {
		return func(t *testing.T, address string) { test(t, address, second.Address()) }
	}
	for name, test := range map[string]func(*testing.T, string){
		"commands beyond Valkey": testOwnCommands, "same-key order": testSameKeyOrder,
		"large values": testLargeValues, "go-redis": testGoRedis,
		"command-line clients": testCommandLineClients,
		"transaction limits":   testTransactionLimits, "transaction commands": testTransactionCommands,
		"transfers": useBothGateways(testTransfers), "contended script": useBothGateways(testContendedScript),
		"script beside plain writes": useBothGateways(testScriptBesidePlainWrites),

		"redis-py":                          newScriptTest("testdata/clients.py", pythonRuntime),
		"Django":                            newScriptTest("testdata/django_cache.py", djangoRuntime),
		"ioredis and node-redis":            newScriptTest("testdata/clients.js", nodeRuntime),
		"redlock and rate-limiter-flexible": newScriptTest("testdata/libraries.js", nodeLibraryRuntime),
		"redislock and redis_rate":          testGoLibraries,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster.RedisAddress) })
	}
	longest.Wait()
	require.Positive(t, stopMoving())
	second.scripts.Flush()
	require.Eventually(t, func() bool { return second.budget.Used() == 0 }, testTimeout,
		time.Millisecond, "the gateway still counts memory")
	stopSecond()

	t.Run("shutdown under Go clients", func(t *testing.T) { testShutdownUnderGoClients(t, cluster) })
	t.Run("cursors", func(t *testing.T) { testCursorsOnOtherGateways(t, cluster) })
	t.Run("registration", func(t *testing.T) { testRegistration(t, cluster) })
	t.Run("unknown outcome", func(t *testing.T) {
		clock := &slowPlatform{Platform: platform.New()}
		server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: time.Second, platform: clock})
		c := dial(t, server.Address())
		clock.setSlow(true)
		c.requireReplies("INCR unknown", ":1")
		clock.setSlow(false)
		for _, process := range cluster.Processes {
			if process.Role == localcluster.RoleStorage {
				require.NoError(t, cluster.Pause(process.Name))
			}
		}
		c.requireReplies("INCR unknown", "-UNKNOWN .*", "GET unknown", notApplied)
	})
}

func testOwnCommands(t *testing.T, address string) {
	dial(t, address).requireReplies(
		"INCREX c1 BYINT 3 UBOUND 5", `\*2 :3 :3`, "INCREX c1 BYINT 3 UBOUND 5", `\*2 :3 :0`, "INCREX c1 LBOUND 0 BYINT -3",
		`\*2 :0 :-3`,
		"INCREX c1", `\*2 :1 :1`, "INCREX c1 BYINT 9223372036854775807", `\*2 :1 :0`, "INCREX c2 BYINT -1 LBOUND 0",
		`\*2 :0 :0`, "EXISTS c2", ":0",
		"INCREX c1 BYINT", "-ERR syntax error", "INCREX c1 LBOUND 2 UBOUND 1", "-ERR LBOUND .*",
		"SET c1 x IFEQ 2", `\$-1`, "SET c1 x IFEQ 1", `\+OK`, "INCREX c1", "-ERR value is not an integer.*",
		"DELEX c1 IFEQ y", ":0", "DELIFEQ c1 y", ":0", "DELEX c1 IFEQ x", ":1", "DELEX c1", ":0",
		"MULTI", ok, "INCR c1", queued, "DISCARD", ok, "EXISTS c1 c2", ":0",
		"SET c1 1", `\+OK`, "DEL c1 "+strings.Repeat("k", wire.MaxKeySize+1), "-ERR .*limit is 4096", "EXISTS c1", ":1",
		"SCAN 0 MATCH c1* COUNT 5", `\*2 \$\d+ \d+ \*1 \$2 c1`, "SCAN 12345", "-ERR invalid cursor.*",
		"GET c3", `\$-1`, "HELLO 3", "%7 .*", "GET c3", "_",
	)
}

func testSameKeyOrder(t *testing.T, address string) {
	const roundCount = 5000
	c := dial(t, address)
	c.writeText(strings.Repeat("INCR order\r\nGET order\r\nGET order\r\nINCR c-order\r\n", roundCount))
	for round := 1; round <= roundCount; round++ {
		counter := strconv.Itoa(round)
		integer := ":" + counter + "\r\n"
		bulk := fmt.Sprintf("$%d\r\n%s\r\n", len(counter), counter)
		require.Equal(t, integer+bulk+bulk+integer, c.readReply()+c.readReply()+c.readReply()+c.readReply())
	}
}

func testLargeValues(t *testing.T, address string) {
	c := dial(t, address)
	value := strings.Repeat("v", wire.MaxValueSize)
	const roundCount = 5
	c.writeText(strings.Repeat(encodeCommands([]string{"SET", "big", value}, []string{"GET", "big"}), roundCount))
	for range roundCount {
		require.Equal(t, "+OK\r\n", c.readReply())
		requireLargeReply(t, "$1048576\r\n"+value+"\r\n", c.readReply())
	}
	require.Regexp(t, "^-ERR .*limit is 1048576", c.runCommand("SET", "big", value+"v"))
	// The results of one chain have a size limit, which this pipeline exceeds. A new connection has not
	// shortened its batches for large values yet.
	c = dial(t, address)
	c.writeText(strings.Repeat("GET big\r\nEXPIRE big 3600\r\n", 2*wire.MaxChainValueCount))
	for range 2 * wire.MaxChainValueCount {
		requireLargeReply(t, "$1048576\r\n"+value+"\r\n:1\r\n", c.readReply()+c.readReply())
	}
	c.requireReplies("STRLEN big", ":1048576", "DEL big", ":1")
}

func testGoRedis(t *testing.T, address string) {
	ctx := t.Context()
	client := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: testTimeout})
	defer func() { require.NoError(t, client.Close()) }()
	var keys []string
	pipeline := client.Pipeline()
	for index := range 1500 {
		keys = append(keys, fmt.Sprintf("scan:%04d", index))
		pipeline.Set(ctx, keys[index], index, time.Hour)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)
	iterator := client.Scan(ctx, 0, "scan:*", 0).Iterator()
	scanned := slices.Collect(iterator.Vals(ctx))
	require.NoError(t, iterator.Err())
	require.Equal(t, keys, scanned)
	values := client.MGet(ctx, keys...).Val()
	require.Len(t, values, len(keys))
	for index, value := range values {
		require.Equal(t, strconv.Itoa(index), value)
	}
	require.InDelta(t, time.Hour, client.TTL(ctx, keys[0]).Val(), float64(testTimeout))
	require.EqualValues(t, len(keys), client.Del(ctx, keys...).Val())
	require.ErrorIs(t, client.Get(ctx, keys[0]).Err(), redis.Nil)
}

func testGoLibraries(t *testing.T, address string) {
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	runGo := func(arguments ...string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), suite.RequireProgram(t, "go"), arguments...)
		command.Dir = "testdata/goclients"
		command.Env = append(command.Environ(), "GOPROXY=off")
		return command.CombinedOutput()
	}
	if output, err := runGo("list", "-deps"); err != nil {
		t.Fatalf("run \"go mod download\" in testdata/goclients: %s", output)
	}
	output, err := runGo("run", ".", port)
	require.NoError(t, err, "%s", output)
}

func testCommandLineClients(t *testing.T, address string) {
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	runProgram := func(name string, arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), suite.RequireProgram(t, "redis-"+name, "valkey-"+name),
			append([]string{"-p", port}, arguments...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.NotRegexp(t, "(?i)warning|error", runProgram("benchmark", "-t", "set,get,incr", "-n", "2000", "-q"))
	require.Equal(t, "2000\n", runProgram("cli", "-3", "GET", "counter:__rand_int__"))
	require.Equal(t, "key:__rand_int__\n", runProgram("cli", "--scan", "--pattern", "key:*"))
}

// scriptRuntime is a list of interpreters, and the arguments with which one shows that it has the clients.
type scriptRuntime struct{ interpreters, probe []string }

var (
	pythonRuntime = scriptRuntime{[]string{"python3", "/usr/bin/python3"}, []string{"-c", "import redis"}}
	nodeRuntime   = scriptRuntime{[]string{"node"}, []string{"-e", `require("ioredis"), require("redis")`}}

	djangoRuntime      = scriptRuntime{pythonRuntime.interpreters, []string{"-c", "import django_redis"}}
	nodeLibraryRuntime = scriptRuntime{nodeRuntime.interpreters, []string{"-e", `require("rate-limiter-flexible")`}}
)

// newScriptRunner returns a function that runs script with the gateway's port and further arguments.
func newScriptRunner(script string, runtime scriptRuntime) func(*testing.T, string, ...string) {
	return func(t *testing.T, address string, arguments ...string) {
		suite.RequireFull(t)
		_, port, err := net.SplitHostPort(address)
		require.NoError(t, err)
		for _, interpreter := range runtime.interpreters {
			if exec.Command(interpreter, runtime.probe...).Run() == nil {
				command := exec.CommandContext(t.Context(), interpreter, append([]string{script, port}, arguments...)...)
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
				return
			}
		}
		t.Fatalf("none of %q can run %q", runtime.interpreters, runtime.probe)
	}
}

func newScriptTest(script string, runtime scriptRuntime) func(*testing.T, string) {
	return func(t *testing.T, address string) { newScriptRunner(script, runtime)(t, address) }
}

// requireLargeReply is require.Equal with a short message.
func requireLargeReply(t *testing.T, expected, actual string) {
	t.Helper()
	require.True(t, expected == actual, "the reply has %d bytes, and starts with %.200q", len(actual), actual)
}

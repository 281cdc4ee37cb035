package gateway

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	ok       = `\+OK`
	queued   = `\+QUEUED`
	tooLarge = "-ERR not applied: a transaction may have at most 128 keys.*"
)

// formatKeys returns format for each index below count, with spaces between them.
func formatKeys(format string, count int) string {
	var words []string
	for index := range count {
		words = append(words, fmt.Sprintf(format, index))
	}
	return strings.Join(words, " ")
}

func testTransactionLimits(t *testing.T, address string) {
	c := dial(t, address)
	const loop = `EVAL "for i = 1, ARGV[1] do redis.call('set', 'keys:limit:' .. i - 1, 'script') end" 0 `
	c.requireReplies(
		"MSET "+formatKeys("keys:limit:%d 1", 129), tooLarge, "MSETNX "+formatKeys("keys:limit:%d 1", 129), tooLarge,
		loop+"129", tooLarge,
		"MULTI", ok, "SET keys:limit:0 1", queued, "DEL "+formatKeys("c:limit:%d", 128), queued, "EXEC", tooLarge,
		"MULTI", ok, "SET keys:limit:0 1", queued, "GET "+strings.Repeat("k", wire.MaxKeySize+1), queued,
		"EXEC", "-ERR not applied: .*limit is 4096",
		"WATCH "+formatKeys("c:limit:%d", 129), tooLarge, "MULTI", ok, "SET keys:limit:0 1", queued, "EXEC", `\*-1`,
		`EVAL "redis.call('set', 'keys:limit:0', 1) return ('x'):rep(2^30)" 0`, "-ERR not applied: .*more than 32 MiB",
		"EXISTS "+formatKeys("keys:limit:%d", 129), ":0",
		"MSET "+formatKeys("keys:limit:%d 1", 128), ok, loop+"128", `\$-1`, "SET keys:limit:128 script", ok,
		"MGET "+formatKeys("keys:limit:%d", 129), `\*129( \$6 script){129}`, "DEL "+formatKeys("keys:limit:%d", 129), ":129",
	)
	c.writeText("MULTI\r\n" + strings.Repeat("INCR c:limit\r\n", wire.MaxTransactionStepCount))
	for range 1 + wire.MaxTransactionStepCount {
		c.readReply()
	}
	c.requireReplies("INCR c:limit", tooLarge, "EXEC", "-EXECABORT .*", "EXISTS c:limit", ":0")

	value := strings.Repeat("v", wire.MaxValueSize)
	bulk := "$1048576\r\n" + value + "\r\n"
	c.requireReplies("MULTI", ok, "INCR c:limit", queued)
	require.Regexp(t, "^-ERR not applied", c.runCommand("SET", "c:limit", strings.Repeat(value, 5)))
	c.requireReplies("EXEC", "-EXECABORT .*")
	require.Equal(t, "+OK\r\n", c.runCommand("MSET", "c:big0", value, "c:big1", value, "order:big2", value))
	require.Equal(t, "+OK\r\n", c.runCommand("MSET", "c:big3", value, "order:big4", value))
	keys := []string{"c:big0", "c:big1", "order:big2", "c:big3", "order:big4"}
	for _, count := range []int{3, 5} {
		expected := fmt.Sprintf("*%d\r\n%s", count, strings.Repeat(bulk, count))
		requireLargeReply(t, expected, c.runCommand(append([]string{"MGET"}, keys[:count]...)...))
	}
	// The commands of this pipeline are joined, and divided again because they read over 4 MiB together.
	c.writeText("MSET c:limit 5 order:limit 5\r\nMGET c:limit c:big0 c:big1 order:big2\r\nPING\r\nMULTI\r\n" +
		"INCR c:limit\r\nEXEC\r\nMGET c:limit c:big3 order:big4\r\nDEL c:limit order:limit\r\nPING\r\nGET c:limit\r\n")
	for _, expected := range []string{
		"+OK\r\n", "*4\r\n$1\r\n5\r\n" + bulk + bulk + bulk, "+PONG\r\n", "+OK\r\n", "+QUEUED\r\n", "*1\r\n:6\r\n",
		"*3\r\n$1\r\n6\r\n" + bulk + bulk, ":2\r\n", "+PONG\r\n", "$-1\r\n",
	} {
		requireLargeReply(t, expected, c.readReply())
	}
	c.requireReplies("MULTI", ok, "INCR c:limit", queued, "GET c:big0", queued)
	requireLargeReply(t, "*2\r\n:1\r\n"+bulk, c.runCommand("EXEC"))
	requireLargeReply(t, bulk, c.runCommand("EVAL", "return redis.call('get', 'c:big0')", "0"))
	c.requireReplies(
		"MULTI", ok, "INCR c:limit", queued, "MGET "+strings.Join(keys, " "), queued,
		"EXEC", "-ERR not applied: the values that the transaction reads exceed 4 MiB.*",
		"APPEND c:big0 x", "-ERR not applied: .*limit is 1048576",
		"GET c:limit", `\$1 1`, "DEL c:limit "+strings.Join(keys, " "), ":6",
	)
}

func testTransactionCommands(t *testing.T, address string) {
	c := dial(t, address)
	const mismatch = "-ERR not applied: the idempotency key was used with other arguments"
	const unsupported = "-ERR not applied: IDEMPOTENT .*"
	c.requireReplies(
		"IDEMPOTENT a INCRBY c:once 5", ":5", "IDEMPOTENT a INCRBY c:once 5", ":5", "IDEMPOTENT a INCRBY c:once 6", mismatch,
		"IDEMPOTENT b MSET c:once 7 order:once 1", ok, "INCR order:once", ":2",
		"IDEMPOTENT b MSET c:once 7 order:once 1", ok, "IDEMPOTENT b MSET c:once 7 order:once 3", mismatch,
		"MULTI", ok, "IDEMPOTENT c INCR c:once", queued, "INCR order:once", queued, "EXEC", `\*2 :8 :3`,
		"MULTI", ok, "IDEMPOTENT c INCR c:once", queued, "INCR order:once", queued, "EXEC", `\*2 :8 :3`,
		"WATCH c:once", ok, "MULTI", ok, "IDEMPOTENT d INCR c:once", queued, "EXEC", unsupported,
		"IDEMPOTENT d GET c:once", unsupported, "IDEMPOTENT d APPEND c:once 1", unsupported,
		"IDEMPOTENT d EVAL return 0", unsupported, "IDEMPOTENT d IDEMPOTENT e INCR c:once", unsupported,
		"MGET c:once order:once", `\*2 \$1 8 \$1 3`,

		"INCREX c:window BYINT 2 EX 5000 ENX", `\*2 :2 :2`, "INCREX c:window ENX EX 9000", `\*2 :3 :1`,
		"INCREX c:window UBOUND 3 EX 9000", `\*2 :3 :0`, "TTL c:window", ":(49..|5000)",
		"INCREX c:window PXAT 9000000000000", `\*2 :4 :1`, "PEXPIRETIME c:window", ":9000000000000",
		"INCREX c:window ENX", "-ERR ENX .*", "INCREX c:window EX 0", "-ERR invalid expire time .*",
		"INCREX c:window EX 1 PX 1", "-ERR syntax error",

		`EVAL_RO "return redis.call('set', 'c:once', 0)" 0`, "-ERR Write commands are not allowed .*",
		`EVAL "#!lua flags=no-writes\nreturn redis.call('del', 'c:once')" 0`, "-ERR Write commands are not allowed .*",
		`EVAL "return redis.call('exec')" 0`, "-ERR This command is not allowed from script.*",
		`SCRIPT LOAD "return 1"`, `\$40 e0e1f9fabfc9d4800c877a703b823ac0578ff8db`,
		"EVALSHA_RO e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0", ":1", "SCRIPT FLUSH", ok,
		"EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0", "-NOSCRIPT .*",
		"MULTI", ok, "SCAN 0", "-ERR Command 'scan' not allowed inside a transaction", "EXEC", "-EXECABORT .*",
		"HELLO 3 SETNAME a", "%7 .*", "MULTI", ok, "RESET", `\+RESET`, "CLIENT GETNAME", `\$-1`,
		"ROLE", `\*3 \$6 master :0 \*0`,
	)

	other := dial(t, address)
	for _, write := range []string{"INCR c:watched", "APPEND c:watched 1"} {
		c.requireReplies("SET order:watched 1", ok, "WATCH order:watched", ok)
		other.requireReplies("DEL order:watched", ":1", "SET order:watched 1", ok)
		c.requireReplies("MULTI", ok, write, queued, "EXEC", `\*-1`, "EXISTS c:watched", ":0")
	}
}

// Each kind of command moves units between accounts in different ranges, through two gateways. No read may see a
// part of a transfer, and no update may be lost.
func testTransfers(t *testing.T, addresses ...string) {
	accounts := []string{"c:account", "keys:account", "order:account"}
	const transferScript = `redis.call("set", KEYS[1], redis.call("get", KEYS[1]) - 1) redis.call("incr", ARGV[1])`
	transfers := []func(c *rawClient, source, target string){
		func(c *rawClient, source, target string) {
			c.requireReplies("MULTI", ok, "DECR "+source, queued, "INCR "+target, queued, "EXEC", `\*2 :\S+ :\S+`)
		},
		func(c *rawClient, source, target string) {
			require.Equal(t, "$-1\r\n", c.runCommand("EVAL", transferScript, "1", source, target))
		},
		func(c *rawClient, source, target string) {
			for reply := "*-1\r\n"; reply == "*-1\r\n"; reply = c.runCommand("EXEC") {
				c.requireReplies("WATCH "+source, ok)
				balance := parseBalances(c.runCommand("MGET", source))[0]
				c.requireReplies("MULTI", ok, fmt.Sprint("SET ", source, " ", balance-1), queued, "INCR "+target, queued)
			}
		},
	}
	reads := [][]string{
		append([]string{"MGET"}, accounts...),
		append([]string{"EVAL_RO", `local t = {} for i = 1, 3 do t[i] = redis.call("get", ARGV[i]) end return t`, "0"},
			accounts...),
	}
	dial(t, addresses[0]).requireReplies("MSET "+strings.Join(accounts, " 0 ")+" 0", ok)
	var mutex sync.Mutex
	expected := make([]int, len(accounts))
	var workers sync.WaitGroup
	for worker := range 2 * len(transfers) {
		c := dial(t, addresses[worker%len(addresses)])
		workers.Go(func() {
			for round := range 15 {
				order := rand.Perm(len(accounts))
				transfers[worker%len(transfers)](c, accounts[order[0]], accounts[order[1]])
				mutex.Lock()
				expected[order[0]]--
				expected[order[1]]++
				mutex.Unlock()
				balances := parseBalances(c.runCommand(reads[round%len(reads)]...))
				require.Len(t, balances, len(accounts))
				require.Zero(t, balances[0]+balances[1]+balances[2], "balances %v", balances)
			}
		})
	}
	workers.Wait()
	require.Equal(t, expected, parseBalances(dial(t, addresses[0]).runCommand(reads[0]...)))
}

// parseBalances returns the numbers in an array of bulk strings.
func parseBalances(reply string) (balances []int) {
	lines := strings.Split(reply, "\r\n")
	for index := 2; index < len(lines); index += 2 {
		balance, _ := strconv.Atoi(lines[index])
		balances = append(balances, balance)
	}
	return balances
}

// Pipelines of scripts on two gateways sell each unit once, in the order of their connection.
func testContendedScript(t *testing.T, addresses ...string) {
	const connectionCount, pipelineLength, stock = 16, 50, 700
	const sell = `if tonumber(redis.call("get", KEYS[1])) == 0 then return -1 end return redis.call("decr", KEYS[1])`
	dial(t, addresses[0]).requireReplies(fmt.Sprint("SET order:stock ", stock), ok)
	sold := make(chan int, connectionCount*pipelineLength)
	var workers sync.WaitGroup
	for worker := range connectionCount {
		c := dial(t, addresses[worker%len(addresses)])
		workers.Go(func() {
			c.writeText(strings.Repeat(encodeCommands([]string{"EVAL", sell, "1", "order:stock"}), pipelineLength))
			previous := stock
			for range pipelineLength {
				remaining, err := strconv.Atoi(strings.Trim(c.readReply(), ":\r\n"))
				assert.NoError(t, err)
				assert.LessOrEqual(t, remaining, previous)
				previous = remaining
				sold <- remaining
			}
		})
	}
	workers.Wait()
	close(sold)
	counts := map[int]int{}
	for remaining := range sold {
		counts[remaining]++
	}
	require.Equal(t, connectionCount*pipelineLength-stock, counts[-1])
	require.Len(t, counts, stock+1)
}

// Plain increments change the key in every log entry, so a script commits only with a reservation. The second key is
// in another range.
func testScriptBesidePlainWrites(t *testing.T, addresses ...string) {
	const source = `for _, key in ipairs(KEYS) do redis.call("set", key, (redis.call("get", key) or 0) + 1) end`
	var writeCount atomic.Int64
	var isDone atomic.Bool
	var writers sync.WaitGroup
	for range 8 {
		c := dial(t, addresses[1])
		writers.Go(func() {
			for ; !isDone.Load(); writeCount.Add(1) {
				c.requireReplies("INCR c:mixed", `:\d+`)
			}
		})
	}
	c := dial(t, addresses[0])
	const roundCount = 10
	for range roundCount {
		assert.Equal(t, "$-1\r\n", c.runCommand("EVAL", source, "1", "c:mixed"))
		assert.Equal(t, "$-1\r\n", c.runCommand("EVAL", source, "2", "order:mixed", "c:mixed"))
	}
	isDone.Store(true)
	writers.Wait()
	expected := []int{int(writeCount.Load()) + 2*roundCount, roundCount}
	require.Equal(t, expected, parseBalances(c.runCommand("MGET", "c:mixed", "order:mixed")))
}

func TestJoinedTransactionsFailOneByOne(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 100 * time.Millisecond})
	dial(t, server.Address()).requireReplies(
		"ECHO a", `\$1 a`, "MSET a 1 b 2", notApplied, "MGET a c", notApplied, "PING", `\+PONG`,
		"MULTI", ok, "INCR c", queued, "ECHO b", queued, "EXEC", notApplied, "DEL a b", notApplied, "ECHO c", `\$1 c`,
	)
}

func TestEndlessScriptIsStopped(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 100 * time.Millisecond})
	dial(t, server.Address()).requireReplies(
		`EVAL "while true do end" 0`, "-ERR not applied: (the script exceeded its time limit|timed out).*", "PING", `\+PONG`)
}

// The oldest batch has stalled for most of its timeout. That must not fail a command whose key is busy only with an
// operation that has just begun.
func TestRepeatedHealthyKeyIsAwaitedBehindAStall(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	c := newConnection(server, nil, nil, 0)
	now := server.platform.Monotonic()
	c.arrivals.restart(now, now)
	addBatch := func(key string, age time.Duration) *batch {
		b := newBatch(c)
		b.addOperation(&wire.Operation{Opcode: wire.OpGet, Key: []byte(key)}, replyValue)
		b.submitTime = now - age
		b.pendingCount.Store(1)
		return b
	}
	c.pipeline.queue = []*batch{addBatch("stalled", 40*time.Minute), addBatch("healthy", 0)}
	for _, b := range c.pipeline.queue {
		c.pipeline.recordBusyKeys(b)
	}
	healthy := &c.pipeline.queue[1].operations[0]
	time.AfterFunc(5*pollInterval, func() { healthy.isFinished.Store(true) })
	for key, expected := range map[string]error{"healthy": nil, "stalled": errKeyBusy} {
		b := addBatch(key, 0)
		c.pipeline.waitForKeys(b)
		require.Equal(t, expected, b.findRefusal(&b.operations[0], false), key)
	}
}

// The group of the second keys is down, so the new transaction keeps the shared first key busy until its deadline.
func TestRepeatIsAnsweredBehindAStalledTransaction(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := startTwoGroups(t)
	runOrders := func(c *rawClient, ids ...string) (lastReply string) {
		var commands [][]string
		for _, id := range ids {
			commands = append(commands,
				[]string{"MULTI"}, []string{"IDEMPOTENT", id, "INCR", "a"}, []string{"SET", "z" + id, "1"}, []string{"EXEC"})
		}
		c.writeText(encodeCommands(commands...))
		for range commands {
			lastReply = c.readReply()
		}
		return lastReply
	}
	setupServer, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	setupClient := dial(t, setupServer.Address())
	expected := runOrders(setupClient, "1")
	require.Equal(t, "*2\r\n:1\r\n+OK\r\n", expected)
	applyToGroup(t, cluster, cluster.Kill)
	require.Equal(t, expected, runOrders(setupClient, "1"))

	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, platform: newTickingPlatform(t)})
	require.Equal(t, expected, runOrders(dial(t, server.Address()), "2", "1"))
}

// ioredis sends a source once for each connection, and ignores NOSCRIPT within EXEC.
func TestScriptOfARefusedCommandRunsByItsDigest(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{Timeout: testTimeout})
	const evalByDigest = "EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0"
	for _, commands := range []string{"MULTI,INCR a,EVAL 'return 1' 0,EXEC,", "EVAL_RO 'return 1' 0,"} {
		c, _ := newUnservedConnection(t, server)
		c.backlog.isCaughtUp = false
		c.arrivals.delay = time.Hour
		runInput(t, c, strings.ReplaceAll(commands, ",", "\r\n"))
		require.Contains(t, string(c.output.Buffer), "ERR not applied")
		dial(t, server.Address()).requireReplies(evalByDigest, ":1", "SCRIPT FLUSH", ok, evalByDigest, "-NOSCRIPT .*")

		setClientInfo(c, []byte("lib-name"), []byte("go-redis"))
		runInput(t, c, strings.ReplaceAll(commands, ",", "\r\n"))
		dial(t, server.Address()).requireReplies(evalByDigest, "-NOSCRIPT .*")
	}
}

func TestScriptOfEveryReceivedEvalRunsByItsDigest(t *testing.T) {
	t.Parallel()
	eval := encodeCommands([]string{"eval", "return 1", "0"})
	runCase := func(name string, sendInput func(t *testing.T, c *connection)) {
		t.Run(name, func(t *testing.T) {
			server, _ := startWithoutCluster(t, Config{Timeout: testTimeout})
			c, _ := newUnservedConnection(t, server)
			sendInput(t, c)
			dial(t, server.Address()).requireReplies("EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0", ":1")
		})
	}
	for name, text := range map[string]string{
		"failed WATCH":       encodeCommands([]string{"WATCH", strings.Repeat("k", 1<<20)}) + "MULTI\r\n" + eval + "EXEC\r\n",
		"earlier error":      "MULTI\r\nGET\r\n" + eval + "EXEC\r\n",
		"later error":        "MULTI\r\n" + eval + "GET\r\nEXEC\r\n",
		"DISCARD":            "MULTI\r\n" + eval + "DISCARD\r\n",
		"invalid key count":  "EVAL 'return 1' 1\r\n",
		"too large":          encodeCommands([]string{"EVAL_RO", "return 1", "0", strings.Repeat("v", 5<<20)}),
		"too many arguments": encodeCommands(append([]string{"EVAL", "return 1", "0"}, make([]string, 1<<16)...)),
	} {
		runCase(name, func(t *testing.T, c *connection) { runInput(t, c, text) })
	}
	for name, size := range map[string]int{
		"skipped":                   len(eval),
		"skipped before its source": strings.Index(eval, "$8"),
		"skipped within its source": strings.Index(eval, "urn"),
		"skipped after its source":  len(eval) - 1,
	} {
		runCase(name, func(t *testing.T, c *connection) {
			for _, part := range []string{eval[:size], eval[size:]} {
				c.input.overflow = append(c.input.overflow, part...)
				require.True(t, c.input.skipCommands())
			}
			require.Equal(t, 1, c.input.skippedCount)
		})
	}
}

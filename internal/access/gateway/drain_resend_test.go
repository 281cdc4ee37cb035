package gateway

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runInShutdown returns a connection with a write, which has answered handshake before a shutdown.
func runInShutdown(t *testing.T, handshake string) (*connection, *rawClient, *manualClock) {
	server, clock := startWithManualClock(t, Config{})
	c, peer := newUnservedConnection(t, server)
	answerInput(t, c, handshake)
	c.hasPipelineWrite = true
	server.drainStart.Store(int64(clock.Monotonic()))
	server.draining.Store(true)
	return c, peer, clock
}

func answerInput(t *testing.T, c *connection, text string) {
	c.rawSocket.readTime = c.server.platform.Monotonic()
	runInput(t, c, text)
	c.backlog.checkBacklog()
	c.writer.writeOutput()
}

// The client sends its next call as soon as it has its replies, and resends a call that takes its timeout.
func TestShutdownDelaysNoReplyBeyondAShortTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		command       []string
		commandCount  int
		clientTimeout time.Duration
	}{
		"one command":          {[]string{"PING"}, 1, 500 * time.Millisecond},
		"a large command":      {[]string{"ECHO", strings.Repeat("v", 1500)}, 1, 500 * time.Millisecond},
		"a long pipeline":      {[]string{"PING"}, 1000, time.Second},
		"command of redis-rb":  {[]string{"ping"}, 1, 500 * time.Millisecond},
		"pipeline of redis-rb": {[]string{"ping"}, 1000, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, clock := runInShutdown(t, encodeCommands(test.command))
			for range maxPromptInputCount {
				answerInput(t, c, encodeCommands(slices.Repeat([][]string{test.command}, test.commandCount)...))
				startTime := clock.Monotonic()
				for c.writer.isLineFeedWithheld && !c.abort.isStarted() {
					clock.advance(time.Millisecond)
					c.drain.recordInputPause()
				}
				require.Less(t, clock.Monotonic()-startTime+retentionTime, test.clientTimeout)
			}
			require.True(t, c.abort.isStarted() || c.drain.recordInput(), "the connection must end")
		})
	}
}

// The client pauses after a full write buffer, or within a command. After a plain close it would resend its write.
func TestShutdownAbortsAPipelineThatItMayCut(t *testing.T) {
	part := strings.Repeat("PING\r\n", defaultBufferSize)
	for name, test := range map[string]struct {
		handshake, input string
		isAbortExpected  bool
	}{
		"go-redis 8":                   {encodeCommands([]string{"ping"}), part, true},
		"go-redis 9":                   {goRedisHandshake, part, true},
		"redis-py":                     {redisPyHandshake, part, true},
		"whole pipeline":               {redisPyHandshake, "PING\r\n", false},
		"RESP3 of redis-py":            {"HELLO 3\r\n" + redisPyHandshake, part, false},
		"incomplete command of RESP3":  {"HELLO 3\r\n" + redisPyHandshake, "PI", true},
		"library that may retry after": {"PING\r\n", part, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, peer, clock := runInShutdown(t, test.handshake)
			clock.advance(2 * drainReadTimeout)
			if strings.HasSuffix(test.input, "\n") {
				answerInput(t, c, test.input)
				clock.advance(lineFeedDelay)
			} else {
				c.input.buffer = append(c.input.buffer, test.input...)
			}
			c.rawSocket.readTime -= drainReadTimeout
			c.server.goroutines.Go(c.serve)
			reply, err := readReply(peer.reader)
			for err == nil && reply != abortLine {
				reply, err = readReply(peer.reader)
			}
			require.Equal(t, test.isAbortExpected, err == nil, err)
		})
	}
}

// Each library sends two pipelines, and abortLine follows the last reply of the first.
func TestAbortBetweenPipelinesFailsNoCall(t *testing.T) {
	clients := listPipelineClients(t)
	for _, name := range []string{"go-redis 8", "go-redis 9", "redis-py 8"} {
		t.Run(name, func(t *testing.T) {
			server, _ := startWithoutCluster(t, Config{})
			proxy := &faultProxy{abortsAfter: "$6\r\nmarker\r\n"}
			arguments := append(slices.Clone(clients[name][1:]), getPort(proxy.start(t, server.Address())))
			program := exec.CommandContext(t.Context(), clients[name][0], arguments...)
			program.Env = append(program.Environ(), "CALL_COUNT=2", "PROTOCOL=2")
			program.Stdin = strings.NewReader("echo\tmarker\n")
			output, err := program.Output()
			require.NoError(t, err)
			require.Empty(t, string(output))
			require.EqualValues(t, 2, proxy.connectionCount.Load())
		})
	}
}

// redis-py has loaded its script on a gateway that then shut down, and sends its transaction to this one.
func TestTransactionOfRedisPyDoesNotApplyWithoutItsScript(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: testTimeout})
	evalSHA := "EVALSHA " + computeDigest("return 1") + " 0"
	dial(t, server.Address()).requireReplies("CLIENT SETINFO LIB-NAME redis-py", ok,
		"MULTI", ok, "INCR a", queued, evalSHA, "-NOSCRIPT .*", "EXEC", "-EXECABORT .*",
		"MULTI", ok, "SCRIPT LOAD 'return 1'", queued, evalSHA, queued, "DISCARD", ok,
		"SCRIPT LOAD 'return 1'", `\$40 .*`, "MULTI", ok, evalSHA, queued, "DISCARD", ok)
}

// ioredis has sent the script earlier on the connection, and the gateway has evicted it.
func TestTransactionOfIORedisDoesNotApplyWithoutItsScript(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: testTimeout})
	evalSHA := "EVALSHA " + computeDigest("return 1") + " 0"
	for _, handshake := range []string{"client setinfo LIB-NAME ioredis", "info", "ping"} {
		c := dial(t, server.Address())
		c.runCommand(strings.Fields(handshake)...)
		c.requireReplies("SCRIPT FLUSH", ok, "MULTI", ok, evalSHA, "-ERR not applied: the gateway lacks this script.*",
			"INCR a", queued, "EXEC", "-EXECABORT .*")
		c.requireReplies("EVAL 'return 1' 0", ":1", "MULTI", ok, evalSHA, queued, "EXEC", `\*1 :1`)
	}
}

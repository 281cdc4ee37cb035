package gateway

import (
	"crypto/sha1"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func computeDigest(source string) string { return fmt.Sprintf("%x", sha1.Sum([]byte(source))) }

func TestExecOutcomes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	const ok, queued = `\+OK`, `\+QUEUED`
	for name, test := range map[string]func(c *rawClient){
		"random seeds": func(c *rawClient) {
			const draw = `EVAL "return math.random(2000000000)" 0`
			c.requireReplies("MULTI", ok, draw, queued, draw, queued)
			lines := strings.Fields(c.runCommand("EXEC"))
			require.NotEqual(c.t, lines[1], lines[2])
		},
		"cache order": func(c *rawClient) {
			evalSHA := "EVALSHA " + computeDigest("return 7") + " 0"
			c.requireReplies("MULTI", ok, `EVAL "return 7" 0`, queued, "EXEC", `\*1 :7`, evalSHA, ":7")
			c.requireReplies("MULTI", ok, evalSHA, queued, "EXEC", `\*1 :7`, "SCRIPT FLUSH", ok, evalSHA, "-NOSCRIPT .*")
		},
		"malformed subcommands": func(c *rawClient) {
			for _, command := range []string{"CONFIG GET", "CONFIG BOGUS", "COMMAND BOGUS", "COMMAND COUNT 1"} {
				c.requireReplies("MULTI", ok, "SET order 1", queued, command, "-ERR .*", "EXEC", "-EXECABORT .*")
			}
		},
		"GETEX without a change": func(c *rawClient) {
			c.requireReplies("SET seat free", ok, "WATCH seat", ok, "GETEX seat PERSIST", `\$4 free`,
				"MULTI", ok, "SET seat alice", queued, "EXEC", `\*1 \+OK`)
		},
		"large idempotent DEL": func(c *rawClient) {
			command := []string{"IDEMPOTENT", "first", "DEL"}
			for index := range 200 {
				command = append(command, fmt.Sprint("key", index))
			}
			command = append(command, "key150")
			for range 2 {
				c.requireReplies("MSET other 1 key0 1 key150 1", ok)
				require.Equal(c.t, ":2\r\n", c.runCommand(command...))
			}
			require.Regexp(c.t, notApplied, c.runCommand(append(command, "other")...))
			c.requireReplies("EXISTS other key0 key150", ":3")
			command[3] = "other" // With another first key, the ID names another command.
			require.Equal(c.t, ":2\r\n", c.runCommand(command...))
			c.requireReplies("EXISTS other key150", ":0", "IDEMPOTENT third DEL"+strings.Repeat(" key0", 200), ":1")
		},
		"range of INCRBYFLOAT": func(c *rawClient) {
			const invalid = "-ERR value is not a valid float"
			c.requireReplies("INCRBYFLOAT f 1e308", `\$308 9+.*`, "INCRBYFLOAT f 1e308", `\$309 19+.*`,
				"INCRBYFLOAT f -1e308", `\$308 9+.*`, "INCRBYFLOAT f -1e308", `\$1 0`, "INCRBYFLOAT f 1e-4940", `\$1 0`,
				"INCRBYFLOAT f 0x1p3", `\$1 8`, "INCRBYFLOAT f 0X.8", `\$3 8.5`, "INCRBYFLOAT f 010", `\$4 18.5`,
				"INCRBYFLOAT f 0e99999999999", `\$4 18.5`, "INCRBYFLOAT f 1.2e4932", invalid, "INCRBYFLOAT f 1e-4960", invalid,
				"INCRBYFLOAT f 1e999999999", invalid, "INCRBYFLOAT f 0b1", invalid, "INCRBYFLOAT f 1p3", invalid,
				"INCRBYFLOAT f -Infinity", "-ERR increment would .*", "INCRBYFLOAT f 1e4932", `\$4933 10+601894938.*`,
				"INCRBYFLOAT f 1e4932", "-ERR increment would .*")
		},
		"repeated PTTL": func(c *rawClient) {
			var replies [2]string
			for index := range replies {
				c.requireReplies("MULTI", ok, "IDEMPOTENT second SET a 1 EX 100", queued, "PTTL a", queued)
				replies[index] = c.runCommand("EXEC")
				time.Sleep(20 * time.Millisecond)
			}
			require.Equal(c.t, replies[0], replies[1])
		},
	} {
		t.Run(name, func(t *testing.T) { test(dial(t, server.Address())) })
	}
}

func TestExpiredScriptIsNotCompiled(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Nanosecond})
	dial(t, server.Address()).requireReplies(
		`EVAL "return 1" 0`, notApplied, "SCRIPT EXISTS "+computeDigest("return 1"), `\*1 :0`)
}

// The reader's script waits for a cluster that never answers.
func TestReaderScriptDelaysNoWriter(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	network := newTLSTransport(t)
	server, _ := startWithoutCluster(t, network.addCredentials(t, Config{Timeout: 5 * time.Second}))
	writer := network.dial(t, server.Address())
	writer.requireReplies("AUTH "+network.readFile(t, "write.password"), `\+OK`)
	reader := network.dial(t, server.Address())
	reader.requireReplies("AUTH "+network.readFile(t, "read.password"), `\+OK`)
	const source = "return redis.call('GET', KEYS[1])"
	reader.writeText(encodeCommands([]string{"EVAL_RO", source, "1", "a"}))
	for writer.runCommand("SCRIPT", "EXISTS", computeDigest(source)) != "*1\r\n:1\r\n" {
		time.Sleep(time.Millisecond)
	}
	writer.requireReplies(`EVAL "return 1" 1 a`, ":1")
}

func TestGlobEdgeCases(t *testing.T) {
	require.True(t, matchGlob([]byte("*"), nil))
	require.False(t, matchGlob([]byte("**"), nil))
	require.True(t, matchGlob([]byte("[a-\xff]"), []byte("A")))
	require.False(t, matchGlob([]byte("[a-\xff]"), []byte("z")))
}

package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestLargeDeleteIsAtomic(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := startTwoGroups(t)
	observerServer, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	observer := dial(t, observerServer.Address())
	observer.requireReplies("MSET a0 1 z 1", ok, "MGET a0 z", `\*2 .*`, "GET z", `\$1 1`)
	applyToGroup(t, cluster, cluster.Kill)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints})
	command := slices.Concat([]string{"DEL", "z"}, listKeys("a", wire.MaxTransactionKeyCount))
	c := dial(t, server.Address())
	for range 3 {
		require.Regexp(t, notApplied, c.runCommand(command...))
		observer.requireReplies("EXISTS a0", ":1")
	}
	applyToGroup(t, cluster, cluster.Restart)
	observer.requireReplies("EXISTS a0 z", ":2")
}

func TestLargeDelete(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	for name, test := range map[string]func(*testing.T, *Server){
		"concurrent":     testConcurrentDeletes,
		"long keys":      testDeleteOfLongKeys,
		"long first key": testIdempotentDeleteWithALongFirstKey,
		"key by key":     testRepeatOfSingleDeletes,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
	require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond)
}

func testConcurrentDeletes(t *testing.T, server *Server) {
	keys := slices.Concat(listKeys("concurrent", 1024), listKeys("zconcurrent", 10))
	clients := []*rawClient{dial(t, server.Address()), dial(t, server.Address()), dial(t, server.Address())}
	clients[0].requireReplies(fmt.Sprintf("MSET %s 1 %s 1 %s 1", keys[0], keys[1], keys[len(keys)-1]), ok)
	for _, c := range clients {
		c.writeText(encodeCommands(append([]string{"UNLINK"}, keys...), []string{"EXISTS", keys[1]}))
	}
	var replies []string
	for _, c := range clients {
		replies = append(replies, c.readReply())
		require.Equal(t, ":0\r\n", c.readReply())
	}
	require.ElementsMatch(t, []string{":3\r\n", ":0\r\n", ":0\r\n"}, replies)
}

func testDeleteOfLongKeys(t *testing.T, server *Server) {
	c := dial(t, server.Address())
	keys := listKeys(strings.Repeat("k", wire.MaxKeySize-4), 200)
	c.requireReplies("SET "+keys[199]+" 1", ok)
	require.Equal(t, ":1\r\n", c.runCommand(append([]string{"DEL"}, keys...)...))
	c.requireReplies("EXISTS "+keys[199], ":0")
}

func testIdempotentDeleteWithALongFirstKey(t *testing.T, server *Server) {
	c := dial(t, server.Address())
	command := slices.Concat([]string{"IDEMPOTENT", "id", "DEL", strings.Repeat("z", wire.MaxKeySize)},
		listKeys("l", 5000))
	for range 2 {
		c.requireReplies("SET l1 1", ok)
		require.Equal(t, ":1\r\n", c.runCommand(command...))
	}
	require.Contains(t, c.runCommand(command[:len(command)-1]...), "used with other arguments")
	c.requireReplies("EXISTS l1", ":1")
}

func TestDeleteReportsTheLookupThatUsedItsTimeout(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 200 * time.Millisecond})
	command := append([]string{"IDEMPOTENT", "id", "DEL"}, listKeys("k", 200)...)
	require.Contains(t, dial(t, server.Address()).runCommand(command...), "ERR not applied: timed out")
}

// Release 0.1.0 ran a large DEL as one delete of each key, with the command's idempotency key.
func testRepeatOfSingleDeletes(t *testing.T, server *Server) {
	keys := listKeys("single", wire.MaxTransactionKeyCount+1)
	c := dial(t, server.Address())
	deleteSingly := func(keys []string) {
		for _, key := range keys {
			c.runCommand("IDEMPOTENT", "single", "DEL", key)
		}
	}
	repeat := slices.Concat([]string{"IDEMPOTENT", "single", "DEL"}, keys)
	c.requireReplies(fmt.Sprintf("MSET %s 1 %s 1 %s 1", keys[0], keys[1], keys[2]), ok)
	deleteSingly(keys[:1])
	require.Contains(t, c.runCommand(repeat...), "other arguments")
	deleteSingly(keys[1:2])
	require.Contains(t, c.runCommand(repeat...), "UNKNOWN")
	c.requireReplies("EXISTS "+keys[2], ":1")
	deleteSingly(keys[2:])
	c.requireReplies(fmt.Sprintf("SET %s 2", keys[0]), ok)
	require.Equal(t, ":3\r\n", c.runCommand(repeat...))
	c.requireReplies("EXISTS "+keys[0], ":1")
}

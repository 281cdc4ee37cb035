package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// startTwoGroups starts a cluster whose group 2 has the keys from "z" on.
func startTwoGroups(t *testing.T) *localcluster.Cluster {
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), []admin.Cut{{Key: []byte("z"), Group: 2}})
	require.NoError(t, err)
	return cluster
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func TestLargeRead(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	for name, test := range map[string]func(*testing.T, *Server){
		"beside MSET":          testLargeReadBesideWrites,
		"more keys than locks": testMoreKeysThanLocks,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
	require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond)
}

func testLargeReadBesideWrites(t *testing.T, server *Server) {
	reader := dial(t, server.Address())
	writer := dial(t, server.Address())
	largeKeys := listKeys("large", 5)
	for _, key := range largeKeys {
		require.Equal(t, "+OK\r\n", writer.runCommand("SET", key, strings.Repeat("x", wire.MaxValueSize)))
	}
	writer.requireReplies("MSET a 0 z 0", ok)
	var isDone atomic.Bool
	var writing sync.WaitGroup
	defer writing.Wait()
	defer isDone.Store(true)
	writing.Go(func() {
		for value := 0; !isDone.Load(); value++ {
			writer.requireReplies(fmt.Sprint("MSET a ", value, " z ", value, " b 1 zb 1"), ok, "DEL b zb", ":2")
		}
	})
	for round := range 60 {
		others := listKeys("absent", 2*wire.MaxTransactionKeyCount+round)
		require.Regexp(t, "^:[02]\r", reader.runCommand(slices.Concat([]string{"EXISTS", "b"}, others, []string{"zb"})...))
		if round%10 == 0 {
			others = largeKeys
		}
		lines := strings.Fields(reader.runCommand(slices.Concat([]string{"MGET", "a"}, others, []string{"z"})...))
		require.Equal(t, lines[2], lines[len(lines)-1])
	}
}

func testMoreKeysThanLocks(t *testing.T, server *Server) {
	c := dial(t, server.Address())
	keys := listKeys("many", 2*wire.MaxSmallReadSize/wire.IntentOverhead)
	c.requireReplies("SET many0 1", ok)
	expected := fmt.Sprintf("*%d\r\n$1\r\n1\r\n%s", len(keys), strings.Repeat("$-1\r\n", len(keys)-1))
	requireLargeReply(t, expected, c.runCommand(append([]string{"MGET"}, keys...)...))
}

package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScriptsAtALeader(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	var servers []*Server
	var clients []*rawClient
	for range 3 {
		server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
		servers = append(servers, server)
		clients = append(clients, dial(t, server.Address()))
	}
	counters := &servers[0].scripts.combiner.Counters
	// A stall of the leader makes it decline a run, so each case repeats until it has had one.
	repeatUntilCounted := func(counter *atomic.Uint64, run func()) {
		for start := counter.Load(); counter.Load() == start; {
			run()
		}
	}

	const computeKeys = "for index = 1, 3 do redis.call('GET', 'computed' .. index) end "
	clients[0].runCommand("HELLO", "3")
	repeatUntilCounted(&counters.LeaderJobs, func() {
		const source = computeKeys + "return {{double = 1.5}, ARGV[1], redis.pcall('SET', 'a', 1)}"
		require.Equal(t, "*3\r\n,1.5\r\n$1\r\nx\r\n-ERR Write commands are not allowed from read-only scripts.\r\n",
			clients[0].runCommand("EVAL_RO", source, "0", "x"))
	})
	for _, command := range []string{"'INFO'", "'TIME'", "'GET', 'z'", "'SETRANGE', 'large', 600000, 'x'"} {
		declinedCount := counters.DeclinedRuns.Load()
		source := fmt.Sprintf("%s redis.call(%s) redis.call('GET', 'last') return 1", computeKeys, command)
		require.Equal(t, ":1\r\n", clients[0].runCommand("EVAL", source, "0"))
		require.Equal(t, declinedCount+1, counters.DeclinedRuns.Load(), command)
	}

	const sale = "redis.call('SET', KEYS[2], 'paid') return redis.call('INCR', KEYS[1])"
	for _, test := range []struct {
		receiptPrefix, sale string
		counter             *atomic.Uint64
	}{
		{"receipt", sale, &counters.LeaderJobs},
		{"z", sale + " + 0", &counters.LeaderJobs}, // The sum needs the exact count.
		{"z/counted", sale, &counters.CounterJobs},
	} {
		receiptPrefix := test.receiptPrefix
		var replies, expected []string
		repeatUntilCounted(test.counter, func() {
			const pipelineLength = 1000
			for _, client := range clients {
				var commands [][]string
				for range pipelineLength {
					expected = append(expected, fmt.Sprintf(":%d\r\n", len(expected)+1))
					commands = append(commands,
						[]string{"EVAL", test.sale, "2", "count/" + receiptPrefix, fmt.Sprint(receiptPrefix, len(expected))})
				}
				client.writeText(encodeCommands(commands...))
			}
			for _, client := range clients {
				for range pipelineLength {
					replies = append(replies, client.readReply())
				}
				require.True(t, slices.IsSortedFunc(replies[len(replies)-pipelineLength:], compareCounts))
			}
		})
		slices.SortFunc(replies, compareCounts)
		require.Equal(t, expected, replies)
		receipts := listKeys(receiptPrefix, len(replies)+1)[1:]
		require.Equal(t, expected[len(expected)-1], clients[0].runCommand(append([]string{"EXISTS"}, receipts...)...))
	}
}

func compareCounts(left, right string) int {
	if len(left) != len(right) {
		return len(left) - len(right)
	}
	return strings.Compare(left, right)
}

package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// All reads arrive while the retries have no slot, and their backlogs together are twice the budget.
func TestReadsOfABacklogTakeTurns(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, GatewayTimeout: testTimeout})
	require.NoError(t, clustertest.NewAdmin(t, cluster).CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes, Timeout: time.Hour})
	writer := dial(t, server.Address())
	getCursor := func(reply string) string { return strings.Split(reply, "\r\n")[2] }
	cursor := getCursor(writer.runCommand("FEED.READ", "seat/", "$"))
	value := strings.Repeat("v", 1<<20)
	require.Equal(t, "+OK\r\n", writer.runCommand("SET", "seat/large", value))
	laterCursor := getCursor(writer.runCommand("FEED.READ", "seat/", "$"))

	share := server.feedReads.firstAttempt.Budget
	share.Add(share.Limit())
	for range maxFeedRetryCount {
		server.feedReads.retrySlots <- struct{}{}
	}
	var readers []*rawClient
	for range 2 * server.budget.Limit() / len(value) {
		reader := dial(t, server.Address())
		reader.writeText(fmt.Sprintf("FEED.READ seat/ %s BLOCK 0\r\n", cursor))
		readers = append(readers, reader)
	}
	writer.requireReplies("FEED.READ seat/ "+laterCursor, `\*2 \$\d+ \S+ \*0`) // It needs no slot.
	replies := make(chan bool, len(readers))
	for _, reader := range readers {
		go func() {
			reply, err := readReply(reader.reader)
			replies <- err == nil && strings.Contains(reply, value)
		}()
	}
	for range maxFeedRetryCount {
		<-server.feedReads.retrySlots
	}
	for range readers {
		require.True(t, <-replies, "each read returns the event")
	}
	share.Add(-share.Limit())
	require.Eventually(t, func() bool {
		return share.Used() == 0 && server.budget.Used() == (len(readers)+1)*connectionBytes
	}, testTimeout, time.Millisecond)
}

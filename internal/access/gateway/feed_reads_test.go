package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func getCursor(reply string) string { return strings.Split(reply, "\r\n")[2] }

// All reads arrive while the retries have no slot, and their backlogs together are twice the budget.
func TestReadsOfABacklogTakeTurns(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, GatewayTimeout: testTimeout})
	require.NoError(t, clustertest.NewAdmin(t, cluster).CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes, Timeout: time.Hour})
	writer := dial(t, server.Address())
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

func TestReadOfAStalledGroupLeavesItsSlotToOthers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	operator := clustertest.NewAdmin(t, cluster)
	_, err := operator.Split(t.Context(), []admin.Cut{{Key: []byte("seat/z"), Group: 2}})
	require.NoError(t, err)
	require.NoError(t, operator.CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: time.Hour})
	healthy := dial(t, server.Address())
	cursor := getCursor(healthy.runCommand("FEED.READ", "seat/", "$"))
	applyToGroup(t, cluster, cluster.Pause)
	defer applyToGroup(t, cluster, cluster.Resume) // The shutdown waits for the stalled read.
	value := strings.Repeat("v", 512<<10)
	require.Equal(t, "+OK\r\n", healthy.runCommand("SET", "seat/a", value))

	share := server.feedReads.firstAttempt.Budget
	share.Add(share.Limit())
	defer share.Add(-share.Limit())
	for range maxFeedRetryCount - 1 {
		server.feedReads.retrySlots <- struct{}{}
	}
	// Only the last slot admits these, and a quarter of the timeout would pass before it admitted the next.
	var stalledReaders []*rawClient
	for range 3 {
		stalled := dial(t, server.Address())
		stalled.writeText(fmt.Sprintf("FEED.READ seat/ %s BLOCK 0\r\n", cursor))
		stalledReaders = append(stalledReaders, stalled)
	}
	for range 10 {
		require.True(t, strings.Contains(healthy.runCommand("FEED.READ", "seat/a", cursor, "BLOCK", "0"), value))
	}
	require.Eventually(t, func() bool {
		return len(server.feedReads.retrySlots) < maxFeedRetryCount && server.budget.Used()-share.Used() < len(value)
	}, testTimeout, time.Millisecond, "the stalled reads keep a slot or their events")

	applyToGroup(t, cluster, cluster.Resume)
	for _, stalled := range stalledReaders {
		require.True(t, strings.Contains(stalled.readReply(), value))
	}
}

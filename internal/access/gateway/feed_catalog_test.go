package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestSubscriptionsAndFeedReadsNeedNoCatalog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	operator := clustertest.NewAdmin(t, cluster)
	_, err := operator.Split(t.Context(), []admin.Cut{{Key: []byte("seat/z"), Group: 2}})
	require.NoError(t, err)
	require.NoError(t, operator.CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	used, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	unused, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	require.Eventually(t, func() bool { return used.Ready() && unused.Ready() }, testTimeout, time.Millisecond)
	writer := dial(t, used.Address())
	cursor := getCursor(writer.runCommand("FEED.READ", "seat/", "$"))
	for _, process := range cluster.Processes {
		if process.Role == localcluster.RoleCatalog {
			require.NoError(t, cluster.Pause(process.Name))
			defer func() { require.NoError(t, cluster.Resume(process.Name)) }()
		}
	}

	subscriber := dial(t, unused.Address())
	subscriber.requireReplies("SUBSCRIBE tickets", `\*3 .* :1`)
	writer.requireReplies("SET seat/z1 sold", `\+OK`, "PUBLISH tickets sold", ":0")
	require.True(t, strings.HasSuffix(subscriber.readReply(), "sold\r\n"))
	require.Contains(t, dial(t, unused.Address()).runCommand("FEED.READ", "seat/", cursor), "seat/z1")
	require.Contains(t, writer.runCommand("FEED.SNAPSHOT", "seat/"), "seat/z1")
}

func TestSubscriptionReachesAnUnknownGroupWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	require.Eventually(t, server.Ready, testTimeout, time.Millisecond)
	// Group 2 gets its first route after the gateway has loaded the routes.
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), []admin.Cut{{Key: []byte("seat/z"), Group: 2}})
	require.NoError(t, err)
	for _, process := range cluster.Processes {
		if process.Role == localcluster.RoleCatalog {
			require.NoError(t, cluster.Pause(process.Name))
			defer func() { require.NoError(t, cluster.Resume(process.Name)) }()
		}
	}
	dial(t, server.Address()).requireReplies("SUBSCRIBE tickets", `\*3 .* :1`)
}

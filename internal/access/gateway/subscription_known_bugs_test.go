package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// ioredis does not repeat a subscription that has had an error.
func TestResubscriptionOnAnotherGatewayWaitsForTheFeed(t *testing.T) {
	suite.RequireFull(t)
	const subscribe = "SUBSCRIBE __mirror__:seat/"
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, GatewayTimeout: testTimeout})
	admin := clustertest.NewAdmin(t, cluster)
	require.NoError(t, admin.CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	first := dial(t, cluster.RedisAddress)
	first.requireReplies(subscribe, `\*3 .* :1`)
	first.requirePushes(`\*3 .*snapshot.*`)
	require.NoError(t, admin.RemoveFeed(t.Context(), "seats"))
	first.requireClosed()

	otherGateway, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout / 2})
	second := dial(t, otherGateway.Address())
	second.writeText(subscribe + "\r\n")
	var violation error
	if reply, _ := second.reader.ReadString('\n'); strings.HasPrefix(reply, "-") { // A closed connection has no reply.
		violation = fmt.Errorf("the resubscription has the reply %q", reply)
	}
	knownbug.ExpectFailure(t, "resubscription-gets-nofeed", "NOFEED", violation)
}

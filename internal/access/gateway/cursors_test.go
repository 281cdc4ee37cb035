package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

func testCursorsOnOtherGateways(t *testing.T, cluster *localcluster.Cluster) {
	ctx := t.Context()
	var servers []*Server
	var clients []*redis.Client
	for range 2 {
		server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, RelayAddress: "127.0.0.1:0", Timeout: testTimeout})
		client := redis.NewClient(&redis.Options{Addr: server.Address(), ReadTimeout: testTimeout})
		t.Cleanup(func() { require.NoError(t, client.Close()) })
		servers = append(servers, server)
		clients = append(clients, client)
	}
	var keys []string
	pipeline := clients[0].Pipeline()
	for index := range 5000 {
		keys = append(keys, fmt.Sprintf("pages:%04d", index))
		pipeline.Set(ctx, keys[index], "", 0)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return slices.Contains(servers[0].ListGateways(), servers[1].RelayAddress()) &&
			slices.Contains(servers[1].ListGateways(), servers[0].RelayAddress())
	}, testTimeout, time.Millisecond)

	var scanned []string
	pageCount := 0
	for cursor := uint64(0); pageCount == 0 || cursor != 0; pageCount++ {
		var page []string
		page, cursor, err = clients[pageCount%2].Scan(ctx, cursor, "pages:*", 10).Result()
		require.NoError(t, err)
		require.Less(t, cursor, uint64(1<<53))
		scanned = append(scanned, page...)
	}
	require.Equal(t, keys, scanned)
	require.Less(t, pageCount, 20, "the pages grow")

	_, cursor, err := clients[0].Scan(ctx, 0, "pages:*", 10).Result()
	require.NoError(t, err)
	servers[1].registration.latest.Store(&[]string{}) // Its last heartbeat preceded the issuer's first.
	require.NoError(t, clients[1].Scan(ctx, cursor, "pages:*", 10).Err())

	unknownCursor := getIssuerHash(servers[0].RelayAddress()) << cursorRandomBits
	require.ErrorContains(t, clients[1].Scan(ctx, unknownCursor+1, "", 0).Err(), "invalid cursor")
}

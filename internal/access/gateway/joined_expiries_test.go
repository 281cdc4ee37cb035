package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestLimitOfRewrittenValuesAppliesToEachJoinedTransaction(t *testing.T) {
	suite.RequireFull(t)
	const valueCount = wire.MaxRewrittenSize/wire.MaxValueSize + 1
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, GatewayTimeout: testTimeout})
	require.NoError(t, clustertest.NewAdmin(t, cluster).CreateFeed(t.Context(), "sessions", []byte("session"), 0))
	c := dial(t, cluster.RedisAddress)
	var pageKeys, sessionKeys []string
	for index := range valueCount {
		pageKeys = append(pageKeys, fmt.Sprint("page:", index))
		sessionKeys = append(sessionKeys, "session")
	}
	for _, key := range append([]string{"session"}, pageKeys...) {
		require.Equal(t, "+OK\r\n", c.runCommand("SET", key, strings.Repeat("v", wire.MaxValueSize)))
	}
	c.requireReplies("FEED.READ session $", `\*2 .*`) // The group has the feed.

	hitCount := 0
	// appendTransaction appends an EXEC that changes the expiry of keys, and shares the key "hits" with the others.
	appendTransaction := func(script []string, keys ...string) []string {
		script = append(script, "MULTI", ok, "INCR hits", queued)
		for _, key := range keys {
			script = append(script, fmt.Sprint("EXPIRE ", key, " ", 3600+hitCount), queued)
		}
		if len(keys) == valueCount {
			return append(script, "EXEC", "-ERR not applied: .* changes the expiry of over 8 MiB .*")
		}
		hitCount++
		return append(script, "EXEC", fmt.Sprintf(`\*2 :%d :1`, hitCount))
	}
	for _, keys := range [][]string{sessionKeys, pageKeys} {
		var script []string
		for _, key := range keys {
			script = appendTransaction(script, key)
		}
		c.requireReplies(append(script, "GET hits", fmt.Sprintf(`\$\d+ %d`, hitCount))...)
	}
	// Only the transaction that exceeds the limit by itself fails.
	c.requireReplies(appendTransaction(appendTransaction(appendTransaction(nil, "session"), pageKeys...), "session")...)
}

//go:build !race

package faulttest

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// A gateway closes its reader of messages with its last subscription.
func TestSecondSubscriptionNeedsNoCatalog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	subscriber := c.newFeedClient(transport.RoleWrite, "")
	trySubscribe := func() (isSubscribed bool) {
		reader := watch.StartMessageReader(&subscriber.config, func(*wire.Event) {}, func(error) {})
		defer reader.Close()
		reader.StartBarrier([]keyspace.Span{keyspace.KeySpan([]byte("news"))}, func() { isSubscribed = true })
		return c.runUntil(func() bool { return isSubscribed }, 10*time.Second)
	}
	require.True(t, trySubscribe())
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	var violation error
	if !trySubscribe() {
		violation = errors.New("the subscription has timed out")
	}
	knownbug.ExpectFailure(t, "subscribe-needs-catalog", "timed out", violation)
}

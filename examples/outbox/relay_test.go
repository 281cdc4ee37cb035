package main

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestRelayDeliversEveryOrderThroughCrashesAndAnExpiredCursor(t *testing.T) {
	suite.RequireFull(t)
	ctx := t.Context()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true})
	operator := clustertest.NewAdmin(t, cluster)
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	placeOrders := func(orderIDs ...string) {
		for _, orderID := range orderIDs {
			_, err := store.Put(ctx, outboxPrefix+orderID, []byte("alice"))
			require.NoError(t, err)
		}
	}
	// runUntil returns the orders that a relay delivers before it crashes at lastID. It places that after the first one.
	runUntil := func(lastID string) (delivered []string) {
		errCrashed := errors.New("the relay has crashed")
		r := &relay{store: store, deliver: func(orderID string, _ []byte) error {
			if orderID == lastID {
				return errCrashed
			}
			if len(delivered) == 0 {
				placeOrders(lastID)
			}
			delivered = append(delivered, orderID)
			return nil
		}}
		require.ErrorIs(t, r.run(ctx), errCrashed)
		return delivered
	}

	require.NoError(t, operator.CreateFeed(ctx, "outbox", []byte(outboxPrefix), time.Hour))
	placeOrders("a")
	require.Equal(t, []string{"a"}, runUntil("b"))
	placeOrders("z", "c")
	require.NoError(t, cluster.RestartCold(ctx))
	require.Equal(t, []string{"b", "z", "c"}, runUntil("d"))

	require.NoError(t, operator.RemoveFeed(ctx, "outbox"))
	placeOrders("e")
	require.NoError(t, operator.CreateFeed(ctx, "outbox", []byte(outboxPrefix), time.Hour))
	delivered := runUntil("zz")
	require.True(t, slices.Contains(delivered, "d") && slices.Contains(delivered, "e"), "delivered %q", delivered)
}

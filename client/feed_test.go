package client_test

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// pullNext returns a function that returns the next element of sequence, which must have no error.
func pullNext[Element any](t *testing.T, sequence iter.Seq2[Element, error]) func() Element {
	next, stop := iter.Pull2(sequence)
	t.Cleanup(stop)
	return func() Element {
		t.Helper()
		element, err, _ := next()
		require.NoError(t, err)
		return element
	}
}

func getFirstError[Element any](sequence iter.Seq2[Element, error]) error {
	for _, err := range sequence {
		if err != nil {
			return err
		}
	}
	return nil
}

func describeEvents(events []client.Event) (descriptions []string) {
	for _, event := range events {
		descriptions = append(descriptions, event.Kind.String()+" "+event.Key+" "+string(event.Value))
	}
	return descriptions
}

func testFeeds(t *testing.T, cluster *localcluster.Cluster, store *client.Client) {
	ctx := t.Context()
	operator := clustertest.NewAdmin(t, cluster)
	span := client.Prefix("feed/")
	reader := connect(t, cluster, "read.pem")
	require.ErrorIs(t, getFirstError(reader.Watch(ctx, span, "")), client.ErrNoFeed)
	require.NoError(t, operator.CreateFeed(ctx, "test", []byte("feed/"), 0))
	requireOK := newChecker(t, nil)
	requireOK(store.Put(ctx, "feed/a", []byte("1")))
	snapshot, err := reader.Snapshot(ctx, span)
	require.NoError(t, err)
	require.Len(t, snapshot.Entries, 1)

	nextUpdate := pullNext(t, reader.Mirror(ctx, span))
	require.True(t, nextUpdate().IsSnapshot)
	requireOK(store.Delete(ctx, "feed/a"))
	require.Equal(t, []string{"delete feed/a "}, describeEvents(nextUpdate().Events))
	requireOK(store.Put(ctx, "feed/b", []byte("2"), client.WithTTL(time.Second)))
	for events := nextUpdate().Events; events[0].Kind != client.EventExpire; events = nextUpdate().Events {
		require.Equal(t, []string{"put feed/b 2"}, describeEvents(events))
	}

	gateway, err := cluster.FindProcess("gateway")
	require.NoError(t, err)
	relayed := newClient(t, client.Config{
		Gateway: gateway.RelayAddress, CredentialsFile: cluster.GetSecretPath("read.pem"), Timeout: 30 * time.Second,
	})
	var events []client.Event
	for nextBatch := pullNext(t, relayed.Watch(ctx, span, snapshot.Cursor)); len(events) < 2; {
		events = append(events, nextBatch().Events...)
	}
	require.Equal(t, []string{"delete feed/a ", "put feed/b 2"}, describeEvents(events))

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	for expected, sequence := range map[error]iter.Seq2[client.Batch, error]{
		client.ErrInvalidArgument: reader.Watch(ctx, span, snapshot.Cursor[1:]+"0"),
		client.ErrNoFeed:          reader.Watch(ctx, client.Prefix("fee"), snapshot.Cursor),
		context.Canceled:          reader.Watch(cancelled, span, ""),
	} {
		err := getFirstError(sequence)
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, err, client.ErrNotApplied)
	}
	for _, err := range relayed.Watch(ctx, span, "") {
		require.NoError(t, relayed.Close())
		if err != nil {
			require.ErrorIs(t, err, client.ErrClosed)
		}
	}
	require.NoError(t, operator.RemoveFeed(ctx, "test"))
	require.ErrorIs(t, getFirstError(reader.Watch(ctx, span, snapshot.Cursor)), client.ErrCursorExpired)
}

package client_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func testDeletePrefix(t *testing.T, cluster *localcluster.Cluster, store *client.Client) {
	ctx := t.Context()
	operator := clustertest.NewAdmin(t, cluster)
	require.NoError(t, operator.CreateFeed(ctx, "deletion", []byte("old/m"), 0))
	defer func() { require.NoError(t, operator.RemoveFeed(ctx, "deletion")) }()
	for _, key := range []string{"old", "old/", "old/a", "old/m1", "old/m2", "old/\xff", "old0"} {
		newChecker(t, nil)(store.Put(ctx, key, []byte("1")))
	}
	snapshot, err := store.Snapshot(ctx, client.Prefix("old/m"))
	require.NoError(t, err)
	require.ErrorIs(t, store.DeletePrefix(ctx, ""), client.ErrInvalidArgument)
	err = connect(t, cluster, "read.pem").DeletePrefix(ctx, "old/")
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	require.ErrorIs(t, err, client.ErrNotApplied)

	gateway, err := cluster.FindProcess("gateway")
	require.NoError(t, err)
	relayed := newClient(t, client.Config{
		Gateway: gateway.RelayAddress, CredentialsFile: cluster.GetSecretPath("write.pem"), Timeout: 30 * time.Second,
	})
	require.NoError(t, relayed.DeletePrefix(ctx, "old/"))
	var keys []string
	for entry, err := range store.ScanPrefix(ctx, "old") {
		require.NoError(t, err)
		keys = append(keys, entry.Key)
	}
	require.Equal(t, []string{"old", "old0"}, keys)
	var events []client.Event
	for nextBatch := pullNext(t, store.Watch(ctx, client.Prefix("old/m"), snapshot.Cursor)); len(events) < 2; {
		events = append(events, nextBatch().Events...)
	}
	require.ElementsMatch(t, []string{"delete old/m1 ", "delete old/m2 "}, describeEvents(events))

	hash := fmt.Sprintf("%x", sha256.Sum256([]byte("old/")))
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.Directory(), "logs", "*"))
		auditedCount := 0
		for _, path := range paths {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), hash) {
				auditedCount++
			}
		}
		return auditedCount >= 2 // The gateway and a leader.
	}, 30*time.Second, 10*time.Millisecond)
}

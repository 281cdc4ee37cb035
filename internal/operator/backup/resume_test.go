package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// writeKeysFile returns a file that gives each of keys value, and the options of its import.
func writeKeysFile(t *testing.T, value string, keys ...string) (string, ImportOptions) {
	var lines []byte
	for _, key := range keys {
		lines = appendLine(lines, wire.Record{Key: []byte(key), Value: []byte(value)})
	}
	path := filepath.Join(t.TempDir(), "data.jsonl")
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	return path, ImportOptions{ProgressFile: path + ".progress"}
}

func TestResumedImportRepeatsNoLoadWhoseReplyWasLost(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	path, options := writeKeysFile(t, strings.Repeat("v", minTableBytes*2/3), "a", "b")
	local := clustertest.Start(t, localcluster.Options{
		Executable: clustertest.BuildExecutable(t), Groups: 1, NoAutoSplit: true,
	})
	cluster := connectCluster(t, local, client.Config{})
	for len(readAll(t, cluster)) == 0 { // The lost reply may be the refusal of a former leader.
		ctx, interrupt := context.WithCancel(t.Context())
		interrupted := connectCluster(t, local, client.Config{})
		network := &replyDroppingNetwork{onLoad: interrupt}
		network.Network, _ = interrupted.Admin.GetConnection()
		interrupted.Admin = admin.New(admin.Config{Endpoints: local.Endpoints, Network: network})
		t.Cleanup(interrupted.Admin.Close)
		_, err := interrupted.Import(ctx, path, options)
		require.ErrorContains(t, err, "stopped after 0 keys")
	}
	_, err := cluster.Data.Put(t.Context(), "a", []byte("later"))
	require.NoError(t, err)
	_, err = cluster.Data.Delete(t.Context(), "b")
	require.NoError(t, err)
	_, err = cluster.Import(t.Context(), path, options)
	require.NoError(t, err)
	stored := readAll(t, cluster)
	require.True(t, len(stored) == 1 && stored["a"] == "later", "%.10q", stored)
}

// With other keys between the imported ones, the import reads their revisions by gets instead of a scan.
func TestResumedImportKeepsLaterPutsAndReplacesOlderValues(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := startCluster(t, clustertest.BuildExecutable(t), 1)
	for _, otherKeyCount := range []int{0, 30} {
		require.NoError(t, cluster.Data.DeletePrefix(t.Context(), "k"))
		expected := map[string]string{}
		putKey := func(key, value string) {
			_, err := cluster.Data.Put(t.Context(), key, []byte(value))
			require.NoError(t, err)
			expected[key] = value
		}
		for index := range otherKeyCount {
			putKey(fmt.Sprint("k1/", index), "other")
		}
		for _, key := range []string{"k2", "k4", "k5"} {
			putKey(key, "old")
		}
		path, options := writeKeysFile(t, "new", "k1", "k2", "k3", "k4", "k5")

		// The limiter admits two puts.
		limiter := rate.NewLimiter(rate.Every(24*time.Hour), 2*len("k1new"))
		interrupted := &Cluster{Data: cluster.Data, Admin: cluster.Admin, Limiter: limiter, Progress: cluster.Progress}
		ctx, interrupt := context.WithCancel(t.Context())
		var run sync.WaitGroup
		run.Go(func() {
			_, err := interrupted.Import(ctx, path, options)
			assert.ErrorContains(t, err, "stopped after 0 keys")
		})
		assert.Eventually(t, func() bool {
			first, _ := cluster.Data.Get(ctx, "k1") // The next attempt follows an error.
			second, _ := cluster.Data.Get(ctx, "k2")
			return first.Found && string(second.Value) == "new"
		}, 2*time.Minute, 10*time.Millisecond)
		interrupt()
		run.Wait()

		putKey("k1", "sold")
		putKey("k2", "sold")
		_, err := cluster.Data.Delete(t.Context(), "k5") // As if it had expired.
		require.NoError(t, err)
		_, err = cluster.Import(t.Context(), path, options)
		require.NoError(t, err)
		for _, key := range []string{"k3", "k4", "k5"} {
			expected[key] = "new"
		}
		require.Equal(t, expected, readAll(t, cluster))
	}
}

func TestResumedImportKeepsDeletesOrReportsUnknownLines(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clustertest.BuildExecutable(t), 1)
	for _, test := range []struct{ ifAbsent, exceedsRetention bool }{{}, {true, false}, {false, true}, {true, true}} {
		require.NoError(t, cluster.Data.DeletePrefix(t.Context(), "k"))
		_, err := cluster.Data.Put(t.Context(), "k4", []byte("old"))
		require.NoError(t, err)
		path, options := writeKeysFile(t, "new", "k1", "k2", "k3", "k4")
		options.IfAbsent = test.ifAbsent

		// The limiter admits two puts.
		limiter := rate.NewLimiter(rate.Every(24*time.Hour), 2*len("k1new"))
		interrupted := &Cluster{Data: cluster.Data, Admin: cluster.Admin, Limiter: limiter, Progress: cluster.Progress}
		ctx, interrupt := context.WithCancel(t.Context())
		var run sync.WaitGroup
		run.Go(func() {
			_, err := interrupted.Import(ctx, path, options)
			assert.ErrorContains(t, err, "stopped after 0 keys")
		})
		assert.Eventually(t, func() bool {
			first, _ := cluster.Data.Get(ctx, "k1") // The next attempt follows an error.
			second, _ := cluster.Data.Get(ctx, "k2")
			return first.Found && second.Found
		}, 2*time.Minute, 10*time.Millisecond)
		interrupt()
		run.Wait()
		_, err = cluster.Data.Delete(t.Context(), "k1")
		require.NoError(t, err)

		expected := map[string]string{"k2": "new", "k3": "new", "k4": "new"}
		if test.ifAbsent {
			expected["k4"] = "old"
		}
		if test.exceedsRetention {
			expireStartedPuts(t, options.ProgressFile)
			for range 2 { // A further run must not guess either.
				_, err = cluster.Import(t.Context(), path, options)
				require.ErrorIs(t, err, errUnknownLines)
			}
			lines, err := os.ReadFile(options.ProgressFile + unknownLinesSuffix)
			require.NoError(t, err)
			require.Equal(t, `{"key": "k1", "value": "new"}`+"\n"+`{"key": "k3", "value": "new"}`+"\n", string(lines))
			delete(expected, "k3")
		} else {
			_, err = cluster.Import(t.Context(), path, options)
			require.NoError(t, err)
		}
		require.Equal(t, expected, readAll(t, cluster), "%+v", test)
	}
}

// expireStartedPuts makes the puts in the progress file at path older than the retention, and without records.
func expireStartedPuts(t *testing.T, path string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	var progress importProgress
	require.NoError(t, json.Unmarshal(contents, &progress))
	require.Len(t, progress.Puts, 1)
	progress.Puts[0].IdempotencyKey += "-expired"
	progress.Puts[0].StartTime = progress.Puts[0].StartTime.Add(-24 * time.Hour)
	require.NoError(t, writeJSON(path, progress))
}

// A rate limit can delay the flush by minutes. That delay must not count as the duration of an attempt, because a
// refused one is repeated only if it was short.
func TestEndedIdempotentPutIsFinishedBeforeTheNextOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clustertest.BuildExecutable(t), 1)
	writer := cluster.newRecordWriter(wire.FencingToken{Job: wire.RestoreJob + 1, Epoch: 1})
	for _, key := range []string{"a", "b", "c"} {
		require.NoError(t, writer.write(t.Context(), Change{
			Record:         wire.Record{Key: []byte(key), Value: []byte("v")},
			idempotencyKey: "batch", firstAttemptTime: time.Now(),
		}))
		require.Len(t, writer.pending, 1)
		_, err := writer.pending[0].future.Wait()
		require.NoError(t, err)
	}
	require.NoError(t, writer.flush(t.Context()))
	require.Equal(t, map[string]string{"a": "v", "b": "v", "c": "v"}, readAll(t, cluster))
}

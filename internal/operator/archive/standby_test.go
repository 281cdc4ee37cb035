package archive

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/s3test"
)

// newCommand returns a command for the cluster, which SIGKILL ends with ctx.
func (c testCluster) newCommand(ctx context.Context, variables []string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.local.Executable, append(arguments, "--dir", c.local.Directory())...)
	command.Env = append(os.Environ(), variables...)
	return command
}

// startKilledCommand runs a command again and again, and kills it after a random time that grows. A standby
// needs one run that outlasts its base and its backlog, so the growth becomes geometric on a host that is slow.
func (c testCluster) startKilledCommand(t *testing.T, variables []string, arguments ...string) (stop func()) {
	return startTask(t, func(ctx context.Context) {
		random := rand.New(rand.NewPCG(uint64(len(arguments)), 0))
		const linearStep, maxLinearLimit = 300 * time.Millisecond, 4500 * time.Millisecond
		for limit := linearStep; ctx.Err() == nil; limit += linearStep {
			minDuration := time.Duration(0)
			if limit > maxLinearLimit {
				minDuration = limit
				limit += limit / 2
			}
			duration := minDuration + time.Duration(random.Int64N(int64(limit-minDuration)))
			processContext, cancel := context.WithTimeout(ctx, duration)
			output, err := c.newCommand(processContext, variables, arguments...).CombinedOutput()
			cancel()
			t.Logf("%s ended with %v: %s", arguments[0], err, output)
		}
	})
}

func (c testCluster) waitForStandby(t *testing.T, instant time.Time) (status documents.Status) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var err error
		status, err = c.Admin.GetStatus(t.Context())
		require.NoError(collect, err)
		require.NotNil(collect, status.Standby)
		require.NotZero(collect, status.Standby.AppliedStamp)
		require.Greater(collect, status.Standby.AppliedTime, instant)
	}, waitTimeout, 50*time.Millisecond)
	return status
}

func (c testCluster) readCatalogMetrics(t require.TestingT) string {
	var metrics strings.Builder
	for _, process := range c.local.Processes {
		if process.Role == localcluster.RoleCatalog {
			response, err := http.Get("http://" + process.HTTPAddress + "/metrics")
			require.NoError(t, err)
			_, err = io.Copy(&metrics, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
	}
	return metrics.String()
}

func TestPromotedStandbyHasWholeTransfersAfterKillsOfAllProcesses(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 2)
	target := startCluster(t, 2)
	server := s3test.Start(t)
	variables := server.ListVariables()
	store, err := objectstore.Open(server.Location, server.Config)
	require.NoError(t, err)
	transfers := startBank(t, source.Data)
	stopArchiver := source.startKilledCommand(t, variables, "archive", "run", server.Location)
	waitForTime(t, store, time.Now())
	stopFollower := target.startKilledCommand(t, variables, "restore", server.Location, "--follow")
	target.waitForStandby(t, time.Time{})
	stopSourceFaults := source.startFaults(t)
	stopTargetFaults := target.startFaults(t)
	status := target.waitForStandby(t, time.Now().Add(10*time.Second))
	require.Positive(t, status.Standby.LagSeconds)
	stopSourceFaults()
	stopTargetFaults()
	stopFollower()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Regexp(collect, `hollowbrook_catalog_standby_lag_seconds (0\.|[1-9])`, target.readCatalogMetrics(collect))
		require.Regexp(collect, `hollowbrook_catalog_archive_lag_seconds (0\.|[1-9])`, source.readCatalogMetrics(collect))
	}, waitTimeout, 100*time.Millisecond)

	// The region is lost while the standby is behind, and the first promotions are killed.
	a, ranges := waitForTime(t, store, time.Now().Add(time.Second))
	stopArchiver()
	require.NoError(t, source.local.Stop())
	transfers.stop()
	isPromoted := false
	for timeout := 20 * time.Millisecond; status.RestoringBackup != ""; timeout = timeout * 3 / 2 {
		require.Less(t, timeout, waitTimeout)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		output, err := target.newCommand(ctx, variables, "restore", server.Location, "--promote", "--json").Output()
		cancel()
		isPromoted = err == nil
		if isPromoted {
			var result Result
			require.NoError(t, json.Unmarshal(output, &result))
			require.GreaterOrEqual(t, result.Time, ranges[len(ranges)-1].To)
		}
		status, err = target.Admin.GetStatus(t.Context())
		require.NoError(t, err)
	}
	if !isPromoted { // The kill may have followed the end of the restore in the catalog, but not yet in each group.
		_, err := a.Promote(t.Context(), target.Cluster)
		require.ErrorContains(t, err, "all groups now accept writes")
	}
	require.Nil(t, status.Standby)
	last := ranges[len(ranges)-1]
	transfers.checkCluster(t, target.Data, last.To, time.Now())
	random := rand.New(rand.NewPCG(1, 0))
	for range 5 {
		instant := drawTime(random, last)
		state, restoredTime := readState(t, a, Target{Time: instant})
		requireRestoredTime(t, instant, restoredTime)
		transfers.checkState(t, state, restoredTime, instant)
	}
	output, err := target.newCommand(t.Context(), variables, "restore", server.Location, "--follow").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "not empty")
}

func TestStandbyFencesItsUnknownWritesAndStopsAtAGapOrAPromotion(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	stopArchiver := source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	_, err := a.Promote(ctx, target.Cluster)
	require.ErrorContains(t, err, "is no standby")
	status, err := target.Admin.GetStatus(ctx)
	require.NoError(t, err)
	failing := connectCluster(t, target.local)
	s, err := a.openStandby(ctx, failing.Cluster, status, false)
	require.NoError(t, err)
	require.NoError(t, s.catchUp(ctx))

	putValues(t, source.Data, "key", "first")
	waitForTime(t, store, time.Now())
	require.NoError(t, failing.Data.Close())
	failedToken := wire.FencingToken{Job: wire.RestoreJob, Epoch: s.epoch}
	require.Error(t, s.catchUp(ctx))
	require.ErrorContains(t, backup.AbandonRestore(ctx, target.Admin), "only in part")
	s.cluster = target.Cluster
	require.NoError(t, s.catchUp(ctx))
	for _, isDelete := range []bool{false, true} {
		late := wire.Event{Record: wire.Record{Key: []byte("key"), Value: []byte("first")}, IsDelete: isDelete}
		require.ErrorIs(t, target.ApplyEvents(ctx, failedToken, []wire.Event{late}), wire.ErrFenced)
	}
	retention := 2 * time.Minute
	require.NoError(t, source.Admin.SetRetentions(ctx, &retention, nil))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := source.Data.Put(ctx, "key", []byte("second"), client.WithIdempotencyKey(time.Now().String()))
		require.NoError(collect, err)
		require.NoError(collect, s.catchUp(ctx))
		require.Equal(collect, retention, s.retention)
	}, waitTimeout, 100*time.Millisecond)

	stopArchiver()
	require.NoError(t, source.Admin.RemoveFeed(ctx, FeedName))
	putValues(t, source.Data, "key", "in the gap")
	source.startArchiver(t, store)
	require.ErrorIs(t, a.Follow(ctx, target.Cluster), ErrGap)
	_, err = a.Promote(ctx, target.Cluster)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": "second"}, scanValues(t, target.Data))
	status, err = target.Admin.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, retention.Seconds(), status.ShortestIdempotencyRetentionSeconds)
	waitForTime(t, store, time.Now())
	s.needsRun = true
	require.ErrorIs(t, s.catchUp(ctx), wire.ErrFenced)
}

func TestPromotionEndsARunningFollower(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	transfers := startBank(t, source.Data)
	source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	followErrors := make(chan error, 1)
	startTask(t, func(ctx context.Context) { followErrors <- a.Follow(ctx, target.Cluster) })
	target.waitForStandby(t, time.Now())
	result, err := a.Promote(t.Context(), connectCluster(t, target.local).Cluster)
	require.NoError(t, err)
	require.NoError(t, <-followErrors)
	transfers.checkCluster(t, target.Data, result.Time, time.Now())
}

func TestStandbyWithOneCutNeedsNoArchiveToBecomeACluster(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	transfers := startBank(t, source.Data)
	stopArchiver := source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	stopArchiver()
	s, err := a.openStandby(t.Context(), target.Cluster, documents.Status{}, false)
	require.NoError(t, err)
	require.NoError(t, s.catchUp(t.Context()))
	require.NoError(t, backup.AbandonRestore(t.Context(), target.Admin))
	transfers.checkCluster(t, target.Data, time.UnixMilli(s.progress.AppliedTimeMs), time.Now())
	putValues(t, target.Data, "key", "after the standby")
}

// A later run would replay changes over the writes that an incomplete promotion had admitted.
func TestPromotionAdmitsWritesOnlyOnceTheCatalogHasEndedTheRestore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	stopArchiver := source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	stopArchiver()
	s, err := a.openStandby(ctx, target.Cluster, documents.Status{}, true)
	require.NoError(t, err)
	require.NoError(t, s.catchUp(ctx))
	requireRefusal := func() {
		t.Helper()
		_, err := target.Data.Put(ctx, "key", []byte("stray"))
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	}

	// Another command begins a run, and is killed before it has told a group.
	epoch, err := target.Admin.BeginRestore(ctx, s.id.String(), s.epoch, 0)
	require.NoError(t, err)
	require.ErrorIs(t, s.finishRestore(ctx), wire.ErrFenced)
	requireRefusal()

	// The group misses the end of the restore, as after a killed promotion, or a forced recovery that lost that entry.
	require.NoError(t, target.Admin.FinishRestore(ctx, s.id.String(), epoch))
	requireRefusal()
	_, err = a.Promote(ctx, target.Cluster)
	require.ErrorContains(t, err, "no unfinished restore")
	require.ErrorContains(t, err, "all groups now accept writes")
	putValues(t, target.Data, "key", "promoted")
}

func TestStandbyRefusesWritesUntilItsPromotionAndPassesTheRevisionsOfItsSource(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source := startCluster(t, 1)
	target := startCluster(t, 2)
	store := openDirectory(t)
	source.startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	// A restore into the source raises its revisions like this, after the base backup.
	require.NoError(t, source.Admin.SetRestoreBounds(ctx, admin.RestoreBounds{Revision: 1 << 52}))
	original, err := source.Data.Put(ctx, "key", []byte("1"))
	require.NoError(t, err)
	startTask(t, func(ctx context.Context) { assert.NoError(t, a.Follow(ctx, target.Cluster)) })
	target.waitForStandby(t, time.Now().Add(clockTolerance))
	_, err = target.Admin.Split(ctx, []admin.Cut{{Key: []byte("other"), Group: 2}})
	require.NoError(t, err)

	importPath := filepath.Join(t.TempDir(), "keys.jsonl")
	require.NoError(t, os.WriteFile(importPath, []byte(`{"key": "imported", "value": "1"}`), 0o600))
	commands := [][]string{
		{"put", "other", "1"}, {"increment", "key", "--idempotency-key", "order"}, {"delete", "k", "--prefix"},
		{"transaction", "-"}, {"import", importPath},
	}
	runCommand := func(arguments []string) (string, error) {
		command := target.newCommand(ctx, nil, slices.Clone(arguments)...)
		command.Stdin = strings.NewReader(
			`{"operations": [{"op": "increment", "key": "key"}, {"op": "increment", "key": "other"}]}`)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for _, arguments := range commands {
		output, err := runCommand(arguments)
		require.Error(t, err, arguments)
		require.Contains(t, output, "the cluster is a standby")
	}
	require.Equal(t, map[string]string{"key": "1"}, scanValues(t, target.Data))

	_, err = a.Promote(ctx, connectCluster(t, target.local).Cluster)
	require.NoError(t, err)
	restored, err := target.Data.Get(ctx, "key")
	require.NoError(t, err)
	require.Greater(t, restored.Revision, original.Revision+1<<48)
	for _, arguments := range commands {
		output, err := runCommand(arguments)
		require.NoError(t, err, output)
	}
	require.Equal(t, map[string]string{"imported": "1", "key": "1", "other": "2"}, scanValues(t, target.Data))
}

func TestArchiverAndStandbyOutliveTheCatalogNodeThatTheyWereGiven(t *testing.T) {
	t.Parallel()
	connectToFirstEndpoint := func(c testCluster) testCluster {
		local, err := localcluster.Open(c.local.Directory())
		require.NoError(t, err)
		local.Endpoints = local.Endpoints[:1]
		return connectCluster(t, local)
	}
	source := startCluster(t, 1)
	target := startCluster(t, 1)
	store := openDirectory(t)
	connectToFirstEndpoint(source).startArchiver(t, store)
	a, _ := waitForTime(t, store, time.Now())
	follower := connectToFirstEndpoint(target)
	stopFollower := startTask(t, func(ctx context.Context) { assert.NoError(t, a.Follow(ctx, follower.Cluster)) })
	target.waitForStandby(t, time.Now())
	for _, c := range []testCluster{source, target} {
		require.NoError(t, c.local.Kill("catalog-1"))
	}
	target.waitForStandby(t, time.Now().Add(time.Second))
	stopFollower()
	require.NoError(t, source.Admin.RemoveFeed(t.Context(), FeedName)) // The next base needs new connections.
	waitForTime(t, store, time.Now().Add(time.Second))
}

package upgradetest

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// listedEvent is an event in the output of the command watch.
type listedEvent struct {
	Key, Value string
	Revision   uint64
	Stamp      wire.Stamp `json:",string"`
}

// Events expire, so only a simulated clock finds those of the archive.
func TestStoredEventsOfFormat4AreRead(t *testing.T) {
	t.Parallel()
	archive := extractArchive(t, "version4")
	world, process, endpoints := startSimulation(t, archive)
	cursorText, err := os.ReadFile(filepath.Join(archive, "cursor.txt"))
	require.NoError(t, err)
	cursor, err := watch.ParseCursor(strings.TrimSpace(string(cursorText)))
	require.NoError(t, err)
	executor := process.NewExecutor("watch")
	stream := watch.StartStream(&watch.Config{
		Platform: process, Executor: executor, Stamps: &wire.StampTracker{}, Timeout: callTimeout,
		Source: watch.NewDirectSource(process, process, executor, endpoints, func() []string { return nil }),
	}, keyspace.PrefixSpan([]byte("z/")), cursor)
	expected := readJSON[[]listedEvent](t, archive, "events.json")
	require.Greater(t, len(expected), 10)
	var events []listedEvent
	for len(events) <= len(expected) {
		isAnswered := false
		stream.Next(func(batch watch.Batch, err error) {
			require.NoError(t, err)
			for _, event := range batch.Events {
				events = append(events, listedEvent{string(event.Key), string(event.Value), event.Revision, event.Stamp})
			}
			isAnswered = true
		})
		require.True(t, world.RunUntil(func() bool { return isAnswered }, callTimeout))
	}
	require.Equal(t, expected, events[:len(expected)])
	require.Equal(t, "z/last", events[len(expected)].Key, "only this write follows the listing")
}

// readEvents returns the first count events of prefix after cursor, by the command watch of executable.
func (c mixedCluster) readEvents(executable, prefix, cursor string, count int64) (events []listedEvent) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	command := exec.CommandContext(ctx, executable, "watch", prefix, "--cursor", cursor, "--json",
		"--timeout", waitTimeout.String(), "--dir", c.Directory())
	command.Stderr = c.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	defer func() {
		cancel()
		_ = command.Wait()
	}()
	for decoder := json.NewDecoder(output); int64(len(events)) < count; {
		var batch struct{ Events []listedEvent }
		require.NoError(c.t, decoder.Decode(&batch), "after %d of %d events", len(events), count)
		events = append(events, batch.Events...)
	}
	return events[:count]
}

// The transactions have two hot counters, of which one is lent from cluster version 5 on.
func TestFeedHasEachWriteOfASaleDuringTheRollingUpgrade(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, latestReleaseCommit)
	current := clustertest.BuildExecutable(t)
	c := mixedCluster{clustertest.Start(t, localcluster.Options{Executable: previous, Groups: 2, NoAutoSplit: true}), t}
	c.run("split", "m", "--to-group", "2")
	c.run("feed", "create", "all", "--prefix=", "--retention", "1h")
	cursor := decodeJSON[struct{ Cursor string }](t,
		runCommand(t, c.Cluster, "snapshot", "", "--json", "--timeout", waitTimeout.String())).Cursor
	s := &counterSale{t: t}
	t.Cleanup(func() {
		s.isStopped.Store(true)
		_ = s.buyers.Wait()
	})
	s.startBuyers(4, s.newBuyer(connectClient(t, client.Config{Endpoints: c.Endpoints, Direct: true})))
	requireEachTotal := func(executables ...string) {
		s.waitForSales(100)
		soldCount := s.soldCount.Load()
		for _, executable := range executables {
			for _, key := range hotCounterKeys {
				for index, event := range c.readEvents(executable, key, cursor, soldCount) {
					require.Equal(t, strconv.Itoa(index+1), event.Value, key)
				}
			}
		}
	}

	c.restart(current, c.Kill, "catalog-1", "node-1-1", "node-2-1", "node-2-2")
	c.requireEqualReplicas("node-1-2", "node-2-1")
	requireEachTotal(previous, current)
	c.restart(current, c.Terminate, "node-2-1") // It writes a checkpoint, which the previous release then opens.
	c.restart(previous, c.Kill, "node-2-1")
	c.requireEqualReplicas("node-1-1", "node-2-1")
	requireEachTotal(previous, current)

	c.restart(current, c.Terminate, "catalog-2", "catalog-3", "node-1-2", "node-1-3", "node-2-1", "node-2-3")
	waitUntil(t, "the next cluster version", func() bool { return getClusterVersion(t, c.Cluster) == version.MaxCluster })
	c.restart(current, c.Kill, "node-1-3", "node-2-3")
	c.requireEqualReplicas("node-1-2", "node-2-1")
	requireEachTotal(current)
	s.isStopped.Store(true)
	require.NoError(t, s.buyers.Wait())
	// Each order has written one seat. Their events have extensions, which the previous release must not get.
	seatCount := s.soldCount.Load() / 2
	require.Equal(t, c.readEvents(current, "z/seat/", cursor, seatCount),
		c.readEvents(previous, "z/seat/", cursor, seatCount))
	c.requireNoMismatch()
}

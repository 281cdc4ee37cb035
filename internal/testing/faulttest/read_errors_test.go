//go:build !race

package faulttest

import (
	"bytes"
	"errors"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

const tableDirectory = "/data/store/pebble"

// readFaults makes reads of a machine's tables fail with EIO.
type readFaults struct {
	// isUnreadable fails every read, until the store sets its files aside.
	isUnreadable atomic.Bool
	// isIntermittent fails every second read.
	isIntermittent atomic.Bool
	// The remaining fields belong to the test's goroutine.
	readCount, errorCount, failureCount  int
	hasFailedRepeatedly, hasDamagedBlock bool
}

func (f *readFaults) wrap(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isActive := f.isUnreadable.Load() || f.isIntermittent.Load()
		if !isActive || !strings.HasPrefix(operation.Path, tableDirectory) {
			return nil
		}
		if operation.Kind == errorfs.OpRename && operation.Path == tableDirectory {
			f.isUnreadable.Store(false)
		}
		// An error on one of Pebble's goroutines would reach the world at a time that no seed reproduces.
		if operation.Kind != errorfs.OpFileReadAt || !bytes.Contains(debug.Stack(), []byte("testing.tRunner")) {
			return nil
		}
		f.readCount++
		if !f.isUnreadable.Load() && f.readCount%2 == 0 {
			return nil
		}
		f.errorCount++
		f.hasFailedRepeatedly = f.hasFailedRepeatedly || f.isUnreadable.Load()
		return syscall.EIO
	}))
}

// isExpectedFailure reports whether an unreadable table explains that a replica stopped with err.
func (f *readFaults) isExpectedFailure(err error) bool {
	f.failureCount++
	isDamage := f.hasDamagedBlock && errors.Is(err, engine.ErrCorrupt)
	return isDamage || f.hasFailedRepeatedly && errors.Is(err, syscall.EIO)
}

// makeTablesUnreadable lasts until the replica has noticed, and counts as the group's one damaged disk.
func (f *faultInjector) makeTablesUnreadable(m *machine) {
	previous := f.damaged[m.group]
	if m.group == keyspace.CatalogGroup || !m.isReady() || previous != nil && !previous.isReady() {
		return
	}
	f.damaged[m.group] = m
	m.readFaults.isUnreadable.Store(true)
	f.runUntil(func() bool { return !m.readFaults.isUnreadable.Load() }, 2*time.Second)
	m.readFaults.isUnreadable.Store(false)
}

func TestRandomReadErrors(t *testing.T) {
	t.Parallel()
	available := map[string]fault{
		"unreadable tables":  (*faultInjector).makeTablesUnreadable,
		"intermittent reads": func(_ *faultInjector, m *machine) { m.readFaults.isIntermittent.Store(true) },
	}
	for _, name := range []string{"kill", "power off", "pause", "restart", "isolate", "slow disk", "group power loss"} {
		available[name] = faults[name]
	}
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, logLimits: tinyLogLimits, scrubInterval: shortScrubInterval})
		c.loadBulkData(randomKeyCount, 4<<10)
		for range 3 {
			c.newClient().startWorkers(2, 50*time.Millisecond, time.Second, c.newMixedOperations(randomKeyCount))
		}
		c.injectRandomFaults(newRandom(^seed), available)
		c.verify()
		counts := map[string]int{"replicas that started empty": c.logs.getCount("store starts empty")}
		for _, m := range c.machines {
			counts["read errors"] += m.readFaults.errorCount
		}
		return counts
	})
}

func TestReplicaWithAnUnreadableTableIsRebuilt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	user := c.newClient()
	user.execute(newPut("counter", "41"))
	c.runFor(35 * time.Second) // A checkpoint.
	forEach(c.groups[1], (*machine).kill)
	forEach(c.groups[1], (*machine).start)
	c.waitUntilSettled()
	leader := c.waitForLeader(1)
	leader.readFaults.isUnreadable.Store(true)
	startTime := c.world.Now()
	user.execute(newIncrement("counter"))
	user.execute(newPut("other", "v"))
	require.Less(t, c.world.Now()-startTime, 2*time.Second)
	c.waitUntil("the rebuild", func() bool { return !leader.readFaults.isUnreadable.Load() && leader.isReady() })
	require.Equal(t, 1, leader.readFaults.failureCount)
	c.verify()
}

//go:build !race

package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const sectorSize = 512

// syncTrigger runs an action just before a sync. Between two tasks, nearly all writes have been synced.
type syncTrigger struct {
	// mutex guards the fields, and stops Pebble's goroutines during the action.
	mutex sync.Mutex
	// action, unless it is nil, runs once, after skipCount syncs of paths with pathPrefix.
	action     func()
	pathPrefix string
	skipCount  int
}

func (s *syncTrigger) setAction(pathPrefix string, skipCount int, action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pathPrefix = pathPrefix
	s.skipCount = skipCount
	s.action = action
}

func (s *syncTrigger) wrapDisk(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		isSelected := s.action != nil && isSync && strings.HasPrefix(operation.Path, s.pathPrefix)
		// No seed reproduces the time of a sync on one of Pebble's goroutines.
		if isSelected && bytes.Contains(debug.Stack(), []byte("testing.tRunner")) {
			s.skipCount--
			if s.skipCount < 0 {
				s.action()
				s.action = nil
			}
		}
		return nil
	}))
}

// partialLoss builds a disk that has a part of the unsynced directory entries and sectors. Pebble's own partial clone
// depends on the order of maps, which no seed reproduces.
type partialLoss struct {
	t    require.TestingT
	seed uint64
	// result starts with what was synced. written has everything, and listed has its names with their synced contents.
	result, written, listed *vfs.MemFS
}

// cloneWithPartialLoss returns disk after a power loss. It syncs the directories of disk.
func cloneWithPartialLoss(t require.TestingT, disk *vfs.MemFS, seed uint64) *vfs.MemFS {
	keepAll := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom(0)}
	loss := partialLoss{t: t, seed: seed, result: disk.CrashClone(vfs.CrashCloneCfg{}), written: disk.CrashClone(keepAll)}
	directories, files := listPaths(t, loss.written, "/")
	for _, path := range directories {
		_ = durable.SyncDirectory(disk, path) // One of Pebble's goroutines may have just removed it.
	}
	loss.listed = disk.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range files {
		loss.copyFile(path)
	}
	return loss.result.CrashClone(keepAll)
}

func listPaths(t require.TestingT, disk *vfs.MemFS, root string) (directories, files []string) {
	directories = []string{root}
	for index := 0; index < len(directories); index++ {
		names, err := disk.List(directories[index])
		require.NoError(t, err)
		for _, name := range names {
			path := disk.PathJoin(directories[index], name)
			info, err := disk.Stat(path)
			require.NoError(t, err)
			if info.IsDir() {
				directories = append(directories, path)
			} else {
				files = append(files, path)
			}
		}
	}
	return directories, files
}

// isKept decides about one unsynced part of the file at path.
func (l *partialLoss) isKept(path string, part any) bool {
	return xxhash.Sum64String(fmt.Sprintln(l.seed, path, part))%4 <= l.seed%3
}

func (l *partialLoss) copyFile(path string) {
	writtenInfo, err := l.written.Stat(path)
	require.NoError(l.t, err)
	// Clones of one file have the same time, unlike a file that was renamed over another.
	isSameFile := func(disk *vfs.MemFS) bool {
		info, err := disk.Stat(path)
		return err == nil && info.ModTime().Equal(writtenInfo.ModTime())
	}
	if !isSameFile(l.listed) || !isSameFile(l.result) && !l.isKept(path, "name") {
		return
	}
	written, writtenErr := l.written.UnsafeGetFileDataBuffer(path)
	contents, err := l.listed.UnsafeGetFileDataBuffer(path)
	require.NoError(l.t, errors.Join(writtenErr, err))
	size := len(contents)
	contents = slices.Concat(contents, make([]byte, max(len(written)-size, 0)))
	if l.isKept(path, "size") {
		size = len(contents)
	}
	for start := 0; start < len(written); start += sectorSize {
		end := min(start+sectorSize, len(written))
		if !bytes.Equal(contents[start:end], written[start:end]) && l.isKept(path, start) {
			copy(contents[start:], written[start:end])
			size = max(size, end)
		}
	}
	require.NoError(l.t, l.result.MkdirAll(l.result.PathDir(path), 0o700))
	file, err := l.result.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(l.t, err)
	_, err = file.Write(contents[:size])
	require.NoError(l.t, errors.Join(err, file.Close()))
}

// powerOffBeforeSync cuts the power before one of the next syncs under pathPrefix, and keeps a part of the unsynced
// writes. A machine that is down starts first. It returns false if there was no such sync within 2 s.
func (m *machine) powerOffBeforeSync(pathPrefix string, skipCount int) bool {
	c := m.cluster
	seed := c.random.Uint64()
	var disk *vfs.MemFS
	m.syncTrigger.setAction(pathPrefix, skipCount, func() {
		m.process.PowerOff()
		disk = cloneWithPartialLoss(c.t, m.disk, seed)
	})
	m.start()
	isPoweredOff := c.runUntil(func() bool { return disk != nil }, 2*time.Second)
	m.syncTrigger.setAction("", 0, nil)
	if isPoweredOff {
		c.trace("power off %s before a sync under %s", m.name, pathPrefix)
		m.discardProcess(disk)
	}
	return isPoweredOff
}

func TestRandomPartialPowerLosses(t *testing.T) {
	t.Parallel()
	pathPrefixes := []string{"/data", "/data/log", "/data/store", tableDirectory, tableDirectory + "/MANIFEST"}
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		counts := map[string]int{}
		available := map[string]fault{}
		for _, prefix := range pathPrefixes {
			event := "power losses under " + prefix
			counts[event] = 0
			powerOff := func(m *machine, skipCount int) {
				hasPath := m.group != keyspace.CatalogGroup || !strings.HasPrefix(prefix, "/data/store")
				if hasPath && m.powerOffBeforeSync(prefix, skipCount) {
					counts[event]++
				}
			}
			available["power loss under "+prefix] = func(f *faultInjector, m *machine) {
				powerOff(m, f.random.IntN(2))
				if f.random.IntN(2) == 0 {
					forEach(f.groups[m.group], (*machine).powerOff)
				}
			}
			available["power loss at a start under "+prefix] = func(f *faultInjector, m *machine) {
				m.powerOff()
				powerOff(m, f.random.IntN(8))
			}
		}
		c := startCluster(t, clusterOptions{seed: seed, logLimits: tinyLogLimits, scrubInterval: shortScrubInterval})
		c.loadBulkData(randomKeyCount, 4<<10)
		for range 3 {
			c.newClient().startWorkers(2, 50*time.Millisecond, time.Second, c.newMixedOperations(randomKeyCount))
		}
		c.injectRandomFaults(newRandom(^seed), available)
		c.verify()
		// A majority may lose power at once, so a torn write must never count as damage.
		require.Zero(t, c.logs.getCount("store starts empty"))
		require.Zero(t, c.logs.getCount("discarding the damaged log"))
		return counts
	})
}

//go:build !race

package faulttest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// backup is the contents of one capture.
type backup struct {
	startTime time.Duration
	values    map[string]string
	// idempotencyRecords holds the distinct records of each key.
	idempotencyRecords map[string]map[string]bool
	// idempotencyPages has those records as a restore gets them.
	idempotencyPages [][]byte
	retryCount       int
	result           capture.Result
	isDone           bool
	err              error
}

// startBackup runs a capture in a process of its own, and then done, unless it is nil.
func (c *cluster) startBackup(done func(*backup)) *backup {
	b := &backup{startTime: c.world.Now(), values: map[string]string{}, idempotencyRecords: map[string]map[string]bool{}}
	process := c.world.NewProcess(fmt.Sprintf("backup-%d", b.startTime), transport.RoleRead)
	config := capture.Config{
		Platform: process, Network: process, Endpoints: c.endpoints, Timeout: waitTimeout / 4, PageBytes: 2 << 10,
		WritePage: b.addPage,
		OnRetry: func(cause error) {
			c.trace("the backup repeats its attempt: %v", cause)
			b.retryCount++
		},
	}
	if c.hasPartWriters {
		c.parts.addDestination(&config)
	}
	capture.Start(config, func(result capture.Result, err error) {
		c.trace("the backup has ended, error %v", err)
		b.result = result
		b.isDone = true
		b.err = err
		if done != nil {
			done(b)
		}
	})
	return b
}

func (b *backup) addPage(section pb.Section, records []byte) error {
	if section == pb.Section_SECTION_IDEMPOTENCY {
		b.idempotencyPages = append(b.idempotencyPages, slices.Clone(records))
	}
	for record, err := range wire.DecodeRecords(records) {
		key := string(record.Key)
		_, isRepeated := b.values[key]
		switch {
		case err != nil:
			return err
		case section == pb.Section_SECTION_DATA && isRepeated:
			panic(fmt.Sprintf("the backup has key %q twice", key))
		case section == pb.Section_SECTION_DATA:
			b.values[key] = string(record.Value)
		default:
			if b.idempotencyRecords[key] == nil {
				b.idempotencyRecords[key] = map[string]bool{}
			}
			// A fetched copy has another storage key than the original, but the same stored value.
			reader := wire.NewReader(record.Value)
			reader.Bytes()
			b.idempotencyRecords[key][string(reader.Rest())] = true
		}
	}
	return nil
}

func (c *cluster) waitForBackup(b *backup) *backup {
	c.t.Helper()
	c.waitUntil("the backup", func() bool { return b.isDone })
	require.NoError(c.t, b.err, "seed %d", c.seed)
	return b
}

func (c *cluster) countPins() (count int) {
	for _, m := range c.machines {
		names, _ := m.disk.List("/data/store/pins") // A catalog node has no such directory.
		count += len(names)
	}
	return count
}

// startCutWorkload starts clients whose writes a [cutChecker] follows.
func (c *cluster) startCutWorkload() *cutChecker {
	checker := &cutChecker{cluster: c, writes: map[string][]*trackedWrite{}}
	for range 3 {
		c.newClient()
	}
	for range 6 {
		checker.startKey()
	}
	return checker
}

func TestBackupsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		_, events := runRandomBackups(t, seed)
		return events
	})
}

// runRandomBackups runs one seed, and returns its verified cluster and the counts of its events.
func runRandomBackups(t *testing.T, seed uint64, adjustments ...func(*clusterOptions)) (*cluster, map[string]int) {
	options := clusterOptions{seed: seed, groupCount: 2 + int(seed%2), logLimits: tinyLogLimits}
	c := startCluster(t, options.adjust(adjustments))
	c.loadBulkData(randomKeyCount, 1<<(8+seed%8))
	checker := c.startCutWorkload()
	events := map[string]int{"finished backups": 0, "repeated attempts": 0, "idempotency records": 0}
	var last *backup
	var startNext func()
	startNext = func() {
		if checker.isStopped {
			return
		}
		last = c.startBackup(func(b *backup) {
			events["repeated attempts"] += b.retryCount
			if b.err == nil { // The faults may destroy both pins of a group.
				require.NoError(t, checker.check(b), "seed %d: the backup from %s", seed, b.startTime)
				require.Equal(t, randomKeyCount, b.countBulkKeys(), "seed %d", seed)
				events["finished backups"]++
				events["idempotency records"] += len(b.idempotencyRecords)
			}
			c.world.After(c.drawDuration(api.MinLogPauseInterval), startNext)
		})
	}
	startNext()
	c.injectRandomFaults(newRandom(^seed), faults)
	c.endFaults()
	checker.isStopped = true
	c.waitUntil("the writes and the last backup", func() bool { return checker.pendingCount == 0 && last.isDone })
	c.verify()
	require.NoError(t, checker.check(c.waitForBackup(c.startBackup(nil))), "seed %d: the final backup", seed)
	return c, events
}

func (b *backup) countBulkKeys() (count int) {
	for key := range b.values {
		if strings.HasSuffix(key, "/bulk") {
			count++
		}
	}
	return count
}

// A copy whose groups are read at different times is what a backup without a barrier gives.
func TestCutCheckerRejectsACopyOfTwoInstants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	boundary := formatKey(randomKeyCount / 2)
	c.operator.finishChange(newSplit(newCut(boundary, targetGroup)))
	checker := c.startCutWorkload()
	c.runFor(time.Second)
	first := c.waitForBackup(c.startBackup(nil))
	second := c.waitForBackup(c.startBackup(nil))
	require.NoError(t, checker.check(first))
	require.NoError(t, checker.check(second))
	c.runFor(time.Second)
	require.Zero(t, c.countPins(), "a finished backup releases its pins")

	stale := *first
	stale.startTime = second.startTime
	require.ErrorContains(t, checker.check(&stale), "lacks")
	withoutRecords := *second
	withoutRecords.idempotencyRecords = nil
	require.ErrorContains(t, checker.check(&withoutRecords), "idempotency records")

	maps.DeleteFunc(first.values, func(key, _ string) bool { return key >= boundary })
	maps.DeleteFunc(first.idempotencyRecords, func(key string, _ map[string]bool) bool { return key >= boundary })
	for key, value := range second.values {
		if key >= boundary {
			first.values[key] = value
			first.idempotencyRecords[key] = second.idempotencyRecords[key]
		}
	}
	require.ErrorContains(t, checker.check(first), "lacks")
}

// One group's pause ends, and it acknowledges writes, before the other group's pause begins.
func TestBackupRepeatsAnAttemptWhosePausesDoNotOverlap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	c.operator.finishChange(newSplit(newCut(formatKey(randomKeyCount/2), targetGroup)))
	checker := c.startCutWorkload()
	delayedLeader := c.waitForLeader(targetGroup)
	callCount := 0
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if frame.To == delayedLeader.name && matchCall(api.PauseLog.Name)(c, frame) {
			callCount++
			if callCount == 2 { // The first call only finds the leader.
				fate.Delay = 400 * time.Millisecond
			}
		}
		return fate
	}
	b := c.waitForBackup(c.startBackup(nil))
	require.NoError(t, checker.check(b))
	require.Equal(t, 1, b.retryCount)
	c.runFor(time.Second)
	require.Zero(t, c.countPins(), "a failed attempt releases its pins")
}

func TestBackupOfAStalledHandoff(t *testing.T) {
	t.Parallel()
	isPartlyImported := matchTargetSpanState(func(spanState *ownership.SpanState) bool {
		return len(spanState.Imported) > 0
	})
	for name, isReached := range map[string]func(*cluster) bool{
		"prepared":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_PREPARED) },
		"released":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_RELEASED) },
		"acquired":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_ACQUIRED) },
		"partly imported": isPartlyImported,
		"imported":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_IMPORTED) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1})
			writer := c.newClient()
			expected := map[string]string{}
			for index := range randomKeyCount {
				expected[formatKey(index)] = fmt.Sprintf("%*d", 64<<10, index)
				order := newPut(formatKey(index), expected[formatKey(index)])
				order.IdempotencyKey = []byte("order")
				writer.execute(order)
			}
			c.operator.requestChange(newMove(formatKey(0), targetGroup), time.Second)
			c.waitUntil(name, func() bool { return isReached(c) })
			c.disconnect(getNames(c.groups[sourceGroup]), getNames(c.groups[targetGroup]))
			c.runFor(100 * time.Millisecond)
			if name == "partly imported" {
				require.True(t, isPartlyImported(c))
				writer.execute(wire.Operation{Opcode: wire.OpDelete, Key: []byte(formatKey(0))})
				delete(expected, formatKey(0))
				for _, key := range []string{formatKey(randomKeyCount - 2), formatKey(randomKeyCount-2) + "/new"} {
					expected[key] = "written at the target"
					writer.execute(newPut(key, expected[key]))
				}
			}
			b := c.waitForBackup(c.startBackup(nil))
			require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(b.values)))
			require.True(t, maps.Equal(expected, b.values))
			require.Len(t, b.idempotencyRecords, randomKeyCount)
		})
	}
}

func TestBackupSurvivesAPowerLossAndTheDeathOfAFollower(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	c.loadBulkData(randomKeyCount, 4<<10)
	followers := c.getFollowers(sourceGroup)
	readCount := 0
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if matchCall(api.ReadPin.Name)(c, frame) {
			readCount++
		}
		return simworld.Fate{}
	}
	b := c.startBackup(nil)
	c.waitUntil("a part of the backup", func() bool { return readCount > randomKeyCount/2 })
	require.Equal(t, 2, c.countPins(), "the leader has no pin")
	forEach(c.machines, (*machine).powerOff)
	require.Equal(t, 2, c.countPins())
	forEach(c.machines, (*machine).start)
	c.waitUntil("more of the backup", func() bool { return len(b.values) > randomKeyCount*3/4 })
	followers[0].kill()
	require.Equal(t, randomKeyCount, c.waitForBackup(b).countBulkKeys())
	require.Zero(t, b.retryCount)
}

func TestBackupNamesAGroupThatIsDownAndPausesNoOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	c.operator.finishChange(newSplit(newCut("m", targetGroup)))
	forEach(c.groups[3], (*machine).kill)
	c.waitForBackup(c.startBackup(nil)) // Group 3 stores nothing.

	forEach(c.groups[targetGroup], (*machine).kill)
	writer := c.newClient()
	writer.execute(newPut("a", ""))
	writer.highestLatency = 0
	writer.startWorkers(1, 5*time.Millisecond, time.Second, func() wire.Operation { return newPut("a", "") })
	b := c.startBackup(nil)
	c.waitUntil("the backup", func() bool { return b.isDone })
	require.ErrorContains(t, b.err, "find the leader of group 2")
	require.Less(t, writer.highestLatency, 20*time.Millisecond)
}

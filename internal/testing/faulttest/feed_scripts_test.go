//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Each script has a counter and a second key, and a unique value as its argument. None deletes a key.
const (
	countScript = `redis.call('INCR', KEYS[1]) `
	// logScript overwrites its second key, and patchScript changes that in place.
	logScript   = countScript + `return redis.call('SET', KEYS[2], ARGV[1])`
	patchScript = countScript + `return redis.call('SETRANGE', KEYS[2], 0, ARGV[1])`
	// holdScript uses the time, and its key expires before the commit.
	holdScript = countScript + `redis.call('TIME') return redis.call('SET', KEYS[2], ARGV[1], 'PX', 1)`
)

// scriptWrite is the write of the second key of one script.
type scriptWrite struct{ key, value string }

// mergedScripts sends bursts of scripts that share a counter, so that gateways and leaders merge their commits.
type mergedScripts struct {
	*cluster
	counterKey string
	// outcomes has the error of each script that has ended.
	outcomes    map[scriptWrite]error
	scriptCount int
	isStopped   bool
}

func (s *mergedScripts) submitBurst(k *scriptClient) {
	source := drawElement(s.cluster, []string{logScript, logScript, logScript, patchScript, patchScript, holdScript})
	// The second key is on the counter's group or on another, and usually contended too.
	key := formatKey(drawElement(s.cluster, []int{0, randomKeyCount - 1})) + fmt.Sprint("/log/", s.random.IntN(2))
	if source == holdScript {
		key += "/hold"
	}
	for range 8 {
		s.scriptCount++
		write := scriptWrite{key: key, value: fmt.Sprintf("%08d", s.scriptCount)}
		job := newScriptJob(source, []string{s.counterKey, write.key}, write.value)
		job.done = func(*scriptJob) {
			require.False(s.t, job.err == nil && strings.HasPrefix(job.reply, "-"), "seed %d: %s", s.seed, job.reply)
			s.outcomes[write] = job.err
		}
		k.submitJobs(2*time.Second, job)
	}
}

func (s *mergedScripts) repeatBursts(gateways []*scriptClient) {
	s.world.After(s.drawDuration(400*time.Millisecond), func() {
		if s.isStopped {
			return
		}
		for _, k := range gateways {
			if len(k.jobs) == 0 {
				s.submitBurst(k)
			}
		}
		s.repeatBursts(gateways)
	})
}

// verifyEvents requires each value of the counter in order, and one put for each script that has applied.
func (s *mergedScripts) verifyEvents(events []wire.Event) (counts map[string]int) {
	counts = map[string]int{"merged events": 0, "expiring puts": 0}
	putCounts := map[scriptWrite]int{}
	counter := 0
	var counterStamp wire.Stamp
	for _, event := range events {
		require.False(s.t, event.IsDelete, "seed %d: key %q has a delete", s.seed, event.Key)
		if string(event.Key) != s.counterKey {
			putCounts[scriptWrite{string(event.Key), string(event.Value)}]++
			if event.ExpiresAt != 0 {
				counts["expiring puts"]++
			}
			continue
		}
		counter++
		require.Equal(s.t, strconv.Itoa(counter), string(event.Value), "seed %d", s.seed)
		if event.Stamp == counterStamp {
			counts["merged events"]++
		}
		counterStamp = event.Stamp
	}
	require.Len(s.t, putCounts, counter, "seed %d: each script writes two keys", s.seed)
	for write, err := range s.outcomes {
		switch {
		case err == nil:
			require.Equal(s.t, 1, putCounts[write], "seed %d: %+v", s.seed, write)
		case errors.Is(err, dispatch.ErrNotApplied):
			require.Zero(s.t, putCounts[write], "seed %d: %+v", s.seed, write)
		default:
			require.LessOrEqual(s.t, putCounts[write], 1, "seed %d: %+v", s.seed, write)
		}
	}
	return counts
}

func TestFeedHasEachWriteOfMergedScriptsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c, _ := startContendedCluster(t, seed)
		c.operator.createFeed(wire.MaxFeedRetention)
		reader := c.newFeedClient(transport.RoleRead, "").startAtPresent()
		s := &mergedScripts{cluster: c, counterKey: formatKey(0) + "/counter", outcomes: map[scriptWrite]error{}}
		gateways := []*scriptClient{c.newScriptClient(), c.newScriptClient()}
		s.repeatBursts(gateways)
		c.runFor(time.Second)
		c.injectRandomFaults(newRandom(^seed), faults)
		s.isStopped = true
		c.verifyTransactions()
		end := c.newFeedClient(transport.RoleRead, "").takeSnapshot(feedSpan).Cursor
		reader.stream.Advance(end.Stamp)
		c.waitUntil("the last event", func() bool { return reader.cursor.Stamp >= end.Stamp || reader.err != nil })
		require.NoError(t, reader.err, "seed %d", seed)
		counts := s.verifyEvents(reader.events)
		counts["scripts at a leader"] = gateways[0].countLeaderJobs() + gateways[1].countLeaderJobs()
		return counts
	})
}

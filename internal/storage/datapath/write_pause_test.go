package datapath

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// newPauseQuery pauses the keys from "b" to "d", or leaves the pause if pauseTime is 0.
// With keys, it pauses only those.
func newPauseQuery(reader uint64, pauseTime int64, keys ...string) wire.Operation {
	query := wire.WriteQuery{Reader: reader, PauseTime: pauseTime, LastKey: []byte("d")}
	if len(keys) > 0 {
		query.Keys = wire.NewKeyFilter(len(keys))
	}
	for _, key := range keys {
		query.Keys.AddHash(wire.HashWrittenKey([]byte(key)))
	}
	get := newGet("b")
	get.ListsWrites = true
	get.Value = query.Append(nil)
	return get
}

func newPausableOwner(t *testing.T, effects ...semantics.Effects) (*leader, *client) {
	l := newOwner(t, func(config *Config) { config.Interpreter = (*queuedEffects)(&effects) })
	settings := store.Settings{Revision: 1, ClusterVersion: version.Cluster5, IdempotencyRetention: time.Hour}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	return l, l.connect("client", transport.RoleWrite)
}

func (l *leader) countPausedWrites() int { return len(l.server.parked.lists[waitsForPause]) }

func TestPauseHoldsTheWritesOfItsKeysUntilItsLastReaderLeaves(t *testing.T) {
	l, c := newPausableOwner(t)
	c.send(1, newPauseQuery(1, l.Now()), newPauseQuery(2, l.Now()))
	sequence := c.send(1, newPut("a", "1"), newPut("c", "1"), newGet("c"), newPut("e", "1"))
	c.send(1, newPauseQuery(1, 0))
	require.Equal(t, 1, l.countPausedWrites())
	c.send(1, newPauseQuery(2, 0))
	require.Zero(t, l.countPausedWrites())
	l.serve()
	require.Equal(t, wire.StatusOK, c.results[sequence+1].Status)
}

func TestPauseHoldsNoKeyBetweenThoseOfItsReaders(t *testing.T) {
	l, c := newPausableOwner(t)
	c.send(1, newPauseQuery(1, l.Now(), "b"), newPauseQuery(2, l.Now(), "d"), newPut("c", "1"))
	require.Zero(t, l.countPausedWrites())
	c.send(1, newPut("b", "1"))
	c.send(1, newPut("d", "1"))
	require.Equal(t, 2, l.countPausedWrites())
}

// The first key of each run is "a", so only its evaluation shows whether the pause applies.
func TestPauseHoldsNoScriptOnOtherKeys(t *testing.T) {
	newEffects := func(steps ...wire.Operation) semantics.Effects {
		return semantics.Effects{Outcome: wire.RunCommitted, Steps: steps}
	}
	l, c := newPausableOwner(t, newEffects(newPut("a", "1"), newPut("c", "1")),
		newEffects(newPut("a", "2"), newPut("b", "discarded")), newEffects(newPut("a", "3"), newPut("b", "3")))
	c.send(1, newPauseQuery(1, l.Now(), "b"))
	c.send(1, newRun())
	require.EqualValues(t, 1, l.server.GetStats().RunCount)
	require.Zero(t, l.countPausedWrites())

	sequence := c.send(1, newRun())
	require.Equal(t, 1, l.countPausedWrites())
	c.send(1, newPauseQuery(1, 0))
	l.serve()
	require.Equal(t, wire.StatusOK, c.results[sequence].Status)
	require.Equal(t, "3", string(c.run(newGet("b")).Value))
}

func TestPauseOfManyKeysHoldsFewOthers(t *testing.T) {
	listKeys := func(reader string, count int) (keys []string) {
		for index := range count {
			keys = append(keys, fmt.Sprint("c/", reader, index))
		}
		return keys
	}
	for _, keyCount := range []int{2048, 20_000, 100_000} {
		l, c := newPausableOwner(t)
		// The merge both enlarges a filter and adds a smaller one.
		var pausedKeys []string
		for index, count := range []int{200, keyCount, 200} {
			keys := listKeys(fmt.Sprint("reader ", index, "/"), count)
			c.send(1, newPauseQuery(uint64(index+1), l.Now(), keys...))
			pausedKeys = append(pausedKeys, keys...)
		}
		countHeld := func(keys []string) (count int) {
			for _, key := range keys {
				if l.server.pause.containsKey([]byte(key)) {
					count++
				}
			}
			return count
		}
		require.Equal(t, keyCount+400, countHeld(pausedKeys))
		require.Less(t, countHeld(listKeys("other", 10_000)), 100, "%d keys", keyCount)
	}
}

// The filter of 2,048 keys has the fewest bits for each.
func TestPauseHoldsNoWriteOfAnotherKey(t *testing.T) {
	const pausedKeyCount, otherKeyCount = 2048, 10_000
	l, c := newPausableOwner(t)
	var keys []string
	for index := range pausedKeyCount {
		keys = append(keys, fmt.Sprint("c/read/", index))
	}
	c.send(1, newPauseQuery(1, l.Now(), keys...))
	var violation error
	for index := 0; index < otherKeyCount && violation == nil; index++ {
		if key := fmt.Sprint("c/other/", index); l.server.pause.containsKey([]byte(key)) {
			c.send(1, newPut(key, "1"))
			require.Equal(t, 1, l.countPausedWrites())
			violation = fmt.Errorf("the pause holds a write of %s", key)
		}
	}
	knownbug.ExpectFailure(t, "large-read-pauses-other-keys", "holds a write", violation)
}

func TestPausesAreShortAndRare(t *testing.T) {
	l, c := newPausableOwner(t)
	c.send(1, newPauseQuery(1, l.Now()), newPut("c", "1"))
	require.Equal(t, 1, l.countPausedWrites())
	l.world.RunFor(wire.MaxWritePause)
	c.send(1, newPauseQuery(2, l.Now()), newPut("c", "2"))
	require.Zero(t, l.countPausedWrites())
	l.serve()
	require.Equal(t, "2", string(c.run(newGet("c")).Value))
}

func TestOnlyAWriterOfAllKeysListsWrites(t *testing.T) {
	for _, user := range []*pb.User{{Role: pb.User_READ}, {Role: pb.User_WRITE, Prefixes: [][]byte{[]byte("b")}}} {
		l := newOwner(t)
		require.Equal(t, wire.StatusPermissionDenied, l.connectAs(user).run(newPauseQuery(1, l.Now())).Status)
	}
}

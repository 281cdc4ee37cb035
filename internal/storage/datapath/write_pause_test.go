package datapath

import (
	"fmt"
	"slices"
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
)

// newPauseQuery pauses keys, by default "b", "c" and "d", or leaves the pause if pauseTime is 0.
func newPauseQuery(reader uint64, pauseTime int64, keys ...string) wire.Operation {
	if len(keys) == 0 {
		keys = []string{"b", "c", "d"}
	}
	var digests []uint64
	for _, key := range keys {
		digests = append(digests, wire.DigestKey([]byte(key)))
	}
	query := wire.WriteQuery{Reader: reader, PauseTime: pauseTime, LastKey: []byte("d"), Keys: wire.NewKeySet(digests)}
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

func listPausableKeys(name string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("c/", name, "/", index))
	}
	return keys
}

func (l *leader) countPausedKeys(keys []string) (count int) {
	for _, key := range keys {
		if l.server.pause.containsKey([]byte(key)) {
			count++
		}
	}
	return count
}

func TestPauseHoldsNoWriteOfAnotherKey(t *testing.T) {
	for _, keyCount := range []int{2048, 20_000, 64 << 10} {
		l, c := newPausableOwner(t)
		// The sets are smaller and larger than the previous one, equal to it, and parts of it.
		var pausedKeys []string
		for index, count := range []int{200, keyCount, keyCount, keyCount * 3 / 4, 200, 150} {
			keys := listPausableKeys(fmt.Sprint("reader ", min(index, 1)+index/4), count)
			c.send(1, newPauseQuery(uint64(index+1), l.Now(), keys...))
			pausedKeys = append(pausedKeys, keys...)
		}
		require.Equal(t, len(pausedKeys), l.countPausedKeys(pausedKeys))
		require.Zero(t, l.countPausedKeys(listPausableKeys("other", 10_000)), "%d keys", keyCount)
	}
}

func TestPauseBoundsItsKeySets(t *testing.T) {
	var pause writePause
	const digestCount = 10_000
	for reader := range 200 {
		digests := make([]uint64, digestCount-reader)
		for index := range digests {
			digests[index] = uint64(reader*digestCount + index)
		}
		pause.addKeys(wire.NewKeySet(digests))
		require.LessOrEqual(t, len(pause.keySets), 8)
	}
	require.InDelta(t, maxPausedKeyBytes-8*digestCount/2, len(slices.Concat(pause.keySets...)), 8*digestCount/2)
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

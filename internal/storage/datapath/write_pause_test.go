package datapath

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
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
		query.Keys = make(wire.KeyFilter, wire.KeyFilterSize)
	}
	for _, key := range keys {
		query.Keys.AddHash(wire.HashWrittenKey([]byte(key)))
	}
	get := newGet("b")
	get.ListsWrites = true
	get.Value = query.Append(nil)
	return get
}

func newPausableOwner(t *testing.T) (*leader, *client) {
	l := newOwner(t)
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

func TestPauseHoldsNoScriptOnOtherKeys(t *testing.T) {
	l, c := newPausableOwner(t)
	c.send(1, newPauseQuery(1, l.Now(), "b"))
	var violation error
	if l.server.pause.holdsWrite(&wire.Operation{Opcode: wire.OpRun, Key: []byte("z"), Value: (&wire.Run{}).Append(nil)}) {
		violation = errors.New("the pause holds the script")
	}
	knownbug.ExpectFailure(t, "large-read-pauses-other-keys", "holds the script", violation)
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

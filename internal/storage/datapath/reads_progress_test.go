package datapath

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const unreadableKey = "unreadable"

// damagedStore fails each call that reads unreadableKey.
type damagedStore struct{ Store }

func (s damagedStore) Read(operations []byte, now int64, outcome *store.Outcome) ([]byte, error) {
	if bytes.Contains(operations, []byte(unreadableKey)) {
		return nil, errors.New("permission denied")
	}
	return s.Store.Read(operations, now, outcome)
}

func TestFailedReadFailsNoOtherReadOfItsRequest(t *testing.T) {
	l := newOwner(t, func(config *Config) { config.Store = damagedStore{config.Store} })
	c := l.connect("client", transport.RoleWrite)
	first := c.send(1, newGet("a"), newGet(unreadableKey), newGet("b"), newGet("c"), newGet(unreadableKey))
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusRetry, wire.StatusOK, wire.StatusOK, wire.StatusRetry},
		c.getStatuses(first))
	require.Equal(t, replication.ReadProgress{FailureCount: 1}, l.server.GetReadProgress())
}

func TestReadsLeaveTheApplyExecutorWhileTheWorkersWait(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	l.process.SetStalled("read", true)
	first := c.send(1, newGet("a"))
	l.serve()
	startTime := l.server.GetReadProgress().OldestStartTime
	require.Positive(t, startTime)

	l.server.readTime.Store(1)
	c.send(1, newGet("b"))
	l.serve()
	require.Equal(t, []wire.Status{0, 0}, c.getStatuses(first))
	require.Equal(t, startTime, l.server.GetReadProgress().OldestStartTime)

	// Both reads expire before they run, which says nothing about the time of a read.
	l.server.readTime.Store(int64(time.Second))
	l.world.RunFor(2 * c.timeout)
	l.process.SetStalled("read", false)
	l.serve()
	require.Equal(t, int64(time.Second), l.server.readTime.Load())
	require.Zero(t, l.server.GetReadProgress())
}

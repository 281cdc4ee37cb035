//go:build !race

package faulttest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The follower's disk reports 1 MiB of free space throughout.
func TestFollowerWithoutFreeSpaceStoresNoMoreValues(t *testing.T) {
	c, client := startWithValue(t, "0")
	follower := c.getFollowers(sourceGroup)[0]
	follower.isShortOfSpace = true
	c.runFor(10 * time.Second)
	bytesBefore := follower.countFileBytes("/data")
	value := make([]byte, 256<<10)
	for index := range 16 {
		for offset := range value {
			value[offset] = byte(c.random.Uint32())
		}
		client.submit(newPut(formatKey(index), string(value)), time.Second, nil)
		c.runFor(100 * time.Millisecond)
	}
	c.runFor(time.Second)
	require.LessOrEqual(t, follower.countFileBytes("/data")-bytesBefore, int64(1<<20))
}

func (m *machine) countFileBytes(path string) (byteCount int64) {
	info, err := m.disk.Stat(path)
	require.NoError(m.cluster.t, err)
	if !info.IsDir() {
		return info.Size()
	}
	names, err := m.disk.List(path)
	require.NoError(m.cluster.t, err)
	for _, name := range names {
		byteCount += m.countFileBytes(m.disk.PathJoin(path, name))
	}
	return byteCount
}

// The simulation charges nothing for a connection, so this shows the cause of the overload only.
func TestManyClientsOfALargeClusterDoNotAllGoDirect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 32})
	only := c.startGateways(1)[0]
	var users []*relay.Client
	for range 210 {
		user := c.newRelayClient(relay.ClientConfig{Endpoints: c.endpoints}, 0)
		user.startWorkers(1, 200*time.Millisecond, time.Second, func() wire.Operation { return newIncrement(user.name) })
		users = append(users, user.submitter.(*relay.Client))
	}
	c.waitUntil("all clients on the gateway", func() bool {
		return only.server.CountConnections() == len(users) && !slices.ContainsFunc(users, (*relay.Client).IsDirect)
	})
	only.process.Kill()
	c.runFor(2 * time.Second)
	var violation error
	if len(slices.DeleteFunc(users, (*relay.Client).IsDirect)) == 0 {
		violation = errors.New("every client has gone direct")
	}
	knownbug.ExpectFailure(t, "clients-without-gateways-go-direct", "gone direct", violation)
}

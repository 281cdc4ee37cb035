//go:build !race

package faulttest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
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

// The overload ends at the frame that replicates its first skip, so a later leader has no evidence of it.
func TestSkipSurvivesACrashOfTheCatalogsLeader(t *testing.T) {
	t.Parallel()
	checkSkipIsLogged := func(crashes bool) error {
		c := startCluster(t, clusterOptions{seed: 1, capacityLimit: 200})
		c.operator.pauseScheduler()
		leader := c.waitForLeader(keyspace.CatalogGroup)
		isProposed := false
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			isReplication := frame.From == leader.name && c.isMember(frame.To, keyspace.CatalogGroup)
			isProposed = isProposed || isReplication && bytes.Contains(frame.Payload, []byte(scheduler.SkipPaused))
			return simworld.Fate{Drop: crashes && isProposed && isReplication}
		}
		c.startOverload()
		c.waitUntil("the proposal of a skip", func() bool { return isProposed })
		if crashes {
			leader.powerOff()
		}
		c.clients[0].process.Kill()
		forEach(c.groups[sourceGroup], (*machine).kill)
		c.runFor(3 * time.Second)
		c.endFaults()
		c.runFor(3 * time.Second)
		isSkip := func(record *pb.DecisionRecord) bool { return record.GetReason() == string(scheduler.SkipPaused) }
		if !slices.ContainsFunc(c.operator.listDecisions(), isSkip) {
			return errors.New("the decision log lacks the skip")
		}
		return nil
	}
	require.NoError(t, checkSkipIsLogged(false))
	knownbug.ExpectFailure(t, "catalog-crash-loses-uncommitted-skips", "lacks the skip", checkSkipIsLogged(true))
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

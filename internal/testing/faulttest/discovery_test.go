//go:build !race

package faulttest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// recoveryTimeout is how long a client may need for a key once the cluster has no fault. It allows for
// connections that a power loss has left open.
const recoveryTimeout = 10 * time.Second

// requireRunningClientsWork requires that each client that has run workers can still read every key,
// with whatever routes, addresses and connections the faults have left it.
func (c *cluster) requireRunningClientsWork() {
	c.t.Helper()
	keys := slices.Sorted(maps.Keys(c.keys))
	for _, client := range c.clients {
		if !client.hasRunWorkers {
			continue
		}
		earlierFailureCount := len(client.failures)
		for _, key := range keys {
			client.submit(newGet(key), recoveryTimeout, nil)
		}
		client.stopWorkers()
		require.Empty(c.t, client.failures[earlierFailureCount:], "seed %d: final reads of %s", c.seed, client.name)
	}
}

// replaceCatalogNode swaps replaced for a new machine. Running clients keep their earlier endpoints.
func (o *operator) replaceCatalogNode(replaced *machine) {
	c := o.cluster
	o.finishReplacement(replaced, o.startReplacement(replaced))
	c.endpoints = getNames(c.groups[keyspace.CatalogGroup])
	o.catalog.SetAddresses(c.endpoints)
}

// reuseNode replaces the storage node reused by a new machine, and then replaced, a node of another group,
// by reused. The address of reused thus passes from one group to another.
func (o *operator) reuseNode(reused, replaced *machine) (spare *machine) {
	c := o.cluster
	spare = o.startReplacement(reused)
	c.waitUntil("the erasure of "+reused.name, func() bool {
		return reused.getOwnership() == nil && reused.server.Ready()
	})
	c.groups[reused.group] = slices.DeleteFunc(c.groups[reused.group], func(m *machine) bool { return m == reused })
	reused.group = replaced.group
	c.groups[reused.group] = append(c.groups[reused.group], reused)
	c.runFor(2 * time.Second) // The catalog learns from a heartbeat that the node is a spare.
	request := &pb.ReplaceNodeRequest{RequestId: c.random.Uint64(), Name: replaced.name, Spare: reused.name}
	invoke(c, o.catalog, api.ReplaceNode, request)
	o.finishReplacement(replaced, reused)
	return spare
}

// reuseNodeElsewhere moves the storage node reused to the next group.
func (f *faultInjector) reuseNodeElsewhere(reused *machine) {
	if reused.group == keyspace.CatalogGroup {
		return
	}
	f.endFaults()
	f.waitUntilSettled()
	formerGroup := reused.group
	replaced := drawElement(f.cluster, f.groups[formerGroup%keyspace.GroupID(f.groupCount)+1])
	spare := f.operator.reuseNode(reused, replaced)
	f.waitUntilSettled()
	for _, m := range []*machine{spare, reused} {
		f.backups[m] = m.copyDisk(true)
		delete(f.damaged, m.group)
	}
}

// replaceCatalog replaces the catalog node replaced, or all catalog nodes if it is a storage node.
func (f *faultInjector) replaceCatalog(replaced *machine) {
	f.endFaults()
	for _, m := range slices.Clone(f.groups[keyspace.CatalogGroup]) {
		if m == replaced || replaced.group != keyspace.CatalogGroup {
			f.waitUntilSettled()
			f.operator.replaceCatalogNode(m)
			f.runFor(2 * time.Second) // Storage nodes learn the catalog's addresses from their heartbeats.
		}
	}
	// An old copy of a disk may name only catalog nodes that are gone.
	for _, m := range f.machines {
		f.backups[m] = m.copyDisk(true)
	}
	delete(f.damaged, keyspace.CatalogGroup)
}

func TestClientFindsItsGroupAfterItsLeaderHasJoinedAnother(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.operator.reuseNode(c.waitForLeader(sourceGroup), c.getFollowers(targetGroup)[0])
	client.wait(client.submit(newGet(movedKey), clientTimeout, nil))
	c.verify()
}

func TestClientFindsADrainedGroupsKeysAfterTheCatalogWasReplaced(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.operator.finishChange(newSplit(newCut("z", targetGroup)))
	client.execute(newGet("z"))
	client.process.Pause() // It misses every periodic refresh.
	for _, replaced := range slices.Clone(c.groups[keyspace.CatalogGroup]) {
		c.operator.replaceCatalogNode(replaced)
		c.runFor(2 * time.Second)
	}
	c.operator.finishChange(newMove(movedKey, targetGroup))
	forEach(c.groups[sourceGroup], (*machine).kill)
	client.process.Resume()
	require.Equal(t, "old", string(client.wait(client.submit(newGet(movedKey), 5*time.Second, nil)).Value))
	c.verify()
}

// The restarted members have the newest one only in their logs, which they cannot apply without its answer.
func TestWipedNewCatalogNodeRejoinsAfterARestartOfTheCatalog(t *testing.T) {
	t.Parallel()
	// Each new member starts from a snapshot, which is then its last checkpoint.
	c := startCluster(t, clusterOptions{seed: 1, logLimits: tinyLogLimits})
	client := c.newClient()
	client.execute(newPut(movedKey, "old"))
	for range 100 { // These entries make the catalog truncate its log.
		c.operator.pauseScheduler()
	}
	for _, replaced := range slices.Clone(c.groups[keyspace.CatalogGroup]) {
		c.operator.replaceCatalogNode(replaced)
		c.runFor(2 * time.Second)
	}
	members := c.groups[keyspace.CatalogGroup]
	forEach(members, (*machine).kill)
	members[len(members)-1].replaceDisk(vfs.NewCrashableMem())
	forEach(members, (*machine).start)
	c.waitForLeader(keyspace.CatalogGroup)
	client.requireValue(movedKey, "old")
	c.verify()
}

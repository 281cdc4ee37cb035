//go:build !race

package faulttest

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const loadedValue = "loaded"

// tableLoader makes the calls of an import, for one new key after another. It then reads each key, and overwrites or
// deletes it. So the outcome of a load must match its key, and a delayed copy of its commit must change nothing.
type tableLoader struct {
	*spanDeleter
	job          uint64
	attemptCount int
	isIdle       bool
}

// loadAttempt is one load of a [tableLoader].
type loadAttempt struct {
	*tableLoader
	key    string
	group  keyspace.GroupID
	leader *rpc.Group
	load   *pb.TableLoad
}

func (l *tableLoader) startNextLoad() {
	l.isIdle = l.isStopped
	if !l.isStopped {
		l.cluster.world.After(l.cluster.drawDuration(20*time.Millisecond), l.startLoad)
	}
}

func (l *tableLoader) startLoad() {
	c := l.cluster
	l.attemptCount++
	a := &loadAttempt{
		tableLoader: l, group: keyspace.GroupID(1 + c.random.IntN(c.groupCount)),
		key: fmt.Sprintf("%s/load/%d/%d/", formatKey(c.random.IntN(randomKeyCount)), l.job, l.attemptCount),
	}
	a.leader = rpc.NewGroup(c.operator.calls, a.listAddresses(), operatorAttemptTimeout)
	a.load = &pb.TableLoad{
		Span: pb.NewSpan(keyspace.PrefixSpan([]byte(a.key))), Job: l.job, Epoch: 1, KeepsExisting: c.random.IntN(2) == 0,
	}
	a.commit(nil, time.Second, func(result *pb.TableLoadResult, _ error) {
		if result.GetOutcome() != pb.TableLoadResult_STALE_REVISION {
			l.startNextLoad()
			return
		}
		a.load.Revision = result.GetRevision() + 1<<(8*c.random.IntN(3)) // Other writes and loads overtake some.
		a.buildTables(drawElement(c, a.listAddresses()))
	})
}

func (a *loadAttempt) listAddresses() []string { return getNames(a.cluster.groups[a.group]) }

func (a *loadAttempt) commit(attachments []byte, timeout time.Duration, done func(*pb.TableLoadResult, error)) {
	request := &pb.CommitTablesRequest{Group: uint32(a.group), Load: a.load, Attachments: attachments}
	rpc.CallGroup(a.leader, api.CommitTables, request, timeout, done)
}

func (a *loadAttempt) buildTables(address string) {
	c := a.cluster
	records := (&wire.Record{Key: []byte(a.key), Value: []byte(loadedValue)}).Append(nil)
	request := &pb.BuildTablesRequest{
		JobId: c.random.Uint64(), Group: uint32(a.group), Span: a.load.GetSpan(), Revision: a.load.GetRevision(),
		Size: uint64(len(records)), Piece: records,
	}
	builder := c.operator.newProcessCaller(address)
	rpc.CallGroup(builder, api.BuildTables, request, 100*time.Millisecond, func(built *pb.BuildTablesResponse, _ error) {
		if len(built.GetAttachments()) == 0 {
			a.startNextLoad()
			return
		}
		a.stageTables(address, built.GetAttachments())
	})
}

func (a *loadAttempt) stageTables(address string, attachments []byte) {
	c := a.cluster
	request := &pb.StageTablesRequest{
		JobId: c.random.Uint64(), Group: uint32(a.group), Attachments: attachments, Address: address,
	}
	rpc.CallGroup(a.leader, api.StageTables, request, time.Second, func(*pb.StageTablesResponse, error) {
		withdrawal := &pb.WithdrawLoadRequest{Group: uint32(a.group), Attachments: attachments}
		rpc.Call(c.operator.calls, address, api.WithdrawLoad, withdrawal, time.Second,
			func(*pb.WithdrawLoadResponse, error) {})
		// It commits after a failed staging too, which a failover between the two calls equals.
		timeout := drawElement(c, []time.Duration{time.Millisecond, 5 * time.Millisecond, 2 * time.Second})
		a.commit(attachments, timeout, func(result *pb.TableLoadResult, _ error) {
			if result.GetOutcome() == pb.TableLoadResult_LOADED {
				a.checkKey(true)
			} else {
				a.settle()
			}
		})
	})
}

func (a *loadAttempt) settle() {
	a.leader.SetAddresses(a.listAddresses())
	request := &pb.RaiseRevisionRequest{Group: uint32(a.group), Revision: a.load.GetRevision()}
	rpc.CallGroup(a.leader, api.RaiseRevision, request, time.Second, func(_ *pb.RaiseRevisionResponse, raiseErr error) {
		if raiseErr != nil {
			a.cluster.world.After(10*time.Millisecond, a.settle)
			return
		}
		a.commit(nil, time.Second, func(result *pb.TableLoadResult, err error) {
			if err != nil {
				a.cluster.world.After(10*time.Millisecond, a.settle)
				return
			}
			isApplied := result.GetOutcome() == pb.TableLoadResult_LOADED
			a.counts[fmt.Sprintf("settled loads with isApplied %t", isApplied)]++
			a.checkKey(isApplied)
		})
	})
}

func (a *loadAttempt) checkKey(isApplied bool) {
	c := a.cluster
	a.values[a.key] = ""
	if isApplied {
		a.values[a.key] = loadedValue
	}
	a.run(newGet(a.key), func(loaded *wire.Result) {
		if loaded == nil {
			a.startNextLoad()
			return
		}
		a.counts["checked loads"]++
		require.Equal(c.t, a.values[a.key], string(loaded.Value), "seed %d: key %s", c.seed, a.key)
		loadedRevision := loaded.Revision
		operation := drawElement(c, []wire.Operation{
			newPut(a.key, "later"), {Opcode: wire.OpDelete, Key: []byte(a.key)}, newPut(a.key+"other", ""),
		})
		a.run(operation, func(result *wire.Result) {
			if string(operation.Key) == a.key {
				a.recordWrite(a.load.GetSpan().Decode(), string(operation.Value), result)
			}
			if result != nil && operation.Opcode == wire.OpPut && isApplied {
				require.Greater(c.t, result.Revision, loadedRevision, "seed %d: key %s", c.seed, a.key)
			}
			a.startNextLoad()
		})
	})
}

func TestTableLoadsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		options := clusterOptions{seed: seed, groupCount: 2, scrubInterval: shortScrubInterval, logLimits: tinyLogLimits}
		c := startCluster(t, options)
		c.newClient().startWorkers(1, 50*time.Millisecond, time.Second, c.newMixedOperations(randomKeyCount))
		writer := &spanDeleter{client: c.newClient(), values: map[string]string{}, counts: map[string]int{
			"settled loads with isApplied true": 0, "settled loads with isApplied false": 0,
		}}
		loaders := []*tableLoader{{spanDeleter: writer, job: 7}, {spanDeleter: writer, job: 8}}
		for _, loader := range loaders {
			loader.startNextLoad()
		}
		c.injectRandomFaults(newRandom(^seed), faults)
		c.endFaults()
		writer.isStopped = true
		c.waitUntil("the last loads", func() bool { return loaders[0].isIdle && loaders[1].isIdle })
		c.runFor(4 * time.Second) // The longest delay of a duplicate call.
		c.verify()
		reader := c.newClient()
		for _, key := range slices.Sorted(maps.Keys(writer.values)) {
			require.Equal(t, writer.values[key], string(reader.execute(newGet(key)).Value), "seed %d: key %s", seed, key)
		}
		require.Positive(t, writer.counts["checked loads"])
		return writer.counts
	})
}

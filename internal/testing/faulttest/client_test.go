//go:build !race

package faulttest

import (
	"bytes"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// client is a process with a client engine. It adds every outcome to the cluster's history.
type client struct {
	cluster *cluster
	name    string
	process *simworld.Process
	engine  *dispatch.Engine
	// submitter is engine, unless the client uses gateways.
	submitter dispatch.Submitter
	// failures holds the errors of all operations so far.
	failures       []error
	pendingCount   int
	successCount   int
	highestLatency time.Duration
	isStopped      bool
	hasRunWorkers  bool
}

// outcome is the state of one submitted operation.
type outcome struct {
	isDone bool
	result wire.Result
	err    error
}

func (c *cluster) newClient() *client { return c.newClientWithClockOffset(0) }

func (c *cluster) newClientWithClockOffset(offset time.Duration) *client {
	name := fmt.Sprintf("client-%d", len(c.clients))
	process := c.world.NewProcess(name, transport.RoleWrite)
	process.ClockOffset = offset
	created := &client{cluster: c, name: name, process: process}
	created.engine = dispatch.New(dispatch.Config{Platform: process, Network: process, Endpoints: c.endpoints})
	created.submitter = created.engine
	c.clients = append(c.clients, created)
	return created
}

// submit sends operation, and runs done, unless it is nil, with the outcome.
func (k *client) submit(operation wire.Operation, timeout time.Duration, done func(*outcome)) *outcome {
	c := k.cluster
	submitted := &outcome{}
	callTime := c.world.Now()
	if operation.Opcode != wire.OpScan {
		c.keys[string(operation.Key)] += 0
	}
	k.pendingCount++
	err := k.submitter.Submit(&operation, k.process.Monotonic()+timeout, func(_ uint64, result *wire.Result, err error) {
		k.pendingCount--
		c.history.Add(&operation, callTime, c.world.Now(), result, err)
		submitted.isDone = true
		submitted.err = err
		if err != nil {
			c.trace("%s: opcode %d on %q from %s: %v", k.name, operation.Opcode, operation.Key, callTime, err)
			k.failures = append(k.failures, err)
		} else {
			submitted.result = *result
			submitted.result.Value = bytes.Clone(result.Value)
			if operation.Opcode != wire.OpScan {
				c.keys[string(operation.Key)] = result.Revision
			}
			k.successCount++
			k.highestLatency = max(k.highestLatency, c.world.Now()-callTime)
		}
		if done != nil {
			done(submitted)
		}
	}, 0)
	require.NoError(c.t, err)
	return submitted
}

// start sends operation with a timeout that only a stuck cluster reaches.
func (k *client) start(operation wire.Operation) *outcome {
	return k.submit(operation, waitTimeout/2, nil)
}

// wait runs the world until submitted has succeeded.
func (k *client) wait(submitted *outcome) wire.Result {
	c := k.cluster
	c.t.Helper()
	c.waitUntil("an operation of "+k.name, func() bool { return submitted.isDone })
	require.NoError(c.t, submitted.err, "seed %d", c.seed)
	return submitted.result
}

func (k *client) execute(operation wire.Operation) wire.Result {
	k.cluster.t.Helper()
	return k.wait(k.start(operation))
}

func (k *client) requireValue(key, expected string) {
	k.cluster.t.Helper()
	require.Equal(k.cluster.t, expected, string(k.execute(newGet(key)).Value), "seed %d: value of key %q", k.cluster.seed,
		key)
}

// startWorkers runs workerCount loops, each of which sends one operation at a time.
func (k *client) startWorkers(
	workerCount int, maxInterval, timeout time.Duration, drawOperation func() wire.Operation,
) {
	c := k.cluster
	k.hasRunWorkers = true
	var scheduleNext func(*outcome)
	scheduleNext = func(*outcome) {
		c.world.After(c.drawDuration(maxInterval), func() {
			if !k.isStopped {
				k.submit(drawOperation(), timeout, scheduleNext)
			}
		})
	}
	for range workerCount {
		scheduleNext(nil)
	}
}

// stopWorkers waits for the operations in progress.
func (k *client) stopWorkers() {
	k.isStopped = true
	k.cluster.waitUntil("the operations of "+k.name, func() bool { return k.pendingCount == 0 })
}

func newGet(key string) wire.Operation { return wire.Operation{Opcode: wire.OpGet, Key: []byte(key)} }

func newPut(key, value string) wire.Operation {
	return wire.Operation{Opcode: wire.OpPut, Key: []byte(key), Value: []byte(value)}
}

func newIncrement(key string) wire.Operation {
	return wire.Operation{Opcode: wire.OpIncrement, Key: []byte(key), Options: wire.Options{Delta: 1}}
}

// formatKey returns the key with index. Key order is index order.
func formatKey(index int) string { return fmt.Sprintf("k%04d", index) }

// newMixedOperations returns a source of operations of every kind on keyCount keys. Every third key
// is a counter, so that a duplicated write is visible for good.
func (c *cluster) newMixedOperations(keyCount int) func() wire.Operation {
	return func() wire.Operation {
		index := c.random.IntN(keyCount)
		key := formatKey(index)
		choice := c.random.IntN(20)
		operation := newPut(key, fmt.Sprintf("v%x", c.random.Uint32()))
		switch {
		case choice < 7:
			return newGet(key)
		case choice == 7:
			return wire.Operation{
				Opcode: wire.OpScan, Key: []byte(key), Value: []byte(formatKey(index + 6)), Options: wire.Options{Limit: 5},
			}
		case index%3 == 0:
			return newIncrement(key)
		case choice < 10:
			return wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}
		case choice < 12:
			operation.Condition = wire.ConditionAbsent
		case choice == 12:
			operation.Condition = wire.ConditionRevision
			operation.ExpectedRevision = c.keys[key]
		case choice == 19 && index%3 == 1:
			return wire.Operation{Opcode: wire.OpExpire, Key: []byte(key), Options: wire.Options{Expiry: c.random.Int64N(400)}}
		case choice < 15:
			operation.Flags = wire.FlagReturnPrevious
		case choice < 18 && index%3 == 1:
			operation.Expiry = 1 + c.random.Int64N(400)
		}
		return operation
	}
}

// loadBulkData writes a value of valueSize after each of keyCount keys, so that a sweep needs
// several exports.
func (c *cluster) loadBulkData(keyCount, valueSize int) {
	loader := c.newClient()
	for index := range keyCount {
		loader.start(newPut(formatKey(index)+"/bulk", fmt.Sprintf("%*d", valueSize, index)))
	}
	loader.stopWorkers()
	require.Empty(c.t, loader.failures)
}

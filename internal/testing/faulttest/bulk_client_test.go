//go:build !race

package faulttest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// bulkClient runs bulk calls as a gateway does, and can crash.
type bulkClient struct {
	*client
	timeout     time.Duration
	executor    platform.Executor
	coordinator *coordinator.Coordinator
	budget      *budget.Budget
	// sender is a caller of engine, unless a test replaces it.
	sender coordinator.Sender
	// shutdownDeadline is the result of [coordinator.BulkConfig.GetShutdownDeadline].
	shutdownDeadline time.Duration
	pending          []*bulkOutcome
	// tracksChanges is false for a gateway of cluster version 3, whose reads take locks.
	tracksChanges bool
}

// bulkOutcome is the state of one bulk call.
type bulkOutcome struct {
	coordinator.BulkDeleteOutcome
	isDone bool
	// values are those of a read, with "-" for an absent key.
	values []string
	done   func(*bulkOutcome)
}

func (c *cluster) newBulkClient(timeout time.Duration) *bulkClient {
	k := &bulkClient{client: c.newClient(), timeout: timeout}
	k.startCoordinator()
	return k
}

func (k *bulkClient) startCoordinator() {
	k.executor = k.process.NewExecutor("dispatch")
	k.engine = dispatch.New(dispatch.Config{
		Platform: k.process, Network: k.process, Endpoints: k.cluster.endpoints, Executor: k.executor,
	})
	k.submitter = k.engine
	k.sender = k.engine.NewCaller(nil)
	k.budget = budget.New(256<<20, func() int { return 0 })
	limits := coordinator.NewBulkLimits(coordinator.BulkConfig{
		Timeout:             k.timeout,
		StallThreshold:      k.timeout / 4,
		Budget:              k.budget,
		GetShutdownDeadline: func() time.Duration { return k.shutdownDeadline },
		GetClusterVersion: func() uint32 {
			if k.tracksChanges {
				return version.Cluster5
			}
			return version.Cluster3
		},
	})
	k.coordinator = coordinator.New(coordinator.Config{
		Platform: k.process, Submitter: k.engine, Executor: k.executor, BulkLimits: limits,
	})
}

// crash ends the process with stop, and starts another that knows nothing of its calls.
func (k *bulkClient) crash(stop func(*simworld.Process)) {
	k.cluster.trace("crash %s with %d bulk calls", k.name, len(k.pending))
	stop(k.process)
	k.process = k.cluster.world.NewProcess(k.name, transport.RoleWrite)
	k.startCoordinator()
	for _, submitted := range slices.Clone(k.pending) {
		submitted.Err = errCrashed
		k.finish(submitted)
	}
}

func (k *bulkClient) newRequest(done func(*bulkOutcome)) (coordinator.BulkRequest, *bulkOutcome) {
	submitted := &bulkOutcome{done: done}
	k.pending = append(k.pending, submitted)
	k.pendingCount++
	now := k.process.Monotonic()
	return coordinator.BulkRequest{Sender: k.sender, Deadline: now + k.timeout, MaxDeadline: now + 4*k.timeout}, submitted
}

func (k *bulkClient) finish(submitted *bulkOutcome) {
	require.False(k.cluster.t, submitted.isDone, "seed %d: a bulk call has two outcomes", k.cluster.seed)
	k.pending = slices.DeleteFunc(k.pending, func(other *bulkOutcome) bool { return other == submitted })
	k.pendingCount--
	submitted.isDone = true
	if submitted.done != nil {
		submitted.done(submitted)
	}
}

// startRead reads keys, and runs done, unless it is nil, with the outcome.
func (k *bulkClient) startRead(keys []string, hasReadRole bool, done func(*bulkOutcome)) *bulkOutcome {
	request, submitted := k.newRequest(done)
	read := coordinator.BulkRead{BulkRequest: request, HasReadRole: hasReadRole}
	for _, key := range keys {
		read.Gets = append(read.Gets, coordinator.BulkGet{Key: []byte(key)})
	}
	k.coordinator.ReadBulk(read, func(valueBytes int, err error) {
		k.budget.Add(-valueBytes)
		submitted.Err = err
		for index := 0; err == nil && index < len(keys); index++ {
			value := "-"
			if result := &read.Gets[index].Result; result.Found {
				value = string(result.Value)
			}
			submitted.values = append(submitted.values, value)
		}
		k.finish(submitted)
	})
	return submitted
}

// startDelete deletes keys, and runs done, unless it is nil, with the outcome. idempotencyKey may be empty.
func (k *bulkClient) startDelete(keys []string, idempotencyKey string, done func(*bulkOutcome)) *bulkOutcome {
	request, submitted := k.newRequest(done)
	deletion := coordinator.BulkDelete{BulkRequest: request, IdempotencyKey: []byte(idempotencyKey)}
	for _, key := range keys {
		deletion.Keys = append(deletion.Keys, []byte(key))
	}
	k.coordinator.DeleteBulk(deletion, func(outcome coordinator.BulkDeleteOutcome) {
		submitted.BulkDeleteOutcome = outcome
		k.finish(submitted)
	})
	return submitted
}

func formatKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// bulkScript controls the operations of a bulk call. Its hooks run outside all tasks, so they may run the world.
type bulkScript struct {
	// beforeOperation may be nil. It may change an operation other than a renewal, and fails it by returning false.
	beforeOperation func(*wire.Operation) bool
	// refusal, unless it is nil, is the error of those operations.
	refusal error
	// changeResult may be nil.
	changeResult func(*wire.Operation, *wire.Result)
	// isSerial runs each operation with a short key to its end before the next.
	isSerial      bool
	dropsRenewals bool

	client *bulkClient
	queue  []func()
}

func (s *bulkScript) Submit(
	submitted *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	k := s.client
	closed := &dispatch.Error{Cause: dispatch.ErrClosed}
	if submitted.Opcode == wire.OpRenew && s.dropsRenewals {
		return closed
	} else if submitted.Opcode == wire.OpRenew {
		return k.engine.Submit(submitted, deadline, callback, token)
	}
	operation := *submitted
	operation.Value = bytes.Clone(operation.Value)
	isDone := false
	handleResult := func(_ uint64, result *wire.Result, err error) {
		isDone = true
		if err == nil && s.changeResult != nil {
			s.changeResult(&operation, result)
		}
		callback(token, result, err)
	}
	s.queue = append(s.queue, func() {
		err := cmp.Or[error](s.refusal, closed)
		if s.beforeOperation == nil || s.beforeOperation(&operation) {
			err = k.engine.Submit(&operation, deadline, handleResult, 0)
		}
		if err != nil {
			k.executor.Submit(func() { handleResult(0, nil, err) })
		}
		if s.isSerial && len(operation.Key) < wire.MaxKeySize/2 {
			k.cluster.waitUntil("an operation of a bulk call", func() bool { return isDone })
		}
	})
	return nil
}

// runScript runs the call that start starts under script, until its locks have been released.
func (k *bulkClient) runScript(script bulkScript, start func() *bulkOutcome) *bulkOutcome {
	c := k.cluster
	script.client = k
	sender := k.sender
	k.sender = &script
	submitted := start()
	k.sender = sender
	for !submitted.isDone || c.runUntil(func() bool { return len(script.queue) > 0 }, 20*time.Millisecond) {
		c.waitUntil("a bulk call", func() bool { return submitted.isDone || len(script.queue) > 0 })
		for len(script.queue) > 0 {
			runOperation := script.queue[0]
			script.queue = script.queue[1:]
			runOperation()
		}
	}
	require.Zero(c.t, k.budget.Used())
	return submitted
}

// shiftPrepareTimes returns a [bulkScript.changeResult] that adds offset to the time of the selected prepares.
func shiftPrepareTimes(offset time.Duration, isSelected func(key string) bool) func(*wire.Operation, *wire.Result) {
	return func(operation *wire.Operation, result *wire.Result) {
		var prepared wire.TransactionResult
		isPrepared := operation.Opcode == wire.OpPrepare && result.Status == wire.StatusOK
		if isPrepared && isSelected(string(operation.Key)) && prepared.Decode(result.Value) == nil {
			prepared.Time += offset.Milliseconds()
			result.Value = prepared.Append(nil)
		}
	}
}

// bulkFixture is a cluster whose second group has the keys from "z" on.
type bulkFixture struct {
	*bulkClient
	writer *transactionClient
}

const bulkTestTimeout = 10 * time.Second

func (c *cluster) newBulkFixture() bulkFixture {
	c.operator.finishChange(newSplit(newCut("z", targetGroup)))
	return bulkFixture{bulkClient: c.newBulkClient(bulkTestTimeout), writer: c.newTransactionClient("")}
}

// write applies operations as one transaction.
func (f bulkFixture) write(operations ...wire.Operation) []wire.Result {
	transaction := coordinator.Transaction{Operations: operations}
	submitted := f.writer.submitUnrecorded(transaction, waitTimeout/2, func(*transactionOutcome) {})
	return f.writer.waitForOutcome(submitted, wire.StatusOK).Results
}

func newExpiringPut(key, value string, ttl time.Duration) wire.Operation {
	put := newPut(key, value)
	put.Expiry = ttl.Milliseconds()
	return put
}

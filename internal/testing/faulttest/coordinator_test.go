//go:build !race

package faulttest

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// errCrashed ends the transactions of a client that has crashed.
var errCrashed = fmt.Errorf("the coordinator has crashed: %w", dispatch.ErrUnknownOutcome)

// transactionClient is a client that coordinates transactions, and can crash. It runs no single-key workers.
type transactionClient struct {
	*client
	// gatewayName is empty unless the client uses a gateway.
	gatewayName string
	coordinator *coordinator.Coordinator
	pending     []*transactionOutcome
}

// transactionOutcome is the state of one submitted transaction.
type transactionOutcome struct {
	coordinator.Outcome
	isDone bool
	err    error
	done   func(*transactionOutcome)
}

func (c *cluster) newTransactionClient(gatewayName string) *transactionClient {
	k := &transactionClient{client: c.newClient(), gatewayName: gatewayName}
	k.startCoordinator()
	return k
}

func (k *transactionClient) startCoordinator() {
	k.submitter = k.engine
	if k.gatewayName != "" {
		k.submitter = relay.NewClient(relay.ClientConfig{
			Platform: k.process, Network: k.process, GatewayNetwork: k.process, Gateway: k.gatewayName,
			Endpoints: k.cluster.endpoints,
		})
	}
	k.coordinator = coordinator.New(coordinator.Config{Platform: k.process, Submitter: k.submitter})
}

// crash ends the process with stop, and starts another that knows nothing of its transactions.
func (k *transactionClient) crash(stop func(*simworld.Process)) {
	c := k.cluster
	c.trace("crash %s with %d transactions", k.name, len(k.pending))
	stop(k.process)
	k.process = c.world.NewProcess(k.name, transport.RoleWrite)
	k.engine = dispatch.New(dispatch.Config{Platform: k.process, Network: k.process, Endpoints: c.endpoints})
	k.startCoordinator()
	for _, submitted := range slices.Clone(k.pending) {
		k.finish(submitted, nil, errCrashed)
	}
}

// submitUnrecorded sends transaction, and runs done with the outcome, which it does not add to the history.
func (k *transactionClient) submitUnrecorded(
	transaction coordinator.Transaction, timeout time.Duration, done func(*transactionOutcome),
) *transactionOutcome {
	submitted := &transactionOutcome{done: done}
	k.pending = append(k.pending, submitted)
	k.pendingCount++
	callback := func(_ uint64, outcome *coordinator.Outcome, err error) { k.finish(submitted, outcome, err) }
	require.NoError(k.cluster.t, k.coordinator.Submit(&transaction, k.process.Monotonic()+timeout, callback, 0))
	return submitted
}

func (k *transactionClient) finish(submitted *transactionOutcome, outcome *coordinator.Outcome, err error) {
	require.False(k.cluster.t, submitted.isDone, "seed %d: a transaction has two outcomes", k.cluster.seed)
	k.pending = slices.DeleteFunc(k.pending, func(other *transactionOutcome) bool { return other == submitted })
	k.pendingCount--
	submitted.isDone = true
	submitted.err = err
	if err != nil {
		k.failures = append(k.failures, err)
	} else {
		k.successCount++
		submitted.Outcome = *outcome
		submitted.Failure.Value = bytes.Clone(outcome.Failure.Value)
		submitted.Results = slices.Clone(outcome.Results)
		for index := range submitted.Results {
			submitted.Results[index].Value = bytes.Clone(outcome.Results[index].Value)
		}
	}
	submitted.done(submitted)
}

// submitTransaction sends operations on distinct keys, and adds the outcome to the history. done may be nil.
func (k *transactionClient) submitTransaction(
	operations []wire.Operation, timeout time.Duration, done func(*transactionOutcome),
) *transactionOutcome {
	c := k.cluster
	callTime := c.world.Now()
	for _, operation := range operations {
		c.keys[string(operation.Key)] += 0
	}
	record := func(submitted *transactionOutcome) {
		outcome := checker.NewTransactionOutcome(&submitted.Outcome, submitted.err)
		c.history.AddTransaction(operations, callTime, c.world.Now(), outcome)
		c.trace("%s: transaction on %q from %s: %s, error %v", k.name, listKeys(operations), callTime, submitted.Status,
			submitted.err)
		for index, result := range outcome.Results {
			c.keys[string(operations[index].Key)] = result.Revision
		}
		if done != nil {
			done(submitted)
		}
	}
	return k.submitUnrecorded(coordinator.Transaction{Operations: operations}, timeout, record)
}

func listKeys(operations []wire.Operation) (keys []string) {
	for _, operation := range operations {
		keys = append(keys, string(operation.Key))
	}
	return keys
}

// startTransaction sends operations with a timeout that only a stuck cluster reaches.
func (k *transactionClient) startTransaction(operations ...wire.Operation) *transactionOutcome {
	return k.submitTransaction(operations, waitTimeout/2, nil)
}

// waitForOutcome runs the world until submitted has ended with the expected status.
func (k *transactionClient) waitForOutcome(submitted *transactionOutcome, expected wire.Status) *transactionOutcome {
	c := k.cluster
	c.t.Helper()
	c.waitUntil("a transaction of "+k.name, func() bool { return submitted.isDone })
	require.NoError(c.t, submitted.err, "seed %d", c.seed)
	require.Equal(c.t, expected, submitted.Status, "seed %d", c.seed)
	return submitted
}

// readValues returns the values of keys from one read-only transaction. An absent key has the value "".
func (k *transactionClient) readValues(keys ...string) (values []string) {
	k.cluster.t.Helper()
	var reads []wire.Operation
	for _, key := range keys {
		reads = append(reads, newGet(key))
	}
	for _, result := range k.waitForOutcome(k.startTransaction(reads...), wire.StatusOK).Results {
		values = append(values, string(result.Value))
	}
	return values
}

// startTransactionWorkers runs workerCount loops, each of which sends one transaction at a time.
func (k *transactionClient) startTransactionWorkers(
	workerCount int, maxInterval, timeout time.Duration, drawOperations func() []wire.Operation,
) {
	c := k.cluster
	var scheduleNext func(*transactionOutcome)
	scheduleNext = func(*transactionOutcome) {
		c.world.After(c.drawDuration(maxInterval), func() {
			if !k.isStopped {
				k.submitTransaction(drawOperations(), timeout, scheduleNext)
			}
		})
	}
	for range workerCount {
		scheduleNext(nil)
	}
}

// hasOpcode reports whether frame, which a client or a leader's resolver has sent, has an operation with opcode.
func hasOpcode(frame simworld.Frame, opcode wire.Opcode) bool {
	var request wire.Request
	var operation wire.Operation
	hasRequests := frame.Kind == transport.KindData || frame.Kind == transport.KindDetour
	for payload := frame.Payload; hasRequests && len(payload) > 0; {
		size, err := request.Decode(payload)
		if err != nil {
			return false
		}
		payload = payload[size:]
		for encoded := request.Operations; len(encoded) > 0; encoded = encoded[size:] {
			size, err = operation.Decode(encoded)
			if err != nil {
				return false
			}
			if operation.Opcode == opcode {
				return true
			}
		}
	}
	return false
}

// describeTransactionState names a running replica that holds an intent or a commit record, or returns "".
func (c *cluster) describeTransactionState() string {
	for _, m := range c.machines {
		if storage, isStorage := m.server.(*node.Node); isStorage {
			if stats := storage.GetTransactionStats(); stats.IntentCount+stats.CommitCount > 0 {
				return fmt.Sprintf("%s holds %+v", m.name, stats)
			}
		}
	}
	return ""
}

// verifyTransactions is [cluster.verify] for a cluster with transactions, of which nothing may remain.
func (c *cluster) verifyTransactions() {
	c.t.Helper()
	c.verify()
	c.pollUntil(c.describeTransactionState)
}

package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// transactionBuffers holds the transaction that a generator is building.
type transactionBuffers struct {
	transaction coordinator.Transaction
	// keys and values are indexed like the operations.
	keys, values [wire.MaxTransactionKeyCount][]byte
}

// checkedTransaction is what the check needs to know about a transaction in flight.
type checkedTransaction struct {
	// history has the accesses of sampled keys, and operationIndexes their indexes. Both are nil if there are none.
	history          *checker.Transaction
	operationIndexes []int
	order            orderRecord
	// orderKey is that of order, if history is set.
	orderKey string
	// counters are those of a checkout, indexed like the stream's CounterDatasets.
	counters []counterID
}

// startTransaction builds and sends the transaction of a task. now is not after the present.
func (g *generator) startTransaction(token uint64, clientIndex int, now time.Duration) {
	t := &g.tasks[token]
	t.event.Call = now
	t.checked = checkedTransaction{counters: t.checked.counters[:0]}
	transaction := &g.buffers.transaction
	transaction.Operations = transaction.Operations[:0]
	for offset := range t.BlockSize {
		g.addBlockOperation(t, offset, now)
	}
	if t.Operation == scenario.Order {
		g.addOrderOperation(t)
	}
	if t.Operation == scenario.Checkout {
		g.addCounterOperations(t, now)
	}
	transaction.IdempotencyKey = nil
	if t.stream.IsIdempotent && t.Operation.IsWrite() {
		transaction.IdempotencyKey = g.drawIdempotencyKey()
	}
	g.noteFeedWrites(t, transaction.Operations...)
	if t.stream.Client == scenario.RedisClient {
		g.submitCheckoutToRedis(token)
		return
	}
	err := g.thread.coordinators[clientIndex].Submit(transaction, g.getDeadline(t), g.transactionCallback, token)
	if err != nil {
		g.handleTransactionOutcome(token, nil, err)
	}
}

// addBlockOperation adds the operation on the key at offset in the block of t.
func (g *generator) addBlockOperation(t *task, offset int, now time.Duration) {
	buffers := &g.buffers
	dataset := t.stream.Dataset
	buffers.keys[offset] = dataset.AppendKey(buffers.keys[offset][:0], t.Instance, t.Index+int64(offset))
	keyIndex := g.findSampledKey(buffers.keys[offset])
	buffers.transaction.Operations = append(buffers.transaction.Operations,
		wire.Operation{Opcode: wire.OpGet, Key: buffers.keys[offset]})
	operation := &buffers.transaction.Operations[offset]
	if t.Operation.IsWrite() {
		operation.Opcode = wire.OpPut
		operation.Value = g.drawValue(dataset, keyIndex >= 0, &buffers.values[offset])
		operation.Condition = wire.ConditionAbsent
		operation.Expiry = t.stream.TTL.Milliseconds()
	}
	g.addAccess(t, keyIndex, dataset, now)
}

// addCounterOperations adds the operations of a checkout on its stock and on its other counters.
func (g *generator) addCounterOperations(t *task, now time.Duration) {
	buffers := &g.buffers
	for position, dataset := range t.stream.CounterDatasets {
		instance, index := dataset.DrawCounter(g.random, t.Instance)
		key := &buffers.keys[t.BlockSize+position]
		*key = dataset.AppendKey((*key)[:0], instance, index)
		operation := wire.Operation{Opcode: wire.OpIncrement, Key: *key, Options: wire.Options{Delta: 1}}
		if isStock := position == 0; isStock {
			operation.Delta = -1
			operation.HasLowerBound = true
		}
		buffers.transaction.Operations = append(buffers.transaction.Operations, operation)
		t.checked.counters = append(t.checked.counters, newCounterID(dataset, instance, index))
		g.addAccess(t, g.findSampledKey(*key), dataset, now)
	}
}

// findSampledKey returns the index of key in the checked sample, or -1.
func (g *generator) findSampledKey(key []byte) int {
	if g.history == nil {
		return -1
	}
	return g.history.verifier.sample.findKey(key)
}

// addAccess adds the last operation of the transaction to the history of t, unless keyIndex is negative.
func (g *generator) addAccess(t *task, keyIndex int, dataset *scenario.Dataset, now time.Duration) {
	if keyIndex < 0 {
		return
	}
	operationIndex := len(g.buffers.transaction.Operations) - 1
	operation := &g.buffers.transaction.Operations[operationIndex]
	if t.checked.history == nil {
		t.checked.history = &checker.Transaction{}
	}
	remainingCount := max(1, t.BlockSize-operationIndex)
	access := checker.Access{KeyIndex: keyIndex, Event: newEvent(operation, dataset, now)}
	t.checked.history.Accesses = append(slices.Grow(t.checked.history.Accesses, remainingCount), access)
	t.checked.operationIndexes = append(slices.Grow(t.checked.operationIndexes, remainingCount), operationIndex)
}

func (g *generator) addOrderOperation(t *task) {
	buffers := &g.buffers
	dataset := t.stream.OrderDataset
	index := t.BlockSize
	// The name is not seeded, because it must be new in a repeated run too.
	uuid := scenario.UUID{rand.Uint64(), rand.Uint64()<<orderTagBits | g.run.orderTag}
	buffers.keys[index] = dataset.AppendNewKey(buffers.keys[index][:0], g.random.Int64N(dataset.KeyCount()), uuid)
	put := wire.Operation{
		Opcode: wire.OpPut, Key: buffers.keys[index], Value: g.drawValue(dataset, false, &buffers.values[index]),
	}
	buffers.transaction.Operations = append(buffers.transaction.Operations, put)
	if g.history != nil {
		t.checked.order = hashOrder(put.Key, put.Value)
	}
	if t.checked.history != nil {
		t.checked.orderKey = string(put.Key)
	}
}

// handleTransactionOutcome is the callback of every transaction.
func (g *generator) handleTransactionOutcome(token uint64, outcome *coordinator.Outcome, err error) {
	t := &g.tasks[token]
	now := g.run.getElapsed()
	if g.history != nil {
		g.history.recordTransaction(t, outcome, err, now)
	}
	switch {
	case err != nil, !isExpectedStatus(outcome.Status):
		t.stream.failureCauses[classifyFailure(err)]++
		g.finishTask(token, now, result.Failed)
	case outcome.Status == wire.StatusOK && t.Operation.IsWrite():
		g.finishTask(token, now, result.Changed)
	default:
		g.finishTask(token, now, result.Succeeded)
	}
}

// isExpectedStatus reports whether a transaction has committed, has found a seat held, or has found no stock left.
func isExpectedStatus(status wire.Status) bool {
	return status == wire.StatusOK || status == wire.StatusConditionFailed || status == wire.StatusOutOfBounds
}

// recordTransaction records the outcome of the transaction of t.
func (b *historyBuffer) recordTransaction(t *task, received *coordinator.Outcome, err error, now time.Duration) {
	b.countCheckout(t, received, err)
	if err == nil && t.stream.Client == scenario.RedisClient {
		err = getRedisWriteError(received.Status)
	}
	outcome := checker.NewTransactionOutcome(received, err)
	history := t.checked.history
	if t.Operation == scenario.Order {
		b.orders.add(t.checked.order, t.checked.orderKey, outcome, history)
	}
	b.verifier.recordFeedWrites(t, outcome.Results, outcome.Err, now)
	if history == nil {
		return
	}
	history.Complete(outcome, t.checked.operationIndexes, now)
	for index := range history.Accesses {
		b.addAccess(&history.Accesses[index])
	}
	b.transactions = append(b.transactions, history)
}

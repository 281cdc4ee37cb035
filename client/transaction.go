package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/option"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Limits of one transaction.
const (
	MaxTransactionKeys       = wire.MaxTransactionKeyCount
	MaxTransactionOperations = wire.MaxTransactionStepCount
	// MaxTransactionSize bounds the bytes of its keys and values, and separately those of the values that it returns.
	// With an idempotency key the returned values are stored, and their limit is [MaxValueSize].
	MaxTransactionSize = wire.MaxTransactionSize
)

// Operation is one key's part of a transaction. It refers to the values that it was made from until
// [Client.Transact] or [Client.TransactAsync] has returned, and may be used in many transactions.
type Operation struct {
	operation *wire.Operation
	// err describes an invalid option.
	err error
}

func newOperation(operation *wire.Operation, key string, options []Option) Operation {
	operation.Key = unsafe.Slice(unsafe.StringData(key), len(key)) // Nothing writes to it.
	return Operation{operation: operation, err: applyOptions(operation, 1<<operation.Opcode, options)}
}

// Get reads key, optionally under a condition. An absent key is no failure: see [Result.Found].
func Get(key string, options ...Option) Operation {
	return newOperation(&wire.Operation{Opcode: wire.OpGet}, key, options)
}

// Check requires condition of key. Its result has no value.
func Check(key string, condition Option) Operation {
	return newOperation(&wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagOmitValues}, key, []Option{condition})
}

// Put is [Client.Put] as part of a transaction.
func Put(key string, value []byte, options ...Option) Operation {
	return newOperation(&wire.Operation{Opcode: wire.OpPut, Value: value}, key, options)
}

// Delete is [Client.Delete] as part of a transaction.
func Delete(key string, options ...Option) Operation {
	return newOperation(&wire.Operation{Opcode: wire.OpDelete}, key, options)
}

// Increment is [Client.Increment] as part of a transaction.
func Increment(key string, delta int64, options ...Option) Operation {
	return newOperation(&wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: delta}}, key, options)
}

// Expire is [Client.Expire] as part of a transaction. An absent key is a failure only with [IfPresent].
func Expire(key string, ttl time.Duration, options ...Option) Operation {
	return Persist(key, prependTTL(ttl, options)...)
}

// Persist is [Client.Persist] as part of a transaction. An absent key is a failure only with [IfPresent].
func Persist(key string, options ...Option) Operation {
	return newOperation(&wire.Operation{Opcode: wire.OpExpire}, key, options)
}

// Transact applies all of operations at one instant, or none of them, and returns their results in order. Their
// keys may be anywhere in the key space, and an operation sees the effects of earlier ones on its key. Transactions
// are strictly serializable with each other and with single operations. One that only reads is a snapshot.
//
// If a condition or a bound does not hold, the error is an [*OperationError] that names one such operation.
// Conflicts with other transactions are retried until the deadline.
//
// The options are [WithIdempotencyKey] and [WithFirstAttempt]. A repeat must list the same operations in the
// same order.
// An idempotency key makes any transaction a write, because its result is stored.
func (c *Client) Transact(ctx context.Context, operations []Operation, options ...Option) ([]Result, error) {
	return c.TransactAsync(ctx, operations, options...).Wait()
}

// TransactAsync starts [Client.Transact]. It copies operations before it returns.
func (c *Client) TransactAsync(ctx context.Context, operations []Operation, options ...Option) *TransactionFuture {
	future := &TransactionFuture{completion: completion{ctx: ctx, done: make(chan struct{})}}
	deadline, contextError := c.getDeadline(ctx)
	transaction := transactionPool.Get().(*coordinator.Transaction)
	err := cmp.Or(fillTransaction(transaction, operations, options), contextError)
	if err == nil {
		future.operations = slices.Clone(operations)
		future.isWrite = !transaction.IsReadOnly()
		err = c.coordinator.Submit(transaction, deadline, future.complete, 0)
	}
	clear(transaction.Operations)
	*transaction = coordinator.Transaction{Operations: transaction.Operations[:0]}
	transactionPool.Put(transaction)
	if err != nil {
		future.complete(0, nil, err)
	}
	return future
}

var transactionPool = sync.Pool{New: func() any { return new(coordinator.Transaction) }}

// fillTransaction sets the fields of transaction, which is empty.
func fillTransaction(transaction *coordinator.Transaction, operations []Operation, options []Option) error {
	if len(operations) > MaxTransactionOperations {
		return newInvalidError("transaction has %d operations, the limits are %d operations and %d keys",
			len(operations), MaxTransactionOperations, MaxTransactionKeys)
	}
	if len(options) > 0 {
		var whole wire.Operation
		if err := applyOptions(&whole, option.Transaction, options); err != nil {
			return err
		}
		transaction.IdempotencyKey = whole.IdempotencyKey
		transaction.FirstAttempt = coordinator.GetFirstAttempt(&whole.Options)
	}
	for index, operation := range operations {
		switch {
		case operation.err != nil:
			return fmt.Errorf("%w (operation %d)", operation.err, index)
		case operation.operation == nil:
			return newInvalidError("operation %d is the zero value", index)
		}
		transaction.Operations = append(transaction.Operations, *operation.operation)
	}
	return nil
}

// TransactionFuture is a transaction in progress.
type TransactionFuture struct {
	completion
	// Only the opcodes and keys of operations are read, because the values belong to the caller.
	operations []Operation
	isWrite    bool
	results    []Result
}

// Done returns a channel that is closed once the transaction has finished or its deadline has passed.
func (f *TransactionFuture) Done() <-chan struct{} { return f.done }

// Wait returns the transaction's outcome. It treats a cancelled context as [Future.Wait] does.
func (f *TransactionFuture) Wait() ([]Result, error) {
	if err := f.waitUntilDone(f.isWrite); err != nil {
		return nil, err
	}
	return f.results, f.err
}

func (f *TransactionFuture) complete(_ uint64, outcome *coordinator.Outcome, err error) {
	defer close(f.done)
	switch {
	case err != nil:
		f.setError(err)
	case outcome.Status == wire.StatusOK:
		f.results = make([]Result, len(outcome.Results))
		for index := range f.results {
			f.results[index] = convertResult(f.operations[index].operation.Opcode, &outcome.Results[index])
		}
	case outcome.FailedIndex < 0:
		f.err = convertStatus(outcome.Status)
	default:
		failed := f.operations[outcome.FailedIndex].operation
		f.err = &OperationError{
			Index: outcome.FailedIndex, Key: string(failed.Key), Result: convertResult(failed.Opcode, &outcome.Failure),
			err: convertStatus(outcome.Status),
		}
	}
	f.operations = nil
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Result is the outcome of an operation.
type Result struct {
	// Value is the value that Get read, the current value after a failed condition, or the previous
	// value under [ReturnPrevious].
	Value []byte
	// Counter is the value of the key after Increment.
	Counter int64
	// Found reports whether the key existed before the operation. A Put without a condition,
	// [KeepTTL] or [ReturnPrevious] does not read the key, and may leave it false.
	Found bool
	// Revision identifies the key's current value, for [IfRevision]. A key never has the same
	// revision twice. After a Delete it is the removed revision; otherwise 0 means absent.
	Revision uint64
	// ExpiresAt is when the key expires by the cluster's clock, or the zero time.
	ExpiresAt time.Time
}

// completion is what the futures of operations and of transactions share.
type completion struct {
	ctx  context.Context
	done chan struct{}
	err  error
}

// waitUntilDone returns nil once done is closed, or an error if the context is cancelled first.
func (c *completion) waitUntilDone(isWrite bool) error {
	select {
	case <-c.done: // The next select would lock the context's channel, which all goroutines may share.
		return nil
	default:
	}
	select {
	case <-c.done:
		return nil
	case <-c.ctx.Done():
	}
	if errors.Is(c.ctx.Err(), context.DeadlineExceeded) {
		<-c.done // The engine has the same deadline, and knows whether a write was sent.
	}
	select {
	case <-c.done:
		return nil
	default:
		return &dispatch.Error{Cause: c.ctx.Err(), Unknown: isWrite}
	}
}

// setError stores err, a failure to get an answer from the cluster.
func (c *completion) setError(err error) {
	c.err = err
	deadline, hasDeadline := c.ctx.Deadline()
	if hasDeadline && !time.Now().Before(deadline) || errors.Is(c.ctx.Err(), context.DeadlineExceeded) {
		c.err = fmt.Errorf("%w (%w)", err, context.DeadlineExceeded)
	}
}

// Future is an operation in progress. Operations in progress are concurrent: they take effect in
// any order, also on one key.
type Future struct {
	completion
	opcode wire.Opcode
	result Result
}

// Done returns a channel that is closed once the operation has finished or its deadline has passed.
func (f *Future) Done() <-chan struct{} { return f.done }

// Wait returns the operation's outcome. If the operation's context is cancelled first, Wait returns
// at once, with [ErrUnknownOutcome] for a write; the write continues until its deadline.
func (f *Future) Wait() (Result, error) {
	if err := f.waitUntilDone(f.opcode.IsWrite()); err != nil {
		return Result{}, err
	}
	return f.result, f.err
}

// GetAsync starts [Client.Get].
func (c *Client) GetAsync(ctx context.Context, key string) *Future {
	return c.startOperation(ctx, key, wire.Operation{Opcode: wire.OpGet}, nil)
}

// PutAsync starts [Client.Put]. It copies value before it returns.
func (c *Client) PutAsync(ctx context.Context, key string, value []byte, options ...Option) *Future {
	return c.startOperation(ctx, key, wire.Operation{Opcode: wire.OpPut, Value: value}, options)
}

// DeleteAsync starts [Client.Delete].
func (c *Client) DeleteAsync(ctx context.Context, key string, options ...Option) *Future {
	return c.startOperation(ctx, key, wire.Operation{Opcode: wire.OpDelete}, options)
}

// IncrementAsync starts [Client.Increment].
func (c *Client) IncrementAsync(ctx context.Context, key string, delta int64, options ...Option) *Future {
	return c.startOperation(ctx, key,
		wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: delta}}, options)
}

// ExpireAsync starts [Client.Expire].
func (c *Client) ExpireAsync(ctx context.Context, key string, ttl time.Duration, options ...Option) *Future {
	return c.PersistAsync(ctx, key, prependTTL(ttl, options)...)
}

// PersistAsync starts [Client.Persist].
func (c *Client) PersistAsync(ctx context.Context, key string, options ...Option) *Future {
	return c.startOperation(ctx, key, wire.Operation{Opcode: wire.OpExpire}, options)
}

// operationPool has operations that are empty except for the capacity of their keys. An engine copies what it is given.
var operationPool = sync.Pool{New: func() any { return new(wire.Operation) }}

// startOperation submits arguments with key as their Key.
func (c *Client) startOperation(ctx context.Context, key string, arguments wire.Operation, options []Option) *Future {
	future := &Future{completion: completion{ctx: ctx, done: make(chan struct{})}, opcode: arguments.Opcode}
	operation := operationPool.Get().(*wire.Operation)
	arguments.Key = operation.Key
	arguments.Key = append(arguments.Key, key...)
	*operation = arguments
	deadline, err := c.getDeadline(ctx)
	if len(options) > 0 {
		err = cmp.Or(applyOptions(operation, 1<<operation.Opcode, options), err)
	}
	if err == nil {
		err = c.engine.Submit(operation, deadline, future.complete, 0)
	}
	if err != nil {
		future.complete(0, nil, err)
	}
	if len(key) <= wire.MaxKeySize {
		*operation = wire.Operation{Key: arguments.Key[:0]}
		operationPool.Put(operation)
	}
	return future
}

// maxTimeout keeps the sum of a distant deadline and the monotonic clock within int64.
const maxTimeout = 100 * 365 * 24 * time.Hour

// getDeadline returns the deadline of an operation on the monotonic clock, or an error if ctx has ended.
func (c *Client) getDeadline(ctx context.Context) (time.Duration, error) {
	timeout := c.timeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	switch err := ctx.Err(); {
	case timeout <= 0 || errors.Is(err, context.DeadlineExceeded):
		return 0, &dispatch.Error{Cause: ErrTimeout}
	case err != nil:
		return 0, &dispatch.Error{Cause: err}
	}
	return c.platform.Monotonic() + min(timeout, maxTimeout), nil
}

func (f *Future) complete(_ uint64, result *wire.Result, err error) {
	defer close(f.done)
	if err != nil {
		f.setError(err)
		return
	}
	f.result = convertResult(f.opcode, result)
	f.err = convertStatus(result.Status)
	if f.err == nil && !result.Found && (f.opcode == wire.OpGet || f.opcode == wire.OpExpire) {
		f.err = &dispatch.Error{Cause: ErrNotFound}
	}
}

func convertResult(opcode wire.Opcode, result *wire.Result) Result {
	converted := Result{
		Value: bytes.Clone(result.Value), Found: result.Found, Revision: result.Revision,
		ExpiresAt: convertExpiry(result.ExpiresAt),
	}
	if opcode == wire.OpIncrement {
		converted.Counter, _ = strconv.ParseInt(string(result.Value), 10, 64) // Absent is 0.
	}
	return converted
}

func convertExpiry(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds)
}

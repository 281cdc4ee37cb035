package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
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

// Future is an operation in progress. Operations in progress are concurrent: they take effect in
// any order, also on one key.
type Future struct {
	ctx    context.Context
	opcode wire.Opcode
	done   chan struct{}
	result Result
	err    error
}

// Done returns a channel that is closed once the operation has finished or its deadline has passed.
func (f *Future) Done() <-chan struct{} { return f.done }

// Wait returns the operation's outcome. If the operation's context is cancelled first, Wait returns
// at once, with [ErrUnknownOutcome] for a write; the write continues until its deadline.
func (f *Future) Wait() (Result, error) {
	select {
	case <-f.done:
		return f.result, f.err
	case <-f.ctx.Done():
	}
	if errors.Is(f.ctx.Err(), context.DeadlineExceeded) {
		<-f.done // The engine has the same deadline, and knows whether a write was sent.
	}
	select {
	case <-f.done:
		return f.result, f.err
	default:
		return Result{}, &dispatch.Error{Cause: f.ctx.Err(), Unknown: f.opcode.IsWrite()}
	}
}

// GetAsync starts [Client.Get].
func (c *Client) GetAsync(ctx context.Context, key string) *Future {
	return c.startOperation(ctx, wire.Operation{Opcode: wire.OpGet, Key: []byte(key)}, nil)
}

// PutAsync starts [Client.Put]. It copies value before it returns.
func (c *Client) PutAsync(ctx context.Context, key string, value []byte, options ...Option) *Future {
	return c.startOperation(ctx, wire.Operation{Opcode: wire.OpPut, Key: []byte(key), Value: value}, options)
}

// DeleteAsync starts [Client.Delete].
func (c *Client) DeleteAsync(ctx context.Context, key string, options ...Option) *Future {
	return c.startOperation(ctx, wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}, options)
}

// IncrementAsync starts [Client.Increment].
func (c *Client) IncrementAsync(ctx context.Context, key string, delta int64, options ...Option) *Future {
	return c.startOperation(ctx,
		wire.Operation{Opcode: wire.OpIncrement, Key: []byte(key), Options: wire.Options{Delta: delta}}, options)
}

// ExpireAsync starts [Client.Expire].
func (c *Client) ExpireAsync(ctx context.Context, key string, ttl time.Duration, options ...Option) *Future {
	expiry := WithTTL(ttl)
	expiry.opcodes = expireOnly
	return c.PersistAsync(ctx, key, append([]Option{expiry}, options...)...)
}

// PersistAsync starts [Client.Persist].
func (c *Client) PersistAsync(ctx context.Context, key string, options ...Option) *Future {
	return c.startOperation(ctx, wire.Operation{Opcode: wire.OpExpire, Key: []byte(key)}, options)
}

func (c *Client) startOperation(ctx context.Context, operation wire.Operation, options []Option) *Future {
	future := &Future{ctx: ctx, opcode: operation.Opcode, done: make(chan struct{})}
	timeout := c.timeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(time.Until(deadline), maxTimeout)
	}
	var err error
	if len(options) > 0 {
		operation, err = applyOptions(operation, options)
	}
	switch contextError := ctx.Err(); {
	case err != nil:
		err = &dispatch.Error{Cause: err}
	case timeout <= 0 || errors.Is(contextError, context.DeadlineExceeded):
		err = &dispatch.Error{Cause: ErrTimeout}
	case contextError != nil:
		err = &dispatch.Error{Cause: contextError}
	default:
		err = c.engine.Submit(&operation, c.platform.Monotonic()+timeout, future.complete, 0)
	}
	if err != nil {
		future.complete(0, nil, err)
	}
	return future
}

// maxTimeout keeps the sum of a distant deadline and the monotonic clock within int64.
const maxTimeout = 100 * 365 * 24 * time.Hour

func (f *Future) complete(_ uint64, result *wire.Result, err error) {
	defer close(f.done)
	if err != nil {
		f.err = err
		deadline, hasDeadline := f.ctx.Deadline()
		if hasDeadline && !time.Now().Before(deadline) || errors.Is(f.ctx.Err(), context.DeadlineExceeded) {
			f.err = fmt.Errorf("%w (%w)", err, context.DeadlineExceeded)
		}
		return
	}
	f.result = Result{
		Value: bytes.Clone(result.Value), Found: result.Found, Revision: result.Revision,
		ExpiresAt: convertExpiry(result.ExpiresAt),
	}
	if f.opcode == wire.OpIncrement {
		f.result.Counter, _ = strconv.ParseInt(string(result.Value), 10, 64) // Absent is 0.
	}
	if cause := getFailureCause(f.opcode, result); cause != nil {
		f.err = &dispatch.Error{Cause: cause, Unknown: result.Status == wire.StatusRetentionExceeded}
	}
}

func convertExpiry(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds)
}

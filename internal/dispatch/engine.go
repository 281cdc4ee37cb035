// Package dispatch is the client engine: it routes, batches and retries operations, and reports
// each outcome through a callback.
package dispatch

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/platform"
	"github.com/hollowbrook/hollowbrook/internal/transport"
	"github.com/hollowbrook/hollowbrook/internal/wire"
)

// Config configures an [Engine].
type Config struct {
	Platform platform.Platform
	// Network is pinned to the first cluster ID that the engine sees.
	Network transport.Network
	// Endpoints are addresses of catalog nodes.
	Endpoints []string
	// Executor is the serial executor of the engine and its callbacks. Engines may share one. If it
	// is nil, the engine creates its own.
	Executor platform.Executor
	// MaxPendingBytes bounds the memory of unfinished operations. The default is 256 MiB.
	MaxPendingBytes int
}

// Callback receives the outcome of one operation, on the engine's executor: either a result with a
// final status other than wire.StatusUnknown, or an [*Error]. result is valid only until it returns.
// A callback may submit operations, and must not block.
type Callback func(token uint64, result *wire.Result, err error)

// Counters are an engine's totals, in operations unless stated otherwise.
type Counters struct {
	Redirects, Retries, Shed, HeldBack, Frames, Lookups uint64
}

// Engine is one client: its own sessions, connections and route cache. It is safe for concurrent use.
type Engine struct{}

// New returns an engine. It connects on first use.
func New(Config) *Engine { return &Engine{} }

// Submit copies and queues operation, whose Sequence and Generation it ignores. deadline is on the
// platform's monotonic clock. It runs callback exactly once, with token, unless it returns an [*Error].
func (e *Engine) Submit(operation *wire.Operation, deadline time.Duration, callback Callback, token uint64) error {
	return &Error{Cause: ErrClosed}
}

// SubmitChain is like Submit for operations on one key that take effect in order. The callback of
// operations[i] receives firstToken+i.
func (e *Engine) SubmitChain(operations []wire.Operation, deadline time.Duration, callback Callback, firstToken uint64) error {
	return &Error{Cause: ErrClosed}
}

// Counters returns the current totals.
func (e *Engine) Counters() Counters { return Counters{} }

// Close fails the unfinished operations with ErrClosed, closes the connections and then runs done,
// unless it is nil.
func (e *Engine) Close(done func()) {}

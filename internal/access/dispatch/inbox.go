package dispatch

import (
	"bytes"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Limits of one chain.
const (
	MaxChainLength = wire.MaxChainLength
	// MaxChainBytes bounds the sum of [GetPayloadSize]. Any single operation is within it.
	MaxChainBytes = 3 << 20
)

const (
	maxFreeCalls        = 32 << 10
	maxRecycledCallSize = 2 << 10
	maxRecycledFrames   = 4 << 20
)

// inbox passes submissions and network events from any goroutine to the engine's executor, which
// takes all of them at once. Operations that arrive together therefore leave in one frame.
type inbox struct {
	mutex  sync.Mutex
	events events
	// callBytes is the size of events.calls.
	callBytes int
	freeCalls []*call
	scheduled bool
	closed    bool
	process   func()
}

type events struct {
	calls      []*call
	peerEvents []peerEvent
	// frames holds the payloads of peerEvents, in order.
	frames []byte
}

// peerEvent is a received frame, or the end of a connection if closeCause is set.
type peerEvent struct {
	peer       *peer
	frameSize  int
	closeCause error
}

// GetPayloadSize returns the total size of the byte strings of operation.
func GetPayloadSize(operation *wire.Operation) int {
	return len(operation.Key) + len(operation.Value) + len(operation.ExpectedValue) + len(operation.IdempotencyKey)
}

// Submit copies and queues operation, whose Sequence and Generation it ignores. deadline is on the
// platform's monotonic clock. It runs callback exactly once, with token, unless it returns an [*Error].
func (e *Engine) Submit(operation *wire.Operation, deadline time.Duration, callback Callback, token uint64) error {
	return e.SubmitChain(unsafe.Slice(operation, 1), deadline, callback, token)
}

// SubmitChain is like Submit for operations on one key that take effect in order. The callback of
// operations[i] receives firstToken+i.
func (e *Engine) SubmitChain(operations []wire.Operation, deadline time.Duration, callback Callback, firstToken uint64) error {
	payloadSize, err := validateChain(operations)
	if err != nil {
		return &Error{Cause: err}
	}
	box := &e.inbox
	box.mutex.Lock()
	switch {
	case box.closed:
		box.mutex.Unlock()
		return &Error{Cause: ErrClosed}
	case box.callBytes > e.maxPendingBytes/2:
		box.mutex.Unlock()
		return &Error{Cause: ErrOverloaded}
	}
	var c *call
	if last := len(box.freeCalls) - 1; last >= 0 {
		c, box.freeCalls = box.freeCalls[last], box.freeCalls[:last]
	} else {
		c = newCall()
	}
	c.setOperations(operations, payloadSize)
	c.deadline, c.callback, c.token = deadline, callback, firstToken
	box.events.calls = append(box.events.calls, c)
	box.callBytes += c.size
	e.unlockInbox()
	return nil
}

func validateChain(operations []wire.Operation) (payloadSize int, err error) {
	for index := range operations {
		operation := &operations[index]
		if err := operation.Validate(); err != nil {
			return 0, err
		}
		if len(operations) > 1 && (operation.Opcode == wire.OpScan || !bytes.Equal(operation.Key, operations[0].Key)) {
			return 0, fmt.Errorf("%w: operation %d of the chain is a scan or has another key", wire.ErrInvalidOperation, index)
		}
		payloadSize += GetPayloadSize(operation)
	}
	if len(operations) == 0 || len(operations) > MaxChainLength || payloadSize > MaxChainBytes {
		return 0, fmt.Errorf("%w: the chain has %d operations and %d bytes, the limits are 1 to %d and %d",
			wire.ErrInvalidOperation, len(operations), payloadSize, MaxChainLength, MaxChainBytes)
	}
	return payloadSize, nil
}

func (e *Engine) postPeerEvent(p *peer, frame []byte, closeCause error) {
	box := &e.inbox
	box.mutex.Lock()
	if box.closed {
		box.mutex.Unlock()
		return
	}
	box.events.peerEvents = append(box.events.peerEvents, peerEvent{p, len(frame), closeCause})
	box.events.frames = append(box.events.frames, frame...)
	e.unlockInbox()
}

// unlockInbox schedules processEvents and releases the mutex. In this order, the task precedes
// that of a concurrent Close.
func (e *Engine) unlockInbox() {
	if !e.inbox.scheduled {
		e.inbox.scheduled = true
		e.executor.Submit(e.inbox.process)
	}
	e.inbox.mutex.Unlock()
}

func (e *Engine) processEvents() {
	box := &e.inbox
	box.mutex.Lock()
	batch := box.events
	box.events, box.callBytes, box.scheduled = e.spareEvents, 0, false
	box.mutex.Unlock()

	e.runTask(func() {
		frames := batch.frames
		for _, event := range batch.peerEvents {
			if event.closeCause != nil {
				e.dropPeer(event.peer, event.closeCause)
			} else if err := e.handleResponse(event.peer, frames[:event.frameSize]); err != nil {
				e.dropPeer(event.peer, fmt.Errorf("decode response: %w", err))
			}
			frames = frames[event.frameSize:]
		}
		for _, c := range batch.calls {
			e.admitCall(c)
		}
	})

	clear(batch.calls)
	clear(batch.peerEvents)
	if cap(batch.frames) > maxRecycledFrames {
		batch.frames = nil
	}
	e.spareEvents = events{batch.calls[:0], batch.peerEvents[:0], batch.frames[:0]}
}

// recycleCalls makes the finished calls available to submitters.
func (e *Engine) recycleCalls() {
	if len(e.finishedCalls) == 0 {
		return
	}
	reusable := e.finishedCalls[:0]
	for _, c := range e.finishedCalls {
		if c.size <= maxRecycledCallSize {
			c.callState = callState{}
			reusable = append(reusable, c)
		}
	}
	box := &e.inbox
	box.mutex.Lock()
	box.freeCalls = append(box.freeCalls, reusable[:min(len(reusable), maxFreeCalls-len(box.freeCalls))]...)
	box.mutex.Unlock()
	clear(e.finishedCalls)
	e.finishedCalls = e.finishedCalls[:0]
}

package dispatch

import (
	"fmt"
	"sync"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxBatchSize bounds the encoded operations of a batch, unless it has only one. The read role's mark on the last one
// may exceed it.
const maxBatchSize = 4 << 10

// forwardedBatch is consecutive operations of a client's request, while they are in the inbox. They become
// calls only on the engine's executor, so that no call moves between the caches of two cores.
type forwardedBatch struct {
	caller               *Caller
	session              wire.SessionID
	watermark            uint64
	omitsStamp           bool
	submitTime, deadline time.Duration
	encoded              []byte
	operations           []forwardedOperation
}

type forwardedOperation struct {
	sequence uint64
	// end is the offset in forwardedBatch.encoded after the operation.
	end      int32
	isDenied bool
}

var batchPool = sync.Pool{New: func() any { return &forwardedBatch{} }}

// takeOperations copies the first operations of encoded into b, which has none, and returns the others. It passes
// those beyond the rate of login to throttle instead.
func (b *forwardedBatch) takeOperations(
	encoded []byte, login *users.Login, throttle func(sequence uint64),
) (rest []byte, err error) {
	var operation wire.Operation
	end := 0
	for end < len(encoded) && len(b.operations) < minTurnWork {
		size, err := operation.Decode(encoded[end:])
		if err != nil {
			return nil, err
		}
		if operation.Flags&wire.FlagChained != 0 {
			return nil, fmt.Errorf("%w: forwarded operation %d is chained", wire.ErrInvalidOperation, operation.Sequence)
		}
		if len(b.operations) > 0 && len(b.encoded)+size > maxBatchSize {
			break
		}
		isDenied := !login.Authorize(&operation)
		if !isDenied {
			if _, isAdmitted := login.Admit(&operation, b.submitTime); !isAdmitted {
				throttle(operation.Sequence)
				end += size
				continue
			}
		}
		if operation.Opcode == wire.OpDeleteSpan && !isDenied {
			b.auditSpanDeletion(operation)
		}
		if !login.CanWrite() && operation.NeedsReadRoleMark() {
			operation.MarkReadRole()
			b.encoded = operation.Append(b.encoded)
		} else {
			b.encoded = append(b.encoded, encoded[end:end+size]...)
		}
		end += size
		b.operations = append(b.operations, forwardedOperation{
			sequence: operation.Sequence, end: int32(len(b.encoded)), isDenied: isDenied,
		})
	}
	return encoded[end:], nil
}

// auditSpanDeletion takes a copy and is not inlined, so that no other operation escapes to the heap.
//
//go:noinline
func (b *forwardedBatch) auditSpanDeletion(deletion wire.Operation) {
	if auditor, isAuditor := b.caller.receiver.(Auditor); isAuditor {
		auditor.AuditSpanDeletion(&deletion)
	}
}

// getLoad includes the memory of the calls that b will become.
func (b *forwardedBatch) getLoad() load {
	return load{
		work:  int32(len(b.operations) + len(b.encoded)/bytesPerWork),
		bytes: int32(len(b.operations)*int(unsafe.Sizeof(call{})) + cap(b.encoded)),
	}
}

// callFactory turns batches into calls, and keeps the finished ones for that. They are still in the CPU's
// cache then, unlike those of callPool.
type callFactory struct {
	// len(freeCalls) <= maxTaskWork.
	freeCalls  []*call
	isSampling bool
	selector   stages.Selector
}

// appendCalls appends the calls of submitted to calls. Nothing may refer to its batch afterwards.
func (f *callFactory) appendCalls(calls []*call, submitted submission) []*call {
	b := submitted.batch
	if b == nil {
		return append(calls, submitted.call)
	}
	isLarge := len(b.operations) == 1 && len(b.encoded) > maxBatchSize
	start := int32(0)
	for _, operation := range b.operations {
		c := f.takeCall()
		c.caller = b.caller
		c.sessionID = b.session
		c.watermark = b.watermark
		c.omitsStamp = b.omitsStamp
		c.submitTime = b.submitTime
		c.deadline = b.deadline
		c.sequence = operation.sequence
		c.isDenied = operation.isDenied
		c.isSampled = f.isSampling && f.selector.SelectNext()
		if isLarge {
			c.encoded = b.encoded
		} else {
			c.encoded = append(c.encoded, b.encoded[start:operation.end]...)
		}
		c.endOperation(c.getOpcode())
		calls = append(calls, c)
		start = operation.end
	}
	if !isLarge {
		*b = forwardedBatch{encoded: b.encoded[:0], operations: b.operations[:0]}
		batchPool.Put(b)
	}
	return calls
}

func (f *callFactory) takeCall() *call {
	if len(f.freeCalls) == 0 {
		return callPool.Get().(*call)
	}
	return takeFree(&f.freeCalls)
}

// recycleCall makes c available again. Nothing may refer to c afterwards.
func (f *callFactory) recycleCall(c *call) {
	isKept := c.isForwarded() && c.size <= maxRecycledCallSize && len(f.freeCalls) < maxTaskWork
	if !isKept {
		c.recycle()
		return
	}
	c.reset()
	f.freeCalls = append(f.freeCalls, c)
}

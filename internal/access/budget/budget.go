// Package budget counts the memory that a gateway holds for its clients, whatever protocol they speak.
//
// Each use of memory may fill the budget up to a [Level]. So the uses that a client can do without
// stop first, then the large requests, and small requests work while others hoard.
package budget

import "sync/atomic"

// Level is the part of the limit that a kind of use may fill, in eighths.
type Level int64

const (
	// Optional memory makes the gateway faster: large batches, retained buffers and reading ahead.
	Optional Level = 6
	// Large memory holds a large command or value.
	Large Level = 7
	// Essential memory holds what cannot be obtained again, such as the value that a write returns.
	Essential Level = 8
)

// Budget is safe for concurrent use.
type Budget struct {
	limit int64
	used  atomic.Int64
	// getExternalBytes returns the memory that is counted elsewhere.
	getExternalBytes func() int
	// parent is nil, or also counts the bytes of this budget.
	parent *Budget
}

// New returns a budget of limit bytes, which the result of getExternalBytes also occupies.
func New(limit int, getExternalBytes func() int) *Budget {
	return &Budget{limit: int64(limit), getExternalBytes: getExternalBytes}
}

// NewShare returns a budget of limit bytes, whose reservations must also fit within b.
func (b *Budget) NewShare(limit int) *Budget {
	return &Budget{limit: int64(limit), getExternalBytes: func() int { return 0 }, parent: b}
}

// Limit returns the size of the budget in bytes.
func (b *Budget) Limit() int { return int(b.limit) }

// Used returns the bytes in use.
func (b *Budget) Used() int { return int(b.used.Load()) + b.getExternalBytes() }

// HasCapacity reports whether size more bytes fit within level.
func (b *Budget) HasCapacity(size int, level Level) bool {
	return int64(b.Used()+size) <= b.limit/8*int64(level)
}

// IsShort reports whether [Optional] memory is exhausted.
func (b *Budget) IsShort() bool { return !b.HasCapacity(0, Optional) }

// Reserve adds size bytes if they fit within level, and reports whether they did.
func (b *Budget) Reserve(size int, level Level) bool {
	limit := b.limit/8*int64(level) - int64(b.getExternalBytes())
	// A reservation that fails is never counted, so it cannot make a smaller one fail.
	for used := b.used.Load(); used+int64(size) <= limit; used = b.used.Load() {
		if !b.used.CompareAndSwap(used, used+int64(size)) {
			continue
		}
		if b.parent != nil && !b.parent.Reserve(size, level) {
			b.used.Add(-int64(size))
			return false
		}
		return true
	}
	return false
}

// Add counts size bytes that are allocated already. A negative size releases memory.
func (b *Budget) Add(size int) {
	if size != 0 {
		b.used.Add(int64(size))
		if b.parent != nil {
			b.parent.Add(size)
		}
	}
}

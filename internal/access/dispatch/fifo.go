package dispatch

// maxRetainedFIFOLength bounds the storage that an empty fifo keeps.
const maxRetainedFIFOLength = 4 << 10

// fifo is a first-in, first-out queue. The zero value is empty.
type fifo[Item any] struct {
	// The queue is items[head:].
	items []Item
	head  int
}

// getItems returns the queue from its front. The result is valid until the next change.
func (f *fifo[Item]) getItems() []Item { return f.items[f.head:] }

func (f *fifo[Item]) getLength() int { return len(f.items) - f.head }

func (f *fifo[Item]) pushBack(item Item) { f.items = append(f.items, item) }

func (f *fifo[Item]) popFront() Item {
	item := f.items[f.head]
	f.dropFront(1)
	return item
}

func (f *fifo[Item]) dropFront(count int) {
	f.head += count
	if 2*f.head < len(f.items) {
		return
	}
	length := copy(f.items, f.items[f.head:])
	clear(f.items[length:])
	f.items = f.items[:length]
	f.head = 0
	if length == 0 && cap(f.items) > maxRetainedFIFOLength {
		f.items = nil
	}
}

//go:build amd64 || arm64

package blockio

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// readWithoutBlocking needs a buffer that is not empty.
func readWithoutBlocking(descriptor uintptr, buffer []byte, offset int64) cacheResult {
	vector := unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}
	count, _, errno := unix.RawSyscall6(
		unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	switch {
	case errno == 0 && int(count) == len(buffer):
		return cacheHit
	case errno == unix.EOPNOTSUPP || errno == unix.ENOSYS || errno == unix.EINVAL || errno == unix.EPERM:
		return cacheUnsupported
	default:
		return cacheMiss
	}
}

// queryPageCache tells whether the page cache has the byte at offset, and starts no read. It needs Linux 6.5.
func queryPageCache(descriptor uintptr, offset int64) cacheResult {
	var status unix.Cachestat_t
	switch {
	case unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(offset), Len: 1}, &status, 0) != nil:
		return cacheUnsupported
	case status.Cache > 0:
		return cacheHit
	default:
		return cacheMiss
	}
}

// directFile is a descriptor that bypasses the page cache.
type directFile struct {
	descriptor int
	// alignment applies to the offset, the size and the memory of a read.
	alignment int
	// hasFailed is set once the system has refused a read.
	hasFailed atomic.Bool
}

// openDirectFile opens the file of descriptor again, for reads. It returns nil if the system does not permit that.
func openDirectFile(descriptor uintptr) *directFile { return reopenFile(descriptor, unix.O_RDONLY) }

// openDirectWriter is openDirectFile for writes.
func openDirectWriter(descriptor uintptr) *directFile { return reopenFile(descriptor, unix.O_WRONLY) }

func reopenFile(descriptor uintptr, mode int) *directFile {
	path := "/proc/self/fd/" + strconv.Itoa(int(descriptor)) // The file may have been renamed or deleted.
	opened, err := unix.Open(path, mode|unix.O_DIRECT|unix.O_CLOEXEC|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) { // Only the file's owner may omit the access times.
		opened, err = unix.Open(path, mode|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return nil
	}
	f := &directFile{descriptor: opened, alignment: maxAlignment}
	var status unix.Statx_t
	err = unix.Statx(opened, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	if err == nil && status.Mask&unix.STATX_DIOALIGN != 0 {
		f.alignment = int(max(status.Dio_offset_align, status.Dio_mem_align))
	}
	if f.alignment == 0 || f.alignment > maxAlignment {
		f.close()
		return nil
	}
	return f
}

func (f *directFile) close() { _ = unix.Close(f.descriptor) } // Each write has reported its own error.

// readAt returns the bytes that it has read, or -1. buffer is on the heap.
func (f *directFile) readAt(buffer []byte, offset int64) int {
	return f.transferAt(unix.SYS_PREAD64, buffer, offset)
}

// writeAt is the inverse of readAt.
func (f *directFile) writeAt(buffer []byte, offset int64) int {
	return f.transferAt(unix.SYS_PWRITE64, buffer, offset)
}

func (f *directFile) transferAt(call uintptr, buffer []byte, offset int64) int {
	defer runtime.KeepAlive(buffer)
	count, errno := platform.CallBlocking(
		call, uintptr(f.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset))
	if errno != 0 {
		return -1
	}
	return int(count)
}

// controlBlock is struct iocb of linux/aio_abi.h. Its zero opcode is a read.
type controlBlock struct {
	index      uint64
	_          [3]uint32
	descriptor uint32
	address    uint64
	size       uint64
	offset     int64
	_          [2]uint64
}

// completion is struct io_event of linux/aio_abi.h.
type completion struct {
	index  uint64
	_      uint64
	result int64
	_      int64
}

// queue is a context of Linux's asynchronous I/O, with the arguments of its calls. Unlike io_uring, which costs as
// much for a read, the default profiles of container runtimes permit it.
type queue struct {
	context     uintptr
	controls    [MaxBatchCount]controlBlock
	addresses   [MaxBatchCount]*controlBlock
	completions [MaxBatchCount]completion
}

// idleQueues belongs to the process, because the destruction of a context takes tens of milliseconds.
var idleQueues struct {
	mutex  sync.Mutex
	queues []*queue
}

// acquireQueue returns nil if the system provides no further context.
func acquireQueue() (q *queue) {
	idleQueues.mutex.Lock()
	defer idleQueues.mutex.Unlock()
	if last := len(idleQueues.queues) - 1; last >= 0 {
		q = idleQueues.queues[last]
		idleQueues.queues = idleQueues.queues[:last]
		return q
	}
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, MaxBatchCount, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		return nil
	}
	return &queue{context: context}
}

func (q *queue) release() {
	idleQueues.mutex.Lock()
	defer idleQueues.mutex.Unlock()
	idleQueues.queues = append(idleQueues.queues, q)
}

// readDirectly runs the direct ones among reads, and sets isDone of those that succeed. buffer is on the heap, so it
// does not move while the kernel writes to it.
func readDirectly(reads []read, buffer []byte) {
	var q *queue
	count := 0
	for index := range reads {
		r := &reads[index]
		if r.direct == nil {
			continue
		}
		if q == nil {
			q = acquireQueue()
		}
		if q == nil {
			r.direct.hasFailed.Store(true)
			continue
		}
		q.controls[count] = controlBlock{
			index:      uint64(index),
			descriptor: uint32(r.direct.descriptor),
			address:    uint64(uintptr(unsafe.Pointer(&buffer[r.start]))),
			size:       uint64(r.end - r.start),
			offset:     r.offset - int64(r.dataStart-r.start),
		}
		q.addresses[count] = &q.controls[count]
		count++
	}
	if q == nil {
		return
	}
	defer q.release()
	for _, completed := range q.submitAndWait(count) {
		r := &reads[completed.index]
		r.isDone = completed.result >= int64(r.dataStart-r.start+r.size) // The end of the file shortens a read.
		if completed.result == -int64(unix.EINVAL) {
			r.direct.hasFailed.Store(true)
		}
	}
}

// submitAndWait returns the completions of those of the first count control blocks that the kernel has accepted.
func (q *queue) submitAndWait(count int) []completion {
	submittedCount, errno := platform.CallBlocking( // It waits while the queue of the device is full.
		unix.SYS_IO_SUBMIT, q.context, uintptr(count), uintptr(unsafe.Pointer(&q.addresses)), 0)
	if errno != 0 {
		return nil
	}
	for doneCount := uintptr(0); doneCount < submittedCount; {
		remainingCount := submittedCount - doneCount
		addedCount, errno := platform.CallBlocking(unix.SYS_IO_GETEVENTS,
			q.context, remainingCount, remainingCount, uintptr(unsafe.Pointer(&q.completions[doneCount])))
		if errno == 0 {
			doneCount += addedCount
		} else if errno != unix.EINTR { // The kernel would still write to memory that the caller reuses.
			panic(fmt.Sprintf("io_getevents for %d reads: %v", remainingCount, errno))
		}
	}
	return q.completions[:submittedCount]
}

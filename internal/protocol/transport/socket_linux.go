package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls never block, so they bypass Go's scheduler. An ordinary call wakes the runtime's
// monitor thread, which on a lightly loaded node costs more than the call.

// Receiver reads a socket, and learns from the same call whether it is empty (TCP_INQ).
type Receiver struct {
	header  unix.Msghdr
	vector  unix.Iovec
	control struct {
		unix.Cmsghdr
		// unreadSize is positive also if only the end of the stream is unread.
		unreadSize int32
	}
}

// Initialize precedes the first Receive on descriptor.
func (r *Receiver) Initialize(descriptor int) {
	// Without the option no control message arrives, and the socket never counts as empty.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_INQ, 1)
	r.header.Iov = &r.vector
	r.header.SetIovlen(1)
	r.header.Control = (*byte)(unsafe.Pointer(&r.control))
}

// Receive reads without blocking. isEmpty is set only if no input, and no end of the stream, is left.
func (r *Receiver) Receive(descriptor int, buffer []byte) (size int, isEmpty bool, err error) {
	r.vector.Base = unsafe.SliceData(buffer)
	r.vector.SetLen(len(buffer))
	r.header.SetControllen(int(unsafe.Sizeof(r.control)))
	r.control.unreadSize = 1
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.header)), 0)
	r.vector.Base = nil
	if errno != 0 {
		return 0, false, errno
	}
	return int(result), r.control.unreadSize == 0, nil
}

// maxUnsentKernelBytes is what a client's socket takes beyond the bytes in flight. By default that is several
// megabytes, which hide a saturated link from QueuedBytes for longer than a client waits.
const maxUnsentKernelBytes = 256 << 10

func limitUnsentBytes(descriptor uintptr) {
	// A failure only delays the detection of congestion.
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentKernelBytes)
}

// SendWithoutBlocking returns how much of data the socket has taken.
func SendWithoutBlocking(descriptor int, data []byte) (size int) {
	result, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0 // The blocking write that follows reports an error that lasts.
	}
	return int(result)
}

//go:build !linux

package transport

import "syscall"

// Receiver reads a socket. Only EAGAIN shows that it is empty.
type Receiver struct{}

// Initialize precedes the first Receive on descriptor.
func (*Receiver) Initialize(int) {}

// Receive reads without blocking. isEmpty is set only if no input, and no end of the stream, is left.
func (*Receiver) Receive(descriptor int, buffer []byte) (size int, isEmpty bool, err error) {
	size, err = syscall.Read(descriptor, buffer)
	return size, false, err
}

func limitUnsentBytes(uintptr) {}

// SendWithoutBlocking returns how much of data the socket has taken.
func SendWithoutBlocking(descriptor int, data []byte) (size int) {
	size, _ = syscall.Write(descriptor, data) // The blocking write that follows reports an error that lasts.
	return max(size, 0)
}

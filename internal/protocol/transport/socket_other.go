//go:build !linux

package transport

import "syscall"

// receiver reads a socket. Only EAGAIN shows that it is empty.
type receiver struct{}

func (*receiver) initialize(int) {}

func (*receiver) receive(descriptor int, buffer []byte) (size int, isEmpty bool, err error) {
	size, err = syscall.Read(descriptor, buffer)
	return size, false, err
}

func limitUnsentBytes(uintptr) {}

// sendWithoutBlocking returns how much of data the socket has taken.
func sendWithoutBlocking(descriptor int, data []byte) (size int) {
	size, _ = syscall.Write(descriptor, data) // The blocking write that follows reports an error that lasts.
	return max(size, 0)
}

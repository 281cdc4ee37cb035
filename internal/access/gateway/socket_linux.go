package gateway

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func pollPeerClose(descriptor uintptr) (hasClosed bool) { return pollCloseEvents(descriptor) != 0 }

// pollCloseEvents never blocks, so it bypasses Go's scheduler.
func pollCloseEvents(descriptor uintptr) (events int16) {
	request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}
	var timeout unix.Timespec
	readyCount, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1,
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if errno != 0 || readyCount == 0 {
		return 0
	}
	return request.Revents
}

func readSocketState(descriptor uintptr) socketState {
	// These calls fail only for a listening socket.
	unreadSize, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
	unsentSize, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	events := pollCloseEvents(descriptor)
	return socketState{
		hasPeerClosed:   events != 0,
		isReset:         events&(unix.POLLHUP|unix.POLLERR) != 0,
		hasUnreadInput:  unreadSize > 0,
		hasUnsentOutput: unsentSize > 0,
	}
}

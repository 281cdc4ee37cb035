package gateway

import (
	"time"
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

func readInputAge(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func readSocketState(descriptor uintptr) socketState {
	// These calls fail only for a listening socket.
	unreadSize, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
	unsentSize, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		info = &unix.TCPInfo{}
	}
	events := pollCloseEvents(descriptor)
	return socketState{
		hasPeerClosed:   events != 0,
		isReset:         events&(unix.POLLHUP|unix.POLLERR) != 0,
		hasUnreadInput:  unreadSize > 0,
		hasUnsentOutput: unsentSize > 0,
		isOutputBlocked: unsentSize > 0 && info.Unacked == 0 && info.Backoff > 0,
		// An acknowledgement between the two calls counts twice.
		writtenSize:      info.Bytes_acked + uint64(unsentSize),
		acknowledgedSize: info.Bytes_acked,
		segmentCount:     info.Segs_in,
	}
}

// setKeepAliveTime makes the kernel probe the peer after idleTime of silence, and at once if that has passed.
func setKeepAliveTime(descriptor uintptr, idleTime time.Duration) {
	// It fails only for a socket that is not TCP.
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(idleTime/time.Second))
}

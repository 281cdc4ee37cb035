package gateway

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollPeerClose never blocks, so it bypasses Go's scheduler.
func pollPeerClose(descriptor uintptr) (hasClosed bool) {
	request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}
	var timeout unix.Timespec
	readyCount, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1,
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return errno == 0 && readyCount > 0
}

func readInputAge(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func readSendQueueSize(descriptor uintptr) int {
	size, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
	if err != nil {
		return 0
	}
	return int(size)
}

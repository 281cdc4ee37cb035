package gateway

import "golang.org/x/sys/unix"

func pollPeerClose(descriptor uintptr) (hasClosed bool) {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	return readyCount > 0
}

//go:build !linux

package connlimit

import "golang.org/x/sys/unix"

// peerClosedEvent is the poll event of a socket whose peer has closed.
const peerClosedEvent = unix.POLLHUP

package connlimit

import "golang.org/x/sys/unix"

// peerClosedEvent is the poll event of a socket whose peer has closed, also while it has unread input.
const peerClosedEvent = unix.POLLRDHUP

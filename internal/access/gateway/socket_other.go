//go:build !linux

package gateway

// pollPeerClose needs POLLRDHUP. Without it, only a read or a write shows the close.
func pollPeerClose(uintptr) (hasClosed bool) { return false }

// readSocketState assumes unread input, so that only a write shows whether the peer has closed.
func readSocketState(uintptr) socketState { return socketState{hasUnreadInput: true} }

//go:build !linux

package gateway

// pollPeerClose needs POLLRDHUP. Without it, only a read or a write shows the close.
func pollPeerClose(uintptr) (hasClosed bool) { return false }

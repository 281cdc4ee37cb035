//go:build !linux

package gateway

import "time"

// pollPeerClose needs POLLRDHUP. Without it, only a read or a write shows the close.
func pollPeerClose(uintptr) (hasClosed bool) { return false }

// readInputAge needs TCP_INFO.
func readInputAge(uintptr) time.Duration { return 0 }

// readSocketState assumes unread input, so that only a write shows whether the peer has closed.
func readSocketState(uintptr) socketState { return socketState{hasUnreadInput: true} }

func setKeepAliveTime(uintptr, time.Duration) {}

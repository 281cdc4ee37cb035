//go:build !linux

package gateway

import "time"

// pollPeerClose needs POLLRDHUP. Without it, only a read or a write shows the close.
func pollPeerClose(uintptr) (hasClosed bool) { return false }

// readInputAge needs TCP_INFO.
func readInputAge(uintptr) time.Duration { return 0 }

// readSendQueueSize needs SIOCOUTQ.
func readSendQueueSize(uintptr) int { return 0 }

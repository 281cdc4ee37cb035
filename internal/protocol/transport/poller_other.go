//go:build !linux

package transport

import "context"

// pollerSet is empty without epoll: every connection has its own goroutines.
type pollerSet struct{}

func (*pollerSet) serve(context.Context, *tcpConn, Handler) bool { return false }

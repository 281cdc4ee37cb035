package platform

import (
	"math"
	"syscall"
)

// DescriptorShare is a part of the process's file descriptors, in sixteenths. The shares leave three
// sixteenths for the log, checkpoints and connections between servers, so no client can take those.
type DescriptorShare int

// The shares.
const (
	ClientDescriptors    DescriptorShare = 6
	TableDescriptors     DescriptorShare = 4
	HandshakeDescriptors DescriptorShare = 2
	HTTPDescriptors      DescriptorShare = 1
)

// Limit returns the number of descriptors in the share, or maxCount if that is lower.
func (s DescriptorShare) Limit(maxCount int) int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for invalid arguments.
	return min(max(int(min(limit.Cur, math.MaxInt32))/16*int(s), 1), maxCount)
}

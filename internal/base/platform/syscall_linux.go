//go:build amd64 || arm64

package platform

import (
	"syscall"
	_ "unsafe" // For go:linkname.
)

// CallBlocking makes a system call that is expected to wait, with 0 for its other arguments. An ordinary call keeps
// its P until Go's monitor thread takes that, up to 10 ms later. This one lets other goroutines run at once. An
// argument that is an address must be on the heap, and the caller must keep it alive.
//
//go:nosplit
//go:norace
func CallBlocking(number, first, second, third, fourth uintptr) (uintptr, syscall.Errno) {
	enterBlockingSyscall()
	result, _, errno := syscall.RawSyscall6(number, first, second, third, fourth, 0, 0)
	exitSyscall()
	return result, errno
}

// The Go project keeps these two linkable and their signatures fixed; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

//go:build amd64 || arm64

package durable

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteAndSync writes data at offset, and returns once the file's data is durable.
//
// An ordinary system call keeps its P, so for as long as the disk takes, Go's monitor thread wakes
// about every 70 µs to check on it. On a lightly loaded follower those are a quarter of all wake-ups.
// This call releases its P first, as the runtime does for its own blocking calls.
func WriteAndSync(file vfs.File, data []byte, offset int64) error {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd || len(data) == 0 {
		return writeAndSyncFile(file, data, offset)
	}
	size, writeError, syncError := callWriteAndSync(descriptor, unsafe.SliceData(data), len(data), offset)
	switch {
	case syncError != 0 && syncError != syscall.EINTR:
		return os.NewSyscallError("fdatasync", syncError)
	case writeError != 0 && writeError != syscall.EINTR:
		return os.NewSyscallError("pwrite", writeError)
	case writeError != 0 || syncError != 0 || int(size) < len(data):
		return writeAndSyncFile(file, data, offset) // It continues after an interruption or a short write.
	}
	return nil
}

// callWriteAndSync must not grow its stack or call the runtime between the two transitions.
//
//go:nosplit
//go:norace
func callWriteAndSync(descriptor uintptr, data *byte, size int, offset int64) (uintptr, syscall.Errno, syscall.Errno) {
	enterBlockingSyscall()
	written, _, writeError := syscall.RawSyscall6(
		syscall.SYS_PWRITE64, descriptor, uintptr(unsafe.Pointer(data)), uintptr(size), uintptr(offset), 0, 0)
	_, _, syncError := syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	exitSyscall()
	return written, writeError, syncError
}

// The Go project keeps these two linkable and their signatures fixed; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

package platform

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// maxHugePageBytes keeps a size beyond the machine's memory from being an allocation that the kernel refuses.
const maxHugePageBytes = 1 << 30

// UseHugePages asks the kernel to back the next size bytes of Go's heap with transparent huge pages. A heap that
// grows with a step of the load otherwise takes a page fault for each 4 KiB. No memory is touched.
//
// The runtime has no option for this. But it never unmaps its heap and reuses the lowest addresses first, so the
// advice on a freed allocation applies to the later ones.
func UseHugePages(size int64) {
	// The call fails only on a kernel without huge pages, where small ones are right.
	_ = unix.Madvise(make([]byte, min(size, maxHugePageBytes)), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

package suite

import "runtime"

// MeasureHeapBytes runs the garbage collector, and returns the size of the process's live heap.
func MeasureHeapBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

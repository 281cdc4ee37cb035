//go:build !linux || !(amd64 || arm64)

package blockio

import "sync/atomic"

// These systems have only the portable path.

func readWithoutBlocking(uintptr, []byte, int64) cacheResult { return cacheUnsupported }

func queryPageCache(uintptr, int64) cacheResult { return cacheUnsupported }

type directFile struct {
	alignment int
	hasFailed atomic.Bool
}

func openDirectFile(uintptr) *directFile { return nil }

func openDirectWriter(uintptr) *directFile { return nil }

func (*directFile) close() {}

func (*directFile) readAt([]byte, int64) int { return -1 }

func (*directFile) writeAt([]byte, int64) int { return -1 }

func readDirectly([]read, []byte) {}

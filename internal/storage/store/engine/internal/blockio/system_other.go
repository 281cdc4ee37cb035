//go:build !linux || !(amd64 || arm64)

package blockio

import "sync/atomic"

// These systems have only the portable path.

func readWithoutBlocking(uintptr, []byte, int64) cacheResult { return cacheUnsupported }

type directFile struct {
	alignment int
	hasFailed atomic.Bool
}

func openDirectFile(uintptr) *directFile { return nil }

func (*directFile) close() {}

func readDirectly([]read, []byte) {}

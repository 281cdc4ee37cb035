//go:build linux

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const pageCachePollInterval = 50 * time.Millisecond

// limitPageCache evicts the files of directory whenever the process has read and written another maxBytes, until
// stop is called. Unlike a memory cgroup it needs no privileges, but it also evicts the pages in use.
func limitPageCache(directory string, maxBytes int64) (stop func()) {
	if maxBytes == 0 {
		return func() {}
	}
	stopped := make(chan struct{})
	go func() {
		for previous := getUsage(); ; {
			select {
			case <-stopped:
				return
			case <-time.After(pageCachePollInterval):
			}
			current := getUsage()
			if added := current.subtract(previous); added.readBytes+added.writtenBytes >= maxBytes {
				previous = current
				evictFiles(directory)
			}
		}
	}()
	return sync.OnceFunc(func() { close(stopped) })
}

// evictFiles removes the files of directory from the page cache. It ignores errors, because the store deletes files.
func evictFiles(directory string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.Open(path); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			_ = file.Close()
		}
		return nil
	})
}

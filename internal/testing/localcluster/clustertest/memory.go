package clustertest

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	memoryFileSystem = "/dev/shm"
	minFreeBytes     = 16 << 30
)

// StartInMemory is [Start] for a test that depends on default timeouts or on a rate. While other tests write, an fsync
// can take seconds, so the cluster's directory is in memoryFileSystem if that has minFreeBytes.
func StartInMemory(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	var stats syscall.Statfs_t
	if syscall.Statfs(memoryFileSystem, &stats) == nil && stats.Bavail*uint64(stats.Bsize) >= minFreeBytes {
		directory, err := os.MkdirTemp(memoryFileSystem, "hollowbrook-test-")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
		options.Directory = directory
	}
	return Start(t, options)
}

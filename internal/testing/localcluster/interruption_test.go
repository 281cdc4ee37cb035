package localcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessIDIsAwaitedWhileTheLockFileIsEmpty(t *testing.T) {
	process := &Process{Name: "node"}
	cluster := &Cluster{directory: t.TempDir()}
	lock, err := cluster.lockProcess(process, syscall.LOCK_EX)
	require.NoError(t, err)
	defer func() { _ = lock.Close() }()
	time.AfterFunc(50*time.Millisecond, func() { _, _ = lock.WriteString("12345") })
	pid, err := cluster.getRunningPID(process)
	require.NoError(t, err)
	require.Equal(t, 12345, pid)
}

func TestChildRecordsItsIDBeforeItsProgramRuns(t *testing.T) {
	directory := t.TempDir()
	process := &Process{Name: "node", LogFile: filepath.Join(directory, "log")}
	cluster := &Cluster{directory: directory, Executable: filepath.Join(directory, "program")}
	require.NoError(t, os.MkdirAll(filepath.Dir(cluster.getLockPath(process)), 0o700))
	require.NoError(t, os.WriteFile(cluster.getLockPath(process), []byte("999999999999"), 0o600))
	// A file that this process has open for writing may be busy for exec, so another process writes it.
	require.NoError(t, exec.Command("/bin/sh", "-c", `printf '#!/bin/sh\ncat "%s"\n' "$1" >"$0" && chmod +x "$0"`,
		cluster.Executable, cluster.getLockPath(process)).Run())
	require.NoError(t, cluster.startProcess(process))
	require.Eventually(t, func() bool {
		output, _ := os.ReadFile(process.LogFile)
		return string(output) == strconv.Itoa(process.PID)
	}, 30*time.Second, time.Millisecond)
}

func TestInterruptedCreationOfASecureClusterIsCompleted(t *testing.T) {
	options := Options{Directory: t.TempDir(), Groups: 1, Secure: true}
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "."+manifestFile+"123"), nil, 0o600))
	cluster, err := openOrCreate(options)
	require.NoError(t, err)
	require.NoError(t, os.Remove(cluster.GetSecretPath("ca.crt")))
	require.NoError(t, os.Rename(cluster.GetSecretPath(""), cluster.GetSecretPath("")+".partial"))

	cluster, err = openOrCreate(options)
	require.NoError(t, err)
	require.FileExists(t, cluster.CredentialsFile)
}

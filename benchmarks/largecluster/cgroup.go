//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const cgroupRemovalTimeout = 5 * time.Second

// launcherScript starts a storage node in a cgroup of its name, and any other command as it is.
const launcherScript = `#!/bin/sh
if [ "$1" = node ] && [ "$2" = --name ]; then
	cgroup=%s"$3"
	mkdir -p "$cgroup" && echo %d >"$cgroup/%s" && echo $$ >"$cgroup/cgroup.procs" || exit 1
fi
exec %s "$@"
`

// findMemoryCgroup returns the directory of this process's memory cgroup, of version 1 or 2.
func findMemoryCgroup() (string, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	for _, hierarchy := range [...]struct{ marker, root string }{
		{":memory:", "/sys/fs/cgroup/memory"},
		{"0::", "/sys/fs/cgroup"},
	} {
		if _, rest, isFound := strings.Cut(string(memberships), hierarchy.marker); isFound {
			path, _, _ := strings.Cut(rest, "\n")
			return filepath.Join(hierarchy.root, path), nil
		}
	}
	return "", errors.Join(err, errors.New("this process has no memory cgroup; pass -cgroup, or -limit-mib -1"))
}

// findLimitFile returns the name of the file that limits the memory of a cgroup whose path begins with prefix.
func findLimitFile(prefix string) (string, error) {
	probe := prefix + "probe"
	if err := os.Mkdir(probe, 0o755); err != nil {
		return "", fmt.Errorf("%w; pass a writable cgroup as -cgroup, or -limit-mib -1", err)
	}
	defer func() { _ = os.Remove(probe) }() // removeCgroups reports a failure.
	for _, name := range [...]string{"memory.max", "memory.limit_in_bytes"} {
		if _, err := os.Stat(filepath.Join(probe, name)); err == nil {
			return name, nil
		}
	}
	return "", fmt.Errorf("cgroup %s has no memory controller; pass -cgroup with \"memory\" in its cgroup.subtree_control",
		probe)
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// writeLauncher returns a program that runs executable with the memory limit, and the prefix of its cgroups' paths.
func writeLauncher(s settings, executable string) (path, cgroupPrefix string, err error) {
	parent := s.parentCgroup
	if parent == "" {
		parent, err = findMemoryCgroup()
		if err != nil {
			return "", "", err
		}
	}
	cgroupPrefix = filepath.Join(parent, fmt.Sprintf("largecluster-%d-", os.Getpid()))
	limitFile, err := findLimitFile(cgroupPrefix)
	if err != nil {
		return "", "", err
	}
	path, err = filepath.Abs(filepath.Join(s.directory, "launcher"))
	script := fmt.Sprintf(launcherScript, quoteForShell(cgroupPrefix), s.limitMiB<<20, limitFile,
		quoteForShell(executable))
	return path, cgroupPrefix, errors.Join(err, os.WriteFile(path, []byte(script), 0o700))
}

// removeCgroups waits until the cgroups with prefix are empty, which they become shortly after their processes end.
func removeCgroups(prefix string) error {
	paths, err := filepath.Glob(prefix + "*")
	deadline := time.Now().Add(cgroupRemovalTimeout)
	for _, path := range paths {
		removalErr := os.Remove(path)
		for ; removalErr != nil && time.Now().Before(deadline); removalErr = os.Remove(path) {
			time.Sleep(pollInterval)
		}
		err = errors.Join(err, removalErr)
	}
	return err
}

package localcluster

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
	return "", errors.Join(err, errors.New("this process has no memory cgroup"))
}

// findLimitFile returns the name of the file that limits the memory of a cgroup whose path begins with prefix.
func findLimitFile(prefix string) (string, error) {
	probe := prefix + "probe"
	if err := os.Mkdir(probe, 0o755); err != nil {
		return "", err
	}
	defer func() { _ = os.Remove(probe) }() // RemoveCgroups reports a failure.
	for _, name := range [...]string{"memory.max", "memory.limit_in_bytes"} {
		if _, err := os.Stat(filepath.Join(probe, name)); err == nil {
			return name, nil
		}
	}
	return "", fmt.Errorf("cgroup %s has no memory controller; its parent needs \"memory\" in cgroup.subtree_control",
		probe)
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// WriteLauncher writes a program to directory that runs executable, and limits the memory of each storage node with
// its page cache. The cgroups are children of parent, by default of this process's. It returns the program, for
// [Options.Executable], and the prefix of their paths.
func WriteLauncher(directory, executable, parent string, limitMiB int) (path, cgroupPrefix string, err error) {
	if parent == "" {
		parent, err = findMemoryCgroup()
		if err != nil {
			return "", "", err
		}
	}
	cgroupPrefix = filepath.Join(parent, fmt.Sprintf("hollowbrook-%d-", os.Getpid()))
	limitFile, err := findLimitFile(cgroupPrefix)
	if err != nil {
		return "", "", err
	}
	path, err = filepath.Abs(filepath.Join(directory, "launcher"))
	script := fmt.Sprintf(launcherScript, quoteForShell(cgroupPrefix), limitMiB<<20, limitFile, quoteForShell(executable))
	return path, cgroupPrefix, errors.Join(err, os.WriteFile(path, []byte(script), 0o700))
}

// RemoveCgroups waits until the cgroups with prefix are empty, which they become shortly after their processes end.
func RemoveCgroups(prefix string) error {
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

package platform

import (
	"os"

	"golang.org/x/sys/unix"
)

// readAffinity returns a function that reports whether the process may run on a core.
func readAffinity() func(core int) bool {
	var cores unix.CPUSet
	err := unix.SchedGetaffinity(os.Getpid(), &cores)
	return func(core int) bool { return err != nil || cores.IsSet(core) }
}

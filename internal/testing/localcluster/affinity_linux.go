package localcluster

import (
	"fmt"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startOnCPUs starts command pinned to cpus. With none it avoids reserved, if other CPUs remain.
func startOnCPUs(command *exec.Cmd, cpus, reserved []int) error {
	result := make(chan error)
	go func() {
		// The child inherits this thread's affinity. The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		err := setThreadAffinity(cpus, reserved)
		if err == nil {
			err = command.Start()
		}
		result <- err
	}()
	return <-result
}

func setThreadAffinity(cpus, reserved []int) error {
	var allowed unix.CPUSet
	for _, cpu := range cpus {
		allowed.Set(cpu)
	}
	if len(cpus) == 0 {
		if err := unix.SchedGetaffinity(0, &allowed); err != nil {
			return err
		}
		for _, excluded := range reserved {
			allowed.Clear(excluded)
		}
	}
	if allowed.Count() == 0 {
		return nil
	}
	if err := unix.SchedSetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("this machine has none of the CPUs %v: %w", cpus, err)
	}
	return nil
}

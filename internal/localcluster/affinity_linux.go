package localcluster

import (
	"fmt"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startOnCPUs starts command pinned to cpu. With noCPU it avoids reserved, if other CPUs remain.
func startOnCPUs(command *exec.Cmd, cpu int, reserved []int) error {
	result := make(chan error)
	go func() {
		// The child inherits this thread's affinity. The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		err := setThreadAffinity(cpu, reserved)
		if err == nil {
			err = command.Start()
		}
		result <- err
	}()
	return <-result
}

func setThreadAffinity(cpu int, reserved []int) error {
	var allowed unix.CPUSet
	if cpu != noCPU {
		allowed.Set(cpu)
	} else if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	} else {
		for _, excluded := range reserved {
			allowed.Clear(excluded)
		}
	}
	if allowed.Count() == 0 {
		return nil
	}
	if err := unix.SchedSetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("CPU %d is not available on this machine: %w", cpu, err)
	}
	return nil
}

//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
)

func startOnCPUs(command *exec.Cmd, cpu int, _ []int) error {
	if cpu != noCPU {
		return errors.New("pinning to CPUs requires Linux")
	}
	return command.Start()
}

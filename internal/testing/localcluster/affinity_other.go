//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
)

func startOnCPUs(command *exec.Cmd, cpus, _ []int) error {
	if len(cpus) > 0 {
		return errors.New("pinning to CPUs requires Linux")
	}
	return command.Start()
}

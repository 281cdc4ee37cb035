package localcluster

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

// runningStatusPattern matches /proc/PID/status of a process that is neither stopped nor a zombie, and captures the
// mask of its pending signals.
var runningStatusPattern = regexp.MustCompile(`(?s)\nState:\t[RSD].*\nShdPnd:\t([0-9a-f]{16})\n`)

// Pause suspends the named process. On Linux it waits until the signal has taken effect, because the other threads run
// until the one that receives it is scheduled.
func (c *Cluster) Pause(name string) error {
	process, err := c.FindProcess(name)
	if err != nil {
		return err
	}
	if err := c.sendSignals(name, syscall.SIGSTOP); err != nil {
		return err
	}
	pid, err := c.getRunningPID(process)
	for deadline := time.Now().Add(exitTimeout); err == nil && isStopPending(pid); time.Sleep(exitPollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s did not stop within %s of SIGSTOP", name, exitTimeout)
		}
	}
	return err
}

// Resume continues the named process.
func (c *Cluster) Resume(name string) error { return c.sendSignals(name, syscall.SIGCONT) }

// isStopPending reports whether process pid runs, and has a SIGSTOP that no thread has received. Without /proc it
// returns false.
func isStopPending(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // The process may have exited.
	match := runningStatusPattern.FindSubmatch(status)
	if match == nil {
		return false
	}
	pendingSignals, _ := strconv.ParseUint(string(match[1]), 16, 64) // The pattern admits only 16 hexadecimal digits.
	return pendingSignals&(1<<(syscall.SIGSTOP-1)) != 0
}

package localcluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	exitTimeout      = 15 * time.Second
	exitPollInterval = 2 * time.Millisecond
)

// sendSignals signals the named process. It does nothing if the process has exited.
func (c *Cluster) sendSignals(name string, signals ...syscall.Signal) error {
	process, err := c.FindProcess(name)
	if err != nil {
		return err
	}
	pid, err := c.getRunningPID(process)
	if err != nil || pid <= 0 {
		return err
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("signal %s (process %d): %w", name, pid, err)
		}
	}
	return nil
}

// endProcess signals the named process and waits until it has exited.
func (c *Cluster) endProcess(name string, signals ...syscall.Signal) error {
	if err := c.sendSignals(name, signals...); err != nil {
		return err
	}
	for deadline := time.Now().Add(exitTimeout); time.Now().Before(deadline); time.Sleep(exitPollInterval) {
		if running, err := c.IsRunning(name); !running {
			return err
		}
	}
	return fmt.Errorf("%s did not exit within %s of signal %q", name, exitTimeout, signals[0])
}

// Kill sends SIGKILL to the named process and waits until it has exited.
func (c *Cluster) Kill(name string) error { return c.endProcess(name, syscall.SIGKILL) }

// Terminate shuts the named process down gracefully and waits until it has exited.
func (c *Cluster) Terminate(name string) error {
	return c.endProcess(name, syscall.SIGTERM, syscall.SIGCONT)
}

// Wipe kills the named process and removes its data directory.
func (c *Cluster) Wipe(name string) error {
	process, err := c.FindProcess(name)
	if err == nil {
		err = c.Kill(name)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(process.DataDirectory)
}

// Restart starts the named process if it has exited. It does not wait until the process is ready.
func (c *Cluster) Restart(name string) error {
	process, err := c.FindProcess(name)
	if err == nil {
		err = c.startProcess(process)
	}
	if err != nil {
		return err
	}
	return c.saveManifest()
}

// Stop ends all processes. Their data stays.
func (c *Cluster) Stop() error { return c.stopProcesses(func(*Process) bool { return true }) }

func (c *Cluster) stopProcesses(isSelected func(*Process) bool) error {
	var stopping errgroup.Group
	for _, process := range c.Processes {
		stopping.Go(func() error {
			if isSelected(process) && c.Terminate(process.Name) != nil {
				return c.Kill(process.Name)
			}
			return nil
		})
	}
	return stopping.Wait()
}

package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/security"
	"github.com/hollowbrook/hollowbrook/internal/transport"
)

const (
	exitTimeout      = 15 * time.Second
	exitPollInterval = 2 * time.Millisecond
)

// lockProcess takes the process's lock in mode. It returns nil if the process holds the lock.
// The lock file holds the ID of the process that was last started.
func (c *Cluster) lockProcess(process *Process, mode int) (*os.File, error) {
	lock, err := openFile(c.getLockPath(process), os.O_RDWR)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(lock.Fd()), mode|syscall.LOCK_NB); err == nil {
		return lock, nil
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = nil
	}
	return nil, errors.Join(err, lock.Close())
}

func (c *Cluster) getLockPath(process *Process) string {
	return filepath.Join(c.directory, "locks", process.Name)
}

func openFile(path string, flags int) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return os.OpenFile(path, flags|os.O_CREATE, 0o644)
}

// getRunningPID returns the ID of process, or 0 if it has exited.
func (c *Cluster) getRunningPID(process *Process) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lock, err := c.lockProcess(process, syscall.LOCK_SH)
	if err != nil {
		return 0, err
	}
	if lock != nil {
		// Close alone would leave the lock with a child that is forked meanwhile, until its exec.
		return 0, errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_UN), lock.Close())
	}
	contents, err := os.ReadFile(c.getLockPath(process))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(contents))
}

// hasPendingKill reports whether process pid has received SIGKILL. It is false on systems without /proc.
func hasPendingKill(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, field, _ := strings.Cut(string(status), "\nShdPnd:")
	var pendingSignals uint64
	_, err := fmt.Sscanf(field, "%x", &pendingSignals)
	return err == nil && pendingSignals&(1<<(syscall.SIGKILL-1)) != 0
}

// startProcess starts process unless it is running.
func (c *Cluster) startProcess(process *Process) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lock, err := c.lockProcess(process, syscall.LOCK_EX)
	if lock == nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	log, err := openFile(process.LogFile, os.O_WRONLY|os.O_APPEND)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(c.Executable, c.getArguments(process)...)
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// The variables of client commands must not reconfigure the servers.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "HOLLOWBROOK_") })
	if err := startOnCPUs(command, c.selectCPUs(process), c.CPUs); err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	go func() { _ = command.Wait() }() // Reaps the process if it exits before this one.
	process.PID = command.Process.Pid
	return os.WriteFile(c.getLockPath(process), []byte(strconv.Itoa(process.PID)), 0o644)
}

// selectCPUs returns the CPUs that process is pinned to, if any.
func (c *Cluster) selectCPUs(process *Process) (cpus []int) {
	if len(c.CPUs) == 0 || !process.isNode() {
		return nil
	}
	firstNode := slices.IndexFunc(c.Processes, func(other *Process) bool { return other.isNode() })
	coreCount := min(max(c.CoresPerNode, 1), len(c.CPUs))
	for core := range coreCount {
		cpus = append(cpus, c.CPUs[((slices.Index(c.Processes, process)-firstNode)*coreCount+core)%len(c.CPUs)])
	}
	return cpus
}

func (c *Cluster) getArguments(process *Process) []string {
	// Each node is its own failure domain, because the injected faults affect single processes.
	replica := []string{"--name", process.Name, "--host", process.Name, "--data-dir", process.DataDirectory, "--fault-signals"}
	credentialsFile := security.GetCredentialsFile(transport.RoleNode)
	var arguments []string
	switch process.Role {
	case RoleGateway:
		arguments, credentialsFile = []string{"gateway"}, security.GatewayFile
	case RoleCatalog:
		arguments = append([]string{"catalog"}, replica...)
	default:
		arguments = append([]string{"node"}, replica...)
		if c.CapacityLimit != 0 {
			arguments = append(arguments, "--capacity-limit", strconv.Itoa(c.CapacityLimit))
		}
		if c.MemoryMiB != 0 {
			arguments = append(arguments, "--memory-mib", strconv.Itoa(c.MemoryMiB))
		}
	}
	if c.CredentialsFile != "" {
		arguments = append(arguments, "--credentials", c.GetSecretPath(credentialsFile))
	}
	return append(arguments, "--listen", process.Address, "--http", process.HTTPAddress, "--endpoints", strings.Join(c.Endpoints, ","))
}

// IsRunning reports whether the named process exists. A paused process is running.
func (c *Cluster) IsRunning(name string) (bool, error) {
	process, err := c.FindProcess(name)
	if err != nil {
		return false, err
	}
	pid, err := c.getRunningPID(process)
	return pid != 0, err
}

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

// Pause suspends the named process.
func (c *Cluster) Pause(name string) error { return c.sendSignals(name, syscall.SIGSTOP) }

// Resume continues the named process.
func (c *Cluster) Resume(name string) error { return c.sendSignals(name, syscall.SIGCONT) }

// Isolate cuts the named node off from all other nodes. Clients still reach it.
func (c *Cluster) Isolate(name string) error { return c.sendSignals(name, syscall.SIGUSR1) }

// Heal ends [Cluster.Isolate].
func (c *Cluster) Heal(name string) error { return c.sendSignals(name, syscall.SIGUSR2) }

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
func (c *Cluster) Stop() error {
	var stopping errgroup.Group
	for _, process := range c.Processes {
		stopping.Go(func() error {
			if c.Terminate(process.Name) != nil {
				return c.Kill(process.Name)
			}
			return nil
		})
	}
	return stopping.Wait()
}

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

	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// lockProcess takes the process's lock in mode. It returns nil if the process holds the lock.
// The lock file holds the ID of the process that was last started.
func (c *Cluster) lockProcess(process *Process, mode int) (*os.File, error) {
	lock, err := openFile(c.getLockPath(process), os.O_RDWR)
	if err != nil {
		return nil, err
	}
	isLocked, err := tryLock(lock, mode)
	if !isLocked {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (c *Cluster) getLockPath(process *Process) string {
	return filepath.Join(c.directory, "locks", process.Name)
}

func openFile(path string, flags int) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, flags|os.O_CREATE, 0o600)
}

// getRunningPID returns the ID of process, or 0 if it has exited.
func (c *Cluster) getRunningPID(process *Process) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for deadline := time.Now().Add(exitTimeout); time.Now().Before(deadline); time.Sleep(exitPollInterval) {
		lock, err := c.lockProcess(process, syscall.LOCK_SH)
		if err != nil {
			return 0, err
		}
		if lock != nil {
			return 0, releaseLock(lock)
		}
		contents, err := os.ReadFile(c.getLockPath(process))
		if err != nil {
			return 0, err
		}
		if len(contents) > 0 { // The file is empty while the process starts.
			return strconv.Atoi(string(contents))
		}
	}
	return 0, fmt.Errorf("%s is locked, but has held no process ID for %s", c.getLockPath(process), exitTimeout)
}

// hasPendingKill reports whether process pid has received SIGKILL. It is false on systems without /proc.
func hasPendingKill(pid int) bool {
	var pendingSignals uint64
	_, err := fmt.Sscanf(readStatusField(pid, "ShdPnd"), "%x", &pendingSignals)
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
	executable, err := exec.LookPath(c.Executable)
	if err := errors.Join(err, lock.Truncate(0)); err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	// The child records its own ID, because this process may be killed at any point after the fork.
	// It ignores the signals of link faults until it handles them.
	const script = `trap '' USR1 USR2; printf %s $$ >&3 && exec "$0" "$@"`
	command := exec.Command("/bin/sh", append([]string{"-c", script, executable}, c.getArguments(process)...)...)
	command.Stdout = log
	command.Stderr = log
	command.ExtraFiles = []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// The variables of client commands must not reconfigure the servers.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "HOLLOWBROOK_")
	})
	command.Env = append(command.Env, LinkFaultsVariable+"="+c.getLinkFaultsPath(process.Name))
	if err := startOnCPUs(command, c.selectCPUs(process), slices.Concat(c.CPUs, c.GatewayCPUs)); err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	go func() { _ = command.Wait() }() // Reaps the process if it exits before this one.
	process.PID = command.Process.Pid
	return nil
}

// selectCPUs returns the CPUs that process is pinned to, if any.
func (c *Cluster) selectCPUs(process *Process) (cpus []int) {
	if process.Role == RoleGateway && len(c.GatewayCPUs) > 0 {
		gateways := c.ListGateways()
		count := max(len(c.GatewayCPUs)/len(gateways), 1)
		return c.GatewayCPUs[slices.Index(gateways, process)*count%len(c.GatewayCPUs):][:count]
	}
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
	replica := []string{
		"--name", process.Name, "--host", process.Name, "--data-dir", process.DataDirectory, "--fault-signals",
	}
	credentialsFile := security.GetCredentialsFile(transport.RoleNode)
	var arguments []string
	switch process.Role {
	case RoleGateway:
		arguments = []string{"gateway", "--relay", process.RelayAddress}
		if c.GatewayTimeout != 0 {
			arguments = append(arguments, "--timeout", c.GatewayTimeout.String())
		}
		credentialsFile = security.GatewayFile
	case RoleCatalog:
		arguments = append([]string{"catalog"}, replica...)
	default:
		arguments = append([]string{"node"}, replica...)
		if c.CapacityLimit != 0 {
			arguments = append(arguments, "--capacity-limit", strconv.Itoa(c.CapacityLimit))
		}
		if c.BackupLocation != "" {
			arguments = append(arguments, "--backup-location", c.BackupLocation)
		}
		if c.MemoryMiB != 0 {
			arguments = append(arguments, "--memory-mib", strconv.Itoa(c.MemoryMiB))
		}
	}
	if c.CredentialsFile != "" {
		arguments = append(arguments, "--credentials", c.GetSecretPath(credentialsFile))
	}
	return append(arguments, "--listen", process.Address, "--http", process.HTTPAddress, "--endpoints",
		strings.Join(c.Endpoints, ","))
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

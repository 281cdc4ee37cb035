package localcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// Options describe a cluster to [Start]. An existing cluster uses only Directory, Executable, CPUs,
// GatewayCPUs, CoresPerNode, NoAutoSplit and AcceptClock.
type Options struct {
	Directory string
	// Executable is the hollowbrook binary. The default is the running program.
	Executable     string
	Groups, Spares int
	// Gateways is their number. The default is 1.
	Gateways int
	// BasePort is the first of the cluster's consecutive ports. 0 selects free ports, which no later
	// cluster of this user selects until Directory is deleted.
	BasePort int
	// CPUs pins each storage node to one of them in turn, and keeps the other processes off them.
	CPUs []int
	// GatewayCPUs does the same for the gateways, if CPUs is set. Fewer gateways than CPUs get equal shares.
	GatewayCPUs []int
	// CoresPerNode is how many of CPUs each storage node gets. The default is 1.
	CoresPerNode int
	// NoAutoSplit pauses the scheduler.
	NoAutoSplit bool
	// AcceptClock accepts the wall clock if the catalog waits for that after a reboot. Otherwise [Start] then fails.
	AcceptClock bool
	// Secure creates credentials and turns on TLS.
	Secure bool
	// CapacityLimit and MemoryMiB are passed to each storage node unless they are 0.
	CapacityLimit, MemoryMiB int
	// BackupLocation is passed to each storage node unless it is empty.
	BackupLocation string
	// GatewayTimeout is passed to the gateway unless it is 0.
	GatewayTimeout time.Duration
}

// Start creates the cluster, or starts the processes of an existing one that have exited. It
// returns when every group serves. If a new cluster fails to start, it is removed. Concurrent calls
// for one directory run one after another.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	unlock, err := lockDirectory(ctx, options.Directory)
	if err != nil {
		return nil, err
	}
	defer unlock()
	return startLocked(ctx, options)
}

// lockDirectory creates the directory at path and waits for its exclusive lock.
func lockDirectory(ctx context.Context, path string) (unlock func(), err error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return WaitForLock(ctx, directory)
}

func startLocked(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := openOrCreate(options)
	if err != nil {
		return nil, err
	}
	started, err := cluster.startProcesses()
	err = errors.Join(err, cluster.saveManifest())
	if err == nil {
		err = cluster.waitUntilServing(ctx, started, options)
	}
	if err != nil && !cluster.Initialized {
		err = errors.Join(err, cluster.Stop())
		if cluster.isNew { // The directory was empty, and the next attempt may have other options.
			for _, name := range []string{manifestFile, "data", "locks", "logs", "secrets"} {
				err = errors.Join(err, os.RemoveAll(filepath.Join(cluster.directory, name)))
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return cluster, nil
}

func openOrCreate(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster, err := Open(directory)
	if errors.Is(err, errNoCluster) {
		cluster, err = createCluster(directory, options, newPortRegistry())
	}
	if err != nil {
		return nil, err
	}
	if err := cluster.createMissingCredentials(); err != nil {
		return nil, err
	}
	if len(options.CPUs) > 0 {
		cluster.CPUs = options.CPUs
		cluster.GatewayCPUs = options.GatewayCPUs
		cluster.CoresPerNode = options.CoresPerNode
	}
	cluster.Executable = options.Executable
	if cluster.Executable == "" {
		cluster.Executable, err = os.Executable()
	}
	return cluster, errors.Join(err, cluster.saveManifest())
}

// launch describes the processes that [Start] found exited and started.
type launch struct {
	processes []*Process
	emptied   map[string]bool // The names of those whose data directory was empty.
}

func (c *Cluster) startProcesses() (launch, error) {
	started := launch{emptied: map[string]bool{}}
	for _, process := range c.Processes {
		// A killed process keeps its lock until the kernel has freed its memory. Kill waits for that.
		if pid, _ := c.getRunningPID(process); pid != 0 && hasPendingKill(pid) {
			if err := c.Kill(process.Name); err != nil {
				return started, err
			}
		}
		if running, _ := c.IsRunning(process.Name); running {
			continue
		}
		if entries, _ := os.ReadDir(process.DataDirectory); len(entries) == 0 && process.Role != RoleGateway {
			started.emptied[process.Name] = true
		}
		if err := c.startProcess(process); err != nil {
			return started, err
		}
		started.processes = append(started.processes, process)
	}
	return started, nil
}

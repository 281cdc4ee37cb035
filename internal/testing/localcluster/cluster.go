// Package localcluster runs a cluster's processes on this machine, detached and on loopback.
//
// The cluster's directory holds cluster.json, and data/, logs/ and locks/ with one entry per
// process. A process inherits the lock on its file in locks/, so it is running exactly while that
// lock is held, and a reused process ID is never signalled.
package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	manifestFile    = "cluster.json"
	manifestVersion = 1
)

// Role is the job that a process had when [Start] last returned.
type Role string

// The roles.
const (
	RoleCatalog Role = "catalog"
	RoleStorage Role = "storage"
	RoleSpare   Role = "spare"
	RoleGateway Role = "gateway"
)

// Process describes one process. Only PID changes while the cluster is open.
type Process struct {
	Name        string `json:"name"`
	Role        Role   `json:"role"`
	Group       int    `json:"group"`
	PID         int    `json:"pid"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	// RelayAddress is where Go clients reach a gateway.
	RelayAddress  string `json:"relay_address,omitempty"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
}

// isNode reports whether p is a storage node, in a group or spare.
func (p *Process) isNode() bool { return p.Role == RoleStorage || p.Role == RoleSpare }

// Cluster is the contents of cluster.json. Its methods are safe for concurrent use.
type Cluster struct {
	FormatVersion int      `json:"format_version"`
	Endpoints     []string `json:"endpoints"`
	RedisAddress  string   `json:"redis_address"`
	DashboardURL  string   `json:"dashboard_url"`
	// CredentialsFile has the admin role. It is empty unless the cluster is secure.
	CredentialsFile string `json:"credentials_file,omitempty"`
	Groups          int    `json:"groups"`
	CPUs            []int  `json:"cpus,omitempty"`
	GatewayCPUs     []int  `json:"gateway_cpus,omitempty"`
	CoresPerNode    int    `json:"cores_per_node,omitempty"`
	BackupLocation  string `json:"backup_location,omitempty"`
	CapacityLimit   int    `json:"capacity_limit,omitempty"`
	MemoryMiB       int    `json:"memory_mib,omitempty"`
	// GatewayTimeout is 0 for the gateway's default.
	GatewayTimeout time.Duration `json:"gateway_timeout_ns,omitempty"`
	// Initialized is set once all groups exist. From then on, nothing is created again.
	Initialized bool       `json:"initialized"`
	Executable  string     `json:"executable"`
	Processes   []*Process `json:"processes"`

	directory string
	isNew     bool       // Created by this process.
	mutex     sync.Mutex // Guards each PID and the manifest file.

	// linkFaultMutex guards linkFaults and their files. It precedes mutex.
	linkFaultMutex sync.Mutex
	linkFaults     map[string][]*transport.LinkFault
}

// errNoCluster reports a directory without cluster.json.
var errNoCluster = errors.New("there is no local cluster")

// Open reads the cluster in directory. It starts nothing.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, manifestFile)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with \"hollowbrook cluster start --dir %s\"", errNoCluster, directory,
			directory)
	}
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{directory: directory}
	if err := json.Unmarshal(contents, cluster); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if cluster.FormatVersion != manifestVersion {
		return nil, fmt.Errorf("%s has format version %d, but this build supports version %d", path, cluster.FormatVersion,
			manifestVersion)
	}
	cluster.assignPaths()
	return cluster, nil
}

// assignPaths derives all paths from the directory, so that a moved or copied cluster uses its own files.
func (c *Cluster) assignPaths() {
	if c.CredentialsFile != "" {
		c.CredentialsFile = c.GetSecretPath(filepath.Base(c.CredentialsFile))
	}
	for _, process := range c.Processes {
		process.DataDirectory = filepath.Join(c.directory, "data", process.Name)
		process.LogFile = filepath.Join(c.directory, "logs", process.Name+".log")
	}
}

// Directory returns the cluster's absolute directory.
func (c *Cluster) Directory() string { return c.directory }

// GetSecretPath returns the path of a secure cluster's credentials or password file.
func (c *Cluster) GetSecretPath(name string) string {
	return filepath.Join(c.directory, "secrets", name)
}

// FindProcess returns the process named name.
func (c *Cluster) FindProcess(name string) (*Process, error) {
	for _, process := range c.Processes {
		if process.Name == name {
			return process, nil
		}
	}
	return nil, fmt.Errorf("the cluster in %s has no process named %q", c.directory, name)
}

// ListGateways returns at least one process. RedisAddress is that of the first.
func (c *Cluster) ListGateways() (gateways []*Process) {
	for _, process := range c.Processes {
		if process.Role == RoleGateway {
			gateways = append(gateways, process)
		}
	}
	return gateways
}

func (c *Cluster) saveManifest() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	contents, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.directory, manifestFile), append(contents, '\n'), 0o644)
}

package localcluster

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	replicaCount    = 3
	maxNodeCount    = 3000
	maxGatewayCount = 128
)

// createCluster writes the manifest of a new cluster to the empty directory.
func createCluster(directory string, options Options, registry portRegistry) (*Cluster, error) {
	if options.Groups < 1 || options.Spares < 0 || options.Groups > maxNodeCount ||
		options.Spares > maxNodeCount-replicaCount*options.Groups {
		return nil, fmt.Errorf("%d groups and %d spares: a local cluster has at least 1 group and at most %d nodes",
			options.Groups, options.Spares, maxNodeCount)
	}
	if options.Gateways < 0 || options.Gateways > maxGatewayCount {
		return nil, fmt.Errorf("%d gateways: a local cluster has from 1 to %d", options.Gateways, maxGatewayCount)
	}
	entries, _ := os.ReadDir(directory)
	// An interrupted write of the manifest leaves its temporary file.
	if slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return !strings.HasPrefix(entry.Name(), "."+manifestFile)
	}) {
		return nil, fmt.Errorf("%s is not empty and holds no %s; name an empty or new directory", directory, manifestFile)
	}
	cluster := &Cluster{
		FormatVersion: manifestVersion, Groups: options.Groups, CapacityLimit: options.CapacityLimit,
		BackupLocation: options.BackupLocation,
		MemoryMiB:      options.MemoryMiB, Processes: listProcesses(options), directory: directory, isNew: true,
		GatewayTimeout: options.GatewayTimeout,
	}
	if options.Secure {
		cluster.CredentialsFile = security.GetCredentialsFile(transport.RoleAdmin)
	}
	cluster.assignPaths()
	portCount := cluster.countPorts()
	if options.BasePort == 0 {
		return cluster, registry.reservePorts(directory, portCount, cluster.saveLayout)
	}
	if err := checkRequestedPorts(options.BasePort, portCount); err != nil {
		return nil, err
	}
	return cluster, cluster.saveLayout(options.BasePort)
}

// ReassignPorts gives free ports to the stopped cluster in directory, such as one from an archive.
func ReassignPorts(directory string) error {
	cluster, err := Open(directory)
	if err != nil {
		return err
	}
	return newPortRegistry().reservePorts(cluster.directory, cluster.countPorts(), cluster.saveLayout)
}

// countPorts includes the last ports, which are the gateways' relays.
func (c *Cluster) countPorts() int { return 2*len(c.Processes) + len(c.ListGateways()) }

// saveLayout assigns the addresses, and writes the manifest.
func (c *Cluster) saveLayout(basePort int) error {
	c.Endpoints = nil
	for index, process := range c.Processes {
		process.Address = formatAddress(basePort + index)
		process.HTTPAddress = formatAddress(basePort + len(c.Processes) + index)
		if process.Role == RoleCatalog {
			c.Endpoints = append(c.Endpoints, process.Address)
		}
	}
	for index, gateway := range c.ListGateways() {
		gateway.RelayAddress = formatAddress(basePort + 2*len(c.Processes) + index)
		if index == 0 {
			c.RedisAddress = gateway.Address
		}
	}
	c.DashboardURL = c.getURL(c.Processes[0], "/")
	return c.saveManifest()
}

// createMissingCredentials creates all credentials of a new secure cluster or none, so that a repeat can
// follow an interruption.
func (c *Cluster) createMissingCredentials() error {
	directory := c.GetSecretPath("")
	if _, err := os.Stat(directory); c.CredentialsFile == "" || c.Initialized || err == nil {
		return nil
	}
	temporaryDirectory := directory + ".partial"
	if err := os.RemoveAll(temporaryDirectory); err != nil {
		return err
	}
	if err := security.Create(temporaryDirectory, nil); err != nil {
		return err
	}
	return os.Rename(temporaryDirectory, directory)
}

func listProcesses(options Options) (processes []*Process) {
	for replica := 1; replica <= replicaCount; replica++ {
		processes = append(processes, &Process{Name: fmt.Sprintf("catalog-%d", replica), Role: RoleCatalog})
	}
	processes = append(processes, &Process{Name: "gateway", Role: RoleGateway})
	for gateway := 2; gateway <= options.Gateways; gateway++ {
		processes = append(processes, &Process{Name: fmt.Sprintf("gateway-%d", gateway), Role: RoleGateway})
	}
	for group := 1; group <= options.Groups; group++ {
		for replica := 1; replica <= replicaCount; replica++ {
			processes = append(processes, &Process{
				Name: fmt.Sprintf("node-%d-%d", group, replica), Role: RoleStorage, Group: group,
			})
		}
	}
	for spare := 1; spare <= options.Spares; spare++ {
		processes = append(processes, &Process{Name: fmt.Sprintf("spare-%d", spare), Role: RoleSpare})
	}
	return processes
}

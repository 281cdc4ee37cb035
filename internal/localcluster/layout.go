package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"github.com/hollowbrook/hollowbrook/internal/security"
	"github.com/hollowbrook/hollowbrook/internal/transport"
)

const (
	replicaCount = 3
	maxNodeCount = 3000
	maxPort      = 65535
	// Free ports are drawn from below the ephemeral range, where no outgoing connection takes them.
	minFreePort, maxFreePort = 20000, 32000
	maxPortAttempts          = 50
)

// createCluster lays out a new cluster in the empty directory.
func createCluster(directory string, options Options) (*Cluster, error) {
	if options.Groups < 1 || options.Spares < 0 || options.Groups > maxNodeCount || options.Spares > maxNodeCount-replicaCount*options.Groups {
		return nil, fmt.Errorf("%d groups and %d spares: a local cluster has at least 1 group and at most %d nodes", options.Groups, options.Spares, maxNodeCount)
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty and holds no %s; name an empty or new directory", directory, manifestFile)
	}
	cluster := &Cluster{
		FormatVersion: manifestVersion, Groups: options.Groups, CapacityLimit: options.CapacityLimit,
		MemoryMiB: options.MemoryMiB, Processes: listProcesses(options), directory: directory, isNew: true,
	}
	basePort, err := selectBasePort(options.BasePort, 2*len(cluster.Processes))
	if err != nil {
		return nil, err
	}
	for index, process := range cluster.Processes {
		process.Address, process.HTTPAddress = formatAddress(basePort+index), formatAddress(basePort+len(cluster.Processes)+index)
		if process.Role == RoleCatalog {
			cluster.Endpoints = append(cluster.Endpoints, process.Address)
		}
		if process.Role == RoleGateway {
			cluster.RedisAddress = process.Address
		}
	}
	scheme := "http"
	if options.Secure {
		scheme, cluster.CredentialsFile = "https", security.GetCredentialsFile(transport.RoleAdmin)
		err = security.Create(cluster.GetSecretPath(""), nil)
	}
	cluster.DashboardURL = scheme + "://" + cluster.Processes[0].HTTPAddress + "/"
	cluster.assignPaths()
	return cluster, err
}

func listProcesses(options Options) (processes []*Process) {
	for replica := 1; replica <= replicaCount; replica++ {
		processes = append(processes, &Process{Name: fmt.Sprintf("catalog-%d", replica), Role: RoleCatalog})
	}
	processes = append(processes, &Process{Name: "gateway", Role: RoleGateway})
	for group := 1; group <= options.Groups; group++ {
		for replica := 1; replica <= replicaCount; replica++ {
			processes = append(processes, &Process{Name: fmt.Sprintf("node-%d-%d", group, replica), Role: RoleStorage, Group: group})
		}
	}
	for spare := 1; spare <= options.Spares; spare++ {
		processes = append(processes, &Process{Name: fmt.Sprintf("spare-%d", spare), Role: RoleSpare})
	}
	return processes
}

// selectBasePort returns the first of portCount free ports: requested, or any if that is 0.
func selectBasePort(requested, portCount int) (int, error) {
	if requested != 0 {
		if requested < 0 || requested > maxPort-portCount+1 {
			return 0, fmt.Errorf("base port %d: the cluster needs %d ports in [1, %d]", requested, portCount, maxPort)
		}
		if err := checkPortsFree(requested, portCount); err != nil {
			return 0, fmt.Errorf("%w; the cluster needs ports %d to %d, so choose another --base-port", err, requested, requested+portCount-1)
		}
		return requested, nil
	}
	for range maxPortAttempts {
		if basePort := minFreePort + rand.IntN(maxFreePort-minFreePort-portCount); checkPortsFree(basePort, portCount) == nil {
			return basePort, nil
		}
	}
	return 0, errors.New("found no free range of ports; pass --base-port")
}

func checkPortsFree(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

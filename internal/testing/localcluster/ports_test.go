package localcluster

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// clusterPortCount is the number of ports of a cluster with one group.
const clusterPortCount = 15

// newTestRegistry returns an empty registry whose candidates are reserved in the user's registry.
func newTestRegistry(t *testing.T, groupCount int) portRegistry {
	owner, err := createCluster(t.TempDir(), Options{Groups: groupCount}, newPortRegistry())
	require.NoError(t, err)
	first, err := net.ResolveTCPAddr("tcp", owner.Processes[0].Address)
	require.NoError(t, err)
	return portRegistry{filepath.Join(t.TempDir(), "ports"), portRange{first.Port, first.Port + 2*len(owner.Processes)}}
}

func TestRegistryDoesNotDependOnTMPDIR(t *testing.T) {
	if err := unix.Access("/tmp", unix.W_OK); err != nil {
		t.Skipf("the registry is in TMPDIR, because /tmp is not writable: %v", err)
	}
	expectedPath := newPortRegistry().path
	t.Setenv("TMPDIR", t.TempDir())
	require.Equal(t, expectedPath, newPortRegistry().path)
}

// No process runs, so only the registry separates the clusters.
func TestConcurrentClustersGetDistinctPorts(t *testing.T) {
	const clusterCount = 16
	registry := newTestRegistry(t, 80) // 489 ports, which hold 16 clusters however they are fragmented.
	clusters := make([]*Cluster, clusterCount)
	var creating errgroup.Group
	for index := range clusters {
		directory := t.TempDir()
		creating.Go(func() (err error) {
			clusters[index], err = createCluster(directory, Options{Groups: 1}, registry)
			return err
		})
	}
	require.NoError(t, creating.Wait())
	addresses := map[string]bool{}
	for _, cluster := range clusters {
		for _, process := range cluster.Processes {
			addresses[process.Address] = true
			addresses[process.HTTPAddress] = true
			if process.Role == RoleGateway {
				addresses[process.RelayAddress] = true
			}
		}
	}
	require.Len(t, addresses, clusterCount*clusterPortCount)
}

func TestPortsAreReservedUntilTheClusterIsDeleted(t *testing.T) {
	registry := newTestRegistry(t, 1)
	first, err := createCluster(t.TempDir(), Options{Groups: 1}, registry)
	require.NoError(t, err)
	_, err = createCluster(t.TempDir(), Options{Groups: 1}, registry)
	require.ErrorContains(t, err, "found no 15 consecutive free ports")

	require.NoError(t, os.RemoveAll(first.Directory()))
	second, err := createCluster(t.TempDir(), Options{Groups: 1}, registry)
	require.NoError(t, err)
	require.Equal(t, first.Endpoints, second.Endpoints)
}

func TestPortOfAnotherProgramIsNotSelected(t *testing.T) {
	registry := newTestRegistry(t, 2)
	occupiedPort := registry.candidates.last - clusterPortCount
	listener, err := net.Listen("tcp", formatAddress(occupiedPort))
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	cluster, err := createCluster(t.TempDir(), Options{Groups: 1}, registry)
	require.NoError(t, err)
	require.Equal(t, formatAddress(occupiedPort+1), cluster.Processes[0].Address)
}

func TestCandidatePortsAvoidTheEphemeralRange(t *testing.T) {
	for ephemeral, expected := range map[portRange]portRange{
		{32768, 60999}: {20000, 31999},
		{25000, 65535}: {20000, 24999},
		{10000, 60999}: {61000, 65535},
		{1024, 65535}:  {20000, 31999},
	} {
		require.Equal(t, expected, selectCandidatePorts(ephemeral), "ephemeral range %v", ephemeral)
	}
}

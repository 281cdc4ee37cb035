package main

import (
	"flag"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Every later release must open this archive: after a format change, add another one.
const storedCluster = "testdata/cluster-0.1.0.tar.gz"

const storedKeyCount = 300

var writeStoredCluster = flag.Bool("write-stored-cluster", false, "create "+storedCluster)

var storedExpiry = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

func getStoredKey(index int) string { return fmt.Sprintf("key/%03d/\xff", index) }

func connect(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	data, err := client.New(client.Config{Endpoints: cluster.Endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, data.Close()) })
	return data
}

// createStoredCluster leaves data in checkpoints and, after the final kill, in the logs.
func createStoredCluster(t *testing.T) {
	options := localcluster.Options{Directory: t.TempDir(), Groups: 2, NoAutoSplit: true}
	for half := range 2 {
		cluster := clustertest.Start(t, options)
		data := connect(t, cluster)
		for index := half; index < storedKeyCount; index += 2 {
			_, err := data.Put(t.Context(), getStoredKey(index), fmt.Append(nil, index), client.WithExpiry(storedExpiry))
			require.NoError(t, err)
		}
		exitCode, output := runCommand("split", fmt.Sprint("key/", 2-half), "--to-group", "2", "--dir", options.Directory)
		require.Zero(t, exitCode, output)
		for _, process := range cluster.Processes {
			require.NoError(t, []func(string) error{cluster.Terminate, cluster.Kill}[half](process.Name))
		}
	}
	require.NoError(t, exec.Command("tar", "-czSf", storedCluster, "-C", options.Directory, "cluster.json", "data").Run())
}

func TestDataOfVersion010Opens(t *testing.T) {
	suite.RequireFull(t)
	if *writeStoredCluster {
		createStoredCluster(t)
	}
	directory := t.TempDir()
	require.NoError(t, exec.Command("tar", "-xzf", storedCluster, "-C", directory).Run())
	require.NoError(t, localcluster.ReassignPorts(directory))
	index := 0
	cluster := clustertest.Start(t, localcluster.Options{Directory: directory, AcceptClock: true})
	for entry, err := range connect(t, cluster).Scan(t.Context(), "", "") {
		require.NoError(t, err)
		require.Equal(t, getStoredKey(index), entry.Key)
		require.Equal(t, fmt.Sprint(index), string(entry.Value))
		require.True(t, storedExpiry.Equal(entry.ExpiresAt))
		index++
	}
	require.Equal(t, storedKeyCount, index)
}

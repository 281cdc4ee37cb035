package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// ReadClusterID returns the cluster ID that most data directories have, or 0 if none has one. The addresses
// do not identify a cluster, because another one may listen on them while this one is stopped.
func (c *Cluster) ReadClusterID() (clusterID uint64) {
	directoryCounts := map[uint64]int{}
	for _, process := range c.Processes {
		var stored struct {
			Identity struct {
				ClusterID uint64 `json:"cluster_id,string"`
			} `json:"identity"`
		}
		contents, err := os.ReadFile(filepath.Join(process.DataDirectory, "identity.json"))
		if err != nil || json.Unmarshal(contents, &stored) != nil || stored.Identity.ClusterID == 0 {
			continue // A gateway has no identity, and a node may have lost its disk.
		}
		directoryCounts[stored.Identity.ClusterID]++
		if directoryCounts[stored.Identity.ClusterID] > directoryCounts[clusterID] {
			clusterID = stored.Identity.ClusterID
		}
	}
	return clusterID
}

// CheckRunning fails unless a process of the cluster runs. Otherwise whatever listens on its addresses is
// another cluster, or a copy of this one with the same ID.
func (c *Cluster) CheckRunning() error {
	for _, process := range c.Processes {
		if pid, err := c.getRunningPID(process); pid != 0 || err != nil {
			return err
		}
	}
	return fmt.Errorf("the cluster in %s is not running; start it with \"hollowbrook cluster start --dir %s\"",
		c.directory, c.directory)
}

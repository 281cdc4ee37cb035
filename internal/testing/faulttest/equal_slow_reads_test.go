//go:build !race

package faulttest

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The reads of every replica wait equally long, as in an overload of cold reads on equal disks.
func TestOverloadOfEqualDisksCausesNoHandover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	c.loadBulkData(16, 1<<10)
	leader := c.waitForLeader(sourceGroup)
	for _, m := range c.groups[sourceGroup] {
		m.process.TaskDelay = func(executorName string) time.Duration {
			if executorName == "read" || executorName == "preload" {
				return 500 * time.Millisecond
			}
			return 0
		}
	}
	c.newClient().startWorkers(4, 100*time.Millisecond, 5*time.Second, func() wire.Operation {
		return wire.Operation{Opcode: wire.OpScan, Key: []byte("k"), Options: wire.Options{Limit: 16}}
	})
	var violation error
	if c.runUntil(func() bool { return !leader.server.IsLeader() }, 10*time.Second) {
		violation = errors.New("the leader has handed over to a replica with an equal disk")
	}
	knownbug.ExpectFailure(t, "cold-overload-causes-handovers", "has handed over", violation)
}

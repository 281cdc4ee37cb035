//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The remaining disks stop at each step of the replacement, so the replicas forget the later ones in the power loss.
func TestGroupResumesAfterAPowerLossDuringAReplacement(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const activation = "activated a configuration"
	for _, group := range []keyspace.GroupID{keyspace.CatalogGroup, sourceGroup} {
		// Each of four replicas activates three configurations, and the spare two earlier ones.
		for stepCount := 1; stepCount <= 14; stepCount++ {
			t.Run(fmt.Sprintf("group %d after %d activations", group, stepCount), func(t *testing.T) {
				c, client := startWithValue(t, "old")
				lastStep := c.logs.getCount(activation) + stepCount
				replaced := c.getFollowers(group)[0]
				c.operator.startReplacement(replaced)
				for _, m := range c.listPeers(replaced) {
					m.process.TaskDelay = func(executorName string) time.Duration {
						if executorName == "log" && c.logs.getCount(activation) >= lastStep {
							return time.Hour
						}
						return 0
					}
				}
				c.runFor(5 * time.Second)
				forEach(c.groups[group], (*machine).powerOff)
				forEach(c.groups[group], (*machine).start)
				c.waitForLeader(group)
				client.requireValue(movedKey, "old")
			})
		}
	}
}

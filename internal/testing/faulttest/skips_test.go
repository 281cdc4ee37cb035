//go:build !race

package faulttest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The overload ends at the frame that replicates its first skip, so a later leader has no evidence of it.
func TestSkipSurvivesACrashOfTheCatalogsLeader(t *testing.T) {
	t.Parallel()
	checkSkipIsLogged := func(crashes bool) error {
		c := startCluster(t, clusterOptions{seed: 1, capacityLimit: 200})
		c.operator.pauseScheduler()
		leader := c.waitForLeader(keyspace.CatalogGroup)
		isProposed := false
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			isReplication := frame.From == leader.name && c.isMember(frame.To, keyspace.CatalogGroup)
			isProposed = isProposed || isReplication && bytes.Contains(frame.Payload, []byte(scheduler.SkipPaused))
			return simworld.Fate{Drop: crashes && isProposed && isReplication}
		}
		c.startOverload()
		c.waitUntil("the proposal of a skip", func() bool { return isProposed })
		if crashes {
			leader.powerOff()
		}
		c.clients[0].process.Kill()
		forEach(c.groups[sourceGroup], (*machine).kill)
		c.runFor(3 * time.Second)
		c.endFaults()
		c.runFor(3 * time.Second)
		isSkip := func(record *pb.DecisionRecord) bool { return record.GetReason() == string(scheduler.SkipPaused) }
		if !slices.ContainsFunc(c.operator.listDecisions(), isSkip) {
			return errors.New("the decision log lacks the skip")
		}
		return nil
	}
	require.NoError(t, checkSkipIsLogged(false))
	knownbug.ExpectFailure(t, "catalog-crash-loses-uncommitted-skips", "lacks the skip", checkSkipIsLogged(true))
}

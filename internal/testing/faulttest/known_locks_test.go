//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestAbandonedLocksEndOnALeaderThatStartedWithoutTheCatalog(t *testing.T) {
	c, k := startTransactionTest(t)
	reader := c.newClient()
	reader.execute(newGet(lockedKey))
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	for _, m := range c.groups[sourceGroup] {
		m.kill()
		m.start()
		c.runFor(3 * time.Second)
	}
	require.Equal(t, "old", string(reader.execute(newGet(lockedKey)).Value))
	k.runPutsToStep(beforeCommit)
	k.crash((*simworld.Process).PowerOff)
	read := reader.start(newGet(lockedKey))
	c.runFor(4 * timing.ResolveDelay)
	var violation error
	if !read.isDone {
		violation = errors.New("the key is still locked")
	}
	knownbug.ExpectFailure(t, "restarted-leader-keeps-locks", "still locked", violation)
}

// The kill closes the client's connections, so the leader has evidence of its end.
func TestLocksOfASlowAttemptEndAsSoonAsOthers(t *testing.T) {
	c, k := startTransactionTest(t)
	k.delayCommits(2 * time.Second)
	leader := c.waitForLeader(sourceGroup)
	k.startTransaction(newPut(anchorKey, "new"), newPut(lockedKey, "new"))
	c.waitUntil("the second attempt", func() bool { return leader.getTransactionStats().Prepares[wire.StatusOK] == 2 })
	k.crash((*simworld.Process).Kill)
	crashTime := c.world.Now()
	c.requireBothValues("old")
	var violation error
	if lockTime := c.world.Now() - crashTime; lockTime > 4*timing.ResolveDelay {
		violation = fmt.Errorf("the key stays locked for %s", lockTime)
	}
	knownbug.ExpectFailure(t, "slow-attempt-keeps-locks", "stays locked", violation)
}

//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func runSlowHandoff(t *testing.T, transferTime time.Duration, reportsProgress bool) error {
	c, _ := startWithValue(t, "free")
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		isToStorage := c.isMember(frame.To, sourceGroup) || c.isMember(frame.To, targetGroup)
		if !isToStorage || !c.isMember(frame.From, keyspace.CatalogGroup) || len(frame.Payload) < 4000 {
			return simworld.Fate{}
		}
		return simworld.Fate{
			Drop: matchCall(api.DirectGroup.Name)(c, frame), Delay: transferTime, ReportsProgress: reportsProgress,
		}
	}
	c.operator.commitChange(newSplit(newCut(strings.Repeat("x", 4000), targetGroup)))
	c.runFor(max(time.Minute, 10*transferTime))
	if count := len(c.findView().ListHandoffs()); count > 0 {
		return fmt.Errorf("%d handoffs are pending", count)
	}
	return nil
}

// One long bound on a very slow link stands for 1,500 of them at 100 Mbit/s.
func TestHandoffEndsIfItsDirectivesTakeOverASecond(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runHandoff := func(t *testing.T, transferTime time.Duration) error { return runSlowHandoff(t, transferTime, true) }
	t.Run("fast link", func(t *testing.T) { require.NoError(t, runHandoff(t, 200*time.Millisecond)) })
	t.Run("slow link", func(t *testing.T) { require.NoError(t, runHandoff(t, 2*time.Second)) })
	t.Run("just within the first timeout", func(t *testing.T) { require.NoError(t, runHandoff(t, 14*time.Second)) })
	t.Run("beyond the first timeout", func(t *testing.T) { require.NoError(t, runHandoff(t, 16*time.Second)) })
	t.Run("beyond the second timeout", func(t *testing.T) { require.NoError(t, runHandoff(t, 35*time.Second)) })
}

// On a saturated link, each directive waits behind the data of other connections.
func TestHandoffEndsIfItsDirectivesWaitInAQueue(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) { require.NoError(t, runSlowHandoff(t, delay, false)) })
	}
}

// Each catalog node has one queue for all that it sends to storage nodes. No frame shows progress. The last move waits
// behind every copy of a directive that the others have caused.
func TestManyMovesEndThroughASaturatedCatalogLink(t *testing.T) {
	suite.RequireFull(t)
	const bytesPerSecond, moveCount = 125_000, 150
	c, client := startWithValue(t, "free")
	idleTimes := map[string]time.Duration{}
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		isToStorage := c.isMember(frame.To, sourceGroup) || c.isMember(frame.To, targetGroup)
		if !isToStorage || !c.isMember(frame.From, keyspace.CatalogGroup) {
			return simworld.Fate{}
		}
		now := c.world.Now()
		idleTimes[frame.From] = max(idleTimes[frame.From], now) + time.Duration(len(frame.Payload))*time.Second/bytesPerSecond
		return simworld.Fate{Delay: idleTimes[frame.From] - now}
	}
	var cuts []*pb.RouteCut
	for index := range moveCount {
		cuts = append(cuts, newCut(fmt.Sprintf("zz%03d%04000d", index, 0), targetGroup))
	}
	startTime := c.world.Now()
	for _, change := range []*pb.ManualChangeRequest{newSplit(cuts...), newSplit(newCut(movedKey, targetGroup))} {
		c.operator.commitChange(change)
		hasEnded := c.runUntil(func() bool { return len(c.findView().ListHandoffs()) == 0 }, 5*time.Minute)
		require.True(t, hasEnded, "%d handoffs are pending", len(c.findView().ListHandoffs()))
		t.Logf("the moves have ended after %s", c.world.Now()-startTime)
	}
	require.Equal(t, moveCount+1, c.findView().CountGroupRoutes(targetGroup), "the moves that were not cancelled")
	client.requireValue(movedKey, "free")
}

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
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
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
	suite.RequireFull(t)
	runHandoff := func(t *testing.T, transferTime time.Duration) error { return runSlowHandoff(t, transferTime, true) }
	t.Run("fast link", func(t *testing.T) { require.NoError(t, runHandoff(t, 200*time.Millisecond)) })
	t.Run("slow link", func(t *testing.T) { require.NoError(t, runHandoff(t, 2*time.Second)) })
	t.Run("just within the first timeout", func(t *testing.T) { require.NoError(t, runHandoff(t, 14*time.Second)) })
	t.Run("beyond the first timeout", func(t *testing.T) { require.NoError(t, runHandoff(t, 16*time.Second)) })
	t.Run("beyond the second timeout", func(t *testing.T) { require.NoError(t, runHandoff(t, 35*time.Second)) })
}

// On a saturated link, each directive waits for 2 s behind the data of other connections.
func TestHandoffEndsIfItsDirectivesWaitInAQueue(t *testing.T) {
	knownbug.ExpectFailure(t, "large-directive-never-arrives", "handoffs are pending",
		runSlowHandoff(t, 2*time.Second, false))
}

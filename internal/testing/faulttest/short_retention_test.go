//go:build !race

package faulttest

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func newIncrementWithID(idempotencyKey string) wire.Operation {
	increment := newIncrement(movedKey)
	increment.IdempotencyKey = []byte(idempotencyKey)
	return increment
}

// startWithShortRetention returns a client whose session has stored the record "first", which expires within 40 s.
// The gateway is nil unless hasGateway is set.
func startWithShortRetention(t *testing.T, hasGateway bool) (*cluster, *gateway, *transactionClient) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	c.operator.setRetention(5 * time.Second)
	c.runFor(2 * time.Second)
	var g *gateway
	gatewayName := ""
	if hasGateway {
		g = c.startGateways(1)[0]
		gatewayName = g.name
	}
	k := c.newTransactionClient(gatewayName)
	k.execute(newIncrementWithID("first"))
	return c, g, k
}

func TestIdempotentWriteOfAnOldSessionSurvivesALostAttempt(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for _, fault := range []string{"leader", "leader behind a gateway", "gateway"} {
		// The first attempt is lost before the log, or its refusal is.
		for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
			t.Run(fmt.Sprint(fault, "/", delay), func(t *testing.T) {
				c, g, k := startWithShortRetention(t, fault != "leader")
				for range 45 {
					c.runFor(time.Second)
					k.execute(newIncrement("other"))
				}
				leader := c.waitForLeader(sourceGroup)
				killedName := leader.name
				killProcess := leader.kill
				if fault == "gateway" {
					killedName = g.name
					killProcess = g.process.Kill
				}
				c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
					isResponse := frame.From == killedName && (frame.To == k.name || g != nil && frame.To == g.name)
					return simworld.Fate{Drop: isResponse || delay == 0 && frame.To == killedName}
				}
				submitted := k.start(newIncrementWithID("second"))
				c.runFor(delay + 5*time.Millisecond)
				killProcess()
				c.world.Intercept = nil
				require.Equal(t, "2", string(k.wait(submitted).Value))
				k.requireValue(movedKey, "2")
			})
		}
	}
}

func TestRepeatThatOutlastsItsRecordGetsNoNewSession(t *testing.T) {
	t.Parallel()
	for _, hasGateway := range []bool{false, true} {
		t.Run(strconv.FormatBool(hasGateway), func(t *testing.T) {
			c, _, k := startWithShortRetention(t, hasGateway)
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate { return simworld.Fate{Drop: frame.From == k.name} }
			repeat := k.submit(newIncrementWithID("first"), time.Minute, func(*outcome) {})
			writer := c.newClient()
			for range 45 {
				c.runFor(time.Second)
				writer.execute(newIncrement("other"))
			}
			c.world.Intercept = nil
			c.waitUntil("the outcome of the repeat", func() bool { return repeat.isDone })
			require.ErrorIs(t, repeat.err, dispatch.ErrResultExpired)
			writer.requireValue(movedKey, "1")
		})
	}
}

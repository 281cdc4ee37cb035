//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// A group bounds the time that a repeat has spent in sockets by the start time of its session.
func TestNoSessionIsBornAfterItsFirstAttempt(t *testing.T) {
	t.Parallel()
	const lead = 55 * time.Second
	for name, newClient := range map[string]func(*cluster) *client{
		"fast client": func(c *cluster) *client { return c.newClientWithClockOffset(lead) },
		"fast client of a gateway": func(c *cluster) *client {
			return c.newRelayClient(relay.ClientConfig{Gateway: c.startGateways(1)[0].name}, lead)
		},
		"client of a fast gateway": func(c *cluster) *client {
			fast := &gateway{cluster: c, name: "gateway", clockOffset: lead}
			fast.start()
			return c.newRelayClient(relay.ClientConfig{Gateway: fast.name}, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1})
			leader := c.waitForLeader(sourceGroup)
			requestCount := 0
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				if frame.Kind == transport.KindData && frame.To == leader.name && hasOpcode(frame, wire.OpIncrement) {
					var request wire.Request
					_, err := request.Decode(frame.Payload)
					require.NoError(t, err)
					require.LessOrEqual(t, request.Session.StartTime, leader.process.WallTime().Add(time.Second).UnixMilli())
					requestCount++
				}
				return simworld.Fate{}
			}
			require.Equal(t, "1", string(newClient(c).execute(newIncrement(movedKey)).Value))
			require.Positive(t, requestCount)
		})
	}
}

// The gateway knows its cluster, but no catalog node has sent it the cluster time. It ends while it holds the client's
// first write.
func TestFirstWriteSurvivesAGatewayWithoutClusterTime(t *testing.T) {
	t.Parallel()
	for name, canGoDirect := range map[string]bool{"restart": false, "direct": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1})
			only := &gateway{cluster: c, name: "gateway"}
			c.disconnect([]string{only.name}, c.endpoints)
			only.start()
			only.process.SetClusterID(c.machines[0].process.ClusterID())
			config := relay.ClientConfig{Gateway: only.name}
			if canGoDirect {
				config.Endpoints = c.endpoints
			}
			user := c.newRelayClient(config, 0)
			submitted := user.start(newIncrement("counter"))
			c.waitUntil("the first attempt", func() bool { return only.server.CountOperations() > 0 })
			only.process.Kill()
			c.world.Heal()
			if !canGoDirect {
				only.start()
			}
			require.Equal(t, "1", string(user.wait(submitted).Value))
		})
	}
}

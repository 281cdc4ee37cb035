package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const maxPacketSize = 1400

func getTransferTime(sent simworld.Frame, bytesPerSecond int) time.Duration {
	return time.Duration(len(sent.Payload)) * time.Second / time.Duration(bytesPerSecond)
}

// checkHandover runs runLoad repeatedly for up to 15 s, until another replica than leader leads.
func (g *testGroup) checkHandover(leader *testNode, runLoad func()) error {
	for deadline := g.world.Now() + 15*time.Second; g.world.Now() < deadline; runLoad() {
		if current := g.findLeader(); current != nil && current != leader {
			return nil
		}
	}
	return errors.New("the same replica leads after 15 s")
}

// The leader's port drops each full packet, so TCP never delivers its frame or those behind it. Heartbeats pass.
func TestLeaderThatLosesLargePacketsIsReplaced(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if len(sent.Payload) > maxPacketSize && (sent.From == leader.getName() || sent.To == leader.getName()) {
			return simworld.Fate{Delay: time.Hour}
		}
		return simworld.Fate{}
	}
	violation := g.checkHandover(leader, func() {
		leader.propose(2 * maxPacketSize)
		g.world.RunFor(100 * time.Millisecond)
	})
	knownbug.ExpectFailure(t, "leader-dropping-large-packets-stays", "the same replica leads", violation)
}

// Only the leader's link is slow. Its switch queues up to maxQueueDelay, and further entries wait in their sockets.
func TestLeaderWhoseSlowLinkIsSaturatedHandsOver(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, maxQueueDelay = 1_250_000, 120 * time.Millisecond
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	g.world.RunFor(time.Second)
	var idleTime time.Duration
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if sent.From != leader.getName() {
			return simworld.Fate{}
		}
		idleTime = max(idleTime, g.world.Now()) + getTransferTime(sent, bytesPerSecond)
		delay := idleTime - g.world.Now()
		if len(sent.Payload) <= maxPacketSize {
			delay = min(delay, maxQueueDelay)
		}
		return simworld.Fate{Delay: delay, ReportsProgress: true}
	}
	writes := make([]*testWrite, 16)
	violation := g.checkHandover(leader, func() {
		for index, write := range writes {
			if write == nil || write.isDone {
				writes[index] = leader.propose(100_000)
			}
			g.world.RunFor(30 * time.Millisecond)
		}
	})
	knownbug.ExpectFailure(t, "loaded-leader-keeps-slow-link", "the same replica leads", violation)
}

package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The second voter's machine keeps running, so its memory could show that the disk has not been rolled back.
func TestVoterProcessRestartsBeforeASilentOneIsDemoted(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	_, followers := g.getRoles()
	followers[0].cutPower()
	g.world.RunFor(time.Second)
	followers[1].restart()
	g.world.RunFor(2 * time.Second)
	var violation error
	if !g.world.RunUntil(func() bool { return g.findLeader() != nil }, 4*demotionDelay) {
		violation = errors.New("two intact replicas elect no leader")
	}
	knownbug.ExpectFailure(t, "early-restart-stops-group", "no leader", violation)
}

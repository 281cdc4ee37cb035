//go:build !race

package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The leader sheds load on a link of 100 Mbit/s. The followers' links have no rate limit, but each probe between them
// takes probeDelay, as on contended cores.
func TestLeaderOnASlowLinkHandsOverAlthoughProbesAreDelayed(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, size = 12_500_000, 140_000
	countChanges := func(probeDelay time.Duration) int {
		g := newGroup(t, 1, 3, Limits{})
		leader, _ := g.getRoles()
		g.limitLinks(func(name string) bool { return name == leader.getName() }, bytesPerSecond)
		limitLink := g.world.Intercept
		g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
			if sent.From != leader.getName() && len(sent.Payload) >= linkProbeBytes {
				return simworld.Fate{Delay: probeDelay}
			}
			return limitLink(sent)
		}
		return g.countLeaderChanges(5*time.Second, 2, size, func() { leader.shedCount++ })
	}
	require.Equal(t, 1, countChanges(0))
	var violation error
	if countChanges(15*time.Millisecond) == 0 {
		violation = errors.New("the same replica leads after 5 s")
	}
	knownbug.ExpectFailure(t, "delayed-probes-keep-slow-leader", "the same replica leads", violation)
}

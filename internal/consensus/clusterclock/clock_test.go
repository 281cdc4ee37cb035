package clusterclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const day = 24 * time.Hour

type testWorld struct{ *simworld.World }

func (w testWorld) newClock(role Role) *Clock {
	return New(w.NewProcess("process", transport.RoleNode), role)
}

func (w testWorld) getTime(offset time.Duration) int64 {
	return simworld.Epoch.Add(w.Now() + offset).UnixMilli()
}

func (w testWorld) startClock(role Role, offset time.Duration) *Clock {
	clock := w.newClock(role)
	clock.Start(w.getTime(offset))
	return clock
}

func TestTimelinesAreOrderedByRankAndThenByAge(t *testing.T) {
	w := testWorld{simworld.NewWorld(1)}
	group := w.startClock(Storage, 3*day)
	w.RunFor(time.Second)
	older := w.startClock(Catalog, 2*day)
	w.RunFor(time.Second)
	younger := w.startClock(Catalog, day)

	unset := w.newClock(Catalog)
	unset.Observe(group.Read())
	require.False(t, unset.IsSet(), "the catalog takes no timeline that a group started")
	group.Observe(younger.Read())
	require.Equal(t, younger.Read(), group.Read())
	older.Observe(younger.Read())
	younger.Observe(older.Read())
	require.Equal(t, w.getTime(2*day), older.Now())
	require.Equal(t, older.Read(), younger.Read())

	younger.Accept(w.getTime(0))
	younger.Observe(older.Read())
	older.Observe(younger.Read())
	older.Start(w.getTime(day))
	require.Equal(t, w.getTime(0), older.Now())
}

func TestFollowerKeepsUpWithARootThatSlews(t *testing.T) {
	for _, wallOffset := range []time.Duration{day, -day} {
		w := testWorld{simworld.NewWorld(1)}
		root := w.startClock(Catalog, 0)
		follower := w.newClock(Storage)
		for w.Now() < time.Hour {
			w.RunFor(ExchangeInterval)
			root.FollowWallTime(w.getTime(wallOffset))
			follower.Follow(root.Read())
		}
		require.InDelta(t, w.getTime(wallOffset/day*time.Hour/wallSlewDivisor), root.Now(), 1)
		require.InDelta(t, root.Now(), follower.Now(), 2)
	}
}

func TestOnlyTheSourceAdvancesASettledClock(t *testing.T) {
	w := testWorld{simworld.NewWorld(1)}
	source := w.startClock(Catalog, 0)
	clock := w.newClock(Storage)
	late := source.Read()
	w.RunFor(time.Minute)
	clock.Observe(late)
	clock.Observe(source.Read())
	require.Equal(t, source.Now(), clock.Now(), "a later reading corrects a late first one")

	w.RunFor(settlingPeriod)
	clock.Follow(late)
	require.InDelta(t, source.Now(), clock.Now(), 1, "a late reading does not set the clock back")
	ahead := source.Read()
	ahead.Time += time.Hour.Milliseconds()
	clock.Observe(ahead)
	require.InDelta(t, source.Now(), clock.Now(), 1)
	clock.Follow(ahead)
	require.Equal(t, ahead.Time, clock.Now(), "a machine that was suspended catches up")
}

package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceIsConfirmedOnlyWhileTheGroupAnswersNothing(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("m", "x", 2, 2))
	c := f.newConnectedClient()
	key := []byte("warm")
	require.NoError(t, c.runIncrement("a").err)
	f.dropResponses = true
	require.Error(t, c.runIncrement("warm").err)
	require.True(t, c.MayBeSilent(key))
	require.False(t, c.MayBeSilent([]byte("a")) || c.MayBeSilent([]byte("x")))
	duration, isConfirmed := c.ProbeSilence(key)
	require.GreaterOrEqual(t, duration, time.Second)
	require.False(t, isConfirmed)
	f.world.RunFor(minSilence)
	_, isConfirmed = c.ProbeSilence(key)
	require.True(t, isConfirmed)

	f.world.RunFor(2 * silenceProbeTimeout)
	f.dropResponses = false
	_, isConfirmed = c.ProbeSilence(key)
	require.False(t, isConfirmed, "the group has had no calls since it recovered")
	f.world.RunFor(minSilence)
	require.False(t, c.MayBeSilent(key))
}

func TestListOfSilentSpansReadsNoRouteOfAnAnsweringGroup(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("m", "x", 2, 2))
	c := f.newConnectedClient()
	require.NoError(t, c.runIncrement("a").err)
	require.NoError(t, c.runIncrement("z").err)
	c.groups[2].silence.startTime.Store(1)
	c.routes.routes[2] = nil
	c.listSilentSpans()
	require.True(t, c.MayBeSilent([]byte("warm")))
	require.False(t, c.MayBeSilent([]byte("z")))
}

func TestSilenceEndsForKeysThatHaveMoved(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("m", "x", 2, 2))
	c := f.newConnectedClient()
	f.dropResponses = true
	require.Error(t, c.runIncrement("warm").err)
	require.True(t, c.MayBeSilent([]byte("warm")))
	f.dropResponses = false
	f.routes = f.routes.Replace(newRoute("m", "x", 3, 3))
	f.catalogRoutes = f.routes
	require.NoError(t, c.runIncrement("warm").err)
	require.False(t, c.MayBeSilent([]byte("warm")))
}

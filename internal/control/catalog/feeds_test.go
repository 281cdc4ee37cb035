package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestCatalogKeepsTheLastRemovalsOfFeeds(t *testing.T) {
	f := newFixture(t, 1)
	createAndRemove := func(prefix string) (removedPrefixes []string) {
		require.NoError(t, f.updateSettings(&pb.SettingsUpdate{CreateFeed: &pb.Feed{Name: "f", Prefix: []byte(prefix)}}))
		require.NoError(t, f.updateSettings(&pb.SettingsUpdate{RemoveFeed: "f"}))
		for _, removed := range f.Settings().GetRemovedFeeds() {
			removedPrefixes = append(removedPrefixes, string(removed.Prefix))
		}
		return removedPrefixes
	}
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster4)}))
	require.Empty(t, createAndRemove("a/"))
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster5)}))
	require.Equal(t, []string{"a/"}, createAndRemove("a/"))
	require.Equal(t, []string{"a/", "a/b"}, createAndRemove("a/b"))
	require.Equal(t, []string{"a"}, createAndRemove("a"))
	for index := range 2 * wire.MaxFeedCount {
		createAndRemove(fmt.Sprint(index, "/"))
	}
	require.Len(t, f.Settings().GetRemovedFeeds(), 2*wire.MaxFeedCount)
	require.Equal(t, "0/", string(f.Settings().GetRemovedFeeds()[0].Prefix))
}

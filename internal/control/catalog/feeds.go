package catalog

import (
	"bytes"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

var feedNamePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

// CheckFeedUpdate returns an error if the feeds of settings do not permit update.
func CheckFeedUpdate(settings *pb.ClusterSettings, update *pb.SettingsUpdate) error {
	if name := update.GetRemoveFeed(); name != "" && findFeed(settings, name) < 0 {
		return Errorf(ErrNotFound, "the cluster has no feed %.100q", name)
	}
	created := update.GetCreateFeed()
	if created == nil {
		return nil
	}
	retentionMs := created.GetRetentionMs()
	index := findFeed(settings, created.GetName())
	switch {
	case !version.Feeds.IsEnabled(settings.GetClusterVersion()):
		return Errorf(ErrConflict, "feeds need cluster version %d, but the cluster has version %d; upgrade all nodes",
			version.Feeds, settings.GetClusterVersion())
	case !feedNamePattern.MatchString(created.GetName()):
		return Errorf(ErrInvalid, `the feed name %.100q is not 1 to 64 letters, digits, "_", "." and "-"`, created.GetName())
	case len(created.GetPrefix()) > wire.MaxFeedPrefixSize:
		return Errorf(ErrInvalid, "the prefix has %d bytes, the limit is %d", len(created.GetPrefix()),
			wire.MaxFeedPrefixSize)
	case retentionMs != 0 &&
		(retentionMs < wire.MinFeedRetention.Milliseconds() || retentionMs > wire.MaxFeedRetention.Milliseconds()):
		return Errorf(ErrInvalid, "the retention of %d ms is outside [%s, %s]", retentionMs, wire.MinFeedRetention,
			wire.MaxFeedRetention)
	case index < 0 && len(settings.Feeds) >= wire.MaxFeedCount:
		return Errorf(ErrConflict, "the cluster has %d feeds, which is the limit", len(settings.Feeds))
	case index >= 0 && (!bytes.Equal(settings.Feeds[index].Prefix, created.GetPrefix()) ||
		settings.Feeds[index].RetentionMs != retentionMs):
		return Errorf(ErrConflict, "feed %q exists with another prefix or retention", created.GetName())
	}
	return nil
}

func findFeed(settings *pb.ClusterSettings, name string) int {
	return slices.IndexFunc(settings.GetFeeds(), func(feed *pb.Feed) bool { return feed.Name == name })
}

// updateFeeds applies the checked update to settings, which have their new revision.
func updateFeeds(settings *pb.ClusterSettings, update *pb.SettingsUpdate) {
	if index := findFeed(settings, update.GetRemoveFeed()); index >= 0 {
		settings.Feeds = slices.Delete(settings.Feeds, index, index+1)
	}
	if created := proto.CloneOf(update.GetCreateFeed()); created != nil && findFeed(settings, created.Name) < 0 {
		created.Id = settings.Revision
		settings.Feeds = append(settings.Feeds, created)
	}
}

// restartFeeds gives each feed a new ID, because a forced recovery may have undone events that readers have seen.
func restartFeeds(settings *pb.ClusterSettings) {
	for _, feed := range settings.Feeds {
		settings.Revision++
		feed.Id = settings.Revision
	}
}

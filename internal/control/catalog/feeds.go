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

const maxRemovedFeedCount = 2 * wire.MaxFeedCount

var feedNamePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

// CheckFeedUpdate returns an error if the feeds of settings do not permit update.
func CheckFeedUpdate(settings *pb.ClusterSettings, update *pb.SettingsUpdate) error {
	if name := update.GetRemoveFeed(); name != "" && findFeed(settings, name) < 0 {
		return Errorf(ErrNotFound, "the cluster has no feed %.100q", name)
	}
	isForArchive := update.GetArchivedTimeMs() != 0 || update.GetStandby() != nil || update.GetCreateFeed().GetIsArchive()
	if isForArchive && !version.Archives.IsEnabled(settings.GetClusterVersion()) {
		return Errorf(ErrInvalid, "archives and standbys need cluster version %d, but the cluster has version %d",
			version.Archives, settings.GetClusterVersion())
	}
	if update.GetStandby() != nil && settings.GetRestoringBackup() == "" {
		return Errorf(ErrConflict, "the cluster is no standby")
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
	case created.GetIsArchive() && (retentionMs == 0 || len(created.GetPrefix()) > 0):
		return Errorf(ErrInvalid, "the feed of an archive needs all keys and a retention")
	case index >= 0 && settings.Feeds[index].IsArchive != created.GetIsArchive():
		return Errorf(ErrConflict, "feed %q exists for another purpose", created.GetName())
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
func updateFeeds(settings *pb.ClusterSettings, update *pb.SettingsUpdate, timeMs int64) {
	if index := findFeed(settings, update.GetRemoveFeed()); index >= 0 {
		if removed := settings.Feeds[index]; !removed.IsArchive && version.RemovedFeeds.IsEnabled(settings.ClusterVersion) {
			recordFeedRemoval(settings, removed.Prefix, timeMs)
		}
		settings.Feeds = slices.Delete(settings.Feeds, index, index+1)
	}
	if created := proto.CloneOf(update.GetCreateFeed()); created != nil && findFeed(settings, created.Name) < 0 {
		created.Id = settings.Revision
		settings.Feeds = append(settings.Feeds, created)
	}
}

// recordFeedRemoval lets each gateway distinguish the former subscribers of a feed from a wrong prefix.
func recordFeedRemoval(settings *pb.ClusterSettings, prefix []byte, timeMs int64) {
	removals := slices.DeleteFunc(settings.RemovedFeeds, func(earlier *pb.RemovedFeed) bool {
		return bytes.HasPrefix(earlier.Prefix, prefix)
	})
	removals = append(removals, &pb.RemovedFeed{Prefix: prefix, TimeMs: timeMs})
	settings.RemovedFeeds = removals[max(len(removals)-maxRemovedFeedCount, 0):]
}

// recordProgress applies update if it only reports progress, and reports whether it did. The revision stays, because
// no group needs the change.
func recordProgress(settings *pb.ClusterSettings, update *pb.SettingsUpdate) bool {
	timeMs := update.GetArchivedTimeMs()
	for _, feed := range settings.Feeds {
		if feed.IsArchive && timeMs != 0 {
			feed.ArchivedTimeMs = timeMs
		}
	}
	switch reported := update.GetStandby(); {
	case reported.GetGoalStamp() != 0:
		wasPromoting := settings.Standby.GetIsPromoting()
		settings.Standby = proto.CloneOf(reported)
		settings.Standby.IsPromoting = reported.IsPromoting || wasPromoting
	case reported.GetIsPromoting() && settings.Standby != nil: // The run that still follows owns the stamps.
		settings.Standby.IsPromoting = true
	}
	return timeMs != 0 || update.GetStandby() != nil
}

// restartFeeds gives each feed a new ID, because a forced recovery may have undone events that readers have seen.
// It may also have undone the writes of a restore, whose run therefore ends. A standby starts again at its base.
func restartFeeds(settings *pb.ClusterSettings) {
	if settings.RestoringBackup != "" && version.Archives.IsEnabled(settings.ClusterVersion) {
		settings.RestoreEpoch += 2 // A run whose BeginRestore has failed takes the next epoch for its own.
	}
	if settings.Standby != nil {
		settings.Standby.AppliedStamp = 0
	}
	for _, feed := range settings.Feeds {
		settings.Revision++
		feed.Id = settings.Revision
	}
}

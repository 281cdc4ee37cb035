package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// FeedName is that of the feed which all archives of a cluster read.
const FeedName = "archive"

// The defaults of [Options].
const (
	DefaultRetention     = 7 * 24 * time.Hour
	DefaultLogRetention  = 24 * time.Hour
	DefaultBaseInterval  = 24 * time.Hour
	DefaultFeedRetention = 6 * time.Hour

	defaultSegmentInterval = time.Second
	defaultPointInterval   = time.Minute
	defaultMergeInterval   = time.Hour
)

const (
	// maintenanceDivisor is the rounds of merges and deletions in a merge interval.
	maintenanceDivisor = 10
	// maxRetryShift bounds the delay after a failure, which starts at the segment interval and doubles.
	maxRetryShift = 4
)

// Options configure [Run]. A zero duration selects its default.
type Options struct {
	// Shard is below ShardCount. Shard 0 also takes the base backups and the exact cuts.
	Shard, ShardCount int
	// Retention is how far back some point is restorable, and LogRetention how far back every time is.
	Retention, LogRetention time.Duration
	BaseInterval            time.Duration
	// FeedRetention is how long the cluster keeps events for an archiver that is down.
	FeedRetention time.Duration
	// The intervals between log segments, exact cuts, and the points that outlive LogRetention.
	SegmentInterval, PointInterval, MergeInterval time.Duration
}

// archiver is one running shard.
type archiver struct {
	*Archive
	cluster *backup.Cluster
	options Options
}

// Run records one shard of cluster in store until ctx ends. It creates the archive and its feed, or continues them.
// After its start it reports each failure to the cluster's Progress, and tries again.
func Run(ctx context.Context, cluster *backup.Cluster, store objectstore.Store, options Options) error {
	options.Retention = cmp.Or(options.Retention, DefaultRetention)
	options.LogRetention = cmp.Or(options.LogRetention, DefaultLogRetention)
	options.BaseInterval = cmp.Or(options.BaseInterval, DefaultBaseInterval)
	options.FeedRetention = cmp.Or(options.FeedRetention, DefaultFeedRetention)
	options.SegmentInterval = cmp.Or(options.SegmentInterval, defaultSegmentInterval)
	options.PointInterval = cmp.Or(options.PointInterval, defaultPointInterval)
	options.MergeInterval = cmp.Or(options.MergeInterval, defaultMergeInterval)
	a := &archiver{cluster: cluster, options: options}
	if err := a.openOrCreate(ctx, store); err != nil {
		return err
	}
	if _, err := a.ensureFeed(ctx); err != nil {
		return err
	}
	cluster.Progress(fmt.Sprintf("Recording shard %d of %d in %s", options.Shard+1, options.ShardCount, store.Locate("")))
	var tasks sync.WaitGroup
	tasks.Go(func() { cluster.Admin.FollowCatalog(ctx) })
	repeatTask := func(name string, interval time.Duration, task func(context.Context) error) {
		tasks.Go(func() { a.repeatTask(ctx, name, interval, task) })
	}
	repeatTask("record the events", 0, (&recorder{archiver: a}).recordEvents)
	repeatTask("merge and delete segments", options.MergeInterval/maintenanceDivisor, a.maintainSegments)
	if options.Shard == 0 {
		bases := &baseKeeper{tracker: tracker{archiver: a}}
		repeatTask("take a base backup", options.SegmentInterval, bases.renewBase)
		progress := &tracker{archiver: a}
		repeatTask("report the progress", options.SegmentInterval*reportIntervalFactor, progress.reportProgress)
		restrictions := &restrictionsRecorder{archiver: a}
		repeatTask("record the revocations", options.SegmentInterval, restrictions.recordRestrictions)
		repeatTask("take an exact cut", options.PointInterval, a.addPoint)
		repeatTask("delete old bases", options.MergeInterval/maintenanceDivisor, a.deleteOldBases)
	}
	tasks.Wait()
	return nil
}

// repeatTask runs task until ctx ends, and waits for interval after each success.
func (a *archiver) repeatTask(
	ctx context.Context, name string, interval time.Duration, task func(context.Context) error,
) {
	for failureCount := 0; ctx.Err() == nil; {
		delay := interval
		startTime := time.Now()
		err := task(ctx)
		if err == nil || time.Since(startTime) > a.options.SegmentInterval<<maxRetryShift {
			failureCount = 0
		}
		if err != nil && ctx.Err() == nil {
			a.cluster.Progress(fmt.Sprintf("Failed to %s, trying again: %v", name, err))
			delay = a.options.SegmentInterval << min(failureCount, maxRetryShift)
			failureCount++
		}
		waitFor(ctx, delay)
	}
}

// waitFor returns after delay, or once ctx has ended.
func waitFor(ctx context.Context, delay time.Duration) {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
}

func (a *archiver) openOrCreate(ctx context.Context, store objectstore.Store) error {
	status, err := a.cluster.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	a.Archive, err = Open(ctx, store)
	if errors.Is(err, ErrNoArchive) {
		err = a.createArchive(ctx, store, status)
		if err == nil {
			a.Archive, err = Open(ctx, store)
		}
	}
	switch {
	case err != nil:
		return err
	case len(a.ShardStarts) != a.options.ShardCount:
		return fmt.Errorf("the archive in %s has %d shards, not %d; another count needs a new location", store.Locate(""),
			len(a.ShardStarts), a.options.ShardCount)
	}
	return a.checkCluster(status)
}

func (a *Archive) checkCluster(status documents.Status) error {
	if status.ClusterID != a.ClusterID {
		return fmt.Errorf("the archive in %s is of cluster %s, but this is cluster %s; name a new location",
			a.store.Locate(""), a.ClusterID, status.ClusterID)
	}
	return nil
}

// createArchive gives each shard the same number of routes. The descriptor of another process takes precedence.
func (a *archiver) createArchive(ctx context.Context, store objectstore.Store, status documents.Status) error {
	for object, err := range store.List(ctx, "", "") {
		if err == nil && object.Name != descriptorName {
			err = fmt.Errorf("%s is neither empty nor an archive; name an empty or new location", store.Locate(""))
		}
		return err
	}
	routes, _, err := a.cluster.Admin.ListRoutes(ctx, 0)
	if err != nil {
		return err
	}
	if len(routes) < a.options.ShardCount {
		return fmt.Errorf("%d shards need as many routes, but the cluster has %d", a.options.ShardCount, len(routes))
	}
	created := descriptor{FormatVersion: formatVersion, ClusterID: status.ClusterID}
	for shard := range a.options.ShardCount {
		created.ShardStarts = append(created.ShardStarts, routes[shard*len(routes)/a.options.ShardCount].Start)
	}
	if err := store.Create(ctx, descriptorName, encodeCheckedDocument(&created)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// getFeedID returns the current ID of the archive's feed, or 0 if it does not exist.
func (a *archiver) getFeedID(ctx context.Context) (uint64, error) {
	status, err := a.cluster.Admin.GetStatus(ctx)
	if err == nil {
		err = a.checkCluster(status)
	}
	if feed := status.FindFeed(FeedName); err == nil && feed != nil && feed.Archive != nil {
		return feed.Archive.ID, nil
	}
	return 0, err
}

// ensureFeed creates the archive's feed unless it exists, and returns its ID.
func (a *archiver) ensureFeed(ctx context.Context) (uint64, error) {
	for {
		if feedID, err := a.getFeedID(ctx); feedID != 0 || err != nil {
			return feedID, err
		}
		if err := a.cluster.Admin.CreateArchiveFeed(ctx, FeedName, a.options.FeedRetention); err != nil {
			return 0, err
		}
	}
}

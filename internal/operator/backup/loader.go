package backup

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// lanesPerGroup is the batches of one group that are in progress.
	lanesPerGroup = 6
	// maxWriterCount bounds the batches that are being written as puts.
	maxWriterCount = 8
)

// tableService is the part of [admin.Client] that a [loader] uses.
type tableService interface {
	ListRoutes(ctx context.Context, version uint64) ([]keyspace.Route, uint64, error)
	FindRoute(ctx context.Context, key []byte) (keyspace.Route, []string, error)
	NewGroupCaller(addresses []string) *rpc.Group
	BuildTables(ctx context.Context, address string, request *pb.BuildTablesRequest, records []byte) ([]byte, error)
	StageTables(ctx context.Context, leader *rpc.Group, group keyspace.GroupID, address string, attachments []byte) error
	CommitTables(
		ctx context.Context, leader *rpc.Group, group keyspace.GroupID, load *pb.TableLoad, attachments []byte,
	) (*pb.TableLoadResult, error)
	RaiseRevision(ctx context.Context, leader *rpc.Group, group keyspace.GroupID, revision uint64) error
}

// keyService is the part of [Cluster] that reads and writes the keys of a [loader].
type keyService interface {
	readRevisions(ctx context.Context, keys [][]byte) ([]uint64, error)
	writeChanges(
		ctx context.Context, token wire.FencingToken, changes iter.Seq2[Change, error],
	) (skippedCount int64, fencingEpoch uint64, _ error)
}

// loader stores batches of records in all groups at once. It is safe for concurrent use.
type loader struct {
	cluster *Cluster
	tables  tableService
	keys    keyService
	// tracker is nil in a restore.
	tracker      *progressTracker
	token        wire.FencingToken
	onlyIfAbsent bool
	usesTables   atomic.Bool
	writers      *semaphore.Weighted
	// groups holds the *groupLoads of each ID.
	groups         sync.Map
	fallbackPacing rate.Sometimes
	// skippedCount and fencingEpoch are those of all its [recordWriter] values.
	skippedCount atomic.Int64
	fencingEpoch atomic.Uint64
}

func (c *Cluster) newLoader(token wire.FencingToken, onlyIfAbsent bool, status documents.Status) *loader {
	l := &loader{
		cluster: c, tables: c.Admin, keys: c, token: token, onlyIfAbsent: onlyIfAbsent,
		writers: semaphore.NewWeighted(maxWriterCount),
	}
	l.usesTables.Store(version.BackupParts.IsEnabled(status.ClusterVersion))
	return l
}

// visitGroups calls visit with the spans of each group, for up to concurrency groups at once. visit starts its batches
// in lanes.
func (l *loader) visitGroups(
	ctx context.Context, concurrency int,
	visit func(ctx context.Context, spans keyspace.Intervals, lanes *errgroup.Group) error,
) error {
	routes, _, err := l.tables.ListRoutes(ctx, 0)
	if err != nil {
		return err
	}
	spansByGroup := map[keyspace.GroupID]keyspace.Intervals{}
	for _, route := range routes {
		spansByGroup[route.Group] = append(spansByGroup[route.Group], route.Span)
	}
	groups, ctx := errgroup.WithContext(ctx)
	groups.SetLimit(concurrency)
	for _, spans := range spansByGroup {
		groups.Go(func() error {
			lanes, ctx := errgroup.WithContext(ctx)
			lanes.SetLimit(lanesPerGroup + 1)
			lanes.Go(func() error { return visit(ctx, spans, lanes) })
			return lanes.Wait()
		})
	}
	return groups.Wait()
}

// putRecords writes each of the encoded records within spans as a put.
func (l *loader) putRecords(ctx context.Context, records []byte, spans keyspace.Intervals) error {
	if err := l.writers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.writers.Release(1)
	return l.writeRecords(ctx, records, spans, l.getCondition)
}

func (l *loader) getCondition(int) Change { return Change{IfAbsent: l.onlyIfAbsent} }

// writeRecords puts each of the encoded records within spans, with the condition for its index.
func (l *loader) writeRecords(
	ctx context.Context, records []byte, spans keyspace.Intervals, getCondition func(index int) Change,
) error {
	skippedCount, fencingEpoch, err := l.keys.writeChanges(ctx, l.token, func(yield func(Change, error) bool) {
		index := 0
		for record, err := range wire.DecodeRecords(records) {
			change := getCondition(index)
			change.Record = record
			if (err != nil || spans.Contains(record.Key)) && !yield(change, err) {
				return
			}
			index++
		}
	})
	l.skippedCount.Add(skippedCount)
	l.fencingEpoch.CompareAndSwap(0, fencingEpoch)
	return err
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// Under minTableBytes, puts are as fast, and leave no small table.
	minTableBytes = 1 << 20
	// recordOverhead is about what an encoded record has beside its key and value.
	recordOverhead = 10
	// The revision of a load is revisionMargin above the group's, so it is stale only after as many other writes.
	revisionMargin = 1 << 24
	// A span gets maxLoadAttemptCount attempts, loadRetryDelay apart, before it is written as puts.
	maxLoadAttemptCount = 4
	loadRetryDelay      = 250 * time.Millisecond
	// avoidanceDuration is how long a replica is not asked again after it has failed, or has not read a part.
	avoidanceDuration = 30 * time.Second
)

var (
	errNeedsPuts      = errors.New("the span has a key, a lock, a watch or a feed")
	errUnsettled      = errors.New("a load of tables may have applied")
	errOutcomeEvicted = errors.New("its outcome is no longer recorded")
)

// tableSource is the records of one load, in key order.
type tableSource struct {
	// byteCount is that of the keys and values, and recordCount their number.
	byteCount, recordCount int64
	// location and hash name a part that nodes may read. location is empty if there is none.
	location string
	hash     []byte
	// useRecords calls use with them encoded, for a node that does not.
	useRecords func(use func(records []byte) error) error
	// keepsExisting is [pb.TableLoad.KeepsExisting].
	keepsExisting bool
}

// groupLoads orders the loads of one group.
type groupLoads struct {
	id     keyspace.GroupID
	leader *rpc.Group

	mutex sync.Mutex
	// lastRevision is that of the newest load, and lastEnd is closed once that and all earlier ones have ended.
	lastRevision uint64
	lastEnd      chan struct{}
	builders     map[string]*tableBuilder
}

// tableBuilder is one replica. The mutex of its group guards the fields but address.
type tableBuilder struct {
	address string
	// loadCount is its loads that have not been staged.
	loadCount int
	// It gets no load before retryTime, unless all replicas have failed, and no location before locationRetryTime.
	retryTime, locationRetryTime time.Time
}

// loadTables stores the records of source within span as table files. It returns the spans that need puts instead.
func (l *loader) loadTables(
	ctx context.Context, span keyspace.Span, source *tableSource,
) (remaining keyspace.Intervals, err error) {
	if !l.usesTables.Load() || source.byteCount < int64(cmp.Or(l.cluster.partBytes/4, minTableBytes)) {
		return keyspace.Intervals{span}, nil
	}
	waitForLimiter := sync.OnceValue(func() error { return l.cluster.waitForLimiter(ctx, int(source.byteCount)) })
	for attemptCount := 1; ; attemptCount++ {
		route, addresses, err := l.tables.FindRoute(ctx, span.Start)
		if err != nil { // Puts need no catalog.
			return append(remaining, span), context.Cause(ctx)
		}
		piece := span.Intersect(route.Span)
		err = l.loadPiece(ctx, l.getGroup(route.Group, addresses), addresses, piece, source, waitForLimiter)
		switch {
		case err == nil:
		case errors.Is(err, wire.ErrFenced), errors.Is(err, errUnsettled), errors.Is(err, errNotRecorded), ctx.Err() != nil:
			return nil, cmp.Or(context.Cause(ctx), err)
		case rpc.GetCode(err) == rpc.CodePermissionDenied: // The write role may import, but only with puts.
			l.usesTables.Store(false)
			return append(remaining, span), nil
		case errors.Is(err, errNeedsPuts):
			remaining = append(remaining, piece)
		case attemptCount < maxLoadAttemptCount:
			time.Sleep(loadRetryDelay)
			continue
		default:
			l.fallbackPacing.Do(func() {
				l.cluster.Progress(fmt.Sprintf("Writing some keys of group %d as puts: %v", route.Group, err))
			})
			remaining = append(remaining, piece)
		}
		if piece.Equal(span) {
			return remaining, nil
		}
		span.Start = piece.End
		attemptCount = 0
	}
}

func (l *loader) getGroup(id keyspace.GroupID, addresses []string) *groupLoads {
	stored, _ := l.groups.LoadOrStore(id, &groupLoads{
		id: id, leader: l.tables.NewGroupCaller(addresses), builders: map[string]*tableBuilder{},
	})
	group, _ := stored.(*groupLoads)
	group.leader.SetAddresses(addresses)
	return group
}

// loadPiece is one attempt for a span within one route.
func (l *loader) loadPiece(
	ctx context.Context, group *groupLoads, addresses []string, span keyspace.Span, source *tableSource,
	waitForLimiter func() error,
) error {
	load := &pb.TableLoad{
		Span: pb.NewSpan(span), Job: l.token.Job, Epoch: l.token.Epoch, KeepsExisting: source.keepsExisting,
	}
	groupRevision, err := l.commitLoad(ctx, group, load, nil, pb.TableLoadResult_STALE_REVISION)
	if err == nil {
		err = waitForLimiter()
	}
	if err != nil {
		return err
	}
	revision, previousEnd, end := group.beginLoad(groupRevision)
	defer end()
	load.Revision = revision
	attachments, err := l.stageTables(ctx, group, addresses, load, source)
	if err != nil || len(attachments) == 0 {
		return err
	}
	<-previousEnd // Its load ends with ctx.
	if l.tracker == nil {
		return l.applyLoad(ctx, group, load, attachments)
	}
	if err := l.tracker.beginLoad(group.id, load); err != nil {
		return err
	}
	err = l.applyLoad(ctx, group, load, attachments)
	if !errors.Is(err, errUnsettled) {
		l.tracker.endLoad(group.id, err == nil)
	}
	return err
}

// applyLoad commits load. After any error but errUnsettled, that has not applied and never will.
func (l *loader) applyLoad(ctx context.Context, group *groupLoads, load *pb.TableLoad, attachments []byte) error {
	_, err := l.commitLoad(ctx, group, load, attachments, pb.TableLoadResult_LOADED)
	if err == nil || errors.Is(err, wire.ErrFenced) {
		return err
	}
	isApplied, settleErr := l.settleLoad(ctx, group, load)
	if settleErr != nil {
		return fmt.Errorf("%w in group %d: %w", errUnsettled, group.id, settleErr)
	}
	if isApplied {
		return nil
	}
	return err
}

// settleLoad makes group refuse delayed copies of load, and reports whether one has applied. Storing its records again
// would then undo the writes and deletes that have followed it.
func (l *loader) settleLoad(ctx context.Context, group *groupLoads, load *pb.TableLoad) (isApplied bool, err error) {
	if err := l.tables.RaiseRevision(ctx, group.leader, group.id, load.GetRevision()); err != nil {
		return false, err
	}
	result, err := l.tables.CommitTables(ctx, group.leader, group.id, load, nil)
	if result.GetOutcome() == pb.TableLoadResult_UNKNOWN {
		err = errOutcomeEvicted
	}
	return result.GetOutcome() == pb.TableLoadResult_LOADED, err
}

// beginLoad returns the revision of a new load, which commits after previousEnd, and then calls end.
func (g *groupLoads) beginLoad(groupRevision uint64) (revision uint64, previousEnd <-chan struct{}, end func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lastEnd == nil {
		g.lastEnd = make(chan struct{})
		close(g.lastEnd)
	}
	previousEnd = g.lastEnd
	ownEnd := make(chan struct{})
	g.lastEnd = ownEnd
	g.lastRevision = max(g.lastRevision, groupRevision) + revisionMargin
	return g.lastRevision, previousEnd, func() {
		<-previousEnd
		close(ownEnd)
	}
}

// commitLoad returns the group's revision, or an error unless the outcome is the expected one.
func (l *loader) commitLoad(
	ctx context.Context, group *groupLoads, load *pb.TableLoad, attachments []byte, expected pb.TableLoadResult_Outcome,
) (uint64, error) {
	result, err := l.tables.CommitTables(ctx, group.leader, group.id, load, attachments)
	switch outcome := result.GetOutcome(); {
	case err != nil, outcome == expected:
		return result.GetRevision(), err
	case outcome == pb.TableLoadResult_FENCED:
		l.fencingEpoch.Store(result.GetEpoch())
		return 0, wire.ErrFenced
	case outcome == pb.TableLoadResult_NEEDS_PUTS:
		return 0, errNeedsPuts
	default:
		return 0, fmt.Errorf("the load of %s has the outcome %s", load.GetSpan().Decode(), outcome)
	}
}

// stageTables returns the attachments of load once the group's voters have them. They are empty without a record.
func (l *loader) stageTables(
	ctx context.Context, group *groupLoads, addresses []string, load *pb.TableLoad, source *tableSource,
) (attachments []byte, err error) {
	builder, readsPart := group.selectBuilder(addresses)
	defer func() {
		group.updateBuilder(func() {
			builder.loadCount--
			if err != nil {
				builder.retryTime = time.Now().Add(avoidanceDuration)
			}
		})
	}()
	newRequest := func(size int64) *pb.BuildTablesRequest {
		return &pb.BuildTablesRequest{
			Group: uint32(group.id), Span: load.GetSpan(), Revision: load.GetRevision(), Size: uint64(size),
		}
	}
	readsPart = readsPart && source.location != ""
	if readsPart {
		request := newRequest(min(source.byteCount+recordOverhead*source.recordCount, backuppart.MaxSize))
		request.Location = source.location
		request.Sha256 = source.hash
		attachments, err = l.tables.BuildTables(ctx, builder.address, request, nil)
		if refusal, isRefusal := errors.AsType[*admin.RefusalError](err); isRefusal {
			l.cluster.reportRefusal(refusal.Reason)
			group.updateBuilder(func() { builder.locationRetryTime = time.Now().Add(avoidanceDuration) })
			readsPart = false
		}
	}
	if !readsPart {
		err = source.useRecords(func(records []byte) (err error) {
			attachments, err = l.tables.BuildTables(ctx, builder.address, newRequest(int64(len(records))), records)
			return err
		})
	}
	if err != nil || len(attachments) == 0 {
		return nil, err
	}
	return attachments, l.tables.StageTables(ctx, group.leader, group.id, builder.address, attachments)
}

// selectBuilder returns the replica with the fewest loads. Of equal ones, it spares the leader.
func (g *groupLoads) selectBuilder(addresses []string) (best *tableBuilder, readsPart bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	getCost := func(builder *tableBuilder) int {
		cost := 2 * builder.loadCount
		if builder.address == g.leader.Preferred() {
			cost++
		}
		if now.Before(builder.retryTime) {
			cost += 2 * lanesPerGroup
		}
		return cost
	}
	for _, address := range addresses {
		if g.builders[address] == nil {
			g.builders[address] = &tableBuilder{address: address}
		}
		if best == nil || getCost(g.builders[address]) < getCost(best) {
			best = g.builders[address]
		}
	}
	best.loadCount++
	return best, now.After(best.locationRetryTime)
}

func (g *groupLoads) updateBuilder(update func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update()
}

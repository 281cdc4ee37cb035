package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

const (
	// feedBudgetDivisor gives the part of the memory budget that the blocks of all feeds may take.
	feedBudgetDivisor = 8
	// maxBlockBytes is the size of an entry's events from which its next operation gets another stamp. A reader takes
	// whole blocks, and short operations can have large effects. The bound is part of the log format.
	maxBlockBytes = 1 << 20
	// maxLockedSpanBytes bounds the locked spans of one answer, each of which counts lockedSpanOverhead and its keys.
	maxLockedSpanBytes = 128 << 10
	lockedSpanOverhead = 8
)

// ErrUnknownFeed reports a feed that is newer than the replica's settings.
var ErrUnknownFeed = errors.New("the replica has not applied the creation of the feed")

// feedOwner is the store as a [feed.Owner]. The caller holds the mutex.
type feedOwner struct{ *Store }

func (s feedOwner) GetProgress() (wire.Stamp, int64) { return s.state.stamp, s.state.logTime }

func (s feedOwner) GetWatermark(span keyspace.Span) wire.Stamp {
	return s.state.getFeedBound(span).Watermark
}

// getFeedBound returns the bound of the keys of span that the group owns.
func (s *state) getFeedBound(span keyspace.Span) feed.Bound {
	bound := feed.Bound{Watermark: s.stamp, Time: s.logTime}
	s.transactions.VisitWriteIntents(span, func(intent *transactions.Intent) {
		isEarlier := intent.PrepareStamp < bound.Watermark || intent.PrepareTime < bound.Time
		if (isEarlier || !bound.HasIntent) && s.ownership.Find(intent.Key).IsAcquired() {
			bound.HasIntent = true
			bound.Watermark = min(bound.Watermark, intent.PrepareStamp)
			bound.Time = min(bound.Time, intent.PrepareTime)
		}
	})
	return bound
}

// listLockedSpans returns spans with all keys of pieces that hold [feed.Bound.Time] back. Beyond maxLockedSpanBytes,
// the last one also has the keys in between.
func (s *state) listLockedSpans(pieces []*pb.FeedPiece) (spans []*pb.Span) {
	size := 0
	var lastKey []byte
	for _, piece := range pieces {
		s.transactions.VisitWriteIntents(piece.GetSpan().Decode(), func(intent *transactions.Intent) {
			if intent.PrepareTime >= s.logTime || len(spans) > 0 && bytes.Equal(intent.Key, lastKey) {
				return
			}
			lastKey = intent.Key
			if size < maxLockedSpanBytes {
				size += lockedSpanOverhead + 2*len(lastKey)
				spans = append(spans, pb.NewSpan(keyspace.KeySpan(lastKey)))
			}
		})
	}
	if len(spans) > 0 {
		spans[len(spans)-1].End = keyspace.KeySpan(lastKey).End
	}
	return spans
}

// loadFeeds follows the load of a checkpoint, at whose stamp the feeds in memory start. The caller holds the mutex.
func (s *Store) loadFeeds() error {
	s.feeds = feed.NewSet(feedOwner{s}, int(s.config.MemoryBudget/feedBudgetDivisor))
	s.feeds.Configure(s.state.settings.Feeds)
	err := s.feeds.LoadDiskState(s.state.feedLogs)
	s.state.feedLogs = nil
	if err != nil {
		return fmt.Errorf("%w: decode the logs of the feeds: %w", ErrCorrupt, err)
	}
	return nil
}

// captureWrite records a write of userKey in its feeds.
func (a *applier) captureWrite(userKey []byte, record *engine.Record) {
	selected := a.store.feeds.Select(userKey)
	if selected == 0 {
		return
	}
	s := &a.store.state
	// A late finish may store a record that has expired since its commit. That is still a put, as on the anchor's group.
	isGone := !record.Present || record.IsExpired(cmp.Or(a.commitTime, s.logTime))
	// A watcher needs the value of every put. An archive must not restore a record that its commit has found expired.
	isExpiredPut := isGone && !isDeletion(record) && a.operation.Opcode != wire.OpExpire
	if isExpiredPut && s.settings.Enables(version.ExpiredPuts) {
		a.captureRecord(a.selectWatchedFeeds(userKey), userKey, record, false)
		selected &= a.store.feeds.SelectArchives()
	}
	a.captureRecord(selected, userKey, record, isGone)
}

// captureSuperseded records a write of a merged transaction, which a later one of the same commit replaces.
func (a *applier) captureSuperseded(userKey []byte, record *engine.Record) {
	a.captureRecord(a.selectWatchedFeeds(userKey), userKey, record, isDeletion(record))
}

func isDeletion(record *engine.Record) bool {
	return !record.Present || record.ExpiresAt == wire.PastExpiry
}

// selectWatchedFeeds returns the feeds of userKey without those of archives.
func (a *applier) selectWatchedFeeds(userKey []byte) feed.Selection {
	return a.store.feeds.Select(userKey) &^ a.store.feeds.SelectArchives()
}

func (a *applier) captureRecord(selected feed.Selection, userKey []byte, record *engine.Record, isDelete bool) {
	if selected == 0 {
		return
	}
	event := wire.Event{IsDelete: isDelete}
	event.Key = userKey
	if !isDelete {
		event.Record = newExportedRecord(userKey, record)
	}
	a.captureEvent(selected, &event)
}

// captureIdempotencyRecord records the idempotency record under storageKey in the feeds of archives.
func (a *applier) captureIdempotencyRecord(storageKey []byte, record *engine.Record) {
	selected := a.store.feeds.SelectArchives()
	if selected == 0 {
		return
	}
	suffix := storageKey[layout.FindUserKeyEnd(storageKey):]
	a.eventValue = append(wire.AppendBytes(a.eventValue[:0], suffix), record.Value...)
	a.captureEvent(selected, &wire.Event{IsIdempotencyRecord: true, Record: wire.Record{
		Key:       layout.GetUserKey(storageKey),
		Value:     a.eventValue,
		Revision:  uint64(a.store.state.settings.IdempotencyRetention.Milliseconds()),
		ExpiresAt: record.ExpiresAt,
	}})
}

// captureCommitTime follows t.operation, a commit without an event. The events of its finishes have only its log time,
// so the archives get its cluster time if that is earlier.
func (t *transactionApplier) captureCommitTime() {
	s := &t.store.state
	selected := t.store.feeds.SelectArchives()
	if selected == 0 {
		return
	}
	record := s.transactions.FindCommit(t.begin().ID)
	if record != nil && record.Stamp == s.stamp && record.Time > t.entryTime {
		t.captureEvent(selected, &wire.Event{IsIdempotencyRecord: true, Record: wire.Record{Key: record.Anchor}})
	}
}

// captureEvent sets the stamp of event and its lead, and appends it to the selected feeds.
func (a *applier) captureEvent(selected feed.Selection, event *wire.Event) {
	s := &a.store.state
	event.Stamp = cmp.Or(a.commitStamp, s.stamp)
	if s.settings.Enables(version.Archives) {
		event.LeadMs = max(event.Stamp.GetTime()-min(cmp.Or(a.commitTime, s.logTime), a.entryTime), 0)
	}
	s.feedStamp = s.stamp
	a.store.feeds.Capture(selected, event, s.stamp)
}

// applyPublish applies a.operation, an OpPublish.
func (a *applier) applyPublish() {
	message := wire.Event{Record: wire.Record{Key: a.operation.Key, Value: a.operation.Value}}
	a.captureEvent(a.store.feeds.SelectMessages(), &message)
	a.appendStatus(wire.StatusOK)
}

// getCommitStamp returns the stamp of the events of intent's finish, or 0 for the entry's. Only a coordinator that has
// begun before the first feed states none. No watermark has passed the entry's stamp either.
func (t *transactionApplier) getCommitStamp(intent *transactions.Intent) wire.Stamp {
	if t.transaction.CommitStamp <= intent.PrepareStamp {
		return 0
	}
	return min(t.transaction.CommitStamp, t.store.state.stamp)
}

// splitLargeBlocks runs between the operations of an entry.
func (a *applier) splitLargeBlocks() {
	if a.store.feeds.GetCapturedBytes() >= maxBlockBytes {
		a.store.feeds.EndBlocks()
		a.store.state.stamp++
	}
}

// endFeedEntry follows each entry. previous is the settings before it.
func (s *Store) endFeedEntry(previous *Settings) {
	s.feeds.EndBlocks()
	if state := &s.state; state.settings != previous {
		if state.stamp == 0 { // If the settings have raised the cluster version, its feeds need a start.
			state.advanceStamp(0)
		}
		s.feeds.Configure(state.settings.Feeds)
		state.history.Trim(state.settings.Feeds, state.ownership, state.logTime)
	}
}

// recordMove adds effect to the history, if it moves its span. next is the ownership after it. releaseStamp is that of
// the release record of an Acquire.
func (s *state) recordMove(effect *ownership.Effect, next *ownership.State, releaseStamp wire.Stamp) {
	if next == s.ownership || !s.settings.Enables(version.Feeds) {
		return
	}
	move := feed.Move{Span: effect.Span, Stamp: s.stamp, LogTime: s.logTime}
	switch route := next.Find(effect.Span.Start).Route; effect.Action {
	case ownership.ActionRelease:
		move.Peer = route.Group
		move.Boundary = s.stamp
		move.Watermark = s.getFeedBound(effect.Span).Watermark
		s.history.Add(move)
	case ownership.ActionAcquire:
		move.IsAcquire = true
		move.Peer = route.SourceGroup
		move.Boundary = releaseStamp
		s.history.Add(move)
	case ownership.ActionDelete:
	default:
		return
	}
	s.feedStamp = s.stamp
	s.history.Trim(s.settings.Feeds, next, s.logTime)
}

// GetFeedStamp returns the stamp of the last entry since the start that concerns readers of feeds. It never blocks.
func (s *Store) GetFeedStamp() wire.Stamp { return wire.Stamp(s.feedStamp.Load()) }

// IsArchiveFeed reports whether the feed id has idempotency records. It never blocks.
func (s *Store) IsArchiveFeed(id uint64) bool { return s.settings.Load().Feeds.IsArchive(id) }

// ReadChanges answers a request for the disjoint, ordered pieces of a feed from the applied state. It is safe for
// concurrent use, and may block on the disk.
func (s *Store) ReadChanges(
	feedID uint64, pieces []*pb.FeedPiece, listsLockedSpans bool,
) (*pb.ReadChangesResponse, error) {
	s.mutex.RLock()
	if err := s.engine.Err(); err != nil {
		s.mutex.RUnlock()
		return nil, err
	}
	isRemoved := feedID <= s.state.settings.Revision &&
		!slices.ContainsFunc(s.state.settings.Feeds, func(defined feed.Definition) bool { return defined.ID == feedID })
	view := s.feeds.OpenView(feedID, pieces, feed.State{
		Ownership:  s.state.ownership,
		History:    s.state.history,
		GetBound:   s.state.getFeedBound,
		ReadChunks: s.visitStoredChunks,
	})
	logTime := s.state.logTime
	var lockedSpans []*pb.Span
	if listsLockedSpans {
		lockedSpans = s.state.listLockedSpans(pieces)
	}
	s.mutex.RUnlock()
	switch {
	case view != nil:
		response, err := view.Read()
		if err == nil && listsLockedSpans && !response.IsTruncated && response.ExpiryReason == "" {
			response.LogTimeMs = logTime
			response.LockedSpans = lockedSpans
		}
		return response, err
	case isRemoved:
		return &pb.ReadChangesResponse{ExpiryReason: "its feed was removed, or has restarted after a forced recovery"}, nil
	default:
		return nil, ErrUnknownFeed
	}
}

// EncodeStampFloor returns a log entry that only makes the stamp exceed floor. It needs [version.Stamps].
func EncodeStampFloor(floor wire.Stamp) []byte {
	var builder EntryBuilder
	builder.ReserveStampFloor()
	builder.RaiseStampFloor(floor)
	return builder.GetEntry()
}

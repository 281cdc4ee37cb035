package store

import (
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/scancache"
)

// maxScanCacheSize keeps the scan cache's array of pages quick to change.
const maxScanCacheSize = 128 << 20

// engineOwner is the store as an [engine.Owner].
type engineOwner struct{ *Store }

func (s engineOwner) GetPosition() statemachine.Position { return s.state.position }

func (s engineOwner) GetRemovalRule() engine.RemovalRule {
	return removalRule{s.state.getExpiryRule(), s.state.ownership}
}

func (s engineOwner) EncodeMetadata() []byte {
	if feedLogs := s.feeds.AppendDiskState(nil); len(feedLogs) > 0 {
		return appendSection(s.state.encode(), sectionFeedLogs, feedLogs)
	}
	return s.state.encode()
}

func (s engineOwner) LoadMetadata(encoded []byte) (err error) {
	loaded := newState(s.config.Group)
	if encoded != nil {
		loaded, err = s.decodeOwnState(encoded)
		if err != nil {
			return err
		}
	}
	loaded.sessions.SetOverflowLimit(int(s.config.MemoryBudget / overflowBudgetDivisor))
	s.state = loaded
	s.scans = &scancache.Cache{}
	s.removals.reset()
	s.writes.reset()
	s.transactions.Store(loaded.transactions)
	s.publishState()
	return s.loadFeeds()
}

func (s engineOwner) GetCacheSize() int { return s.scans.Size() + s.feeds.GetSize() }

func (s engineOwner) MaintainCache(budget int) {
	s.scans.Maintain(min(max(budget-s.feeds.GetSize(), 0), maxScanCacheSize))
}

func (s engineOwner) ReleaseResources() {
	s.preloader.workers.Close()
	s.pendingCapture.Swap(nil).release()
	s.feeds.Configure(nil)
	s.scans = &scancache.Cache{}
}

func (s engineOwner) DecodePosition(encoded []byte) (statemachine.Position, error) {
	decoded, err := s.decodeOwnState(encoded)
	return decoded.position, err
}

func (s engineOwner) NotifyInstallation() { s.notifyOwnership() }

func (s *Store) decodeOwnState(encoded []byte) (state, error) {
	decoded, err := decodeState(encoded)
	if err == nil && decoded.ownership.Group() != s.config.Group {
		err = fmt.Errorf("data belongs to group %d, expected group %d", decoded.ownership.Group(), s.config.Group)
	}
	return decoded, err
}

// removalRule is the [engine.RemovalRule] of the state at a checkpoint.
type removalRule struct {
	expiryRule
	ownership *ownership.State
}

// CanRemove is false in a span that moves: an expired record there may have to hide an import.
func (r removalRule) CanRemove(key []byte, expiresAt int64) bool {
	return r.hasExpired(key, &engine.Record{ExpiresAt: expiresAt}) &&
		r.ownership.Find(layout.GetUserKey(key)).Phase == ownership.Owned
}

// GetRemovalTime is the log time if span, of storage keys, has only records whose keys do not move. A span
// that the group stores nothing of has only garbage.
func (r removalRule) GetRemovalTime(span keyspace.Span) int64 {
	if span.Start[0] != layout.DataPrefix {
		return 0
	}
	keys := keyspace.Span{Start: layout.GetUserKey(span.Start)}
	if span.End[0] == layout.DataPrefix {
		keys.End = layout.GetUserKey(span.End)
	}
	isMoving := func(state *ownership.SpanState) bool {
		return state.Phase != ownership.Owned && state.Phase != ownership.Absent
	}
	if slices.ContainsFunc(r.ownership.FindOverlapping(keys), isMoving) {
		return 0
	}
	return r.logTime
}

package watch

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// UpdateInterval is the least time between two updates of a mirror.
const UpdateInterval = 100 * time.Millisecond

// Change is the latest state of a key. An expiry has IsDelete too, and no Stamp.
type Change struct {
	wire.Event
	IsExpiry bool
}

// Update is the keys of a mirror that have changed since its previous update.
type Update struct {
	// IsSnapshot is set if Changes has all records, and so replaces the earlier updates.
	IsSnapshot bool
	// Changes are in key order.
	Changes []Change
}

// expiry is the time at which the record of key expires, in Unix milliseconds.
type expiry struct {
	timeMs int64
	key    string
}

// Mirror keeps a copy of a span current. After its snapshot it waits for no group and no transaction. If it loses
// events, it takes another snapshot.
type Mirror struct {
	config *Config
	span   keyspace.Span
	// At most one of snapshot and reader is set. Without both, the next call of Next starts a snapshot.
	snapshot *SnapshotCall
	reader   *reader
	// cursor is that of the last snapshot, or 0 before the first.
	cursor wire.Stamp

	// changes is the next update. It has changedBytes of keys and values.
	changes      map[string]Change
	changedBytes int
	isSnapshot   bool

	// expiryTimes and expiries have the records that expire.
	expiryTimes map[string]int64
	expiries    *btree.BTreeG[expiry]
	// clockOffset is the cluster time minus the monotonic time. It only says when to ask for the log time.
	clockOffset time.Duration
	// dueTimeMs is 0, or the latest expiry that is due by that clock and has not been reported.
	dueTimeMs int64

	timer platform.Timer
	// isDue is set once UpdateInterval has passed since the last update.
	isDue bool
	// done is the argument of the unanswered call of Next, or nil.
	done func(Update, error)
	err  error
}

// StartMirror returns a mirror of span, whose first update is a snapshot.
func StartMirror(config *Config, span keyspace.Span) *Mirror {
	m := &Mirror{config: config, span: span}
	m.timer = config.Executor.After(UpdateInterval, m.tick)
	return m
}

// Next is like [Stream.Next].
func (m *Mirror) Next(done func(Update, error)) {
	m.done = done
	m.startSnapshot()
	m.deliverUpdate()
}

// Close ends the mirror.
func (m *Mirror) Close() {
	m.done = nil
	m.timer.Stop()
	m.discardState()
}

func (m *Mirror) discardState() {
	if m.snapshot != nil {
		m.snapshot.Close()
	}
	if m.reader != nil {
		m.reader.close()
	}
	m.snapshot = nil
	m.reader = nil
	m.changes = map[string]Change{}
	m.changedBytes = 0
	m.isSnapshot = false
	m.expiryTimes = map[string]int64{}
	m.expiries = btree.NewBTreeGOptions(func(a, b expiry) bool {
		return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), strings.Compare(a.key, b.key)) < 0
	}, btree.Options{NoLocks: true})
	m.dueTimeMs = 0
}

// startSnapshot does nothing unless the consumer waits for one.
func (m *Mirror) startSnapshot() {
	if m.done == nil || m.snapshot != nil || m.reader != nil || m.err != nil {
		return
	}
	m.discardState()
	m.snapshot = NewSnapshotCall(m.config, m.span)
	m.snapshot.Next(func(snapshot Snapshot, err error) {
		m.snapshot = nil
		if err != nil {
			m.handleFailure(err)
			return
		}
		m.cursor = snapshot.Cursor.Stamp
		m.setClusterTime(snapshot.TimeMs)
		m.reader = startReader(m.config, m.span, snapshot.Cursor, m)
		m.reader.locateDeadline = 0
		for _, record := range snapshot.Records {
			m.recordChange(Change{Event: wire.Event{Record: record, Stamp: m.cursor}})
		}
		m.isSnapshot = true
		m.deliverUpdate()
	})
}

func (m *Mirror) planRequest(request *pb.ReadChangesRequest) bool {
	if findProgress(slices.Values(request.Pieces)).timeMs < m.dueTimeMs {
		request.MinTimeMs = m.dueTimeMs
	}
	return true
}

func (m *Mirror) setClusterTime(timeMs int64) {
	m.clockOffset = time.Duration(timeMs)*time.Millisecond - m.config.Platform.Monotonic()
}

func (m *Mirror) takeAnswer(_ *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error {
	m.setClusterTime(response.GetNowMs())
	return visitEvents(response.GetBlocks(), func(event *wire.Event) {
		if event.Stamp > m.cursor && !event.IsOvertaken {
			m.config.Stamps.Observe(event.Stamp)
			m.recordChange(Change{Event: cloneEvent(event)})
		}
	})
}

func (m *Mirror) recordChange(change Change) {
	key := string(change.Key)
	replaced := m.changes[key]
	m.changedBytes += len(change.Key) + len(change.Value) - len(replaced.Key) - len(replaced.Value)
	m.changes[key] = change
	if timeMs, expires := m.expiryTimes[key]; expires {
		delete(m.expiryTimes, key)
		m.expiries.Delete(expiry{timeMs, key})
	}
	if change.ExpiresAt != 0 {
		m.expiryTimes[key] = change.ExpiresAt
		m.expiries.Set(expiry{change.ExpiresAt, key})
	}
}

func (m *Mirror) handleProgress() {
	if m.changedBytes > 2*MaxSnapshotBytes { // A snapshot is smaller than what the consumer has missed.
		m.discardState()
	}
	m.deliverUpdate()
}

// handleFailure leaves what a snapshot can repair to the next tick.
func (m *Mirror) handleFailure(err error) {
	m.discardState()
	// The consumer's copy of the previous snapshot may be what exhausts the budget, so a retry might never succeed.
	isTemporary := errors.Is(err, dispatch.ErrTimeout) ||
		errors.Is(err, dispatch.ErrOverloaded) && !errors.Is(err, errNoMemory)
	if !errors.Is(err, ErrCursorExpired) && (!isTemporary || m.cursor == 0) {
		m.err = err
		m.deliverUpdate()
	}
}

func (m *Mirror) tick() {
	m.timer = m.config.Executor.After(UpdateInterval, m.tick)
	m.startSnapshot()
	if m.reader != nil {
		m.reportExpiries()
		m.reader.resume()
	}
	m.isDue = true
	m.deliverUpdate()
}

// reportExpiries removes the records whose pieces have passed their expiry, and sets dueTimeMs for the others.
func (m *Mirror) reportExpiries() {
	pieces := slices.SortedFunc(m.reader.iteratePieces(), func(a, b *pb.FeedPiece) int {
		return bytes.Compare(a.GetSpan().GetStart(), b.GetSpan().GetStart())
	})
	nowMs := (m.config.Platform.Monotonic() + m.clockOffset).Milliseconds()
	for _, piece := range pieces {
		nowMs = max(nowMs, piece.GetTimeMs())
	}
	var expiredKeys []string
	m.dueTimeMs = 0
	m.expiries.Scan(func(due expiry) bool {
		if due.timeMs > nowMs {
			return false
		}
		index, _ := slices.BinarySearchFunc(pieces, due.key, func(piece *pb.FeedPiece, key string) int {
			return cmp.Or(strings.Compare(string(piece.GetSpan().GetStart()), key), -1)
		})
		if pieces[index-1].GetTimeMs() >= due.timeMs {
			expiredKeys = append(expiredKeys, due.key)
		} else {
			m.dueTimeMs = due.timeMs
		}
		return true
	})
	for _, key := range expiredKeys {
		m.recordChange(Change{Event: wire.Event{Record: wire.Record{Key: []byte(key)}, IsDelete: true}, IsExpiry: true})
	}
}

func (m *Mirror) deliverUpdate() {
	done := m.done
	hasUpdate := m.isSnapshot || m.isDue && len(m.changes) > 0
	if done == nil || !hasUpdate && m.err == nil {
		return
	}
	update := Update{IsSnapshot: m.isSnapshot}
	compareKeys := func(a, b Change) int { return bytes.Compare(a.Key, b.Key) }
	update.Changes = slices.SortedFunc(maps.Values(m.changes), compareKeys)
	if update.IsSnapshot {
		update.Changes = slices.DeleteFunc(update.Changes, func(change Change) bool { return change.IsDelete })
	}
	m.changes = map[string]Change{}
	m.changedBytes = 0
	m.isSnapshot = false
	m.isDue = false
	m.done = nil
	done(update, m.err)
}

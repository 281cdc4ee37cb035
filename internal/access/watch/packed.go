package watch

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// PackedSnapshot is a [Snapshot] whose records are still encoded. Decoded, small ones take five times the memory, and
// millions would hold the executor for seconds. It is immutable, so any goroutine may read it.
type PackedSnapshot struct {
	Cursor Cursor
	TimeMs int64
	// Size is its memory in bytes. The budget no longer counts that.
	Size int
	// pages are valid results of a scan. changes replace their records. Both are in key order.
	pages   [][]byte
	changes []wire.Event
}

// IterateRecords yields the records in key order. A record is valid during its step, and its byte slices for as long as
// s.
func (s *PackedSnapshot) IterateRecords() iter.Seq[*wire.Record] {
	return func(yield func(*wire.Record) bool) {
		isStopped := false
		yieldLive := func(record *wire.Record) {
			if !isStopped && (record.ExpiresAt == 0 || record.ExpiresAt > s.TimeMs) {
				isStopped = !yield(record)
			}
		}
		changes := s.changes
		yieldChange := func() {
			if !changes[0].IsDelete {
				yieldLive(&changes[0].Record)
			}
			changes = changes[1:]
		}
		for index := 0; index < len(s.pages) && !isStopped; index++ {
			_, _ = dispatch.VisitScanPage(s.pages[index], func(record *wire.Record) { // The page is valid.
				isReplaced := false
				for len(changes) > 0 && bytes.Compare(changes[0].Key, record.Key) <= 0 {
					isReplaced = bytes.Equal(changes[0].Key, record.Key)
					yieldChange()
				}
				if !isReplaced {
					yieldLive(record)
				}
			})
		}
		for len(changes) > 0 {
			yieldChange()
		}
	}
}

// CountRecords returns the number of records that IterateRecords yields.
func (s *PackedSnapshot) CountRecords() (count int) {
	for range s.IterateRecords() {
		count++
	}
	return count
}

func (s *PackedSnapshot) unpack() Snapshot {
	snapshot := Snapshot{Cursor: s.Cursor, TimeMs: s.TimeMs}
	snapshot.Records = slices.Grow(snapshot.Records, s.CountRecords())
	for record := range s.IterateRecords() {
		snapshot.Records = append(snapshot.Records, *record)
	}
	return snapshot
}

// PackedUpdate is an [Update] that has a snapshot in its packed form instead of in Changes.
type PackedUpdate struct {
	Update
	snapshot PackedSnapshot
}

// GetSize returns the memory of u in bytes. The budget no longer counts that.
func (u *PackedUpdate) GetSize() int {
	size := u.snapshot.Size
	for index := range u.Changes {
		size += getEventSize(&u.Changes[index].Event)
	}
	return size
}

// IterateChanges yields the changes in key order. A change is valid during its step.
func (u *PackedUpdate) IterateChanges() iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		for index := range u.Changes {
			if !yield(&u.Changes[index]) {
				return
			}
		}
		change := Change{Event: wire.Event{Stamp: u.snapshot.Cursor.Stamp}}
		for record := range u.snapshot.IterateRecords() {
			change.Record = *record
			if !yield(&change) {
				return
			}
		}
	}
}

func (u *PackedUpdate) unpack() Update {
	update := u.Update
	if update.IsSnapshot {
		update.Changes = slices.Grow(update.Changes, u.snapshot.CountRecords())
		for change := range u.IterateChanges() {
			update.Changes = append(update.Changes, *change)
		}
	}
	return update
}

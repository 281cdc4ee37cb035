package backup

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// errNotRecorded stops a run whose progress file could not have a write before it begins.
var errNotRecorded = errors.New("record a load of tables")

// progressTracker records each write of an import before it begins, and after it has ended. It is safe for concurrent
// use.
type progressTracker struct {
	writeProgress func(importProgress) error

	// saveMutex precedes mutex. It guards savedCount, the updates that the file has.
	saveMutex  sync.Mutex
	savedCount int64

	mutex sync.Mutex
	// An update replaces the slices of progress, and never changes their elements.
	progress    importProgress
	updateCount int64
}

func (t *progressTracker) getProgress() importProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress
}

// update changes the progress in memory.
func (t *progressTracker) update(change func(*importProgress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change(&t.progress)
	t.updateCount++
}

// save makes all earlier updates durable. Concurrent calls share one write.
func (t *progressTracker) save() error {
	t.mutex.Lock()
	neededCount := t.updateCount
	t.mutex.Unlock()
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	if t.savedCount >= neededCount {
		return nil
	}
	t.mutex.Lock()
	progress := t.progress
	updateCount := t.updateCount
	t.mutex.Unlock()
	err := t.writeProgress(progress)
	if err == nil {
		t.savedCount = updateCount
	}
	return err
}

// beginLoad precedes the commit of load. A group remembers only the last load of a job, so it refuses a second one
// while the outcome of the first is unknown.
func (t *progressTracker) beginLoad(group keyspace.GroupID, load *pb.TableLoad) (err error) {
	t.update(func(p *importProgress) {
		if slices.ContainsFunc(p.Loads, func(other startedLoad) bool { return other.Group == group }) {
			err = fmt.Errorf("%w in group %d", errUnsettled, group)
			return
		}
		p.Loads = append(slices.Clip(p.Loads), startedLoad{
			Span: newHexSpan(load.GetSpan().Decode()), Group: group, Epoch: load.GetEpoch(), Revision: load.GetRevision(),
		})
	})
	if err != nil {
		return err
	}
	if err := t.save(); err != nil {
		return fmt.Errorf("%w: %w", errNotRecorded, err)
	}
	return nil
}

// endLoad notes the outcome of the load of group. It needs no save, because the group remembers it until the next.
func (t *progressTracker) endLoad(group keyspace.GroupID, isApplied bool) {
	t.update(func(p *importProgress) {
		if load := p.removeLoad(group); isApplied {
			p.addStoredKeys(load.Span.decode())
		}
	})
}

// forgetLoad replaces the load of group, whose outcome nobody knows, by puts. Its span had no key.
func (t *progressTracker) forgetLoad(group keyspace.GroupID) {
	t.update(func(p *importProgress) {
		load := p.removeLoad(group)
		p.Puts = append(slices.Clip(p.Puts), startedPuts{Span: load.Span})
	})
}

// beginPuts precedes the puts that started describes.
func (t *progressTracker) beginPuts(started startedPuts) error {
	t.update(func(p *importProgress) { p.Puts = append(slices.Clip(p.Puts), started) })
	return t.save()
}

// finishSpan records that all keys of span are stored.
func (t *progressTracker) finishSpan(span keyspace.Span) error {
	t.update(func(p *importProgress) {
		p.addStoredKeys(span)
		p.Puts = slices.DeleteFunc(slices.Clone(p.Puts), func(puts startedPuts) bool {
			return span.Covers(puts.Span.decode())
		})
	})
	return t.save()
}

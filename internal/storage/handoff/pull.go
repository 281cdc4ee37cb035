package handoff

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	pullBytes = 16 << 10
	// maxPullCount bounds, per handoff, the pulls between request and commit.
	maxPullCount = 8
	// maxWaitingKeys bounds each queue of keys for pulls. The sweep covers the rest.
	maxWaitingKeys = 4096
)

// pullState schedules the imports of the intervals that scans wait for.
type pullState struct {
	waitingKeys [][]byte // Oldest first.
	// pullStarts holds the key of each unanswered pull. Where its interval ends is not known yet.
	pullStarts [][]byte
	pullCount  int
}

// Pull requests the import of an interval from key ahead of the sweep, because a scan waits for it. It copies key.
func (s *Service) Pull(key []byte) {
	s.mutex.Lock()
	count := len(s.waitingKeys)
	if count == 0 || count < maxWaitingKeys && !bytes.Equal(s.waitingKeys[count-1], key) {
		s.waitingKeys = append(s.waitingKeys, bytes.Clone(key))
	}
	s.mutex.Unlock()
	s.Notify()
}

func (t *transfer) addWaitingKey(key []byte) {
	if len(t.waitingKeys) < maxWaitingKeys && !t.claimed.Contains(key) {
		t.waitingKeys = append(t.waitingKeys, key)
	}
}

// hasPullBacklog reports whether scans arrive faster than pulls serve them.
func (t *transfer) hasPullBacklog() bool { return len(t.waitingKeys) > maxPullCount }

func (t *transfer) startPulls(source *source) {
	for len(t.waitingKeys) > 0 && t.pullCount < maxPullCount && t.budgets.pulls.hasCapacity() {
		if interval, isNeeded := t.planPull(t.waitingKeys[0]); isNeeded {
			t.pullInterval(source, interval)
		}
		t.waitingKeys = t.waitingKeys[1:]
	}
}

// planPull returns the interval from key to the next claimed key or unanswered pull.
func (t *transfer) planPull(key []byte) (interval keyspace.Span, isNeeded bool) {
	interval, found := t.claimed.FindFirstGap(keyspace.Span{Start: key, End: t.route.End})
	if !found || !bytes.Equal(interval.Start, key) {
		return interval, false
	}
	for _, start := range t.pullStarts {
		if bytes.Equal(start, key) {
			return interval, false
		}
		if interval.Contains(start) {
			interval.End = start
		}
	}
	return interval, true
}

func (t *transfer) pullInterval(source *source, interval keyspace.Span) {
	t.pullCount++
	t.budgets.pulls.callCount++
	t.pullStarts = append(t.pullStarts, interval.Start)
	finish := func(err error) {
		t.pullCount--
		if err != nil {
			t.waitingKeys = slices.Insert(t.waitingKeys, 0, interval.Start)
		}
		t.service.resume(err)
	}
	request := t.newExportRequest(interval, pullBytes)
	source.export(t.service.priorityClient, t.route.ID, request, func(command *pb.ImportCommand, err error) {
		t.budgets.pulls.recordAnswer(len(command.GetData()))
		t.pullStarts = slices.DeleteFunc(t.pullStarts, func(start []byte) bool { return bytes.Equal(start, interval.Start) })
		switch {
		case err != nil || t.isRemoved:
			finish(err)
		case len(command.GetCursor()) > 0: // The key may have millions of records, so the sweep takes it next.
			t.getPart(interval.Start).isAwaited = true
			finish(nil)
		default:
			t.importInterval(command, finish)
		}
	})
}

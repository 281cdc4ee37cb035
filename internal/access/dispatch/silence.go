package dispatch

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// minSilence is how long a call waits for a group without any result before that group is silent. The spans of the
// silent groups are listed at most once in that time.
const minSilence = 100 * time.Millisecond

const (
	silenceProbeTimeout = 2 * time.Second
	silenceFilterSize   = 1 << 10
)

// groupSilence is the part of a [group] that shows whether it answers.
type groupSilence struct {
	lastResultTime time.Duration
	// startTime is 0, or the time since which the silent group has owed a result. Any goroutine may read it.
	startTime atomic.Int64

	// Probes have been outstanding from probeStartTime until probeDeadline. mutex guards both.
	mutex                         sync.Mutex
	probeStartTime, probeDeadline time.Duration
}

func (s *groupSilence) recordResult(now time.Duration) {
	s.lastResultTime = now
	if s.startTime.Load() != 0 {
		s.startTime.Store(0)
	}
}

type silentSpan struct {
	keyspace.Span
	silence *groupSilence
}

// silenceMonitor publishes the keys of the silent groups.
type silenceMonitor struct {
	// spans is in key order.
	spans        atomic.Pointer[[]silentSpan]
	nextListTime time.Duration
	// answeringKey is the start of the first route that was not silent when spans was listed.
	answeringKey atomic.Pointer[[]byte]
}

// findSilence returns the silence of the group of key, or nil if it has none.
func (e *Engine) findSilence(key []byte) *groupSilence {
	published := e.silence.spans.Load()
	if published == nil {
		return nil
	}
	spans := *published
	index := sort.Search(len(spans), func(index int) bool { return keyspace.IsBeforeEnd(key, spans[index].End) })
	if index == len(spans) || bytes.Compare(spans[index].Start, key) > 0 || spans[index].silence.startTime.Load() == 0 {
		return nil
	}
	return spans[index].silence
}

// MayBeSilent reports whether the group of key has left calls unanswered, and has returned no result since.
func (e *Engine) MayBeSilent(key []byte) bool { return e.findSilence(key) != nil }

// SelectAnsweringKey returns a key for a read that any group can answer: the empty key, unless its group may be silent.
// The caller must not modify it.
func (e *Engine) SelectAnsweringKey() []byte {
	if key := e.silence.answeringKey.Load(); key != nil && e.MayBeSilent(nil) {
		return *key
	}
	return nil
}

// ProbeSilence returns for how long the group of key has owed a result, or 0. The group may have recovered while it had
// no calls, or those may wait for a lock. So it sends a read, and isConfirmed is set once that has no result either.
func (e *Engine) ProbeSilence(key []byte) (duration time.Duration, isConfirmed bool) {
	s := e.findSilence(key)
	if s == nil {
		return 0, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := e.platform.Monotonic()
	startTime := time.Duration(s.startTime.Load())
	if startTime == 0 {
		return 0, false
	}
	isProbed := now < s.probeDeadline && s.probeStartTime >= startTime
	if !isProbed {
		s.probeStartTime = now
	}
	if !isProbed || s.probeDeadline-now < silenceProbeTimeout/2 {
		s.probeDeadline = now + silenceProbeTimeout
		probe := wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: getNeighborKey(key, e.platform.Random())}
		if e.Submit(&probe, s.probeDeadline, func(uint64, *wire.Result, error) {}, 0) != nil {
			s.probeDeadline = 0
			return 0, false
		}
	}
	return now - startTime, now-s.probeStartTime >= minSilence
}

// forgetReplacedRoutes withdraws the spans if one of them may now be on another group. A group that has lost its keys
// gets no call that could end its silence.
func (m *silenceMonitor) forgetReplacedRoutes(replaced []*cachedRoute) {
	isSilent := func(route *cachedRoute) bool { return route.group != nil && route.group.silence.startTime.Load() != 0 }
	if slices.ContainsFunc(replaced, isSilent) {
		m.spans.Store(nil)
		m.nextListTime = 0
	}
}

// checkSilence runs periodically for a group with unfinished calls.
func (e *Engine) checkSilence(g *group) {
	oldest := g.getPendingCall()
	if oldest == nil {
		return
	}
	startTime := max(g.silence.lastResultTime, oldest.submitTime)
	if e.now-startTime < minSilence {
		return
	}
	g.silence.startTime.CompareAndSwap(0, int64(startTime))
	if e.now < e.silence.nextListTime {
		return
	}
	e.silence.nextListTime = e.now + minSilence
	e.listSilentSpans()
}

// listSilentSpans reads only the routes of silent groups. In a large cluster, some group is nearly always silent.
func (e *Engine) listSilentSpans() {
	var mayBeSilent [silenceFilterSize]bool
	for _, g := range e.groupList {
		if g.silence.startTime.Load() != 0 {
			mayBeSilent[g.id%silenceFilterSize] = true
		}
	}
	var spans []silentSpan
	var answeringKey *[]byte
	for index, id := range e.routes.servingGroups {
		if !mayBeSilent[id%silenceFilterSize] && answeringKey != nil {
			continue
		}
		route := e.routes.routes[index]
		if owner := e.groups[id]; owner != nil && owner.silence.startTime.Load() != 0 {
			route.group = owner // For forgetReplacedRoutes.
			spans = append(spans, silentSpan{route.Span, &owner.silence})
		} else if answeringKey == nil {
			answeringKey = new(route.Start)
		}
	}
	e.silence.answeringKey.Store(answeringKey)
	e.silence.spans.Store(&spans)
}

package gateway

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
)

const (
	// mirrorOverhead is about the memory of a mirror without keys, with its requests and timers.
	mirrorOverhead = 8 << 10
	// refusalTimeFactor times the scan of a mirror that is too large is the time until its next scan. Libraries repeat
	// such a subscription without a limit.
	refusalTimeFactor = 4
)

// sharedMirror serves all subscribers of one prefix. It encodes each change once. The executor of feeds owns it.
type sharedMirror struct {
	broker *broker
	name   string
	mirror *watch.Mirror
	// startTime is on the monotonic clock.
	startTime time.Duration
	// state belongs to another goroutine while isEncoding, so that a large mirror delays no other reader of feeds.
	state      mirrorState
	isEncoding bool
	// hasSnapshot is set from the first update on.
	hasSnapshot bool
	waiters     map[*mirrorWaiter]struct{}
	// isRetained keeps a mirror whose requests have timed out during its first snapshot, for their repeats.
	isRetained bool
}

// mirrorWaiter is the part of a request that names one mirror.
type mirrorWaiter struct {
	mirror    *sharedMirror
	request   *subscriptionRequest
	cutNumber int
	// pushes is empty until the mirror is at that cut. It then has the snapshot, and the updates that have followed while
	// the request waits for other topics. The waiter is a receiver of each.
	pushes []*push
}

func (w *mirrorWaiter) isWaiting() bool { return len(w.pushes) == 0 }

func (w *mirrorWaiter) addPush(p *push) {
	p.addReceivers(w.mirror.state.memory, 1)
	w.pushes = append(w.pushes, p)
}

// close follows the end of the waiter's request.
func (w *mirrorWaiter) close() {
	for _, p := range w.pushes {
		p.addReceivers(w.mirror.state.memory, -1)
	}
	delete(w.mirror.waiters, w)
	w.mirror.closeIfUnused()
}

// awaitSnapshot makes request wait for a snapshot of the mirror of name.
func (b *broker) awaitSnapshot(name topicName, request *subscriptionRequest) error {
	m := b.mirrors[name.name]
	isNew := m == nil
	if isNew {
		if refusal := b.mirrorRefusals[name.name]; refusal != nil {
			return refusal
		}
		if !b.server.budget.Reserve(mirrorOverhead, budget.Large) {
			return errNoMemory
		}
		m = &sharedMirror{broker: b, name: name.name, waiters: map[*mirrorWaiter]struct{}{}}
		m.state = mirrorState{channel: name.name, memory: b.server.budget, maxBytes: b.server.config.MemoryBytes / 2}
		m.startTime = b.server.platform.Monotonic()
		m.mirror = watch.StartMirror(&b.server.feeds, name.getSpan())
		b.mirrors[name.name] = m
	}
	waiter := &mirrorWaiter{mirror: m, request: request, cutNumber: m.mirror.RequestCut()}
	m.waiters[waiter] = struct{}{}
	request.waiters[name.name] = waiter
	if isNew {
		m.mirror.NextPacked(m.handleUpdate)
	}
	return nil
}

// closeIfUnused lets a first snapshot finish, because its scan may outlast the timeout of each request for it.
func (m *sharedMirror) closeIfUnused() {
	if len(m.waiters) == 0 && m.broker.channels[m.name] == nil && m.hasSnapshot && !m.isRetained {
		m.close()
	}
}

func (m *sharedMirror) close() {
	if m.broker.mirrors[m.name] == m {
		delete(m.broker.mirrors, m.name)
		m.mirror.Close()
		m.broker.server.budget.Add(-mirrorOverhead)
		if !m.isEncoding {
			m.state.clear()
		}
	}
}

// encodedUpdate is the messages of one update, of each of which it is a receiver.
type encodedUpdate struct {
	// message is for the subscribers, or nil.
	message *push
	// snapshot is for the waiters up to cutNumber. It is nil without those, or after snapshotErr.
	snapshot    *push
	snapshotErr error
	cutNumber   int
}

func (m *sharedMirror) handleUpdate(update watch.PackedUpdate, err error) {
	if err != nil {
		m.handleFailure(err)
		return
	}
	needsSnapshot := false
	for waiter := range m.waiters {
		needsSnapshot = needsSnapshot || waiter.isWaiting() && waiter.cutNumber <= update.CutNumber
	}
	m.state.memory.Add(update.GetSize())
	m.isEncoding = true
	go func() {
		encoded, err := encodeUpdate(&m.state, &update, needsSnapshot)
		m.broker.server.feeds.Executor.Submit(func() { m.finishUpdate(encoded, err) })
	}()
}

// encodeUpdate applies update to state, and releases its memory.
func encodeUpdate(
	state *mirrorState, update *watch.PackedUpdate, needsSnapshot bool,
) (encoded encodedUpdate, err error) {
	encoded.cutNumber = update.CutNumber
	isSnapshot := update.IsSnapshot
	if isSnapshot {
		err = state.applySnapshot(update)
	} else if len(update.Changes) > 0 {
		encoded.message, err = state.applyChanges(update)
	}
	state.memory.Add(-update.GetSize())
	*update = watch.PackedUpdate{}
	if err == nil && isSnapshot {
		encoded.message, err = state.encodeSnapshot()
	}
	if err == nil && needsSnapshot {
		encoded.snapshot, encoded.snapshotErr = state.encodeSnapshot()
	}
	return encoded, err
}

func (m *sharedMirror) finishUpdate(encoded encodedUpdate, err error) {
	b := m.broker
	m.isEncoding = false
	switch {
	case b.mirrors[m.name] != m:
		m.state.clear()
	case err != nil:
		m.handleFailure(err)
	default:
		m.deliverUpdate(&encoded)
	}
	for _, p := range []*push{encoded.message, encoded.snapshot} {
		if p != nil {
			p.addReceivers(b.server.budget, -1)
		}
	}
}

func (m *sharedMirror) deliverUpdate(encoded *encodedUpdate) {
	b := m.broker
	if !m.hasSnapshot && len(m.waiters) == 0 {
		m.isRetained = true
		b.server.feeds.Executor.After(b.server.config.Timeout, func() {
			m.isRetained = false
			m.closeIfUnused()
		})
	}
	m.hasSnapshot = true
	if encoded.message != nil {
		b.queueForAll(b.channels[m.name], encoded.message)
	}
	for waiter := range m.waiters {
		switch isAtCut := waiter.isWaiting() && waiter.cutNumber <= encoded.cutNumber; {
		case !waiter.isWaiting() && encoded.message != nil:
			waiter.addPush(encoded.message)
		case isAtCut && encoded.snapshotErr != nil:
			b.endRequest(waiter.request, encoded.snapshotErr)
		case isAtCut:
			waiter.addPush(encoded.snapshot)
			b.continueRequest(waiter.request)
		}
	}
	if b.mirrors[m.name] == m {
		m.mirror.NextPacked(m.handleUpdate)
	}
}

func (m *sharedMirror) handleFailure(err error) {
	b := m.broker
	m.close()
	if isTooLarge(err) {
		b.mirrorRefusals[m.name] = err
		b.server.feeds.Executor.After(m.getRefusalTime(), func() { delete(b.mirrorRefusals, m.name) })
	}
	b.closeSubscribers(b.channels[m.name])
	for waiter := range m.waiters {
		b.endRequest(waiter.request, err)
	}
}

// getRefusalTime returns how long the error of a mirror that is too large answers further requests.
func (m *sharedMirror) getRefusalTime() (duration time.Duration) {
	server := m.broker.server
	if !m.hasSnapshot {
		duration = refusalTimeFactor * (server.platform.Monotonic() - m.startTime)
	}
	if len(m.waiters) == 0 { // The repeats of the requests that have timed out learn the reason.
		duration = max(duration, server.config.Timeout)
	}
	return duration
}

func isTooLarge(err error) bool {
	return errors.Is(err, watch.ErrSnapshotTooLarge) || errors.Is(err, errMirrorTooLarge)
}

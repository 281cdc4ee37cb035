package gateway

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
)

const (
	// mirroredKeyOverhead is about the memory of a mirrored key apart from its bytes.
	mirroredKeyOverhead = 160
	// removedMirrorLifetime is how long the subscribers of a mirror wait for its feed to be created again.
	removedMirrorLifetime = 10 * time.Minute
)

// errFeedRemoved is the temporary form of [watch.ErrNoFeed].
var errFeedRemoved = errors.New("the feed of the mirror has been removed")

// sharedMirror serves all subscribers of one prefix. It encodes each change once. The executor of feeds owns it.
type sharedMirror struct {
	broker *broker
	name   string
	mirror *watch.Mirror
	// events has the encoded put of each key, as of the last update. It is nil before the first.
	events map[string][]byte
	// snapshot is nil, or the message with all of events.
	snapshot *push
	// chargedBytes is what the budget counts for events, and for a snapshot of them.
	chargedBytes int
	waiters      map[*mirrorWaiter]struct{}
	// isRetained keeps a mirror whose requests have timed out during its first snapshot, for their repeats.
	isRetained bool
}

// mirrorEvent is the JSON form of a change. A key or value that is not UTF-8 is in the hexadecimal field instead.
type mirrorEvent struct {
	Kind        string  `json:"kind"`
	Key         *string `json:"key,omitempty"`
	KeyHex      *string `json:"key_hex,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueHex    *string `json:"value_hex,omitempty"`
	ExpiresAtMs int64   `json:"expires_at_ms,omitempty"`
}

func encodeText(data []byte) (text, hexadecimal *string) {
	if utf8.Valid(data) {
		return new(string(data)), nil
	}
	return nil, new(hex.EncodeToString(data))
}

func encodeChange(change *watch.Change) []byte {
	event := mirrorEvent{Kind: "put", ExpiresAtMs: change.ExpiresAt}
	event.Key, event.KeyHex = encodeText(change.Key)
	switch {
	case change.IsExpiry:
		event.Kind = "expire"
	case change.IsDelete:
		event.Kind = "delete"
	default:
		event.Value, event.ValueHex = encodeText(change.Value)
	}
	encoded, _ := json.Marshal(event) // It has only strings and an integer.
	return encoded
}

// mirrorWaiter is the part of a request that names one mirror.
type mirrorWaiter struct {
	mirror    *sharedMirror
	request   *subscriptionRequest
	cutNumber int
	// pushes is empty until the mirror is at that cut. It then has the snapshot, and the updates that have followed while
	// the request waits for other topics.
	pushes []*push
}

func (w *mirrorWaiter) isWaiting() bool { return len(w.pushes) == 0 }

// awaitSnapshot makes request wait for a snapshot of the mirror of name.
func (b *broker) awaitSnapshot(name topicName, request *subscriptionRequest) *mirrorWaiter {
	m := b.mirrors[name.name]
	isNew := m == nil
	if isNew {
		m = &sharedMirror{broker: b, name: name.name, waiters: map[*mirrorWaiter]struct{}{}}
		m.mirror = watch.StartMirror(&b.server.feeds, name.getSpan())
		b.mirrors[name.name] = m
	}
	waiter := &mirrorWaiter{mirror: m, request: request, cutNumber: m.mirror.RequestCut()}
	m.waiters[waiter] = struct{}{}
	if isNew {
		m.mirror.Next(m.handleUpdate)
	}
	return waiter
}

// closeIfUnused lets a first snapshot finish, because its scan may outlast the timeout of each request for it.
func (m *sharedMirror) closeIfUnused() {
	if len(m.waiters) == 0 && m.broker.channels[m.name] == nil && m.events != nil && !m.isRetained {
		m.close()
	}
}

func (m *sharedMirror) close() {
	if m.broker.mirrors[m.name] == m {
		delete(m.broker.mirrors, m.name)
		m.mirror.Close()
		m.broker.server.budget.Add(-m.chargedBytes)
	}
}

func (m *sharedMirror) handleUpdate(update watch.Update, err error) {
	b := m.broker
	if err == nil && m.events == nil && len(m.waiters) == 0 {
		m.isRetained = true
		b.server.feeds.Executor.After(b.server.config.Timeout, func() {
			m.isRetained = false
			m.closeIfUnused()
		})
	}
	var message *push
	if err == nil && (update.IsSnapshot || len(update.Changes) > 0) {
		message, err = m.applyUpdate(update)
	}
	if err != nil {
		m.handleFailure(err)
		return
	}
	if message != nil {
		b.queueForAll(b.channels[m.name], message)
	}
	b.server.feeds.Executor.Submit(func() {
		if b.mirrors[m.name] == m {
			m.mirror.Next(m.handleUpdate)
		}
	})
	for waiter := range m.waiters {
		switch {
		case !waiter.isWaiting() && message != nil:
			waiter.pushes = append(waiter.pushes, message)
		case waiter.isWaiting() && waiter.cutNumber <= update.CutNumber:
			waiter.pushes = []*push{m.encodeSnapshot()}
			b.continueRequest(waiter.request)
		}
	}
}

func (m *sharedMirror) handleFailure(err error) {
	b := m.broker
	m.close()
	if errors.Is(err, watch.ErrNoFeed) && b.channels[m.name] != nil {
		b.removedMirrors[m.name]++
		b.server.feeds.Executor.After(removedMirrorLifetime, func() {
			b.removedMirrors[m.name]--
			if b.removedMirrors[m.name] == 0 {
				delete(b.removedMirrors, m.name)
			}
		})
	}
	if errors.Is(err, watch.ErrNoFeed) && b.removedMirrors[m.name] > 0 {
		err = errFeedRemoved
	}
	b.channels[m.name].closeAll()
	for waiter := range m.waiters {
		b.endRequest(waiter.request, err)
	}
}

// applyUpdate returns the message of update.
func (m *sharedMirror) applyUpdate(update watch.Update) (message *push, err error) {
	growth := 0
	if update.IsSnapshot {
		m.events = map[string][]byte{}
		growth = -m.chargedBytes
	}
	m.snapshot = nil
	events := make([][]byte, len(update.Changes))
	for index := range update.Changes {
		change := &update.Changes[index]
		key := string(change.Key)
		events[index] = encodeChange(change)
		if previous, exists := m.events[key]; exists {
			growth -= getMirroredSize(key, previous)
			delete(m.events, key)
		}
		if !change.IsDelete {
			growth += getMirroredSize(key, events[index])
			m.events[key] = events[index]
		}
	}
	memory := m.broker.server.budget
	if growth <= 0 {
		memory.Add(growth)
	} else if !memory.Reserve(growth, budget.Large) {
		return nil, errNoMemory
	}
	m.chargedBytes += growth
	message = m.encodeEvents(update.IsSnapshot, events)
	if update.IsSnapshot {
		m.snapshot = message
	}
	return message, nil
}

func getMirroredSize(key string, event []byte) int {
	return mirroredKeyOverhead + len(key) + 2*len(event)
}

func (m *sharedMirror) encodeEvents(isSnapshot bool, events [][]byte) *push {
	document := []byte(`{"events":[`)
	if isSnapshot {
		document = []byte(`{"snapshot":true,"events":[`)
	}
	for index, event := range events {
		if index > 0 {
			document = append(document, ',')
		}
		document = append(document, event...)
	}
	return encodeMessage(m.name, append(document, "]}"...))
}

// encodeSnapshot returns the first message of a new subscriber. Those until the next update share it.
func (m *sharedMirror) encodeSnapshot() *push {
	if m.snapshot == nil {
		events := make([][]byte, 0, len(m.events))
		for _, key := range slices.Sorted(maps.Keys(m.events)) {
			events = append(events, m.events[key])
		}
		m.snapshot = m.encodeEvents(true, events)
	}
	return m.snapshot
}

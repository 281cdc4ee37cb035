package gateway

import (
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
)

// mirroredKeyOverhead is about the memory of a mirrored key apart from its bytes.
const mirroredKeyOverhead = 160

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
	// requestCount is the waiting requests that name the mirror.
	requestCount int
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

// acquireMirror returns the mirror of name for one more request.
func (b *broker) acquireMirror(name topicName) *sharedMirror {
	m := b.mirrors[name.name]
	if m == nil {
		m = &sharedMirror{broker: b, name: name.name, mirror: watch.StartMirror(&b.server.feeds, name.getSpan())}
		b.mirrors[name.name] = m
		m.mirror.Next(m.handleUpdate)
	}
	m.requestCount++
	return m
}

func (m *sharedMirror) isLoading() bool { return m.events == nil }

func (m *sharedMirror) closeIfUnused() {
	if m.requestCount == 0 && m.broker.channels[m.name] == nil {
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

// listRequests returns the waiting requests that name m.
func (m *sharedMirror) listRequests() (requests []*subscribeRequest) {
	for request := range m.broker.requests {
		if slices.Contains(request.mirrors, m) {
			requests = append(requests, request)
		}
	}
	return requests
}

func (m *sharedMirror) handleUpdate(update watch.Update, err error) {
	b := m.broker
	var message *push
	if err == nil {
		message, err = m.applyUpdate(update)
	}
	if err != nil {
		m.close()
		b.channels[m.name].closeAll()
		for _, request := range m.listRequests() {
			b.endRequest(request, err)
		}
		return
	}
	b.queueForAll(b.channels[m.name], message)
	b.server.feeds.Executor.Submit(func() {
		if b.mirrors[m.name] == m {
			m.mirror.Next(m.handleUpdate)
		}
	})
	if update.IsSnapshot {
		for _, request := range m.listRequests() {
			b.continueRequest(request)
		}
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

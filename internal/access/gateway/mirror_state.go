package gateway

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
)

const (
	// mirroredKeyOverhead is about the memory of a [mirrorEntry] in its tree, apart from its key and its event.
	mirroredKeyOverhead = 48
	// messageOverhead bounds the bytes of a mirror's message apart from its channel and its events.
	messageOverhead = 96
	keySizeBytes    = 2
)

var errMirrorTooLarge = errors.New("the mirror exceeds half of the gateway's --memory-mib")

// mirrorEntry is the size of a key, the key, and the JSON of its put.
type mirrorEntry string

func (e mirrorEntry) split() (key, event string) {
	keyEnd := keySizeBytes + (int(e[0])<<8 | int(e[1]))
	return string(e[keySizeBytes:keyEnd]), string(e[keyEnd:])
}

func (e mirrorEntry) isBefore(other mirrorEntry) bool {
	key, _ := e.split()
	otherKey, _ := other.split()
	return key < otherKey
}

// mirrorSize is the totals of some entries.
type mirrorSize struct{ keyCount, keyBytes, eventBytes int }

func (s *mirrorSize) addEntry(keySize, eventSize, sign int) {
	s.keyCount += sign
	s.keyBytes += sign * keySize
	s.eventBytes += sign * eventSize
}

func (s *mirrorSize) getEntryBytes() int {
	return mirroredKeyOverhead*s.keyCount + s.keyBytes + s.eventBytes
}

// getListBytes returns the size of the events with the commas between them.
func (s *mirrorSize) getListBytes() int { return s.eventBytes + max(s.keyCount-1, 0) }

// mirrorState is the records of a mirror as of its last update. It reserves the memory of its entries and messages
// before it builds them. It is not safe for concurrent use.
type mirrorState struct {
	channel string
	memory  *budget.Budget
	// maxBytes bounds the entries together with one snapshot of them.
	maxBytes int
	entries  *btree.BTreeG[mirrorEntry]
	// The budget counts size.getEntryBytes.
	size mirrorSize
	// snapshot is nil, or the message with all entries, of which the state is a receiver.
	snapshot *push
}

// clear releases all memory.
func (s *mirrorState) clear() {
	s.dropSnapshot()
	s.memory.Add(-s.size.getEntryBytes())
	s.size = mirrorSize{}
	s.entries = btree.NewBTreeGOptions(mirrorEntry.isBefore, btree.Options{NoLocks: true})
}

func (s *mirrorState) dropSnapshot() {
	if s.snapshot != nil {
		s.snapshot.addReceivers(s.memory, -1)
		s.snapshot = nil
	}
}

func (s *mirrorState) checkLimit(size mirrorSize) error {
	if bytes := size.getEntryBytes() + size.getListBytes(); bytes > s.maxBytes {
		return fmt.Errorf("%w: its %d keys need %d bytes, the limit is %d", errMirrorTooLarge, size.keyCount, bytes,
			s.maxBytes)
	}
	return nil
}

// measureUpdate returns the size of an entry for each change of update.
func measureUpdate(update *watch.PackedUpdate) (size mirrorSize) {
	var event []byte
	for change := range update.IterateChanges() {
		event = appendChange(event[:0], change)
		size.addEntry(len(change.Key), len(event), 1)
	}
	return size
}

// applySnapshot replaces the entries by those of update.
func (s *mirrorState) applySnapshot(update *watch.PackedUpdate) error {
	s.clear()
	size := measureUpdate(update)
	if err := s.checkLimit(size); err != nil {
		return err
	}
	if !s.memory.Reserve(size.getEntryBytes(), budget.Large) {
		return errNoMemory
	}
	s.size = size
	var entry []byte
	for change := range update.IterateChanges() {
		entry = appendChange(appendEntryKey(entry[:0], change.Key), change)
		s.entries.Load(mirrorEntry(entry))
	}
	return nil
}

// applyChanges returns the message of update, of which the caller is a receiver.
func (s *mirrorState) applyChanges(update *watch.PackedUpdate) (*push, error) {
	s.dropSnapshot()
	size := measureUpdate(update)
	if !s.memory.Reserve(size.getEntryBytes(), budget.Large) {
		return nil, errNoMemory
	}
	reservedBytes := s.size.getEntryBytes() + size.getEntryBytes()
	message, err := s.buildMessage(`{"events":[`, size, func(appendEvent func(event string)) {
		var encoded []byte
		for change := range update.IterateChanges() {
			encoded = appendChange(appendEntryKey(encoded[:0], change.Key), change)
			s.applyEntry(mirrorEntry(encoded), change.IsDelete, appendEvent)
		}
	})
	s.memory.Add(s.size.getEntryBytes() - reservedBytes)
	if err != nil {
		return nil, err
	}
	if err := s.checkLimit(s.size); err != nil {
		message.addReceivers(s.memory, -1)
		return nil, err
	}
	return message, nil
}

func (s *mirrorState) applyEntry(entry mirrorEntry, isDelete bool, appendEvent func(event string)) {
	key, event := entry.split()
	appendEvent(event)
	var previous mirrorEntry
	var exists bool
	if isDelete {
		previous, exists = s.entries.Delete(entry)
	} else {
		previous, exists = s.entries.Set(entry)
		s.size.addEntry(len(key), len(event), 1)
	}
	if exists {
		_, previousEvent := previous.split()
		s.size.addEntry(len(key), len(previousEvent), -1)
	}
}

// encodeSnapshot returns the message with all entries, of which the caller is a receiver. The callers until the next
// change share it.
func (s *mirrorState) encodeSnapshot() (message *push, err error) {
	if s.snapshot == nil {
		s.snapshot, err = s.buildMessage(`{"snapshot":true,"events":[`, s.size, func(appendEvent func(event string)) {
			s.entries.Scan(func(entry mirrorEntry) bool {
				_, event := entry.split()
				appendEvent(event)
				return true
			})
		})
		if err != nil {
			return nil, err
		}
	}
	s.snapshot.addReceivers(s.memory, 1)
	return s.snapshot, nil
}

// buildMessage returns a message with one receiver, whose document begins with opening. listEvents appends the events
// that size describes. It is not called without the memory for them.
func (s *mirrorState) buildMessage(
	opening string, size mirrorSize, listEvents func(appendEvent func(event string)),
) (*push, error) {
	const closing = "]}"
	capacity := messageOverhead + len(s.channel) + size.getListBytes()
	if !s.memory.Reserve(capacity, budget.Large) {
		return nil, errNoMemory
	}
	writer := resp.Writer{Buffer: make([]byte, 0, capacity)}
	writer.WriteArrayHeader(3)
	writer.WriteStrings("message", s.channel)
	writer.WriteBulkHeader(len(opening) + size.getListBytes() + len(closing))
	encoded := writer.Buffer
	encoded = append(encoded, opening...)
	separator := ""
	listEvents(func(event string) {
		encoded = append(append(encoded, separator...), event...)
		separator = ","
	})
	message := newPush(append(encoded, closing+"\r\n"...))
	s.memory.Add(-capacity)
	message.addReceivers(s.memory, 1)
	return message, nil
}

func appendEntryKey(buffer, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(len(key))), key...)
}

// appendChange appends the JSON form of change.
func appendChange(buffer []byte, change *watch.Change) []byte {
	switch {
	case change.IsExpiry:
		buffer = appendField(append(buffer, `{"kind":"expire"`...), "key", change.Key)
	case change.IsDelete:
		buffer = appendField(append(buffer, `{"kind":"delete"`...), "key", change.Key)
	default:
		buffer = appendField(append(buffer, `{"kind":"put"`...), "key", change.Key)
		buffer = appendField(buffer, "value", change.Value)
	}
	if change.ExpiresAt != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"expires_at_ms":`...), change.ExpiresAt, 10)
	}
	return append(buffer, '}')
}

// appendField appends a further member of an object. Data that is not UTF-8 is in a hexadecimal field instead.
func appendField(buffer []byte, name string, data []byte) []byte {
	buffer = append(append(buffer, `,"`...), name...)
	switch {
	case !needsEscapes(data):
		return append(append(append(buffer, `":"`...), data...), '"')
	case utf8.Valid(data):
		encoded, _ := json.Marshal(string(data)) // A string always has an encoding.
		return append(append(buffer, `":`...), encoded...)
	default:
		return append(hex.AppendEncode(append(buffer, `_hex":"`...), data), '"')
	}
}

// needsEscapes is false if data is ASCII that [json.Marshal] would not change.
func needsEscapes(data []byte) bool {
	for _, character := range data {
		switch character {
		case '"', '\\', '<', '>', '&':
			return true
		}
		if character < ' ' || character > '~' {
			return true
		}
	}
	return false
}

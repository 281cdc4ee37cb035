package store

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Marker is a log entry at which replicas pin their state. It does not change that state.
type Marker struct {
	// PinID is not 0.
	PinID PinID
	// PinsOnProposer is for a group without followers. Otherwise the replica that proposed the entry
	// makes no pin, because its clients would wait for a running write-back.
	PinsOnProposer bool
}

// Encode returns the log entry.
func (m Marker) Encode() []byte {
	var pinsOnProposer byte
	if m.PinsOnProposer {
		pinsOnProposer = 1
	}
	return append(binary.AppendUvarint(appendEntryHeader(nil, kindMarker), uint64(m.PinID)), pinsOnProposer)
}

func decodeMarker(body []byte) (Marker, error) {
	reader := wire.NewReader(body)
	marker := Marker{PinID: PinID(reader.Uvarint()), PinsOnProposer: reader.Byte() != 0}
	if err := reader.Err(); err != nil {
		return Marker{}, fmt.Errorf("decode marker: %w", err)
	}
	return marker, nil
}

// getRequestedPin returns the pin that this replica makes at entry, or 0. A pin needs a checkpoint at
// exactly that index, so the error is [statemachine.ErrBusy] while another one is being written. The
// caller holds the mutex.
func (s *Store) getRequestedPin(entry statemachine.Entry) (PinID, error) {
	if len(entry.Data) == 0 {
		return 0, nil
	}
	_, kind, body, err := decodeEntryHeader(entry.Data)
	if err != nil || kind != kindMarker {
		return 0, nil //nolint:nilerr // The applier reports a malformed entry.
	}
	marker, err := decodeMarker(body)
	if err != nil {
		return 0, s.applier.writer.Fail(fmt.Errorf("apply entry %d: %w", entry.Index, err))
	}
	isProposer := entry.Tag != nil
	if isProposer && !marker.PinsOnProposer {
		return 0, nil
	}
	if canPin, err := s.applier.writer.PreparePin(marker.PinID); !canPin {
		return 0, err
	}
	return marker.PinID, nil
}

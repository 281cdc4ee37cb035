package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/dedup"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// The versions of the formats that leave memory.
const (
	diskVersion     = 1 // Of the metadata record and all namespaces.
	releaseVersion  = 1
	exportVersion   = 1
	snapshotVersion = 1
)

// checkVersion returns what follows encoded's version byte.
//
//nolint:unparam // The versions of the formats are independent, although equal so far.
func checkVersion(encoded []byte, formatName string, expected byte) (body []byte, err error) {
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%s is empty: %w", formatName, wire.ErrMalformed)
	}
	if encoded[0] != expected {
		return nil, fmt.Errorf("%s has format version %d, this build reads version %d", formatName, encoded[0], expected)
	}
	return encoded[1:], nil
}

// history is the part of a group's state that a moved span must take along.
type history struct {
	// logTime is the highest time of any applied entry or acquired span, in Unix milliseconds.
	logTime int64
	// revision is at least the revision of every write to any key that the group owns.
	revision uint64
	sessions *dedup.Table
}

func (h *history) append(buffer []byte) []byte {
	return h.sessions.Append(binary.AppendUvarint(binary.AppendVarint(buffer, h.logTime), h.revision))
}

func decodeHistory(encoded []byte) (h history, err error) {
	reader := wire.NewReader(encoded)
	h.logTime, h.revision = reader.Varint(), reader.Uvarint()
	if err := reader.Err(); err != nil {
		return h, err
	}
	h.sessions, err = dedup.Decode(reader.Rest())
	return h, err
}

func (h *history) merge(other history) {
	h.logTime, h.revision = max(h.logTime, other.logTime), max(h.revision, other.revision)
	h.sessions.Merge(other.sessions)
	h.sessions.Trim(h.logTime)
}

// state is the replicated state other than the records.
type state struct {
	history
	position  replication.Position
	ownership *ownership.State
}

func (s *state) encode() []byte {
	// Marshal fails only for an address that is not UTF-8, and each was decoded from a message.
	encodedOwnership, _ := proto.Marshal(s.ownership.Encode())
	buffer := binary.AppendUvarint(binary.AppendUvarint([]byte{diskVersion}, s.position.Index), s.position.Term)
	return s.append(wire.AppendBytes(wire.AppendBytes(buffer, s.position.Membership), encodedOwnership))
}

// decodeState returns a state that does not alias encoded.
func decodeState(encoded []byte) (s state, err error) {
	body, err := checkVersion(encoded, "store", diskVersion)
	if err != nil {
		return s, err
	}
	reader := wire.NewReader(body)
	s.position = replication.Position{Index: reader.Uvarint(), Term: reader.Uvarint(), Membership: bytes.Clone(reader.Bytes())}
	var message pb.OwnershipState
	if err = proto.Unmarshal(reader.Bytes(), &message); err == nil {
		s.history, err = decodeHistory(reader.Rest())
	}
	if err != nil {
		return s, fmt.Errorf("%w: decode metadata: %w", ErrCorrupt, err)
	}
	s.ownership, err = ownership.Decode(&message)
	return s, err
}

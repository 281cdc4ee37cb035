package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/dedup"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// The versions of the formats that leave memory.
const (
	// formatVersion is that of log entries, checkpoints and release records. Version 1 is still read.
	formatVersion = 2
	exportVersion = 1
)

var errUnknownSection = errors.New("tag is unknown to this build")

// splitVersion returns encoded's version byte, which must be from 1 to maxVersion, and what follows it.
func splitVersion(encoded []byte, formatName string, maxVersion byte) (version byte, body []byte, err error) {
	if len(encoded) == 0 {
		return 0, nil, fmt.Errorf("%s is empty: %w", formatName, wire.ErrMalformed)
	}
	if encoded[0] == 0 || encoded[0] > maxVersion {
		return 0, nil, fmt.Errorf("%s has format version %d, this build reads versions 1 to %d",
			formatName, encoded[0], maxVersion)
	}
	return encoded[0], encoded[1:], nil
}

// checkVersion is [splitVersion] for a format whose versions decode alike.
func checkVersion(encoded []byte, formatName string, maxVersion byte) (body []byte, err error) {
	_, body, err = splitVersion(encoded, formatName, maxVersion)
	return body, err
}

// transferableState is the part of a group's state that a moved span must take along.
type transferableState struct {
	// logTime is the highest time of any applied entry or acquired span, in Unix milliseconds.
	logTime int64
	// stamp is that of the last entry. It exceeds the stamp of every write to any key that the group owns, or equals it.
	stamp wire.Stamp
	// revision is at least the revision of every write to any key that the group owns.
	revision    uint64
	sessions    *dedup.Table
	idempotency idempotencyDirectory
	horizon     attemptHorizon
	fences      dedup.Fences
	// settings is immutable. It is nil only in a release record from before cluster version 3.
	settings *Settings
	// transactions is nil only in a release record without its section.
	transactions *transactions.Table
	// omittedCount is set only in a release record. See [sectionOmittedTransactions].
	omittedCount uint64
	// releaseStamp is set only in a release record. It is that of the Release, whenever the record was made.
	releaseStamp wire.Stamp
}

// appendSections appends the sections of h, with encodedSessions for its sessions.
func (h *transferableState) appendSections(buffer, encodedSessions []byte) []byte {
	buffer = appendSection(buffer, sectionCounters, binary.AppendUvarint(binary.AppendVarint(nil, h.logTime), h.revision))
	buffer = appendSection(buffer, sectionSessions, encodedSessions)
	return appendSection(buffer, sectionIdempotency, h.idempotency.append(nil))
}

// appendLastSections appends the sections of h that follow those of a checkpoint, with encodedTransactions.
// omittedCount is 0, or the number of items that those leave out.
func (h *transferableState) appendLastSections(buffer, encodedTransactions []byte, omittedCount int) []byte {
	buffer = appendSection(buffer, sectionTransactions, encodedTransactions)
	if !h.fences.IsEmpty() {
		buffer = appendSection(buffer, sectionFences, h.fences.Append(nil))
	}
	if omittedCount > 0 {
		buffer = appendSection(buffer, sectionOmittedTransactions, binary.AppendUvarint(nil, uint64(omittedCount)))
	}
	if !h.horizon.isEmpty() {
		buffer = appendSection(buffer, sectionAttemptHorizon, h.horizon.append(nil))
	}
	if h.stamp != 0 {
		buffer = appendSection(buffer, sectionStamp, binary.AppendUvarint(nil, uint64(h.stamp)))
	}
	if h.releaseStamp != 0 {
		buffer = appendSection(buffer, sectionReleaseStamp, binary.AppendUvarint(nil, uint64(h.releaseStamp)))
	}
	return buffer
}

func (h *transferableState) decodeSection(tag sectionTag, body []byte) (err error) {
	switch tag {
	case sectionSettings:
		h.settings, err = decodeSettings(body)
		return err
	case sectionCounters:
		reader := wire.NewReader(body)
		h.logTime = reader.Varint()
		h.revision = reader.Uvarint()
		return reader.Err()
	case sectionSessions:
		h.sessions, err = dedup.Decode(body)
		return err
	case sectionIdempotency:
		return h.idempotency.decode(body)
	case sectionOmittedTransactions:
		reader := wire.NewReader(body)
		h.omittedCount = reader.Uvarint()
		return reader.Err()
	case sectionStamp:
		reader := wire.NewReader(body)
		h.stamp = wire.Stamp(reader.Uvarint())
		return reader.Err()
	case sectionReleaseStamp:
		reader := wire.NewReader(body)
		h.releaseStamp = wire.Stamp(reader.Uvarint())
		return reader.Err()
	case sectionAttemptHorizon:
		return h.horizon.decode(body)
	case sectionFences:
		return h.fences.Decode(body)
	case sectionTransactions:
		h.transactions, err = transactions.Decode(body)
		return err
	default:
		return errUnknownSection
	}
}

// decodeVersion1 decodes the counters and the sessions, which version 1 stores without tags.
func (h *transferableState) decodeVersion1(encoded []byte) (err error) {
	reader := wire.NewReader(encoded)
	h.logTime = reader.Varint()
	h.revision = reader.Uvarint()
	if err := reader.Err(); err != nil {
		return err
	}
	h.idempotency.requestKeyExpiry = h.logTime + version1Retention.Milliseconds()
	h.sessions, err = dedup.Decode(reader.Rest())
	return err
}

// encodeReleaseRecord returns the release record of span.
func (h *transferableState) encodeReleaseRecord(span keyspace.Span) []byte {
	record := []byte{formatVersion}
	if h.settings.Enables(version.MovedSettings) {
		record = appendSection(record, sectionSettings, h.settings.append(nil))
	}
	released := *h
	released.idempotency.setExtensions(h.idempotency.extensions.selectSpan(span))
	record = released.appendSections(record, h.sessions.AppendSpan(nil, span))
	if !h.settings.Enables(version.TransactionImports) || h.transactions.CanMove(span) {
		return h.appendLastSections(record, h.transactions.AppendSpan(nil, span), 0)
	}
	return h.appendLastSections(record, h.transactions.AppendWithoutItems(nil, span), h.transactions.CountItems(span))
}

// decodeReleaseRecord leaves the sessions of format version 2 encoded, and h.sessions nil.
func decodeReleaseRecord(encoded []byte) (h transferableState, encodedSessions []byte, err error) {
	version, body, err := splitVersion(encoded, "release record", formatVersion)
	if err != nil {
		return h, nil, err
	}
	if version == 1 {
		err = h.decodeVersion1(body)
	} else {
		err = visitSections(body, func(tag sectionTag, body []byte) error {
			if tag != sectionSessions {
				return h.decodeSection(tag, body)
			}
			encodedSessions = body
			return nil
		})
	}
	if err != nil {
		return h, nil, fmt.Errorf("decode release record: %w", err)
	}
	return h, encodedSessions, nil
}

// trim forgets what has expired at logTime.
func (h *transferableState) trim() {
	h.sessions.Trim(h.logTime)
	h.idempotency.trim(h.logTime)
	h.horizon.trim(h.logTime)
}

// state is the replicated state other than the records.
type state struct {
	transferableState
	position statemachine.Position
	// ownership is immutable, and replaced as a whole.
	ownership *ownership.State
	// scrubCursor is the start of the last scrub round.
	scrubCursor []byte
	history     feed.History
	loads       loadHistory
	// feedStamp is that of the last entry with an event or a move. It is not stored.
	feedStamp wire.Stamp
	// feedLogs is the body of [sectionFeedLogs], from a decode until the store has loaded it.
	feedLogs []byte
}

func newState(group keyspace.GroupID) state {
	return state{
		transferableState: transferableState{
			sessions: dedup.NewTable(), transactions: transactions.NewTable(), settings: &defaultSettings,
		},
		ownership: ownership.New(group),
	}
}

// checkInvariants runs between entries.
func (s *state) checkInvariants() {
	d := &s.idempotency
	if !slices.IsSorted(d.expiries) || len(d.expiries) != len(d.lastWriteTimes) {
		invariants.Fail("idempotency directory %+v is inconsistent at log time %d", *d, s.logTime)
	}
}

func (s *state) encode() []byte {
	position := binary.AppendUvarint(binary.AppendUvarint(nil, s.position.Index), s.position.Term)
	buffer := appendSection([]byte{formatVersion}, sectionPosition, wire.AppendBytes(position, s.position.Membership))
	suffix := appendSection(nil, sectionSettings, s.settings.append(nil))
	suffix = s.appendSections(suffix, s.sessions.Append(nil))
	suffix = appendSection(suffix, sectionScrubCursor, s.scrubCursor)
	suffix = appendSection(suffix, sectionSessionMoves, s.sessions.AppendMoveState(nil))
	suffix = s.appendLastSections(suffix, s.transactions.AppendSpan(nil, keyspace.Span{}), 0)
	if len(s.loads) > 0 {
		suffix = appendSection(suffix, sectionLoads, s.loads.append(nil))
	}
	if !s.history.IsEmpty() {
		suffix = appendSection(suffix, sectionMoves, s.history.Append(nil))
	}
	// The routes can be most of the result, so they are written once, into a buffer of the final size.
	encodeOwnership := s.ownership.Encode
	if s.settings.Enables(version.CompactOwnership) {
		encodeOwnership = s.ownership.EncodeCompact
	}
	message := encodeOwnership()
	size := proto.Size(message)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(sectionOwnership)), uint64(size))
	// Marshal fails only for an address that is not UTF-8, and each was decoded from a message.
	buffer, _ = proto.MarshalOptions{}.MarshalAppend(slices.Grow(buffer, size+len(suffix)), message)
	return append(buffer, suffix...)
}

// decodeState returns a state that does not alias encoded.
func decodeState(encoded []byte) (s state, err error) {
	version, body, err := splitVersion(encoded, "store", formatVersion)
	if err != nil {
		return s, err
	}
	s.settings = &defaultSettings
	s.transactions = transactions.NewTable()
	if version == 1 {
		err = s.decodeVersion1(body)
	} else {
		err = visitSections(body, s.decodeSection)
	}
	if err == nil && (s.ownership == nil || s.sessions == nil) {
		err = fmt.Errorf("section %d or %d is missing: %w", sectionOwnership, sectionSessions, wire.ErrMalformed)
	}
	if err != nil && !errors.Is(err, errUnknownSection) { // A later build's data is not damaged.
		err = fmt.Errorf("%w: decode metadata: %w", ErrCorrupt, err)
	}
	return s, err
}

func (s *state) decodeSection(tag sectionTag, body []byte) (err error) {
	switch tag {
	case sectionPosition:
		reader := wire.NewReader(body)
		s.position = readPosition(&reader)
		return reader.Err()
	case sectionOwnership:
		s.ownership, err = decodeOwnership(body)
		return err
	case sectionSessionMoves:
		if s.sessions == nil {
			return fmt.Errorf("section %d is missing: %w", sectionSessions, wire.ErrMalformed)
		}
		return s.sessions.DecodeMoveState(body)
	case sectionFeedLogs:
		s.feedLogs = bytes.Clone(body)
		return nil
	case sectionLoads:
		return s.loads.decode(body)
	case sectionMoves:
		return s.history.Decode(body)
	case sectionScrubCursor:
		s.scrubCursor = bytes.Clone(body)
		return nil
	default:
		return s.transferableState.decodeSection(tag, body)
	}
}

func (s *state) decodeVersion1(encoded []byte) (err error) {
	reader := wire.NewReader(encoded)
	s.position = readPosition(&reader)
	s.ownership, err = decodeOwnership(reader.Bytes())
	if err != nil {
		return err
	}
	return s.transferableState.decodeVersion1(reader.Rest())
}

func readPosition(reader *wire.Reader) statemachine.Position {
	return statemachine.Position{Index: reader.Uvarint(), Term: reader.Uvarint(), Membership: bytes.Clone(reader.Bytes())}
}

func decodeOwnership(encoded []byte) (*ownership.State, error) {
	var message pb.OwnershipState
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return nil, err
	}
	return ownership.Decode(&message)
}

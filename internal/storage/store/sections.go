package store

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// sectionTag identifies one part of a checkpoint's state or of a release record. Tags are part of the
// format and are never reused. A reader refuses an unknown tag, so a new section is written only once
// [Settings.ClusterVersion] permits it.
type sectionTag uint64

const (
	sectionPosition sectionTag = iota + 1
	sectionOwnership
	sectionSettings
	sectionCounters // Log time and revision.
	sectionSessions
	sectionIdempotency
	sectionScrubCursor
	sectionSessionMoves
	sectionTransactions
	sectionFences // Omitted if it is empty, as it is before cluster version 3.
	// sectionOmittedTransactions is the number of intents and commit records that a release record leaves out.
	sectionOmittedTransactions
	sectionAttemptHorizon // Omitted if it is empty, as it is without version.FirstAttemptTime.
	sectionStamp          // Omitted if it is 0, as it is without version.Stamps.
	sectionReleaseStamp   // Only in a release record. Omitted if it is 0.
	sectionLoads          // Only in a checkpoint. Omitted if it is empty, as it is without version.BackupParts.
)

// These end a checkpoint, and are omitted if they are empty, as they are without version.Feeds.
const (
	sectionMoves sectionTag = iota + 100
	// sectionFeedLogs describes the stored chunks, so it differs between replicas.
	sectionFeedLogs
)

// appendSection appends tag and body. The tags of one format ascend.
func appendSection(buffer []byte, tag sectionTag, body []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(buffer, uint64(tag)), body)
}

// visitSections calls visit for each section of encoded, until it returns an error.
func visitSections(encoded []byte, visit func(tag sectionTag, body []byte) error) error {
	var previous sectionTag
	for reader := wire.NewReader(encoded); len(reader.Rest()) > 0; {
		tag := sectionTag(reader.Uvarint())
		body := reader.Bytes()
		if reader.Err() != nil || tag <= previous {
			return fmt.Errorf("section %d after section %d is truncated or out of order: %w", tag, previous, wire.ErrMalformed)
		}
		if err := visit(tag, body); err != nil {
			return fmt.Errorf("section %d: %w", tag, err)
		}
		previous = tag
	}
	return nil
}

package wire

import (
	"encoding/binary"
	"time"
)

// The limits of feeds.
const (
	MaxFeedCount      = 32
	MaxFeedPrefixSize = 256
	MinFeedRetention  = time.Minute
	MaxFeedRetention  = 30 * 24 * time.Hour
)

// MessageFeedID is the feed of [OpPublish], which is in memory and has all keys. The ID of any other is higher.
const MessageFeedID = 1

// Event is one write of a key in a feed. A delete has only the Key of its record.
type Event struct {
	Record
	// Stamp is that of its block, or that of the commit if it is the effect of an OpFinish.
	Stamp Stamp
	// LeadMs is how far the time of Stamp is ahead of the cluster time of the write's entry, or of the log time of its
	// commit if that is earlier. It is not negative.
	LeadMs   int64
	IsDelete bool
	// IsIdempotencyRecord occurs only in the feed of an archive. The record has the form of a backup, but its Revision
	// is the idempotency retention of its write, in milliseconds.
	IsIdempotencyRecord bool
	// IsOvertaken marks the write of a lent key whose finish has followed that of a later commit. The key has never had
	// this state in its own group. Only the revisions order the events of such a key that have one stamp.
	IsOvertaken bool
}

// An encoded event begins with a varint of these flags and, above them, the distance of its stamp from its block's.
// A varint of LeadMs follows if eventHasLead is set.
const (
	eventIsDelete = 1 << iota
	eventIsIdempotencyRecord
	eventIsOvertaken
	eventHasLead
	eventFlagCount = iota
)

// Append appends the encoded event to a block whose stamp, blockStamp, is at least e.Stamp.
func (e *Event) Append(buffer []byte, blockStamp Stamp) []byte {
	flags := bitIf(e.IsDelete, eventIsDelete) | bitIf(e.IsIdempotencyRecord, eventIsIdempotencyRecord) |
		bitIf(e.IsOvertaken, eventIsOvertaken) | bitIf(e.LeadMs != 0, eventHasLead)
	buffer = binary.AppendUvarint(buffer, uint64(blockStamp-e.Stamp)<<eventFlagCount|uint64(flags))
	if e.LeadMs != 0 {
		buffer = binary.AppendVarint(buffer, e.LeadMs)
	}
	return e.Record.Append(buffer)
}

// Decode overwrites e with the first of the encoded events of a block, and returns that event's size.
func (e *Event) Decode(encoded []byte, blockStamp Stamp) (size int, err error) {
	header, headerSize := binary.Uvarint(encoded)
	if headerSize <= 0 {
		return 0, ErrMalformed
	}
	e.Stamp = blockStamp - Stamp(header>>eventFlagCount)
	e.IsDelete = header&eventIsDelete != 0
	e.IsIdempotencyRecord = header&eventIsIdempotencyRecord != 0
	e.IsOvertaken = header&eventIsOvertaken != 0
	e.LeadMs = 0
	if header&eventHasLead != 0 {
		e.LeadMs, size = binary.Varint(encoded[headerSize:])
		if e.LeadMs <= 0 {
			return 0, ErrMalformed
		}
		headerSize += size
	}
	size, err = e.Record.Decode(encoded[headerSize:])
	return headerSize + size, err
}

// A block is the events of the entry with one stamp, in the order of their effects. It begins with that stamp in 8
// bytes, and the size of the events in 4.
const (
	blockSizeOffset = 8
	blockHeaderSize = 12
)

// BeginBlock appends the header of a block, whose events follow. [EndBlock] completes it.
func BeginBlock(buffer []byte, stamp Stamp) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, uint64(stamp)), 0)
}

// EndBlock completes the header at the start of block, which ends with its last event.
func EndBlock(block []byte) {
	binary.LittleEndian.PutUint32(block[blockSizeOffset:], uint32(len(block)-blockHeaderSize))
}

// NextBlock returns the stamp and the encoded events of the first of blocks, and the blocks after it.
func NextBlock(blocks []byte) (stamp Stamp, events, rest []byte, err error) {
	if len(blocks) < blockHeaderSize {
		return 0, nil, nil, ErrMalformed
	}
	size := binary.LittleEndian.Uint32(blocks[blockSizeOffset:])
	rest = blocks[blockHeaderSize:]
	if uint64(size) > uint64(len(rest)) {
		return 0, nil, nil, ErrMalformed
	}
	return Stamp(binary.LittleEndian.Uint64(blocks)), rest[:size], rest[size:], nil
}

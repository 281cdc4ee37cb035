package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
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

// IsTimeMarker reports whether e only states the cluster time of a commit, in the feed of an archive. It has the form
// of an idempotency record without a value.
func (e *Event) IsTimeMarker() bool { return e.IsIdempotencyRecord && len(e.Value) == 0 }

// An encoded event is a varint of IsDelete and, above that bit, the distance of its stamp from its block's, and then
// the record. From cluster version 5 an extension may precede it: eventExtensionMark, a byte of the flags below, and a
// varint of LeadMs if eventHasLead is set.
const (
	eventIsIdempotencyRecord = 1 << iota
	eventIsOvertaken
	eventHasLead
)

// eventExtensionMark is a varint that is longer than its value needs, so no event without an extension begins with it.
const eventExtensionMark = "\x80\x00"

// Append appends the encoded event to a block whose stamp, blockStamp, is at least e.Stamp.
func (e *Event) Append(buffer []byte, blockStamp Stamp) []byte {
	flags := bitIf(e.IsIdempotencyRecord, eventIsIdempotencyRecord) | bitIf(e.IsOvertaken, eventIsOvertaken) |
		bitIf(e.LeadMs != 0, eventHasLead)
	if flags != 0 {
		buffer = append(append(buffer, eventExtensionMark...), flags)
	}
	if e.LeadMs != 0 {
		buffer = binary.AppendVarint(buffer, e.LeadMs)
	}
	return e.Record.Append(binary.AppendUvarint(buffer, uint64(blockStamp-e.Stamp)<<1|uint64(bitIf(e.IsDelete, 1))))
}

// Decode overwrites e with the first of the encoded events of a block, and returns that event's size.
func (e *Event) Decode(encoded []byte, blockStamp Stamp) (size int, err error) {
	reader := NewReader(encoded)
	var flags byte
	if bytes.HasPrefix(encoded, []byte(eventExtensionMark)) {
		reader.Uvarint()
		flags = reader.Byte()
	}
	e.IsIdempotencyRecord = flags&eventIsIdempotencyRecord != 0
	e.IsOvertaken = flags&eventIsOvertaken != 0
	e.LeadMs = 0
	if flags&eventHasLead != 0 {
		e.LeadMs = reader.Varint()
	}
	header := reader.Uvarint()
	if reader.Err() != nil || flags >= eventHasLead<<1 || flags&eventHasLead != 0 && e.LeadMs <= 0 {
		return 0, ErrMalformed
	}
	e.Stamp = blockStamp - Stamp(header>>1)
	e.IsDelete = header&1 != 0
	size, err = e.Record.Decode(reader.Rest())
	return reader.Offset() + size, err
}

// ErrEventNeedsExtension reports an event that a reader without extensions would misinterpret.
var ErrEventNeedsExtension = errors.New("the feed has an event that needs a gateway and client of release 0.4.0")

// RemoveEventExtensions returns blocks in the encoding of cluster version 4. Only the lead of an event may be omitted.
func RemoveEventExtensions(blocks []byte) (plain []byte, _ error) {
	var event Event
	for len(blocks) > 0 {
		stamp, events, rest, err := NextBlock(blocks)
		if err != nil {
			return nil, err
		}
		blocks = rest
		blockStart := len(plain)
		plain = BeginBlock(plain, stamp)
		for len(events) > 0 {
			size, err := event.Decode(events, stamp)
			if err != nil {
				return nil, err
			} else if event.IsIdempotencyRecord || event.IsOvertaken {
				return nil, ErrEventNeedsExtension
			}
			event.LeadMs = 0
			plain = event.Append(plain, stamp)
			events = events[size:]
		}
		EndBlock(plain[blockStart:])
	}
	return plain, nil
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

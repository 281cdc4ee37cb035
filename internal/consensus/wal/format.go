package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A segment is a header followed by batches. Integers are little-endian or varints.
//
//	header: magic, version, group, replica ID, sequence, salt, previous end (8 bytes each), CRC (4)
//	batch:  salt (8), CRC (4), descriptor size (4), descriptor, the entries' data
//
// The descriptor holds the batch's offset, the State, and the term, type, size and CRC of each
// entry. The salt is random per use of a file, so that neither the previous contents of a recycled
// file nor user data can pass for a batch.
const (
	segmentMagic      = 0x4c41574b524248 // "HBRKWAL"
	formatVersion     = 1
	segmentHeaderSize = 7*8 + 4
	batchPrefixSize   = 16

	flagIncomplete = 1 << 0
	flagReset      = 1 << 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

type segmentHeader struct {
	owner    Owner
	sequence uint64
	salt     uint64
	// previousEnd is the offset after the last batch of the previous segment.
	previousEnd int64
}

func (h segmentHeader) encode() []byte {
	var buffer []byte
	for _, field := range []uint64{
		segmentMagic, formatVersion, uint64(h.owner.Group), h.owner.ReplicaID, h.sequence, h.salt,
		uint64(h.previousEnd),
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer))
}

func decodeSegmentHeader(data []byte) (segmentHeader, error) {
	const checksumOffset = segmentHeaderSize - 4
	reader := wire.NewReader(data)
	if len(data) < segmentHeaderSize || reader.Fixed64() != segmentMagic ||
		computeChecksum(data[:checksumOffset]) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return segmentHeader{}, fmt.Errorf("%w: invalid segment header", ErrDamaged)
	}
	if version := reader.Fixed64(); version != formatVersion {
		return segmentHeader{},
			fmt.Errorf("log format version is %d, but this program reads only version %d", version, formatVersion)
	}
	return segmentHeader{
		owner:    Owner{Group: uint32(reader.Fixed64()), ReplicaID: reader.Fixed64()},
		sequence: reader.Fixed64(), salt: reader.Fixed64(), previousEnd: int64(reader.Fixed64()),
	}, nil
}

// location is where an entry's data is stored.
type location struct {
	EntryInfo
	checksum uint32
	sequence uint64
	offset   int64
}

// batchRecord is a batch without its entries' data.
type batchRecord struct {
	state      State
	reset      bool
	firstIndex uint64
	locations  []location
}

// encodeBatch appends batch to the empty buffer, for storage at offset in the segment with header.
func encodeBatch(buffer []byte, batch Batch, header segmentHeader, offset int64) ([]byte, batchRecord) {
	record := batchRecord{state: batch.State, reset: batch.Reset, locations: make([]location, len(batch.Entries))}
	if len(batch.Entries) > 0 {
		record.firstIndex = batch.Entries[0].Index
	}
	var flags uint64
	if batch.State.Incomplete {
		flags |= flagIncomplete
	}
	if batch.Reset {
		flags |= flagReset
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, header.salt)
	buffer = binary.LittleEndian.AppendUint64(buffer, 0)
	state := batch.State
	for _, field := range [...]uint64{
		uint64(offset), flags, state.Term, state.Vote, state.Commit, state.BaseIndex, state.BaseTerm,
		record.firstIndex, uint64(len(batch.Entries)),
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for index, entry := range batch.Entries {
		record.locations[index] = location{
			EntryInfo: entry.Info(), checksum: computeChecksum(entry.Data), sequence: header.sequence,
		}
		buffer = append(binary.AppendUvarint(buffer, entry.Term), entry.Type)
		buffer = binary.AppendUvarint(buffer, uint64(len(entry.Data)))
		buffer = binary.AppendUvarint(buffer, uint64(record.locations[index].checksum))
	}
	binary.LittleEndian.PutUint32(buffer[12:], uint32(len(buffer)-batchPrefixSize))
	binary.LittleEndian.PutUint32(buffer[8:], computeChecksum(buffer[12:]))
	for index, entry := range batch.Entries {
		record.locations[index].offset = offset + int64(len(buffer))
		buffer = append(buffer, entry.Data...)
	}
	return buffer, record
}

// findDescriptor returns the descriptor of the batch at offset in the segment data, without its
// offset field, and the offset of the entries' data.
func findDescriptor(data []byte, salt uint64, offset int64) (descriptor []byte, dataOffset int64, found bool) {
	rest := data[offset:]
	if len(rest) < batchPrefixSize || binary.LittleEndian.Uint64(rest) != salt {
		return nil, 0, false
	}
	size := batchPrefixSize + int64(binary.LittleEndian.Uint32(rest[12:]))
	if size > int64(len(rest)) || computeChecksum(rest[12:size]) != binary.LittleEndian.Uint32(rest[8:]) {
		return nil, 0, false
	}
	reader := wire.NewReader(rest[batchPrefixSize:size])
	found = reader.Uvarint() == uint64(offset)
	return reader.Rest(), offset + size, found
}

// decodeBatch verifies the batch at offset in the segment data, and returns the offset after it.
func decodeBatch(data []byte, header segmentHeader, offset int64) (record batchRecord, end int64, valid bool) {
	descriptor, end, found := findDescriptor(data, header.salt, offset)
	if !found {
		return batchRecord{}, 0, false
	}
	reader := wire.NewReader(descriptor)
	flags := reader.Uvarint()
	record.reset = flags&flagReset != 0
	record.state = State{
		Term: reader.Uvarint(), Vote: reader.Uvarint(), Commit: reader.Uvarint(),
		BaseIndex: reader.Uvarint(), BaseTerm: reader.Uvarint(), Incomplete: flags&flagIncomplete != 0,
	}
	record.firstIndex = reader.Uvarint()
	for range reader.Uvarint() {
		entry := location{
			EntryInfo: EntryInfo{Term: reader.Uvarint(), Type: reader.Byte(), Size: reader.Uint32()},
			checksum:  reader.Uint32(), sequence: header.sequence, offset: end,
		}
		end += int64(entry.Size)
		if reader.Err() != nil || end > int64(len(data)) || computeChecksum(data[entry.offset:end]) != entry.checksum {
			return batchRecord{}, 0, false
		}
		record.locations = append(record.locations, entry)
	}
	return record, end, reader.Err() == nil
}

package wire

import "encoding/binary"

// A section is an encoded [Request] or [Response]: the channel in four little-endian bytes, the size of the
// body, and the body. A body starts with the group and a mask of the optional fields that it has.
const channelSize = 4

// maxFixedFieldsSize is at least the encoded size of all integers in a section's body.
const maxFixedFieldsSize = 128

// NextSection divides frame after its first section.
func NextSection(frame []byte) (section, rest []byte, err error) {
	_, size := findBody(frame)
	if size == 0 {
		return nil, nil, ErrMalformed
	}
	return frame[:size:size], frame[size:], nil
}

// GetChannel returns the channel of a section that [NextSection] has returned.
func GetChannel(section []byte) uint32 { return binary.LittleEndian.Uint32(section) }

// SetChannel overwrites the channel of a section that [NextSection] has returned.
func SetChannel(section []byte, channel uint32) { binary.LittleEndian.PutUint32(section, channel) }

// findBody returns the bounds of the first section's body, or zeros if frame is truncated.
func findBody(frame []byte) (start, end int) {
	size, start := decodeUvarint(frame, channelSize)
	if start > len(frame) || size > uint64(len(frame)-start) {
		return 0, 0
	}
	return start, start + int(size)
}

// openSection returns the channel of the first section of frame, and a reader of its body. The reader
// fails if frame is truncated.
func openSection(frame []byte) (channel uint32, body Reader) {
	start, end := findBody(frame)
	if end == 0 {
		return 0, Reader{failed: true}
	}
	return GetChannel(frame), Reader{data: frame[:end:end], offset: start}
}

// appendSection appends a section whose body is fields, then records.
func appendSection(buffer []byte, channel uint32, fields, records []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, channel)
	buffer = binary.AppendUvarint(buffer, uint64(len(fields)+len(records)))
	return append(append(buffer, fields...), records...)
}

// readMask reads a mask of optional fields, and fails if it exceeds knownFields.
func (r *Reader) readMask(knownFields uint64) uint64 {
	mask := r.Uvarint()
	if mask > knownFields {
		r.fail() // The size of an unknown field is unknown too.
		return 0
	}
	return mask
}

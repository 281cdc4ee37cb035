package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
)

// ErrMalformed reports a truncated message or a number that is out of range.
var ErrMalformed = errors.New("malformed message")

// Reader decodes the primitive values of a message. After a failure every method returns zero,
// so the caller checks Err once, at the end.
type Reader struct {
	data   []byte
	offset int
	failed bool
}

// NewReader returns a reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Offset returns the number of bytes read.
func (r *Reader) Offset() int { return r.offset }

// Rest returns the unread bytes.
func (r *Reader) Rest() []byte { return r.data[r.offset:] }

func (r *Reader) fail() {
	r.failed = true
	r.offset = len(r.data)
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.offset >= len(r.data) {
		r.failed = true
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// Uvarint reads an unsigned variable-length integer.
func (r *Reader) Uvarint() uint64 {
	value, offset := decodeUvarint(r.data, r.offset)
	if offset > len(r.data) {
		r.fail()
		return 0
	}
	r.offset = offset
	return value
}

// decodeUvarint returns the integer at offset and the offset after it, which exceeds len(data) if
// the integer is truncated or overflows. Unlike [binary.Uvarint] it needs no subslice.
func decodeUvarint(data []byte, offset int) (value uint64, next int) {
	for shift := uint(0); uint(offset) < uint(len(data)); shift += 7 {
		octet := data[offset]
		offset++
		if shift == 63 && octet > 1 {
			break
		}
		value |= uint64(octet&0x7f) << (shift & 63)
		if octet < 0x80 {
			return value, offset
		}
	}
	return 0, len(data) + 1
}

// Uint32 reads an unsigned variable-length integer of at most 32 bits.
func (r *Reader) Uint32() uint32 {
	value := r.Uvarint()
	if value > math.MaxUint32 {
		r.fail()
		return 0
	}
	return uint32(value)
}

// Varint reads a signed variable-length integer.
func (r *Reader) Varint() int64 {
	value := r.Uvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// Microseconds reads a duration written by [AppendMicroseconds].
func (r *Reader) Microseconds() time.Duration {
	value := r.Uvarint()
	if value > maxMicroseconds {
		r.fail()
		return 0
	}
	return time.Duration(value) * time.Microsecond
}

// maxMicroseconds is 35 years, so that the sum of a few decoded durations does not overflow.
const maxMicroseconds = 1 << 50

// AppendMicroseconds appends duration in whole microseconds. A negative duration becomes 0.
func AppendMicroseconds(buffer []byte, duration time.Duration) []byte {
	return binary.AppendUvarint(buffer, uint64(min(max(duration.Microseconds(), 0), maxMicroseconds)))
}

// Fixed64 reads eight bytes as a little-endian integer.
func (r *Reader) Fixed64() uint64 {
	if len(r.data)-r.offset < 8 {
		r.fail()
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

// Bytes reads a byte string written by [AppendBytes]. The result aliases the input.
func (r *Reader) Bytes() []byte {
	size := r.Uvarint()
	if size > uint64(len(r.data)-r.offset) {
		r.fail()
		return nil
	}
	start := r.offset
	r.offset += int(size)
	return r.data[start:r.offset:r.offset]
}

// AppendBytes appends value with a length prefix.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

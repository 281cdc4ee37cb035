package wire

import (
	"cmp"
	"encoding/binary"
	"time"
)

// SessionID identifies a client session, the scope of sequences and of deduplication.
type SessionID struct {
	// Birth is the session's start in Unix milliseconds. Groups forget sessions in this order.
	Birth  int64
	Random uint64
}

// Compare orders sessions by birth.
func (s SessionID) Compare(other SessionID) int {
	return cmp.Or(cmp.Compare(s.Birth, other.Birth), cmp.Compare(s.Random, other.Random))
}

// Append appends the encoded ID to buffer.
func (s SessionID) Append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendVarint(buffer, s.Birth), s.Random)
}

// SessionID reads a session ID.
func (r *Reader) SessionID() SessionID { return SessionID{Birth: r.Varint(), Random: r.Fixed64()} }

// Request is one frame from a client to a group. Each of its operations gets at most one result;
// the results may arrive in several responses and in any order.
type Request struct {
	Session SessionID
	// Watermark is the session's lowest unanswered sequence. Lower sequences never apply again.
	Watermark uint64
	// Timeout is the longest remaining time of the operations, in whole milliseconds.
	Timeout time.Duration
	// HeldBack is a sequence of encoded [HeldBack] records.
	HeldBack []byte
	// Operations is a sequence of encoded [Operation] records. It extends to the end of the frame,
	// so a caller may append operations to an encoded request.
	Operations []byte
}

// Append appends the encoded request to buffer.
func (r *Request) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(r.Session.Append(buffer), r.Watermark)
	buffer = binary.AppendUvarint(buffer, uint64(max(r.Timeout.Milliseconds(), 0)))
	return append(AppendBytes(buffer, r.HeldBack), r.Operations...)
}

// Decode overwrites r with the request in frame. It does not decode the records.
func (r *Request) Decode(frame []byte) error {
	reader := NewReader(frame)
	r.Session, r.Watermark = reader.SessionID(), reader.Uvarint()
	r.Timeout = time.Duration(reader.Uint32()) * time.Millisecond
	r.HeldBack = reader.Bytes()
	r.Operations = reader.Rest()
	return reader.Err()
}

// HeldBack is a sample of the operations that a client has not sent because the group is
// overloaded. It stands for Count operations like this one, which count as offered load.
type HeldBack struct {
	Opcode Opcode
	Key    []byte
	// Size is the value size of a write, or the limit of a scan.
	Size  uint32
	Count uint32
}

// Append appends the encoded record to buffer.
func (h *HeldBack) Append(buffer []byte) []byte {
	buffer = AppendBytes(append(buffer, byte(h.Opcode)), h.Key)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(h.Size)), uint64(h.Count))
}

// Decode overwrites h with the first record of encoded, and returns that record's size.
func (h *HeldBack) Decode(encoded []byte) (size int, err error) {
	reader := NewReader(encoded)
	h.Opcode, h.Key, h.Size, h.Count = Opcode(reader.Byte()), reader.Bytes(), reader.Uint32(), reader.Uint32()
	if h.Opcode < OpGet || h.Opcode > OpExpire || len(h.Key) > MaxKeySize+1 || h.Size > MaxValueSize {
		return 0, ErrMalformed
	}
	return reader.Offset(), reader.Err()
}

package wire

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// SessionID identifies a client session, the scope of sequences and of deduplication.
type SessionID struct {
	// StartTime is the session's start in Unix milliseconds. Groups forget sessions in this order.
	StartTime int64
	Random    uint64
}

// Compare orders sessions by start time.
func (s SessionID) Compare(other SessionID) int {
	return cmp.Or(cmp.Compare(s.StartTime, other.StartTime), cmp.Compare(s.Random, other.Random))
}

// Append appends the encoded ID to buffer.
func (s SessionID) Append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendVarint(buffer, s.StartTime), s.Random)
}

// SessionID reads a session ID.
func (r *Reader) SessionID() SessionID { return SessionID{StartTime: r.Varint(), Random: r.Fixed64()} }

// ChannelRecipientMask selects the bits of [Request.Channel] that identify the recipient of the responses. A forwarder
// may vary the others.
const ChannelRecipientMask = 1<<20 - 1

// Request is some operations of one session for one group. Each operation gets at most one result; the
// results may arrive in several responses and in any order.
type Request struct {
	// Channel is 0, or a forwarder's number for the connection that the request came from. Responses repeat it.
	Channel uint32
	// Group is the group that the sender expects. A node of another group answers StatusWrongGroup.
	Group   keyspace.GroupID
	Session SessionID
	// SendTime is 0, or the sender's monotonic time in whole microseconds. Responses repeat it, which gives
	// the round trip of this very attempt.
	SendTime time.Duration
	// Watermark is the session's lowest unanswered sequence. Lower sequences never apply again.
	Watermark uint64
	// Timeout is the longest remaining time of the operations, in whole milliseconds.
	Timeout time.Duration
	// MaxLatency is 0, or the longest time that an operation on this group took its caller since the
	// previous request, in whole microseconds. It only informs the dashboard.
	MaxLatency time.Duration
	// Stamp is the highest stamp that the sender has received, and at least [MinStamp]. It is 0 if the sender or the
	// receiver may lack protocol version 4.
	Stamp Stamp
	// UsersVersions is nil unless the sender is a gateway whose users the catalog's leader has not confirmed.
	UsersVersions *UsersVersions
	// AcceptsTimeLead asks for [Response.TimeLead]. The receiver and each forwarder need protocol version 5.
	AcceptsTimeLead bool
	// HeldBack is a sequence of encoded [HeldBack] records.
	HeldBack []byte
	// Operations is a sequence of encoded [Operation] records.
	Operations []byte
}

// UsersVersions are versions of the table of users. A node whose table is newer than Authorized answers
// StatusOutdatedUsers.
//
// A sender with the zero value has no table, so it may reach a node of protocol version 3, which rejects an unknown
// field. That value is encoded as a present SendTime of 0, which such a node ignores and no other request has.
type UsersVersions struct {
	// Authorized is at most the version of the table that has permitted each operation of the request.
	Authorized uint64
	// Known is that of the sender's current table.
	Known uint64
}

// The optional fields of a request, in the order of their encoding.
const (
	requestHasSendTime = 1 << iota
	requestHasHeldBack
	requestHasMaxLatency
	requestHasStamp
	requestHasUsersVersions
	requestAcceptsTimeLead

	allRequestFields = requestAcceptsTimeLead<<1 - 1
)

// Append appends the request to frame, as one section.
func (r *Request) Append(frame []byte) []byte {
	mask := bitIf(r.SendTime >= time.Microsecond, requestHasSendTime) | bitIf(len(r.HeldBack) != 0, requestHasHeldBack)
	mask |= bitIf(r.MaxLatency >= time.Microsecond, requestHasMaxLatency) | bitIf(r.Stamp != 0, requestHasStamp)
	mask |= bitIf(r.AcceptsTimeLead, requestAcceptsTimeLead)
	if r.UsersVersions != nil && *r.UsersVersions == (UsersVersions{}) && mask&requestHasSendTime == 0 {
		mask |= requestHasSendTime
	} else if r.UsersVersions != nil {
		mask |= requestHasUsersVersions
	}
	fields := binary.AppendUvarint(make([]byte, 0, maxFixedFieldsSize), uint64(r.Group))
	fields = binary.AppendUvarint(r.Session.Append(append(fields, mask)), r.Watermark)
	fields = binary.AppendUvarint(fields, uint64(max(r.Timeout.Milliseconds(), 0)))
	if mask&requestHasSendTime != 0 {
		fields = AppendMicroseconds(fields, r.SendTime)
	}
	if mask&requestHasHeldBack != 0 {
		fields = AppendBytes(fields, r.HeldBack)
	}
	if mask&requestHasMaxLatency != 0 {
		fields = AppendMicroseconds(fields, r.MaxLatency)
	}
	if mask&requestHasStamp != 0 {
		fields = binary.LittleEndian.AppendUint64(fields, uint64(r.Stamp))
	}
	if mask&requestHasUsersVersions != 0 {
		fields = binary.AppendUvarint(binary.AppendUvarint(fields, r.UsersVersions.Authorized), r.UsersVersions.Known)
	}
	return appendSection(frame, r.Channel, fields, r.Operations)
}

// Decode overwrites r with the first section of frame, and returns that section's size. It does not
// decode the records.
func (r *Request) Decode(frame []byte) (size int, err error) {
	channel, reader := openSection(frame)
	*r = Request{Channel: channel, Group: keyspace.GroupID(reader.Uint32())}
	mask := reader.readMask(allRequestFields)
	r.AcceptsTimeLead = mask&requestAcceptsTimeLead != 0
	r.Session = reader.SessionID()
	r.Watermark = reader.Uvarint()
	r.Timeout = time.Duration(reader.Uint32()) * time.Millisecond
	if mask&requestHasSendTime != 0 {
		r.SendTime = reader.Microseconds()
		if r.SendTime == 0 {
			r.UsersVersions = &UsersVersions{}
		}
	}
	if mask&requestHasHeldBack != 0 {
		r.HeldBack = reader.Bytes()
	}
	if mask&requestHasMaxLatency != 0 {
		r.MaxLatency = reader.Microseconds()
	}
	if mask&requestHasStamp != 0 {
		r.Stamp = Stamp(reader.Fixed64())
	}
	if mask&requestHasUsersVersions != 0 {
		r.UsersVersions = &UsersVersions{Authorized: reader.Uvarint(), Known: reader.Uvarint()}
	}
	r.Operations = reader.Rest()
	return len(reader.data), reader.Err()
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
	buffer = AppendBytes(append(buffer, byte(getEncodedOpcode(h.Opcode))), h.Key)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(h.Size)), uint64(h.Count))
}

// Decode overwrites h with the first record of encoded, and returns that record's size.
func (h *HeldBack) Decode(encoded []byte) (size int, err error) {
	reader := NewReader(encoded)
	h.Opcode = Opcode(reader.Byte())
	h.Key = reader.Bytes()
	h.Size = reader.Uint32()
	h.Count = reader.Uint32()
	isKnown := h.Opcode.IsKnown() && h.Opcode < firstSharedOpcode
	if !isKnown || len(h.Key) > MaxKeySize+1 || h.Size > MaxEncodedTransactionSize {
		return 0, ErrMalformed
	}
	return reader.Offset(), reader.Err()
}

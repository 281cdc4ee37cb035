package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Response is some results of one [Request].
type Response struct {
	// Channel, Group, Session and SendTime are those of the request.
	Channel  uint32
	Group    keyspace.GroupID
	Session  SessionID
	SendTime time.Duration
	// Time is the group's time in Unix milliseconds, and a valid start time for a new session. It is 0 with
	// StatusWrongGroup.
	Time int64
	// TimeLead is how far the log time is ahead of the cluster time, in whole milliseconds, as after a step back of that.
	// It is 0 without [Request.AcceptsTimeLead].
	TimeLead time.Duration
	// Stamp is at least that of every write which the results depend on. It is 0 if the request had none.
	Stamp Stamp
	// Stages is the time that the node took for these results.
	Stages NodeStages
	// RetryAfter accompanies StatusOverloaded, in whole microseconds. Without Results, it is the time by which a round of
	// a two-phase commit has exceeded the rate of its user. The round runs, and its result follows.
	RetryAfter time.Duration
	// Leader accompanies StatusNotLeader: the leader's address, if known.
	Leader []byte
	// Routes accompanies StatusRedirect: an encoded pb.RouteSet. It may omit the routes that earlier responses
	// of the same frame and channel have.
	Routes []byte
	// Results is a sequence of encoded [Result] records.
	Results []byte
}

// The optional fields of a response, in the order of their encoding.
const (
	responseHasSendTime = 1 << iota
	responseHasStages
	responseHasRetryAfter
	responseHasLeader
	responseHasRoutes
	responseHasStamp
	responseHasTimeLead

	allResponseFields = responseHasTimeLead<<1 - 1
)

// Append appends the response to frame, as one section.
func (r *Response) Append(frame []byte) []byte {
	mask := bitIf(r.SendTime >= time.Microsecond, responseHasSendTime) |
		bitIf(r.Stages != NodeStages{}, responseHasStages) |
		bitIf(r.RetryAfter >= time.Microsecond, responseHasRetryAfter) |
		bitIf(len(r.Leader) != 0, responseHasLeader) | bitIf(len(r.Routes) != 0, responseHasRoutes) |
		bitIf(r.Stamp != 0, responseHasStamp) | bitIf(r.TimeLead >= time.Millisecond, responseHasTimeLead)
	fields := binary.AppendUvarint(make([]byte, 0, maxFixedFieldsSize), uint64(r.Group))
	fields = binary.AppendVarint(r.Session.Append(append(fields, mask)), r.Time)
	if mask&responseHasSendTime != 0 {
		fields = AppendMicroseconds(fields, r.SendTime)
	}
	if mask&responseHasStages != 0 {
		fields = r.Stages.Append(fields)
	}
	if mask&responseHasRetryAfter != 0 {
		fields = AppendMicroseconds(fields, r.RetryAfter)
	}
	if mask&responseHasLeader != 0 {
		fields = AppendBytes(fields, r.Leader)
	}
	if mask&responseHasRoutes != 0 {
		fields = AppendBytes(fields, r.Routes)
	}
	if mask&responseHasStamp != 0 {
		fields = binary.LittleEndian.AppendUint64(fields, uint64(r.Stamp))
	}
	if mask&responseHasTimeLead != 0 {
		fields = binary.AppendUvarint(fields, uint64(r.TimeLead.Milliseconds()))
	}
	return appendSection(frame, r.Channel, fields, r.Results)
}

// Decode overwrites r with the first section of frame, and returns that section's size. It does not
// decode the results.
func (r *Response) Decode(frame []byte) (size int, err error) {
	channel, reader := openSection(frame)
	*r = Response{Channel: channel, Group: keyspace.GroupID(reader.Uint32())}
	mask := reader.readMask(allResponseFields)
	r.Session = reader.SessionID()
	r.Time = reader.Varint()
	if mask&responseHasSendTime != 0 {
		r.SendTime = reader.Microseconds()
	}
	if mask&responseHasStages != 0 {
		r.Stages = reader.NodeStages()
	}
	if mask&responseHasRetryAfter != 0 {
		r.RetryAfter = reader.Microseconds()
	}
	if mask&responseHasLeader != 0 {
		r.Leader = reader.Bytes()
	}
	if mask&responseHasRoutes != 0 {
		r.Routes = reader.Bytes()
	}
	if mask&responseHasStamp != 0 {
		r.Stamp = Stamp(reader.Fixed64())
	}
	if mask&responseHasTimeLead != 0 {
		r.TimeLead = time.Duration(min(reader.Uvarint(), uint64(math.MaxInt64/time.Millisecond))) * time.Millisecond
	}
	r.Results = reader.Rest()
	return len(reader.data), reader.Err()
}

// NodeStages divides the time from a request's arrival at a node to its response, in whole microseconds.
type NodeStages struct {
	// Admission ends when the log takes the entry, or the quorum round of a read starts. It includes any
	// wait for a handoff.
	Admission time.Duration
	// Log ends when the entry is committed, or the round has confirmed the term.
	Log time.Duration
	// Apply ends when the store has produced the results.
	Apply time.Duration
}

// Sum returns the request's time at the node.
func (s NodeStages) Sum() time.Duration { return s.Admission + s.Log + s.Apply }

// Append appends the encoded stages to buffer.
func (s NodeStages) Append(buffer []byte) []byte {
	return AppendMicroseconds(AppendMicroseconds(AppendMicroseconds(buffer, s.Admission), s.Log), s.Apply)
}

// NodeStages reads the stages that [NodeStages.Append] wrote.
func (r *Reader) NodeStages() NodeStages {
	return NodeStages{Admission: r.Microseconds(), Log: r.Microseconds(), Apply: r.Microseconds()}
}

// Result is the answer to one attempt of an operation.
type Result struct {
	Sequence uint64
	Status   Status
	// Found reports whether the key existed before the operation. A blind put leaves it false.
	Found bool
	// Revision is the key's revision after the operation, or 0 if it is absent. A delete that
	// removed a record returns that record's revision.
	Revision uint64
	// ExpiresAt is the key's expiry after the operation in Unix milliseconds, or 0.
	ExpiresAt int64
	// Value is the value read, the counter after an increment, the previous value under
	// FlagReturnPrevious, or an encoded [ScanPage] or [TransactionResult].
	Value []byte
}

// The status byte holds the status and these bits.
const (
	resultFound     = 1 << 5
	resultHasExpiry = 1 << 6
	resultHasValue  = 1 << 7
)

// Append appends the encoded result to buffer.
func (r *Result) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(r.Status)|bitIf(r.Found, resultFound)|
		bitIf(r.ExpiresAt != 0, resultHasExpiry)|bitIf(len(r.Value) != 0, resultHasValue))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, r.Sequence), r.Revision)
	if r.ExpiresAt != 0 {
		buffer = binary.AppendVarint(buffer, r.ExpiresAt)
	}
	if len(r.Value) != 0 {
		buffer = AppendBytes(buffer, r.Value)
	}
	return buffer
}

// Decode overwrites r with the first result of encoded, and returns that result's size.
func (r *Result) Decode(encoded []byte) (size int, err error) {
	reader := NewReader(encoded)
	header := reader.Byte()
	r.Status = Status(header & (resultFound - 1))
	r.Found = header&resultFound != 0
	r.Sequence = reader.Uvarint()
	r.Revision = reader.Uvarint()
	r.ExpiresAt = 0
	r.Value = nil
	if header&resultHasExpiry != 0 {
		r.ExpiresAt = reader.Varint()
	}
	if header&resultHasValue != 0 {
		r.Value = reader.Bytes()
	}
	if !r.Status.IsKnown() {
		return 0, ErrMalformed
	}
	return reader.Offset(), reader.Err()
}

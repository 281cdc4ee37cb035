package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

// Status is the outcome of one attempt of an operation.
type Status uint8

// The statuses up to StatusUnknown are final. Each later one says that this attempt did not and
// will not apply, and says nothing about earlier attempts.
const (
	// StatusOK: the operation ran. A get, delete or expire of an absent key has Found false.
	StatusOK Status = iota + 1
	// StatusConditionFailed: nothing changed; the result describes the current record.
	StatusConditionFailed
	// StatusOutOfBounds: the increment would cross a bound; Value is the current value.
	StatusOutOfBounds
	// StatusOverflow: the increment would overflow int64; Value is the current value.
	StatusOverflow
	// StatusNotInteger: the value is not canonical decimal int64 text.
	StatusNotInteger
	// StatusUnknown: the operation may have applied, but its result is no longer stored.
	StatusUnknown

	// StatusRedirect: the route is stale; Response.Routes has newer ones.
	StatusRedirect
	// StatusNotLeader: send to Response.Leader, or to another replica if that is empty.
	StatusNotLeader
	// StatusRetry: the group cannot serve the key yet. The client keeps its route.
	StatusRetry
	// StatusOverloaded: the route's load was shed; hold it back for Response.RetryAfter.
	StatusOverloaded
	// StatusSessionExpired: the session's birth is outside the accepted interval. A new session
	// can use Response.Time.
	StatusSessionExpired
	// StatusDiskFull: the group refuses writes until it has disk space.
	StatusDiskFull
	// StatusPermissionDenied: the credential does not permit the operation.
	StatusPermissionDenied
)

// IsFinal reports whether s is the outcome of the operation, not only of one attempt.
func (s Status) IsFinal() bool { return s <= StatusUnknown }

func (s Status) String() string {
	if s < StatusOK || s > StatusPermissionDenied {
		return fmt.Sprintf("status(%d)", uint8(s))
	}
	return [...]string{
		"ok", "condition_failed", "out_of_bounds", "overflow", "not_integer", "unknown", "redirect",
		"not_leader", "retry", "overloaded", "session_expired", "disk_full", "permission_denied",
	}[s-StatusOK]
}

// Response is one frame from a group to a client.
type Response struct {
	Session SessionID
	// Time is the group's time in Unix milliseconds, and a valid birth for a new session.
	Time int64
	// RetryAfter accompanies StatusOverloaded, in whole microseconds.
	RetryAfter time.Duration
	// Leader accompanies StatusNotLeader: the leader's address, if known.
	Leader []byte
	// Routes accompanies StatusRedirect: an encoded pb.RouteSet.
	Routes []byte
	// Results is a sequence of encoded [Result] records. It extends to the end of the frame.
	Results []byte
}

// Append appends the encoded response to buffer.
func (r *Response) Append(buffer []byte) []byte {
	buffer = binary.AppendVarint(r.Session.Append(buffer), r.Time)
	buffer = binary.AppendUvarint(buffer, uint64(max(r.RetryAfter.Microseconds(), 0)))
	return append(AppendBytes(AppendBytes(buffer, r.Leader), r.Routes), r.Results...)
}

// Decode overwrites r with the response in frame. It does not decode the results.
func (r *Response) Decode(frame []byte) error {
	reader := NewReader(frame)
	r.Session, r.Time = reader.SessionID(), reader.Varint()
	r.RetryAfter = time.Duration(reader.Uint32()) * time.Microsecond
	r.Leader, r.Routes = reader.Bytes(), reader.Bytes()
	r.Results = reader.Rest()
	return reader.Err()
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
	// FlagReturnPrevious, or an encoded [ScanPage].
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
	r.Status, r.Found = Status(header&(resultFound-1)), header&resultFound != 0
	r.Sequence, r.Revision, r.ExpiresAt, r.Value = reader.Uvarint(), reader.Uvarint(), 0, nil
	if header&resultHasExpiry != 0 {
		r.ExpiresAt = reader.Varint()
	}
	if header&resultHasValue != 0 {
		r.Value = reader.Bytes()
	}
	if r.Status < StatusOK || r.Status > StatusPermissionDenied {
		return 0, ErrMalformed
	}
	return reader.Offset(), reader.Err()
}

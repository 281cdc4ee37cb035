package capture

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// refusalDuration is how long this process copies a group's records after one of its nodes has written no part.
const refusalDuration = 30 * time.Second

// canDelegate reports whether a node should write the next part of s. A span in a handoff has its records in several
// groups, which only this process merges.
func (a *attempt) canDelegate(s stream) bool {
	config := a.capture.config
	return config.Destination != nil && a.hasPartWriters && len(s.sources) == 0 &&
		config.Platform.Monotonic() >= s.owner.delegationTime
}

// delegatePart is [attempt.readPart] for a part that a follower writes.
func (a *attempt) delegatePart(s stream, done func(cursor []byte, err error)) {
	c := a.capture
	destination := c.config.Destination
	committed, end := encodeCommitted(s, nil, c.config.PageBytes)
	covered := s
	covered.Span = s.Intersect(keyspace.Span{End: end})
	request := &pb.WritePartRequest{
		JobId: c.config.Platform.Random(), Read: covered.newRequest(s.owner, c.config.PartBytes), LogTimeMs: s.logTime,
		NewerRecords: committed, Location: destination.Location, Lock: destination.Lock,
	}
	fail := func(err error) { done(nil, err) }
	var handleResponse func(*pb.WritePartResponse)
	handleResponse = func(response *pb.WritePartResponse) {
		switch {
		case response.GetIsPending():
			callHolder(a, s.owner, s, api.WritePart, request, fail, handleResponse)
		case response.GetRefusal() != "":
			s.owner.delegationTime = c.config.Platform.Monotonic() + refusalDuration
			destination.OnRefusal(response.GetRefusal())
			a.readPart(s, done)
		default:
			cursor := response.GetCursor()
			if len(cursor) == 0 {
				cursor = end
			}
			c.runWriter(func() error { return a.addPart(s, response.GetPart(), cursor) }, func(err error) {
				done(cursor, err)
			})
		}
	}
	callHolder(a, s.owner, s, api.WritePart, request, fail, handleResponse)
}

// addPart reports part unless it is nil, and writes the records that follow the last one of s.
func (a *attempt) addPart(s stream, part *pb.BackupPart, cursor []byte) error {
	if part != nil {
		if err := a.capture.config.Destination.AddPart(part); err != nil {
			return err
		}
	}
	return a.writePage(s, nil, cursor, new([]byte))
}

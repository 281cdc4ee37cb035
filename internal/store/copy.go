package store

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/ownership"
	"github.com/hollowbrook/hollowbrook/internal/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/wire"
	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

var errCopyLost = errors.New("this replica does not have the copy at that sequence")

// spanCopy is one replica's memory of a copy of a span that is still written. Store.mutex guards it.
type spanCopy struct {
	route        keyspace.Route
	id, sequence uint64
	// unread is the storage keys that the first pass has not reached.
	unread    []keyspace.Span
	isReading bool
	// dirtyKeys, oldest first, were written after they were sent. isDirty indexes them.
	dirtyKeys []string
	isDirty   map[string]bool
}

// noteWrite records that a storage key of userKey has changed.
func (s *Store) noteWrite(userKey, key []byte) {
	for _, c := range s.copies {
		if !c.route.Contains(userKey) || c.isDirty[string(key)] ||
			!c.isReading && slices.ContainsFunc(c.unread, func(span keyspace.Span) bool { return span.Contains(key) }) {
			continue
		}
		text := string(key)
		c.dirtyKeys, c.isDirty[text] = append(c.dirtyKeys, text), true
	}
}

func canCopy(state *ownership.State, route keyspace.Route) bool {
	segment := state.Find(route.Start)
	return segment.Generation == route.Generation && segment.Equal(route.Span) && route.SourceGroup == state.Group() &&
		(segment.Phase == ownership.Released || segment.Phase == ownership.Owned && !segment.Cancelled)
}

// Copy starts a copy, or returns its next records: first the whole span, then the keys written since.
func (s *Store) Copy(request *pb.CopyRequest) (*pb.CopyResponse, error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	view, response := s.getView(), &pb.CopyResponse{}
	defer s.releaseView(view)
	c, err := s.captureCopy(request, view, response)
	if err != nil || c == nil {
		return response, err
	}
	maxBytes := int(request.GetMaxBytes())
	var resumeKey []byte
	if response.IsSwept {
		response.Data, err = view.encodeKeys(math.MaxInt)
	} else {
		view.buffer = append(slices.Grow(view.buffer[:0], maxBytes), exportVersion)
		resumeKey, err = view.visitRecords(func(key []byte, record *cache.Record) bool {
			view.buffer = appendExportedRecord(view.buffer, key, record)
			return true
		})
		response.Data = bytes.Clone(view.buffer)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isReading = false; !response.IsSwept {
		if c.unread[0].Start = resumeKey; resumeKey == nil {
			c.unread = c.unread[1:]
		}
	}
	return response, s.checkCorruption(err)
}

func (s *Store) captureCopy(request *pb.CopyRequest, view *view, response *pb.CopyResponse) (*spanCopy, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	route := request.GetRoute().Decode()
	if !canCopy(s.state.ownership, route) {
		return nil, errCopyLost
	}
	if request.GetCopyId() == 0 {
		response.CopyId = s.config.Platform.Random() | 1
		s.copies = append(slices.DeleteFunc(s.copies, func(c *spanCopy) bool { return c.route.Overlaps(route.Span) }), &spanCopy{
			route: route, id: response.CopyId, isDirty: map[string]bool{}, unread: []keyspace.Span{getDataSpan(route.Span), getIdempotencySpan(route.Span)},
		})
		return nil, nil
	}
	index := slices.IndexFunc(s.copies, func(c *spanCopy) bool { return c.id == request.GetCopyId() && c.sequence == request.GetSequence() })
	if index < 0 {
		return nil, errCopyLost
	}
	c, maxBytes := s.copies[index], int(request.GetMaxBytes())
	c.sequence, response.CopyId = c.sequence+1, c.id
	if len(c.unread) > 0 {
		c.isReading = true
		return c, view.capture(s, c.unread[0], math.MaxInt, maxBytes)
	}
	const expectedRecordBytes = 160
	keys := slices.Sorted(slices.Values(c.dirtyKeys[:min(len(c.dirtyKeys), maxBytes/expectedRecordBytes+1)]))
	c.dirtyKeys = c.dirtyKeys[len(keys):]
	var encodedKeys []byte
	for _, key := range keys {
		encodedKeys = wire.AppendBytes(encodedKeys, []byte(key))
	}
	err := view.captureKeys(s, route.Span, encodedKeys, 2*maxBytes)
	count := len(view.changes.records)
	for _, key := range keys[:count] {
		delete(c.isDirty, key)
	}
	c.dirtyKeys = append(c.dirtyKeys, keys[count:]...)
	response.IsSwept, response.DirtyCount = true, uint64(len(c.dirtyKeys))
	response.IsComplete = len(c.dirtyKeys) == 0 && s.state.ownership.IsReleased(route)
	return c, err
}

// overwriteRecords stores copied data, which is valid.
func (a *applier) overwriteRecords(data []byte) error {
	return visitExport(data, func(r *wire.Record) error {
		a.store.cache.Put(cache.NewKey(r.Key), &cache.Record{Present: true, Value: r.Value, Revision: r.Revision, ExpiresAt: r.ExpiresAt})
		return nil
	})
}

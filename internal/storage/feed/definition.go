// Package feed keeps the events of a replica's feeds, and answers readers from them. It performs no I/O.
//
// A [Set] has the blocks of each feed, which never move to another group. A [History] has the moves of the group's
// spans, and so tells which group has the events after a position. A [View] combines both at one entry.
// docs/internals/feeds.md describes the protocol.
package feed

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Definition is the part of a [pb.Feed] that a group needs.
type Definition struct {
	ID        uint64
	Prefix    []byte
	Retention time.Duration
	// IsArchive adds the idempotency records of the keys.
	IsArchive bool
}

// Definitions is the feeds of the cluster. It is immutable, and has at most [wire.MaxFeedCount] elements.
type Definitions []Definition

// NewDefinitions returns the definitions of the catalog's feeds.
func NewDefinitions(feeds []*pb.Feed) (definitions Definitions) {
	for _, described := range feeds {
		definitions = append(definitions, Definition{
			ID:        described.GetId(),
			Prefix:    described.GetPrefix(),
			Retention: time.Duration(described.GetRetentionMs()) * time.Millisecond,
			IsArchive: described.GetIsArchive(),
		})
	}
	return definitions
}

// withMessages returns d, and then the feed of [wire.OpPublish], which every group has.
func (d Definitions) withMessages() Definitions {
	return append(slices.Clip(d), Definition{ID: wire.MessageFeedID})
}

// Contains reports whether key is in a feed.
func (d Definitions) Contains(key []byte) bool {
	return slices.ContainsFunc(d, func(definition Definition) bool { return bytes.HasPrefix(key, definition.Prefix) })
}

// IsArchive reports whether id is the feed of an archive.
func (d Definitions) IsArchive(id uint64) bool {
	return slices.ContainsFunc(d, func(definition Definition) bool { return definition.ID == id && definition.IsArchive })
}

// GetRetention returns the longest retention of the feeds that overlap span, and whether there is one.
func (d Definitions) GetRetention(span keyspace.Span) (retention time.Duration, hasFeed bool) {
	for _, definition := range d {
		if keyspace.PrefixSpan(definition.Prefix).Overlaps(span) {
			retention = max(retention, definition.Retention)
			hasFeed = true
		}
	}
	return retention, hasFeed
}

// Append appends the definitions to buffer, in the encoding of clusterVersion. None take no bytes.
func (d Definitions) Append(buffer []byte, clusterVersion uint32) []byte {
	for _, definition := range d {
		buffer = wire.AppendBytes(binary.AppendUvarint(buffer, definition.ID), definition.Prefix)
		buffer = binary.AppendVarint(buffer, int64(definition.Retention))
		if version.Archives.IsEnabled(clusterVersion) {
			buffer = append(buffer, 0)
			if definition.IsArchive {
				buffer[len(buffer)-1] = 1
			}
		}
	}
	return buffer
}

// DecodeDefinitions reverses [Definitions.Append]. The result does not alias encoded.
func DecodeDefinitions(encoded []byte, clusterVersion uint32) (definitions Definitions, err error) {
	for reader := wire.NewReader(encoded); len(reader.Rest()) > 0; {
		definitions = append(definitions, Definition{
			ID:        reader.Uvarint(),
			Prefix:    bytes.Clone(reader.Bytes()),
			Retention: time.Duration(reader.Varint()),
			IsArchive: version.Archives.IsEnabled(clusterVersion) && reader.Byte() != 0,
		})
		if reader.Err() != nil || len(definitions) > wire.MaxFeedCount {
			return nil, wire.ErrMalformed
		}
	}
	return definitions, nil
}

// CutAtBound returns a first part of span that lies within one feed or outside all, and reports which.
func (d Definitions) CutAtBound(span keyspace.Span) (part keyspace.Span, isInFeed bool) {
	part = span
	for _, definition := range d {
		switch recorded := keyspace.PrefixSpan(definition.Prefix); {
		case recorded.Contains(span.Start):
			return span.Intersect(recorded), true
		case recorded.Overlaps(part):
			part.End = recorded.Start
		}
	}
	return part, false
}

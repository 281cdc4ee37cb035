package client

import (
	"context"
	"iter"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Pages double in size, so a loop that ends early reads little, and a long one needs few requests.
const (
	firstPageLimit = 128
	maxPageLimit   = 4096
)

// Entry is one key of a scan.
type Entry struct {
	Key      string
	Value    []byte
	Revision uint64
	// ExpiresAt is the zero time if the key does not expire.
	ExpiresAt time.Time
}

func newEntry(record *wire.Record) Entry {
	return Entry{string(record.Key), record.Value, record.Revision, convertExpiry(record.ExpiresAt)}
}

// ScanOption modifies a scan.
type ScanOption func(*scanSettings)

type scanSettings struct {
	flags    wire.Flags
	limit    int
	hasLimit bool
}

// WithLimit ends a scan after limit entries.
func WithLimit(limit int) ScanOption {
	return func(s *scanSettings) {
		s.limit = limit
		s.hasLimit = true
	}
}

// KeysOnly makes a scan return no values.
func KeysOnly() ScanOption { return func(s *scanSettings) { s.flags |= wire.FlagOmitValues } }

// ScanPrefix is [Client.Scan] over the keys that begin with prefix.
func (c *Client) ScanPrefix(ctx context.Context, prefix string, options ...ScanOption) iter.Seq2[Entry, error] {
	return c.Scan(ctx, prefix, string(keyspace.PrefixSpan([]byte(prefix)).End), options...)
}

// Scan iterates in key order over the keys from start up to, but not including, end. An empty end
// is unbounded. An error is the last element.
//
// A scan is not a snapshot: each entry is current at some time during the scan. A key that exists
// throughout the scan appears exactly once, also while ranges split and move.
func (c *Client) Scan(ctx context.Context, start, end string, options ...ScanOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var settings scanSettings
		for _, option := range options {
			option(&settings)
		}
		span := keyspace.Span{Start: []byte(start), End: []byte(end)}
		for pageLimit := firstPageLimit; !span.IsEmpty(); pageLimit = min(2*pageLimit, maxPageLimit) {
			if settings.hasLimit {
				pageLimit = min(pageLimit, settings.limit)
				if pageLimit <= 0 {
					return
				}
			}
			entries, resumeKey, err := c.readPage(ctx, span, settings.flags, pageLimit)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
			if len(resumeKey) == 0 {
				return
			}
			span.Start = resumeKey
			settings.limit -= len(entries)
		}
	}
}

func (c *Client) readPage(
	ctx context.Context, span keyspace.Span, flags wire.Flags, limit int,
) (entries []Entry, resumeKey []byte, err error) {
	operation := wire.Operation{
		Opcode: wire.OpScan, Flags: flags, Key: span.Start, Value: span.End, Options: wire.Options{Limit: uint32(limit)},
	}
	result, err := c.startOperation(ctx, string(operation.Key), operation, nil).Wait()
	if err != nil {
		return nil, nil, err
	}
	resumeKey, err = dispatch.VisitScanPage(result.Value, func(record *wire.Record) {
		entries = append(entries, newEntry(record))
	})
	return entries, resumeKey, err
}

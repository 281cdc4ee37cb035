package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// These causes end [Client.Watch], [Client.Snapshot] or [Client.Mirror]. Their outcome is [ErrNotApplied].
var (
	// ErrNoFeed reports that the span is not within the prefix of one feed; see "hollowbrook feed create".
	ErrNoFeed = watch.ErrNoFeed
	// ErrCursorExpired reports that the feed no longer has all events after the cursor. Continue with a snapshot.
	ErrCursorExpired = watch.ErrCursorExpired
	// ErrSnapshotTooLarge reports that the keys and values of the span exceed [MaxSnapshotSize].
	ErrSnapshotTooLarge = watch.ErrSnapshotTooLarge
)

// MaxSnapshotSize is the limit in bytes of the keys and values of a snapshot.
const MaxSnapshotSize = watch.MaxSnapshotBytes

// Span is the keys from Start up to, but not including, End. An empty End is unbounded.
type Span struct{ Start, End string }

// Prefix returns the span of the keys that begin with prefix.
func Prefix(prefix string) Span {
	return Span{Start: prefix, End: string(keyspace.PrefixSpan([]byte(prefix)).End)}
}

func (s Span) convert() (keyspace.Span, error) {
	span := keyspace.Span{Start: []byte(s.Start), End: []byte(s.End)}
	if span.IsEmpty() || max(len(s.Start), len(s.End)) > MaxKeySize+1 {
		return span, fmt.Errorf("%w: the span %.200s is empty, or a bound exceeds %d bytes", ErrInvalidArgument, span,
			MaxKeySize+1)
	}
	return span, nil
}

// Cursor is a position in a feed, as 47 letters and digits. It is valid for any client and gateway of the cluster,
// and for any span of its feed.
type Cursor string

// EventKind says what has happened to a key.
type EventKind uint8

// The kinds of events.
const (
	// EventPut is any write that leaves a value, such as an increment or a change of the expiry.
	EventPut EventKind = iota + 1
	EventDelete
	// EventExpire occurs only in [Client.Mirror].
	EventExpire
)

func (k EventKind) String() string {
	if k < EventPut || k > EventExpire {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return [...]string{EventPut: "put", EventDelete: "delete", EventExpire: "expire"}[k]
}

// Event is a new state of a key. Only an [EventPut] has more of its Entry than the key.
type Event struct {
	Kind EventKind
	Entry
	// Stamp orders the writes of all keys. Those of one transaction have the same, which others may share.
	Stamp uint64
}

func newEvent(event *wire.Event) Event {
	converted := Event{Kind: EventPut, Entry: newEntry(&event.Record), Stamp: uint64(event.Stamp)}
	if event.IsDelete {
		converted.Kind = EventDelete
		converted.Value = nil
	}
	return converted
}

// Batch is the writes of a span between two cursors.
type Batch struct {
	// Events ascend by Stamp, and hold all writes of the span that each of their transactions has made.
	Events []Event
	// Cursor resumes after Events.
	Cursor Cursor
}

// Watch iterates over the writes of span after cursor, each once and in order. It follows splits, moves and failures,
// and waits while a group of span is down. It ends only with an error, which is the last element.
//
// The empty cursor is the present: the first batch then arrives at once, and each write that begins after it is
// delivered. A batch without events only has a newer cursor.
//
// A slow loop delays no write. Once the feed has dropped what the loop needs, the error is [ErrCursorExpired].
func (c *Client) Watch(ctx context.Context, span Span, cursor Cursor) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		keys, spanErr := span.convert()
		start, cursorErr := watch.ParseCursor(string(cursor))
		if err := errors.Join(spanErr, cursorErr); err != nil {
			yield(Batch{}, &dispatch.Error{Cause: err})
			return
		}
		open := func(config *watch.Config) feedIterator[watch.Batch] { return watch.StartStream(config, keys, start) }
		for batch, err := range iterateFeed(ctx, c, open) {
			converted := Batch{Events: make([]Event, len(batch.Events))}
			for index := range batch.Events {
				converted.Events[index] = newEvent(&batch.Events[index])
			}
			if err == nil {
				converted.Cursor = Cursor(batch.Cursor.String())
			}
			if !yield(converted, err) {
				return
			}
		}
	}
}

// Snapshot is the entries of a span at one point in the order of all writes.
type Snapshot struct {
	// Entries are in key order.
	Entries []Entry
	// Cursor makes [Client.Watch] deliver exactly the later writes.
	Cursor Cursor
}

// Snapshot reads span, which must be within a feed. The result holds whole transactions, and every write that was
// acknowledged before the call. It locks nothing. Config.Timeout applies to each step if ctx has no deadline.
func (c *Client) Snapshot(ctx context.Context, span Span) (Snapshot, error) {
	keys, err := span.convert()
	if err != nil {
		return Snapshot{}, &dispatch.Error{Cause: err}
	}
	open := func(config *watch.Config) feedIterator[watch.Snapshot] { return watch.NewSnapshotCall(config, keys) }
	var snapshot watch.Snapshot
	for snapshot, err = range iterateFeed(ctx, c, open) {
		break
	}
	if err != nil {
		return Snapshot{}, err
	}
	converted := Snapshot{Entries: make([]Entry, len(snapshot.Records)), Cursor: Cursor(snapshot.Cursor.String())}
	for index := range snapshot.Records {
		converted.Entries[index] = newEntry(&snapshot.Records[index])
	}
	return converted, nil
}

// MirrorUpdate is the keys of a span that have changed since the previous update.
type MirrorUpdate struct {
	// IsSnapshot is set if Events has a put for every key of the span. Discard the earlier state then.
	IsSnapshot bool
	// Events has the latest state of each changed key, in key order.
	Events []Event
}

// Mirror iterates over a snapshot of span, and then over its changes and expiries, at most ten times a second. It keeps
// the order of each key, but skips states and may deliver a part of a transaction first. So no group that is down
// delays the keys of others. Where [Client.Watch] would fail with [ErrCursorExpired], it delivers another snapshot.
// It ends only with an error, which is the last element.
func (c *Client) Mirror(ctx context.Context, span Span) iter.Seq2[MirrorUpdate, error] {
	return func(yield func(MirrorUpdate, error) bool) {
		keys, err := span.convert()
		if err != nil {
			yield(MirrorUpdate{}, &dispatch.Error{Cause: err})
			return
		}
		open := func(config *watch.Config) feedIterator[watch.Update] { return watch.StartMirror(config, keys) }
		for update, err := range iterateFeed(ctx, c, open) {
			converted := MirrorUpdate{IsSnapshot: update.IsSnapshot, Events: make([]Event, len(update.Changes))}
			for index := range update.Changes {
				converted.Events[index] = newEvent(&update.Changes[index].Event)
				if update.Changes[index].IsExpiry {
					converted.Events[index].Kind = EventExpire
				}
			}
			if !yield(converted, err) {
				return
			}
		}
	}
}

// feedIterator is a stream, a snapshot call or a mirror.
type feedIterator[Element any] interface {
	Next(done func(Element, error))
	Close()
}

// iterateFeed runs the result of open on the executor of feeds, and yields its elements up to the first error.
func iterateFeed[Element any](
	ctx context.Context, c *Client, open func(*watch.Config) feedIterator[Element],
) iter.Seq2[Element, error] {
	type outcome struct {
		element Element
		err     error
	}
	return func(yield func(Element, error) bool) {
		config := c.feeds
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			config.Timeout = time.Until(deadline)
		}
		var iterator feedIterator[Element]
		config.Executor.Submit(func() { iterator = open(&config) })
		defer config.Executor.Submit(func() { iterator.Close() })
		outcomes := make(chan outcome, 1)
		deliver := func(element Element, err error) { outcomes <- outcome{element, err} }
		for {
			var next outcome
			if ctx.Err() == nil {
				config.Executor.Submit(func() { iterator.Next(deliver) })
			}
			select {
			case next = <-outcomes:
			case <-ctx.Done():
				next.err = ctx.Err()
			case <-c.closing:
				next.err = ErrClosed
			}
			if !yield(next.element, c.convertFeedError(ctx, next.err)) || next.err != nil {
				return
			}
		}
	}
}

// convertFeedError gives err an outcome. A timeout matches both of its causes once the deadline of ctx has passed.
func (c *Client) convertFeedError(ctx context.Context, err error) error {
	select {
	case <-c.closing:
		if err != nil {
			err = ErrClosed // The calls of the iterator may have failed first.
		}
	default:
	}
	deadline, hasDeadline := ctx.Deadline()
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		err = fmt.Errorf("%w: %w", ErrTimeout, err)
	case errors.Is(err, ErrTimeout) && hasDeadline && !time.Now().Before(deadline):
		err = fmt.Errorf("%w: %w", err, context.DeadlineExceeded)
	}
	if err == nil || errors.Is(err, ErrNotApplied) {
		return err
	}
	return &dispatch.Error{Cause: err}
}

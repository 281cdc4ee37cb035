package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxPendingDeleteCount keeps the deletes of single keys below a group's admission limit.
const maxPendingDeleteCount = 2048

// DeletePrefix removes every key that begins with prefix, which must not be empty. It takes one write for each route,
// whatever the number of keys. Keys in a feed are deleted one by one, so that each has an event.
//
// It is not atomic: a key that exists throughout the call is removed, and one that is written during it may stay.
// After an error any part of the keys may be gone, and a repeat continues. Without a deadline in ctx, each of its
// requests has the client's timeout.
func (c *Client) DeletePrefix(ctx context.Context, prefix string) error {
	if prefix == "" {
		return newInvalidError("the prefix is empty, which would remove every key")
	}
	span := keyspace.PrefixSpan([]byte(prefix))
	for isFirst := true; ; isFirst = false {
		deletion := wire.Operation{Opcode: wire.OpDeleteSpan, Key: span.Start, Value: span.End}
		result, err := c.startOperation(ctx, string(deletion.Key), deletion, nil).Wait()
		if errors.Is(err, dispatch.ErrOutdatedGateway) {
			return markAsPartial(c.deleteEachKey(ctx, span))
		}
		if err != nil && isFirst {
			return err
		}
		if err == nil && result.Found {
			err = c.deleteEachKey(ctx, span.Intersect(keyspace.Span{End: result.Value}))
		}
		if err != nil || len(result.Value) == 0 {
			return markAsPartial(err)
		}
		span.Start = result.Value
	}
}

// markAsPartial returns err, which may be nil, as that of a call whose earlier requests may have applied.
func markAsPartial(err error) error {
	if failure, isFailure := errors.AsType[*dispatch.Error](err); isFailure {
		return &dispatch.Error{Cause: failure.Cause, Unknown: true}
	}
	return err
}

// deleteEachKey deletes the keys that a scan of span finds.
func (c *Client) deleteEachKey(ctx context.Context, span keyspace.Span) (err error) {
	var pending []*Future
	waitForOldest := func() {
		_, deleteErr := pending[0].Wait()
		err = cmp.Or(err, deleteErr)
		pending = pending[1:]
	}
	for entry, scanErr := range c.Scan(ctx, string(span.Start), string(span.End), KeysOnly()) {
		if len(pending) == maxPendingDeleteCount {
			waitForOldest()
		}
		err = cmp.Or(err, scanErr)
		if err != nil {
			break
		}
		pending = append(pending, c.DeleteAsync(ctx, entry.Key))
	}
	for len(pending) > 0 {
		waitForOldest()
	}
	return err
}

package main

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/hollowbrook/hollowbrook/client"
)

const (
	outboxPrefix = "outbox/"
	// cursorKey is outside the feed, so that storing a cursor causes no event.
	cursorKey = "outbox-cursor"
	// maxDeleteCount bounds the deletions in progress.
	maxDeleteCount = 128
)

// relay delivers each entry at least once, so the receiver must ignore an order ID that it has seen. The keys are the
// record of what remains to be done. The feed only adds their order, and saves polling.
type relay struct {
	store   *client.Client
	deliver func(orderID string, order []byte) error
}

// run continues from the stored cursor until an error. The caller then runs it again.
func (r *relay) run(ctx context.Context) error {
	stored, err := r.store.Get(ctx, cursorKey)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	err = r.follow(ctx, client.Cursor(stored.Value))
	for errors.Is(err, client.ErrCursorExpired) {
		err = r.follow(ctx, "")
	}
	return err
}

// follow delivers the entries after cursor. Without one, it first delivers all that exist, in key order.
func (r *relay) follow(ctx context.Context, cursor client.Cursor) error {
	needsScan := cursor == ""
	for batch, err := range r.store.Watch(ctx, client.Prefix(outboxPrefix), cursor) {
		if err == nil && needsScan { // The watch has begun, so it has each entry that the scan misses.
			needsScan = false
			err = r.deliverBacklog(ctx)
		}
		if err == nil {
			err = r.deliverBatch(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *relay) deliverBacklog(ctx context.Context) error {
	for entry, err := range r.store.ScanPrefix(ctx, outboxPrefix) {
		if err == nil {
			err = r.deliverEntries(ctx, []client.Entry{entry})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *relay) deliverBatch(ctx context.Context, batch client.Batch) error {
	var entries []client.Entry
	for _, event := range batch.Events {
		if event.Kind == client.EventPut {
			entries = append(entries, event.Entry)
		}
	}
	for part := range slices.Chunk(entries, maxDeleteCount) {
		if err := r.deliverEntries(ctx, part); err != nil {
			return err
		}
	}
	_, err := r.store.Put(ctx, cursorKey, []byte(batch.Cursor))
	return err
}

// deliverEntries deletes an entry only after its delivery, and only if nobody has written it again.
func (r *relay) deliverEntries(ctx context.Context, entries []client.Entry) error {
	var deletions []*client.Future
	for _, entry := range entries {
		if err := r.deliver(strings.TrimPrefix(entry.Key, outboxPrefix), entry.Value); err != nil {
			return err
		}
		deletions = append(deletions, r.store.DeleteAsync(ctx, entry.Key, client.IfRevision(entry.Revision)))
	}
	for _, deletion := range deletions {
		if _, err := deletion.Wait(); err != nil && !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
	return nil
}

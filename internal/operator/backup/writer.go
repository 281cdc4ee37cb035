package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/option"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// A writer has at most this many puts, and bytes of them, in progress.
	maxPendingPutCount, maxPendingPutBytes = 8 << 10, 8 << 20
)

// recordWriter puts records at the rate that the cluster accepts. Puts between two flushes have no order.
type recordWriter struct {
	cluster      *Cluster
	token        wire.FencingToken
	onlyIfAbsent bool
	pending      []pendingPut // Oldest first.
	pendingBytes int
	// skippedCount is the records whose key existed, if onlyIfAbsent is set.
	skippedCount int64
	// fencingEpoch is the epoch of the later run, once a put has failed with [wire.ErrFenced].
	fencingEpoch uint64
}

type pendingPut struct {
	record wire.Record
	future *client.Future
}

func (c *Cluster) newRecordWriter(token wire.FencingToken, onlyIfAbsent bool) *recordWriter {
	return &recordWriter{cluster: c, token: token, onlyIfAbsent: onlyIfAbsent}
}

// put starts to write record, whose memory it keeps until the next flush.
func (w *recordWriter) put(ctx context.Context, record wire.Record) error {
	for len(w.pending) >= maxPendingPutCount || w.pendingBytes >= maxPendingPutBytes {
		if err := w.finishOldest(ctx); err != nil {
			return err
		}
	}
	size := len(record.Key) + len(record.Value)
	if err := w.cluster.waitForLimiter(ctx, size); err != nil {
		return err
	}
	w.pending = append(w.pending, pendingPut{record, w.startPut(ctx, record)})
	w.pendingBytes += size
	return nil
}

// flush waits for all puts.
func (w *recordWriter) flush(ctx context.Context) error {
	for len(w.pending) > 0 {
		if err := w.finishOldest(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w *recordWriter) startPut(ctx context.Context, record wire.Record) *client.Future {
	options := append(make([]client.Option, 0, 3), client.Option(option.WithFencingToken(w.token)))
	if w.onlyIfAbsent {
		options = append(options, client.IfAbsent())
	}
	if record.ExpiresAt != 0 {
		options = append(options, client.WithExpiry(time.UnixMilli(record.ExpiresAt)))
	}
	return w.cluster.Data.PutAsync(ctx, string(record.Key), record.Value, options...)
}

// finishOldest waits for the oldest put. If the cluster has shed that put, it starts it again instead.
func (w *recordWriter) finishOldest(ctx context.Context) error {
	oldest := w.pending[0]
	w.pending = w.pending[1:]
	result, err := oldest.future.Wait()
	if errors.Is(err, wire.ErrFenced) {
		w.fencingEpoch = result.Revision
	}
	switch {
	case errors.Is(err, client.ErrOverloaded) && errors.Is(err, client.ErrNotApplied):
		w.pending = append(w.pending, pendingPut{oldest.record, w.startPut(ctx, oldest.record)})
		return nil
	case errors.Is(err, client.ErrConditionFailed):
		w.skippedCount++
	case err != nil:
		return fmt.Errorf("put %.200q: %w", oldest.record.Key, err)
	}
	w.pendingBytes -= len(oldest.record.Key) + len(oldest.record.Value)
	return nil
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
	pending      []pendingPut // Oldest first.
	pendingBytes int
	// skippedCount is the changes whose condition has failed.
	skippedCount int64
	// fencingEpoch is the epoch of the later run, once a put has failed with [wire.ErrFenced].
	fencingEpoch uint64
}

// Change is one put or delete.
type Change struct {
	wire.Record
	IsDelete bool
	// IfAbsent, or an IfRevision other than 0, skips the change unless the key has that state.
	IfAbsent   bool
	IfRevision uint64
	// PermitsAbsent lets an absent key satisfy IfRevision too, from the local time AbsentFrom on.
	PermitsAbsent bool
	AbsentFrom    time.Time
}

type pendingPut struct {
	change Change
	future *client.Future
	// resultTime receives the time at which future has ended. It is nil if the put has started after change.AbsentFrom.
	resultTime chan time.Time
}

func (c *Cluster) newRecordWriter(token wire.FencingToken) *recordWriter {
	return &recordWriter{cluster: c, token: token}
}

// writeChanges makes all of changes. After an error, its results are those of the writer so far.
func (c *Cluster) writeChanges(
	ctx context.Context, token wire.FencingToken, changes iter.Seq2[Change, error],
) (skippedCount int64, fencingEpoch uint64, _ error) {
	writer := c.newRecordWriter(token)
	for change, err := range changes {
		if err == nil {
			err = writer.write(ctx, change)
		}
		if err != nil {
			return writer.skippedCount, writer.fencingEpoch, err
		}
	}
	err := writer.flush(ctx)
	return writer.skippedCount, writer.fencingEpoch, err
}

// write starts change, whose memory it keeps until the next flush.
func (w *recordWriter) write(ctx context.Context, change Change) error {
	for len(w.pending) >= maxPendingPutCount || w.pendingBytes >= maxPendingPutBytes {
		if err := w.finishOldest(ctx); err != nil {
			return err
		}
	}
	size := len(change.Key) + len(change.Value)
	if err := w.cluster.waitForLimiter(ctx, size); err != nil {
		return err
	}
	w.pending = append(w.pending, w.startPut(ctx, change))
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

func (w *recordWriter) startPut(ctx context.Context, change Change) pendingPut {
	put := pendingPut{change: change}
	if time.Now().Before(change.AbsentFrom) {
		put.resultTime = make(chan time.Time, 1)
	}
	put.future = w.startWrite(ctx, change)
	if put.resultTime != nil { // finishOldest may run minutes later.
		go func() {
			<-put.future.Done()
			put.resultTime <- time.Now()
		}()
	}
	return put
}

func (w *recordWriter) startWrite(ctx context.Context, change Change) *client.Future {
	options := append(make([]client.Option, 0, 3), client.Option(option.WithFencingToken(w.token)))
	if change.IfAbsent {
		options = append(options, client.IfAbsent())
	} else if change.IfRevision != 0 {
		options = append(options, client.IfRevision(change.IfRevision))
	}
	if change.IsDelete {
		return w.cluster.Data.DeleteAsync(ctx, string(change.Key), options...)
	}
	if change.ExpiresAt != 0 {
		options = append(options, client.WithExpiry(time.UnixMilli(change.ExpiresAt)))
	}
	return w.cluster.Data.PutAsync(ctx, string(change.Key), change.Value, options...)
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
		w.pending = append(w.pending, w.startPut(ctx, oldest.change))
		return nil
	case errors.Is(err, client.ErrConditionFailed) && oldest.change.PermitsAbsent && !result.Found &&
		(oldest.resultTime == nil || (<-oldest.resultTime).After(oldest.change.AbsentFrom)):
		change := Change{Record: oldest.change.Record, IfAbsent: true}
		w.pending = append(w.pending, w.startPut(ctx, change))
		return nil
	case errors.Is(err, client.ErrConditionFailed):
		w.skippedCount++
	case err != nil:
		return fmt.Errorf("write %.200q: %w", oldest.change.Key, err)
	}
	w.pendingBytes -= len(oldest.change.Key) + len(oldest.change.Value)
	return nil
}

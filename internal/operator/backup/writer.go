package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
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
	// idempotencyKey is empty, or names the record of this change. firstAttemptTime precedes its attempts in all runs.
	idempotencyKey   string
	firstAttemptTime time.Time
	// reportUnknown is nil unless an earlier run may have made this change. It receives the record if the key is
	// absent, and no idempotency record tells whether that run has stored it.
	reportUnknown func(wire.Record)
}

// removeIdempotencyKey returns c for an attempt without an idempotency record. If an earlier run may have made c, that
// attempt stores no absent key.
func (c Change) removeIdempotencyKey() Change {
	c.idempotencyKey = ""
	if c.reportUnknown != nil {
		c.IfAbsent = false
		c.PermitsAbsent = false
		c.IfRevision = cmp.Or(c.IfRevision, math.MaxUint64) // No key has that revision. The attempt still fences.
	}
	return c
}

// convertToCreation returns the change that follows c, whose IfRevision has met an absent key.
func (c Change) convertToCreation() Change {
	c.IfAbsent = true
	c.IfRevision = 0
	c.PermitsAbsent = false
	c.AbsentFrom = time.Time{}
	if c.idempotencyKey != "" { // Its record has the failed condition.
		c.idempotencyKey += "+"
	}
	return c
}

// writeOutcome is the end of one attempt of a [Change].
type writeOutcome struct {
	err     error
	isFound bool
	// precedesAbsentFrom is set if the condition has failed by [Change.AbsentFrom].
	precedesAbsentFrom bool
	// duration is at least that of the attempt.
	duration time.Duration
}

// resolveOutcome returns the next attempt of c. Without one, c is finished unless err is set.
func (c Change) resolveOutcome(outcome writeOutcome) (next *Change, isSkipped bool, err error) {
	isResumed := c.reportUnknown != nil
	isAbsent := errors.Is(outcome.err, client.ErrConditionFailed) && !outcome.isFound
	switch err := outcome.err; {
	case errors.Is(err, client.ErrOverloaded) && errors.Is(err, client.ErrNotApplied):
		return new(c), false, nil
	case errors.Is(err, client.ErrIdempotencyMismatch) && isResumed: // The first attempt, without a condition, applied.
		return nil, false, nil
	// No record expires within MaxFirstAttemptLead, so a first run then has a wrong clock, and has not applied c.
	case errors.Is(err, client.ErrRetentionExceeded) && (isResumed || outcome.duration < wire.MaxFirstAttemptLead):
		return new(c.removeIdempotencyKey()), false, nil
	case isAbsent && c.PermitsAbsent && !outcome.precedesAbsentFrom:
		return new(c.convertToCreation()), false, nil
	case isAbsent && isResumed:
		c.reportUnknown(c.Record)
		return nil, false, nil
	case errors.Is(err, client.ErrConditionFailed):
		return nil, true, nil
	case err != nil:
		return nil, false, fmt.Errorf("write %.200q: %w", c.Key, err)
	}
	return nil, false, nil
}

type pendingPut struct {
	change    Change
	future    *client.Future
	startTime time.Time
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
	for len(w.pending) >= maxPendingPutCount || w.pendingBytes >= maxPendingPutBytes || w.hasEndedIdempotentPut() {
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

// hasEndedIdempotentPut reports whether the oldest put has an idempotency key and an outcome. It must be finished
// promptly, because its [writeOutcome.duration] would otherwise include the waits of later puts for the limiter.
func (w *recordWriter) hasEndedIdempotentPut() bool {
	if len(w.pending) == 0 || w.pending[0].change.idempotencyKey == "" {
		return false
	}
	select {
	case <-w.pending[0].future.Done():
		return true
	default:
		return false
	}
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
	put := pendingPut{change: change, startTime: time.Now()}
	if put.startTime.Before(change.AbsentFrom) {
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
	options := append(make([]client.Option, 0, 5), client.Option(option.WithFencingToken(w.token)))
	if change.IfAbsent {
		options = append(options, client.IfAbsent())
	} else if change.IfRevision != 0 {
		options = append(options, client.IfRevision(change.IfRevision))
	}
	if change.idempotencyKey != "" {
		attemptTime := change.firstAttemptTime
		if change.reportUnknown == nil { // A slow batch may outlast the retention. The sum ignores steps of the clock.
			attemptTime = attemptTime.Add(time.Since(attemptTime))
		}
		options = append(options, client.WithIdempotencyKey(change.idempotencyKey), client.WithFirstAttempt(attemptTime))
	}
	if change.IsDelete {
		return w.cluster.Data.DeleteAsync(ctx, string(change.Key), options...)
	}
	if change.ExpiresAt != 0 {
		options = append(options, client.WithExpiry(time.UnixMilli(change.ExpiresAt)))
	}
	return w.cluster.Data.PutAsync(ctx, string(change.Key), change.Value, options...)
}

// finishOldest waits for the oldest put. If its change needs another attempt, it starts that instead.
func (w *recordWriter) finishOldest(ctx context.Context) error {
	oldest := w.pending[0]
	w.pending = w.pending[1:]
	result, err := oldest.future.Wait()
	if errors.Is(err, wire.ErrFenced) {
		w.fencingEpoch = result.Revision
	}
	outcome := writeOutcome{err: err, isFound: result.Found, duration: time.Since(oldest.startTime)}
	if oldest.resultTime != nil && errors.Is(err, client.ErrConditionFailed) {
		outcome.precedesAbsentFrom = !(<-oldest.resultTime).After(oldest.change.AbsentFrom)
	}
	next, isSkipped, err := oldest.change.resolveOutcome(outcome)
	switch {
	case err != nil:
		return err
	case next != nil:
		w.pending = append(w.pending, w.startPut(ctx, *next))
		return nil
	case isSkipped:
		w.skippedCount++
	}
	w.pendingBytes -= len(oldest.change.Key) + len(oldest.change.Value)
	return nil
}

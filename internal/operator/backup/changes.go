package backup

import (
	"context"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// TakeExactCut pauses the writes like a backup, and returns the stamp and the time of that instant.
func (c *Cluster) TakeExactCut(ctx context.Context, timeout time.Duration) (capture.Result, error) {
	return c.runCapture(ctx, capture.Config{IsCut: true, Timeout: timeout})
}

// Writer makes changes at the rate that the cluster accepts. Those between two flushes have no order.
type Writer struct{ records *recordWriter }

// NewWriter returns a writer for the run with token, which may be zero.
func (c *Cluster) NewWriter(token wire.FencingToken) *Writer {
	return &Writer{c.newRecordWriter(token)}
}

// Write starts change, whose memory it keeps until the next flush.
func (w *Writer) Write(ctx context.Context, change Change) error { return w.records.write(ctx, change) }

// Flush waits for all changes.
func (w *Writer) Flush(ctx context.Context) error { return w.records.flush(ctx) }

// CountSkipped returns the finished changes whose condition has failed.
func (w *Writer) CountSkipped() int64 { return w.records.skippedCount }

// ApplyEvents writes events, of which each key has at most one, for the run of a restore with token. It stores their
// idempotency records last. After a failure, some writes may still apply until the next run has fenced them.
func (c *Cluster) ApplyEvents(ctx context.Context, token wire.FencingToken, events []wire.Event) error {
	writer := c.NewWriter(token)
	for _, event := range events {
		if !event.IsIdempotencyRecord {
			if err := writer.Write(ctx, Change{Record: event.Record, IsDelete: event.IsDelete}); err != nil {
				return err
			}
		}
	}
	if err := writer.Flush(ctx); err != nil {
		return err
	}
	var records []byte
	for _, event := range events {
		if event.IsIdempotencyRecord {
			event.Revision = 0
			records = event.Record.Append(records)
		}
	}
	_, err := c.restoreIdempotencyRecords(ctx, records, token.Epoch, false)
	return err
}

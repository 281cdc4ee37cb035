package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// PrefixResult counts the keys of a prefix by how they differ from the restored state.
type PrefixResult struct {
	Result
	IsDryRun       bool  `json:"dry_run"`
	CreatedCount   int64 `json:"created_count"`
	ReplacedCount  int64 `json:"replaced_count"`
	DeletedCount   int64 `json:"deleted_count"`
	UnchangedCount int64 `json:"unchanged_count"`
	// SkippedCount is the part of the first three that another client has written since the comparison, and that stay.
	SkippedCount int64 `json:"skipped_count"`
}

// RestorePrefix returns the keys of prefix in a live cluster to the state of target. Each write has the condition that
// its key is still as it was compared. The state is collected in the directory for temporary files first, so that a
// damaged archive changes nothing.
func (a *Archive) RestorePrefix(
	ctx context.Context, cluster *backup.Cluster, target Target, prefix []byte, isDryRun bool,
) (_ PrefixResult, err error) {
	x, err := a.readIndex(ctx)
	if err != nil {
		return PrefixResult{}, err
	}
	planned, err := x.planTarget(target)
	if err != nil {
		return PrefixResult{}, err
	}
	directory, err := os.MkdirTemp("", "hollowbrook-restore-")
	if err != nil {
		return PrefixResult{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	state, err := pebble.Open(directory, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, Logger: errorLogger{}})
	if err != nil {
		return PrefixResult{}, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	cluster.Progress("Reading the state of " + formatTime(planned.timeMs))
	if err := a.collectState(ctx, planned, keyspace.PrefixSpan(prefix), state); err != nil {
		return PrefixResult{}, err
	}
	c := comparison{cluster: cluster, writer: cluster.NewWriter(wire.FencingToken{}), startTime: time.Now()}
	c.result = PrefixResult{Result: newResult(planned.timeMs), IsDryRun: isDryRun}
	if err := c.restoreKeys(ctx, prefix, state); err != nil && !isDryRun {
		return PrefixResult{}, fmt.Errorf("the prefix is restored only in part; run the command again: %w", err)
	} else if err != nil {
		return PrefixResult{}, err
	}
	c.result.SkippedCount = c.writer.CountSkipped()
	return c.result, nil
}

// errorLogger omits the notices of Pebble.
type errorLogger struct{}

func (errorLogger) Infof(string, ...any) {}

func (errorLogger) Errorf(format string, arguments ...any) {
	pebble.DefaultLogger.Errorf(format, arguments...)
}

func (errorLogger) Fatalf(format string, arguments ...any) {
	pebble.DefaultLogger.Fatalf(format, arguments...)
}

// collectState stores the encoded record of each key of span in state.
func (a *Archive) collectState(ctx context.Context, planned plan, span keyspace.Span, state *pebble.DB) error {
	putRecord := func(record wire.Record) error { return state.Set(record.Key, record.Append(nil), pebble.NoSync) }
	if err := backup.VisitBackup(ctx, a.getBaseStore(planned.base.ID), span, putRecord); err != nil {
		return err
	}
	return a.visitShards(ctx, replayedShardCount, func(ctx context.Context, shard int) error {
		if !a.getShardSpan(shard).Overlaps(span) {
			return nil
		}
		return a.visitWindows(ctx, planned.chains[shard], func(w *window) (err error) {
			for _, event := range w.events {
				switch {
				case err != nil || event.IsIdempotencyRecord || !span.Contains(event.Key):
				case event.IsDelete:
					err = state.Delete(event.Key, pebble.NoSync)
				default:
					err = putRecord(event.Record)
				}
			}
			return err
		})
	})
}

// maxClockDifference is how far the command's clock may be behind the cluster's.
const maxClockDifference = 30 * time.Second

// comparison merges a scan of the live keys with the archived ones.
type comparison struct {
	cluster   *backup.Cluster
	writer    *backup.Writer
	startTime time.Time
	result    PrefixResult
}

func (c *comparison) restoreKeys(ctx context.Context, prefix []byte, state *pebble.DB) (err error) {
	archived, err := state.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, archived.Close()) }()
	// restoreNext compares the current archived record with live, which may be nil, and moves to the next.
	restoreNext := func(live *client.Entry) error {
		var record wire.Record
		if _, err := record.Decode(bytes.Clone(archived.Value())); err != nil {
			return errors.Join(err, archived.Error())
		}
		archived.Next()
		return errors.Join(archived.Error(), c.restoreRecord(ctx, record, live))
	}
	archived.First()
	for live, err := range c.cluster.Data.ScanPrefix(ctx, string(prefix)) {
		for err == nil && archived.Valid() && string(archived.Key()) < live.Key {
			err = restoreNext(nil)
		}
		err = errors.Join(err, archived.Error())
		switch {
		case err != nil:
		case archived.Valid() && string(archived.Key()) == live.Key:
			err = restoreNext(&live)
		default:
			c.result.DeletedCount++
			err = c.writeChange(ctx, backup.Change{Record: wire.Record{Key: []byte(live.Key)}, IsDelete: true}, &live)
		}
		if err != nil {
			return err
		}
	}
	for archived.Valid() {
		if err := restoreNext(nil); err != nil {
			return err
		}
	}
	return c.writer.Flush(ctx)
}

// restoreRecord also puts a record that seems to have expired, because only the cluster's time decides that.
func (c *comparison) restoreRecord(ctx context.Context, record wire.Record, live *client.Entry) error {
	hasExpired := record.ExpiresAt != 0 && record.ExpiresAt <= c.startTime.UnixMilli()
	switch {
	case live == nil && hasExpired:
	case live == nil:
		c.result.CreatedCount++
	case bytes.Equal(live.Value, record.Value) && getExpiry(live) == record.ExpiresAt:
		c.result.UnchangedCount++
		return nil
	case hasExpired:
		c.result.DeletedCount++
	default:
		c.result.ReplacedCount++
	}
	return c.writeChange(ctx, backup.Change{Record: record}, live)
}

func getExpiry(entry *client.Entry) int64 {
	if entry.ExpiresAt.IsZero() {
		return 0
	}
	return entry.ExpiresAt.UnixMilli()
}

func (c *comparison) writeChange(ctx context.Context, change backup.Change, live *client.Entry) error {
	if c.result.IsDryRun {
		return nil
	}
	change.IfAbsent = live == nil
	if live != nil {
		change.IfRevision = live.Revision
		if !change.IsDelete && !live.ExpiresAt.IsZero() { // Its expiry is no write of a client.
			change.PermitsAbsent = true
			change.AbsentFrom = live.ExpiresAt.Add(-maxClockDifference)
		}
	}
	return c.writer.Write(ctx, change)
}

package backup

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxHeldPartCount bounds the parts that a restore holds in memory for nodes that do not read them.
const maxHeldPartCount = 32

// keyRestorer writes the data section of a backup.
type keyRestorer struct {
	*loader
	source       *verifiedBackup
	heldParts    *semaphore.Weighted
	writtenCount atomic.Int64
}

func (r *RestoreRun) writeKeys(ctx context.Context) error {
	k := &keyRestorer{
		loader: r.cluster.newLoader(r.Token, r.options.Resume, r.status), source: r.source,
		heldParts: semaphore.NewWeighted(maxHeldPartCount),
	}
	if r.source.FormatVersion < firstPartVersion {
		return visitFiles(ctx, r.source.countFiles(), restoredFileCount, k.putFile)
	}
	return k.visitGroups(ctx, -1, func(ctx context.Context, spans keyspace.Intervals, lanes *errgroup.Group) error {
		for index := 0; index < len(r.source.Parts) && ctx.Err() == nil; index++ {
			if span, hasData := r.source.getDataSpan(index); hasData && spans.Contains(span.Start) {
				lanes.Go(func() error { return k.writePart(ctx, index, span) })
			}
		}
		return context.Cause(ctx)
	})
}

func (k *keyRestorer) reportKeys(keyCount int64) {
	k.cluster.reportProgress("Restored %d of %d keys", k.writtenCount.Add(keyCount), k.source.KeyCount)
}

// putFile writes a file of version 1 or 2, whose sections are pages of any spans.
func (k *keyRestorer) putFile(ctx context.Context, index int) error {
	sections, err := k.source.readFile(ctx, index)
	if err != nil {
		return err
	}
	var records []byte
	for _, restored := range sections {
		if restored.tag == pb.Section_SECTION_DATA {
			records = append(records, restored.records...)
		}
	}
	if err := k.putRecords(ctx, records, keyspace.Intervals{{}}); err != nil {
		return err
	}
	var keyCount int64
	for _, err := range wire.DecodeRecords(records) {
		if err == nil {
			keyCount++
		}
	}
	k.reportKeys(keyCount)
	return nil
}

func (k *keyRestorer) writePart(ctx context.Context, index int, span keyspace.Span) error {
	part := k.source.Parts[index]
	useRecords := func(use func([]byte) error) error {
		if err := k.heldParts.Acquire(ctx, 1); err != nil {
			return err
		}
		defer k.heldParts.Release(1)
		sections, err := k.source.readFile(ctx, index)
		if err != nil {
			return err
		}
		return use(sections[0].records)
	}
	remaining, err := k.loadTables(ctx, span, &tableSource{
		byteCount: part.ByteCount, recordCount: part.RecordCount, location: k.source.store.Locate(""), hash: part.Hash,
		useRecords: useRecords, keepsExisting: true,
	})
	if err == nil && len(remaining) > 0 {
		err = useRecords(func(records []byte) error { return k.putRecords(ctx, records, remaining) })
	}
	if err == nil {
		k.reportKeys(part.RecordCount)
	}
	return err
}

package workload

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Digest identifies the keys and values of all records without a TTL.
type Digest struct {
	Records int64  `json:"records"`
	Bytes   int64  `json:"bytes"`
	Hash    string `json:"digest"`
}

// ComputeDigest scans the whole cluster, which nobody should be writing to. Equal digests before and
// after a crash show that every record survived it.
func ComputeDigest(ctx context.Context, target Target) (Digest, error) {
	pool := newClientPool(target, 1, 1)
	defer pool.close()
	var digest Digest
	var start, encoded []byte
	hash := xxhash.New()
	addRecord := func(record *wire.Record) {
		if record.ExpiresAt == 0 {
			digest.Records++
			digest.Bytes += int64(len(record.Key) + len(record.Value))
			encoded = wire.AppendBytes(wire.AppendBytes(encoded[:0], record.Key), record.Value)
			_, _ = hash.Write(encoded) // It never fails.
		}
	}
	for isFirst := true; isFirst || len(start) > 0; isFirst = false {
		var pageErr error
		err := pool.runBulk(ctx, &bulkJob{
			count: 1,
			build: func(_ int64, operation *wire.Operation) {
				operation.Opcode = wire.OpScan
				operation.Key = append(operation.Key, start...)
				operation.Limit = wire.MaxScanLimit
			},
			handle: func(_ int64, result *wire.Result) {
				var resumeKey []byte
				resumeKey, pageErr = dispatch.VisitScanPage(result.Value, addRecord)
				start = append(start[:0], resumeKey...)
			},
		})
		if err == nil {
			err = pageErr
		}
		if err != nil {
			return Digest{}, fmt.Errorf("scan the cluster: %w", err)
		}
	}
	digest.Hash = fmt.Sprintf("%016x", hash.Sum64())
	return digest, nil
}

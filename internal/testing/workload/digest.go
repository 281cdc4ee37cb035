package workload

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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
	var encoded []byte
	hash := xxhash.New()
	addRecord := func(record *wire.Record) {
		if record.ExpiresAt == 0 {
			digest.Records++
			digest.Bytes += int64(len(record.Key) + len(record.Value))
			encoded = wire.AppendBytes(wire.AppendBytes(encoded[:0], record.Key), record.Value)
			_, _ = hash.Write(encoded) // It never fails.
		}
	}
	if err := pool.scanSpan(ctx, keyspace.Span{}, addRecord); err != nil {
		return Digest{}, fmt.Errorf("scan the cluster: %w", err)
	}
	digest.Hash = fmt.Sprintf("%016x", hash.Sum64())
	return digest, nil
}

package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// A scan for revisions ends once it has passed maxScanFactor times as many keys as it needs.
	maxScanFactor = 4
	// maxPendingGetCount bounds the gets that replace it, because those return values.
	maxPendingGetCount = 512
)

// readRevisions returns the revision of each of keys, which ascend, or 0 if it is absent.
func (c *Cluster) readRevisions(ctx context.Context, keys [][]byte) ([]uint64, error) {
	revisions := make([]uint64, len(keys))
	readCount := c.scanRevisions(ctx, keys, revisions)
	var pending []*client.Future
	for readCount < len(keys) {
		for len(pending) < min(maxPendingGetCount, len(keys)-readCount) {
			pending = append(pending, c.Data.GetAsync(ctx, string(keys[readCount+len(pending)])))
		}
		result, err := pending[0].Wait()
		switch {
		case errors.Is(err, client.ErrOverloaded):
			pending[0] = c.Data.GetAsync(ctx, string(keys[readCount]))
			continue
		case err == nil:
			revisions[readCount] = result.Revision
		case !errors.Is(err, client.ErrNotFound):
			return nil, fmt.Errorf("read %.200q: %w", keys[readCount], err)
		}
		pending[0] = nil
		pending = pending[1:]
		readCount++
	}
	return revisions, nil
}

// scanRevisions sets the first readCount of revisions. A scan also fails between two prefixes of a user's grant.
func (c *Cluster) scanRevisions(ctx context.Context, keys [][]byte, revisions []uint64) (readCount int) {
	remainingCount := maxScanFactor * len(keys)
	end := keyspace.NextKey(keys[len(keys)-1])
	for entry, err := range c.Data.Scan(ctx, string(keys[0]), string(end), client.KeysOnly()) {
		remainingCount--
		if err != nil || remainingCount < 0 {
			return readCount
		}
		index, isFound := slices.BinarySearchFunc(keys, []byte(entry.Key), bytes.Compare)
		readCount = index
		if isFound {
			revisions[index] = entry.Revision
			readCount++
		}
	}
	return len(keys)
}

// encodeRevisions returns the varints of the differences between neighbors, or nothing if all are 0.
func encodeRevisions(revisions []uint64) (encoded []byte) {
	if !slices.ContainsFunc(revisions, func(revision uint64) bool { return revision != 0 }) {
		return nil
	}
	var previous uint64
	for _, revision := range revisions {
		encoded = binary.AppendVarint(encoded, int64(revision-previous)) //nolint:gosec // The decoder wraps too.
		previous = revision
	}
	return encoded
}

// decodeRevisions reverses encodeRevisions for keyCount revisions.
func decodeRevisions(encoded []byte, keyCount int64) ([]uint64, error) {
	revisions := make([]uint64, keyCount)
	if len(encoded) == 0 {
		return revisions, nil
	}
	var previous uint64
	for index := range revisions {
		difference, size := binary.Varint(encoded)
		if size <= 0 {
			return nil, fmt.Errorf("the progress file has %d revisions for %d keys", index, keyCount)
		}
		encoded = encoded[size:]
		previous += uint64(difference) //nolint:gosec // The encoder has wrapped too.
		revisions[index] = previous
	}
	if len(encoded) > 0 {
		return nil, fmt.Errorf("the progress file has more revisions than the %d keys", keyCount)
	}
	return revisions, nil
}

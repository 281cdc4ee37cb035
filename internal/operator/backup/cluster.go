package backup

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// OperationTimeout is the timeout that [Cluster.Data] should have: it outlasts any failover.
	OperationTimeout  = 30 * time.Second
	limiterBurstBytes = 1 << 20
	// Pre-splitting aims at half of the size at which the scheduler splits a route.
	targetPieceSize = 128 << 20
	minKeysPerPiece = 1000
	maxSampledKeys  = 1 << 17
)

// Cluster is the cluster that a command copies from or to.
type Cluster struct {
	Data  *client.Client
	Admin *admin.Client
	// Limiter paces the bytes of keys and values. See [NewLimiter].
	Limiter *rate.Limiter
	// Progress receives at most one line a second.
	Progress func(line string)

	progressPacing rate.Sometimes
}

// NewLimiter returns a limiter of mibPerSecond, or no limit for 0.
func NewLimiter(mibPerSecond float64) *rate.Limiter {
	if mibPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(mibPerSecond*(1<<20)), limiterBurstBytes)
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	c.progressPacing.Do(func() {
		c.progressPacing.Interval = time.Second
		c.Progress(fmt.Sprintf(format, arguments...))
	})
}

func (c *Cluster) waitForLimiter(ctx context.Context, byteCount int) error {
	if c.Limiter.Limit() == rate.Inf {
		return nil
	}
	for ; byteCount > 0; byteCount -= c.Limiter.Burst() {
		if err := c.Limiter.WaitN(ctx, min(byteCount, c.Limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) isEmpty(ctx context.Context, span keyspace.Span) (bool, error) {
	for _, err := range c.Data.Scan(ctx, string(span.Start), string(span.End)) {
		return false, err
	}
	return true, nil
}

// keySample is a uniform sample of the keys to be written, with their bounds and totals.
type keySample struct {
	Totals
	keys            [][]byte
	lowest, highest []byte
}

func (s *keySample) addRecord(record *wire.Record) {
	s.Totals.addRecord(record)
	if s.KeyCount == 1 || bytes.Compare(record.Key, s.lowest) < 0 {
		s.lowest = append(s.lowest[:0], record.Key...)
	}
	if bytes.Compare(record.Key, s.highest) > 0 {
		s.highest = append(s.highest[:0], record.Key...)
	}
	if len(s.keys) < maxSampledKeys {
		s.keys = append(s.keys, bytes.Clone(record.Key))
	} else if index := rand.Int64N(s.KeyCount); index < maxSampledKeys {
		s.keys[index] = bytes.Clone(record.Key)
	}
}

// presplit spreads the span of sample over the groups. It leaves a span that holds data as it is.
func (c *Cluster) presplit(ctx context.Context, sample *keySample, status admin.Status) error {
	groups := slices.DeleteFunc(slices.Clone(status.Groups), func(group admin.GroupStatus) bool { return group.State != admin.GroupActive })
	pieceCount := int(min(max(int64(len(groups)), sample.ByteCount/targetPieceSize), sample.KeyCount/minKeysPerPiece))
	if pieceCount < 2 || len(groups) == 0 {
		return nil
	}
	// The last key stays outside the span, because its successor may exceed the key size limit.
	span := keyspace.Span{Start: sample.lowest, End: sample.highest}
	if empty, err := c.isEmpty(ctx, span); !empty || span.IsEmpty() {
		return err
	}
	slices.SortFunc(sample.keys, bytes.Compare)
	sample.keys[0] = span.Start
	var cuts []admin.Cut
	for piece := range pieceCount {
		cuts = append(cuts, admin.Cut{Key: sample.keys[piece*len(sample.keys)/pieceCount], Group: groups[piece%len(groups)].ID})
	}
	cuts = slices.CompactFunc(append(cuts, admin.Cut{Key: span.End}), func(a, b admin.Cut) bool { return bytes.Equal(a.Key, b.Key) })
	c.Progress(fmt.Sprintf("Splitting into %d pieces", pieceCount))
	_, err := c.Admin.Split(ctx, cuts)
	return err
}

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// ScrubBytes is what a replica reads in a round without an end. It bounds the changes that the
	// round's entry copies from the cache, as a page does for a scan.
	ScrubBytes = 256 << 10
	// digestVersion must change whenever equal states would get other hashes.
	digestVersion = 1
)

// ErrNoCapture reports that no scrub round has been applied since the last call of [Store.ComputeDigest].
var ErrNoCapture = errors.New("no scrub round is pending")

// EncodeScrubRound returns the log entry at which every replica captures the start of span, a span
// of storage keys. An empty span.Start begins a pass, and each later round starts at the end of a digest.
func EncodeScrubRound(roundID uint64, span keyspace.Span) []byte {
	entry := binary.LittleEndian.AppendUint64(appendEntryHeader(nil, kindScrub), roundID)
	return wire.AppendBytes(wire.AppendBytes(entry, span.Start), span.End)
}

// capture is the state of a span at the entry of a scrub round.
type capture struct {
	roundID  uint64
	span     keyspace.Span
	maxBytes int
	// view is nil from the metadata on. Those keys are not records, and differ between replicas.
	view      *engine.View
	expiry    expiryRule
	ownership *ownership.State
	// counters encodes the replicated state that is not in records, or a summary of it.
	counters []byte
}

// applyScrubRound replaces the pending capture, so a replica that replays its log reads few of them.
func (a *applier) applyScrubRound(body []byte) error {
	s := a.store
	reader := wire.NewReader(body)
	c := &capture{roundID: reader.Fixed64(), maxBytes: ScrubBytes, ownership: s.state.ownership}
	c.expiry = s.state.getExpiryRule()
	c.span = keyspace.Span{Start: bytes.Clone(reader.Bytes()), End: bytes.Clone(reader.Bytes())}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode scrub round: %w", err)
	}
	s.state.scrubCursor = c.span.Start
	if len(c.span.End) > 0 {
		c.maxBytes *= 2 // The span was one replica's whole read, and may have grown since.
	}
	c.counters = binary.AppendUvarint(binary.AppendVarint(nil, s.state.logTime), s.state.revision)
	c.counters = s.state.settings.append(c.counters)
	c.counters = s.state.sessions.AppendCounters(c.counters)
	c.counters = s.state.transactions.AppendSpan(c.counters, keyspace.Span{})
	c.counters = s.state.loads.append(s.state.fences.Append(c.counters))
	if s.state.stamp != 0 {
		c.counters = s.state.history.Append(binary.AppendUvarint(c.counters, uint64(s.state.stamp)))
	}
	if s.state.canExtendRecords() { // Before that, a replica of release 0.1.0 must get the same hash.
		directory := s.state.idempotency
		directory.requestKeyExpiry = 0 // It differs between replicas.
		c.counters = directory.append(c.counters)
	}
	c.span = c.span.Intersect(layout.AllKeys)
	if layout.RecordKeys.Contains(c.span.Start) {
		c.span = c.span.Intersect(layout.RecordKeys)
		var err error
		c.view, err = s.engine.OpenView(engine.ViewOptions{
			Span: c.span, MaxCount: c.maxBytes, MaxBytes: c.maxBytes, LogTime: s.state.logTime,
		})
		if err != nil {
			return err
		}
	}
	s.pendingCapture.Swap(c).release()
	if s.config.OnScrubRound != nil {
		s.config.OnScrubRound()
	}
	return nil
}

func (c *capture) release() {
	if c != nil {
		c.view.Close()
	}
}

// GetScrubCursor returns the start of the last applied scrub round. It survives restarts.
func (s *Store) GetScrubCursor() []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.state.scrubCursor
}

// ComputeDigest reads the span of the last applied scrub round, as it was at that entry. The digest's
// end is empty at the end of a pass. Damage that the read finds stops the store. It may block on the disk.
func (s *Store) ComputeDigest() (*pb.Digest, error) {
	if err := s.engine.BeginUse(); err != nil {
		return nil, err
	}
	defer s.engine.EndUse()
	c := s.pendingCapture.Swap(nil)
	if c == nil {
		return nil, ErrNoCapture
	}
	defer c.release()
	hash := xxhash.New()
	_, _ = hash.Write(c.counters) // Never fails.
	err := c.ownership.WriteHash(hash)
	if err != nil {
		return nil, err
	}
	digest := &pb.Digest{Version: digestVersion, RoundId: c.roundID}
	if c.view != nil {
		err = c.hashRecords(hash, digest)
	} else {
		var readBytes int
		digest.End, readBytes, err = s.engine.VerifyKeys(c.span, c.maxBytes)
		digest.ReadBytes = uint64(readBytes)
	}
	if err == nil {
		err = s.engine.VerifyTables(c.span.Intersect(keyspace.Span{End: digest.End}))
	}
	if err != nil {
		return nil, err
	}
	if digest.End == nil && !bytes.Equal(c.span.End, layout.AllKeys.End) {
		digest.End = c.span.End
	}
	digest.Hash = hash.Sum64()
	return digest, nil
}

// hashRecords leaves out the expired records, because each replica removes them at its own pace.
func (c *capture) hashRecords(hash *xxhash.Digest, digest *pb.Digest) error {
	var encoded []byte
	resumeKey, err := c.view.VisitRecords(func(key []byte, record *engine.Record) bool {
		digest.ReadBytes += uint64(len(key) + len(record.Value))
		if !c.expiry.hasExpired(key, record) {
			encoded = appendExportedRecord(encoded[:0], key, record)
			_, _ = hash.Write(encoded) // Never fails.
		}
		return true
	})
	digest.End = bytes.Clone(resumeKey)
	return err
}

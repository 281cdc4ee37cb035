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
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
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
	view      *view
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
	c.counters = s.state.fences.Append(c.counters)
	if s.state.canExtendRecords() { // Before that, a replica of release 0.1.0 must get the same hash.
		directory := s.state.idempotency
		directory.requestKeyExpiry = 0 // It differs between replicas.
		c.counters = directory.append(c.counters)
	}
	c.span = c.span.Intersect(layout.AllKeys)
	if layout.RecordKeys.Contains(c.span.Start) {
		c.span = c.span.Intersect(layout.RecordKeys)
		c.view = s.engine.getView()
		if err := c.view.capture(c.span, c.maxBytes, c.maxBytes, s.state.logTime); err != nil {
			s.releaseCapture(c)
			return err
		}
	}
	s.releaseCapture(s.pendingCapture.Swap(c))
	if s.config.OnScrubRound != nil {
		s.config.OnScrubRound()
	}
	return nil
}

func (s *Store) releaseCapture(c *capture) {
	if c != nil && c.view != nil {
		s.engine.releaseView(c.view)
	}
}

// GetScrubCursor returns the start of the last applied scrub round. It survives restarts.
func (s *Store) GetScrubCursor() []byte {
	s.engine.mutex.RLock()
	defer s.engine.mutex.RUnlock()
	return s.state.scrubCursor
}

// ComputeDigest reads the span of the last applied scrub round, as it was at that entry. The digest's
// end is empty at the end of a pass. Damage that the read finds stops the store. It may block on the disk.
func (s *Store) ComputeDigest() (*pb.Digest, error) {
	if err := s.engine.beginUse(); err != nil {
		return nil, err
	}
	defer s.engine.endUse()
	c := s.pendingCapture.Swap(nil)
	if c == nil {
		return nil, ErrNoCapture
	}
	defer s.releaseCapture(c)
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
		err = s.readLocalKeys(c, digest)
	}
	if err == nil {
		err = s.engine.verifyTables(c.span.Intersect(keyspace.Span{End: digest.End}))
	}
	if err != nil {
		return nil, s.engine.checkCorruption(err)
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
	resumeKey, err := c.view.visitRecords(func(key []byte, record *cache.Record) bool {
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

// readLocalKeys reads keys that differ between replicas, only to verify the checksums of their blocks.
func (s *Store) readLocalKeys(c *capture, digest *pb.Digest) error {
	if c.span.IsEmpty() {
		return nil
	}
	disk, err := s.engine.database.newReader(c.span)
	if err != nil {
		return err
	}
	for isValid := disk.First(); isValid; isValid = disk.Next() {
		if digest.ReadBytes >= uint64(c.maxBytes) {
			digest.End = bytes.Clone(disk.Key())
			break
		}
		digest.ReadBytes += uint64(len(disk.Key()))
	}
	return disk.close()
}

// verifyTables checks the files of span. A read of its records needs no filter, and may take blocks from memory.
func (e *engine) verifyTables(span keyspace.Span) error {
	if span.IsEmpty() {
		return nil
	}
	if err := e.database.lookupIndex.FindDamage(span); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// vacancyPageBytes is the records that the test of an empty span reads from one view.
const vacancyPageBytes = 64 << 10

// LoadBuilder encodes the attachments of an entry of [EncodeTableLoad]. It is not safe for concurrent use.
type LoadBuilder struct {
	tables   *engine.TableBuilder
	span     keyspace.Span
	revision uint64
	// storageKey is that of the last record, or nil.
	storageKey []byte
}

// NewLoadBuilder returns a builder for the records within span. The other arguments are those of the
// [engine.TableBuilder].
func (s *Store) NewLoadBuilder(
	span keyspace.Span, revision uint64, expectedBytes int, getShare func() float64,
) *LoadBuilder {
	return &LoadBuilder{tables: s.engine.NewTableBuilder(expectedBytes, getShare), span: span, revision: revision}
}

// UseBuffer sets [engine.TableBuilder.Buffer].
func (b *LoadBuilder) UseBuffer(buffer []byte) { b.tables.Buffer = buffer }

// Add fails with [wire.ErrMalformed] unless record could be put, and its key exceeds the previous one.
func (b *LoadBuilder) Add(record *wire.Record) error {
	if !b.span.Contains(record.Key) {
		return nil
	}
	isAscending := b.storageKey == nil || bytes.Compare(record.Key, b.storageKey[1:]) > 0
	if !isAscending || len(record.Key) > wire.MaxKeySize || len(record.Value) > wire.MaxValueSize || record.ExpiresAt < 0 {
		return fmt.Errorf("the record of key %.200q is invalid or out of order: %w", record.Key, wire.ErrMalformed)
	}
	b.storageKey = appendDataKey(b.storageKey[:0], record.Key)
	stored := newStoredRecord(record)
	stored.Revision = b.revision
	b.tables.Add(b.storageKey, &stored)
	return nil
}

// Finish returns the contents of the files.
func (b *LoadBuilder) Finish() ([][]byte, error) { return b.tables.Finish() }

// EncodeTableLoad returns the log entry of load, which needs cluster version 5. Its [Completer] receives an encoded
// [pb.TableLoadResult].
func EncodeTableLoad(load *pb.TableLoad) ([]byte, error) {
	if load.GetSpan().Decode().IsEmpty() || load.GetJob() == 0 || load.GetRevision() > MaxRaisedRevision {
		return nil, fmt.Errorf("a load needs a span, a job and a revision of at most %d: %w",
			uint64(MaxRaisedRevision), wire.ErrMalformed)
	}
	return proto.MarshalOptions{}.MarshalAppend(appendEntryHeader(nil, kindTableLoad), load)
}

func (a *applier) applyTableLoad(body []byte) error {
	var load pb.TableLoad
	if err := proto.Unmarshal(body, &load); err != nil {
		return fmt.Errorf("decode a load of tables: %w", err)
	}
	s := &a.store.state
	var outcome pb.TableLoadResult_Outcome
	var err error
	switch id := newLoadID(&load); {
	case slices.Contains(s.loads, id):
		outcome = pb.TableLoadResult_LOADED
	case s.loads.mayHaveEvicted(id):
		outcome = pb.TableLoadResult_UNKNOWN
	default:
		outcome, err = a.decideLoad(&load)
		if err == nil && outcome == pb.TableLoadResult_LOADED {
			s.revision = load.GetRevision()
			s.loads.add(id)
			err = a.loadTables(load.GetSpan().Decode())
		}
	}
	result := &pb.TableLoadResult{Outcome: outcome, Revision: s.revision, Epoch: s.fences.GetEpoch(load.GetJob())}
	encoded, encodeErr := proto.Marshal(result)
	a.releaseRecord = encoded
	return errors.Join(err, encodeErr)
}

// decideLoad permits a load only where it equals one put of each key that has no other effect.
func (a *applier) decideLoad(load *pb.TableLoad) (pb.TableLoadResult_Outcome, error) {
	s := &a.store.state
	span := load.GetSpan().Decode()
	spanState := s.ownership.Find(span.Start)
	outsideFeeds, isInFeed := s.settings.Feeds.CutAtBound(span)
	switch {
	case spanState.Phase != ownership.Owned || !spanState.Covers(span):
		return pb.TableLoadResult_NOT_OWNED, nil
	case !s.fences.Admit(wire.FencingToken{Job: load.GetJob(), Epoch: load.GetEpoch()}):
		return pb.TableLoadResult_FENCED, nil
	case isInFeed || !outsideFeeds.Equal(span) || s.transactions.HasIntentOrWatch(span),
		s.fences.IsExcluded(load.GetJob()), a.getTimeLead() > 0:
		return pb.TableLoadResult_NEEDS_PUTS, nil
	}
	if !load.GetKeepsExisting() {
		if hasKey, err := a.hasKey(span); hasKey || err != nil {
			return pb.TableLoadResult_NEEDS_PUTS, err
		}
	}
	if load.GetRevision() <= s.revision {
		return pb.TableLoadResult_STALE_REVISION, nil
	}
	return pb.TableLoadResult_LOADED, nil
}

// hasKey reports whether span has a key that has not expired.
func (a *applier) hasKey(span keyspace.Span) (hasKey bool, err error) {
	s := &a.store.state
	rule := s.getExpiryRule()
	for rest := layout.Data.MapSpan(span); rest.Start != nil && !hasKey && err == nil; {
		var view *engine.View
		view, err = a.store.engine.OpenView(engine.ViewOptions{
			Span: rest, MaxCount: 1, MaxBytes: vacancyPageBytes, LogTime: s.logTime,
		})
		if err != nil {
			return false, err
		}
		rest.Start, err = view.VisitRecords(func(key []byte, record *engine.Record) bool {
			hasKey = !rule.hasExpired(key, record)
			return !hasKey
		})
		rest.Start = bytes.Clone(rest.Start)
		view.Close()
	}
	return hasKey, err
}

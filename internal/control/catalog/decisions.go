package catalog

import (
	"iter"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The retention of the decision log. Skips have their own limit, so they never evict a change.
const (
	RetainedChangeCount = 20_000
	RetainedSkipCount   = 10_000
	// maxFoldGapMs is the longest interval between two skips that fold into one record.
	maxFoldGapMs = 60_000
)

// The values of [pb.DecisionRecord.Action].
const (
	ActionSplit  = "split"
	ActionMove   = "move"
	ActionMerge  = "merge"
	ActionCancel = "cancel"
	ActionSkip   = "skip"
)

// The reason codes that do not come from the scheduler's policy.
const (
	ReasonManual         = "manual"
	ReasonHandoffStalled = "handoff_stalled"
	ReasonStaleRoute     = "stale_route"
	ReasonRejected       = "rejected"
)

type foldKey struct {
	term, routeID uint64
	group         uint32
	reason        string
}

func newFoldKey(record *pb.DecisionRecord) foldKey {
	return foldKey{record.Term, record.RouteId, record.Group, record.Reason}
}

type decisionLog struct {
	changes, skips btree.Map[uint64, *pb.DecisionRecord] // By sequence.
	// foldable holds the sequence of the latest record in skips for each key.
	foldable     map[foldKey]uint64
	lastSequence uint64
}

// cloneDecision returns a record that the catalog may modify.
func cloneDecision(record *pb.DecisionRecord) *pb.DecisionRecord {
	if record == nil {
		return &pb.DecisionRecord{}
	}
	return proto.CloneOf(record)
}

// logDecision stamps and stores record, which it takes ownership of.
func (s *State) logDecision(record *pb.DecisionRecord) {
	log := &s.decisions
	log.lastSequence++
	record.Sequence = log.lastSequence
	record.Term = s.term
	record.CatalogVersion = s.version
	record.TimeMs = s.timeMs
	record.FirstTimeMs = s.timeMs
	record.Count = max(record.Count, 1)
	if record.Action == ActionSkip {
		if previous, found := log.skips.Get(log.foldable[newFoldKey(record)]); found &&
			s.timeMs-previous.TimeMs <= maxFoldGapMs {
			record.Count += previous.Count
			record.FirstTimeMs = previous.FirstTimeMs
			log.skips.Delete(previous.Sequence)
		}
	}
	log.insert(record)
}

func (l *decisionLog) insert(record *pb.DecisionRecord) {
	if record.Action != ActionSkip {
		l.changes.Set(record.Sequence, record)
		if l.changes.Len() > RetainedChangeCount {
			l.changes.PopMin()
		}
		return
	}
	l.foldable[newFoldKey(record)] = record.Sequence
	l.skips.Set(record.Sequence, record)
	if l.skips.Len() > RetainedSkipCount {
		l.deleteOldestSkip()
	}
}

func (l *decisionLog) deleteOldestSkip() {
	sequence, oldest, _ := l.skips.PopMin()
	if l.foldable[newFoldKey(oldest)] == sequence {
		delete(l.foldable, newFoldKey(oldest))
	}
}

// LastDecisionSequence returns the sequence of the latest decision.
func (v *View) LastDecisionSequence() uint64 { return v.decisions.lastSequence }

// DecisionsAfter iterates in sequence order over the retained decisions that follow sequence.
func (v *View) DecisionsAfter(sequence uint64) iter.Seq[*pb.DecisionRecord] {
	return func(yield func(*pb.DecisionRecord) bool) {
		if sequence >= v.decisions.lastSequence {
			return
		}
		changes := v.decisions.changes.Iter()
		skips := v.decisions.skips.Iter()
		hasChange := changes.Seek(sequence + 1)
		hasSkip := skips.Seek(sequence + 1)
		for hasChange || hasSkip {
			var record *pb.DecisionRecord
			if hasChange && (!hasSkip || changes.Key() < skips.Key()) {
				record = changes.Value()
				hasChange = changes.Next()
			} else {
				record = skips.Value()
				hasSkip = skips.Next()
			}
			if !yield(record) {
				return
			}
		}
	}
}

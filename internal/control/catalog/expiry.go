package catalog

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// PlanHistoryExpiry returns the command that deletes the deltas and decisions from before beforeMs, or
// nil if there are none.
func (v *View) PlanHistoryExpiry(beforeMs int64) *pb.ExpireHistory {
	command := &pb.ExpireHistory{BeforeMs: beforeMs}
	for _, delta := range v.history {
		if delta.TimeMs >= beforeMs {
			break
		}
		command.ThroughVersion = delta.Version
	}
	hasOldDecision := startsBefore(&v.decisions.changes, beforeMs) || startsBefore(&v.decisions.skips, beforeMs)
	if command.ThroughVersion == 0 && !hasOldDecision {
		return nil
	}
	return command
}

// PlanHistoryTruncation returns the command that deletes the oldest deltas beyond maxBytes, or nil if there are none.
func (v *View) PlanHistoryTruncation(maxBytes int) *pb.ExpireHistory {
	size := 0
	for _, delta := range slices.Backward(v.history) {
		for _, routes := range [][]*pb.Route{delta.Before, delta.After} {
			for _, route := range routes {
				size += measureRoute(route.Decode())
			}
		}
		if size > maxBytes {
			return &pb.ExpireHistory{ThroughVersion: delta.Version}
		}
	}
	return nil
}

// startsBefore reports whether the oldest of records last occurred before timeMs.
func startsBefore(records *btree.Map[uint64, *pb.DecisionRecord], timeMs int64) bool {
	_, oldest, found := records.Min()
	return found && oldest.TimeMs < timeMs
}

func (s *State) expireHistory(command *pb.ExpireHistory) {
	s.expireLossySpans(command.GetBeforeMs())
	s.history = slices.DeleteFunc(slices.Clone(s.history), func(delta *pb.VersionDelta) bool {
		return delta.Version <= command.GetThroughVersion()
	})
	for startsBefore(&s.decisions.changes, command.GetBeforeMs()) {
		s.decisions.changes.PopMin()
	}
	for startsBefore(&s.decisions.skips, command.GetBeforeMs()) {
		s.decisions.deleteOldestSkip()
	}
}

package dashboard

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// maxDecisionCount is as many as the catalog retains.
const maxDecisionCount = 30_000

// decisionLog is a copy of the catalog's recent decisions.
type decisionLog struct {
	decisions    []documents.Decision // In Sequence order.
	lastSequence uint64
}

// skipID is what stays equal when a repeat folds into a skip.
type skipID struct {
	firstTimeMs int64
	routeID     keyspace.RouteID
	group       keyspace.GroupID
	reason      string
}

func newSkipID(decision documents.Decision) skipID {
	return skipID{decision.FirstTime.UnixMilli(), decision.RouteID, decision.Group, decision.Reason}
}

func (l *decisionLog) add(added []documents.Decision) {
	if len(added) == 0 {
		return
	}
	folded := map[skipID]bool{}
	for index, decision := range added {
		added[index].Evidence = nil // The page does not show it.
		if decision.IsSkip() {
			folded[newSkipID(decision)] = true
		}
	}
	l.decisions = slices.DeleteFunc(l.decisions, func(old documents.Decision) bool {
		return old.IsSkip() && folded[newSkipID(old)]
	})
	l.decisions = append(l.decisions, added...)
	l.decisions = slices.Delete(l.decisions, 0, max(len(l.decisions)-maxDecisionCount, 0))
	l.lastSequence = added[len(added)-1].Sequence
}

func (l *decisionLog) removeBefore(limit time.Time) {
	l.decisions = slices.DeleteFunc(l.decisions, func(old documents.Decision) bool { return old.Time.Before(limit) })
}

// find returns the decisions that filter selects, newest first.
func (l *decisionLog) find(filter admin.DecisionFilter) (found []documents.Decision) {
	for _, decision := range slices.Backward(l.decisions) {
		if filter.Matches(decision) {
			found = append(found, decision)
		}
	}
	return found
}

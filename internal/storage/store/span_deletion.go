package store

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// applySpanDeletion applies a.operation, a [wire.OpDeleteSpan] whose first key is imported and has no intent.
//
// The deleted part ends with the route or its imported interval, so no import brings a key back. It also ends at the
// next intent, for which the caller's next operation waits like any write, and at a feed.
func (a *applier) applySpanDeletion() {
	s := &a.store.state
	requested := keyspace.Span{Start: a.operation.Key, End: a.operation.Value}
	result := wire.Result{Sequence: a.operation.Sequence, Status: wire.StatusOK}
	var part keyspace.Span
	part, result.Found = s.settings.Feeds.CutAtBound(requested)
	if !result.Found {
		part, _ = s.ownership.Find(part.Start).LimitScan(part)
		if intent := s.transactions.FindFirstIntent(part); intent != nil {
			part.End = intent.Key
		}
		a.deleteKeys(part)
	}
	if !part.Equal(requested) {
		result.Value = part.End
	}
	a.responses.outcome.Results = result.Append(a.responses.outcome.Results)
}

package scheduler

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// congestedOwner records what a group served while it was congested, before keys of span left it.
type congestedOwner struct {
	span       keyspace.Span
	group      keyspace.GroupID
	throughput float64
	expiresAt  time.Duration
}

// recordCongestedOwner notes the throughput of the source, if it is congested and pieces of span leave it.
func (p *reliefPlanner) recordCongestedOwner(span keyspace.Span, pieces []Piece) {
	if p.isCongested(p.source) && sumMovedLoad(pieces, p.source.id) > 0 {
		p.congestedOwners = append(p.congestedOwners, congestedOwner{
			span: span, group: p.source.id, throughput: p.source.forecast.throughput,
			expiresAt: p.now.Monotonic + 2*p.QuietPeriod,
		})
	}
}

// bringsCongestion reports whether span has recently congested another group that served about as much as the source,
// or less. The source is not slow then, and the next group would be no faster, whatever its estimate.
func (p *reliefPlanner) bringsCongestion(span keyspace.Span) bool {
	return slices.ContainsFunc(p.congestedOwners, func(earlier congestedOwner) bool {
		return earlier.group != p.source.id && earlier.span.Overlaps(span) &&
			p.source.forecast.throughput >= (1-2*p.getTolerance())*earlier.throughput
	})
}

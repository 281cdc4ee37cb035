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

// recordCongestedOwner notes the throughput of the source, if it is congested or saturated and pieces of span leave it.
func (p *reliefPlanner) recordCongestedOwner(span keyspace.Span, pieces []Piece) {
	isCongested := p.isCongested(p.source) || p.source.forecast.level >= (1-p.getTolerance())*p.capacity
	if isCongested && sumMovedLoad(pieces, p.source.id) > 0 {
		p.congestedOwners = append(p.congestedOwners, congestedOwner{
			span: span, group: p.source.id, throughput: p.source.forecast.throughput,
			expiresAt: p.now.Monotonic + 2*p.QuietPeriod,
		})
	}
}

const (
	// minImporterCount is the least number of targets whose common delay shows that their source is the bottleneck.
	minImporterCount = 4
	// wideImportTime is how long a source may take to export all pieces of a wide cut.
	wideImportTime = 3 * time.Second
)

// awaitsSharedExport reports whether the route with id is being imported by a group with a low load, and is a piece of
// a recent wide cut, or most targets of its source serve under half of such a load. They wait for that source then, as
// those of another cut would.
func (p *reliefPlanner) awaitsSharedExport(id keyspace.RouteID) bool {
	hasLowLoad := func(group *groupState) bool { return group.forecast.level < p.TargetUtilization*group.peakCapacity }
	imported := p.getCurrent(id)
	if !imported.IsMoving() || !hasLowLoad(p.source) {
		return false
	}
	if piece := p.recentReliefs[string(imported.Start)]; piece.isWide && p.now.Monotonic-piece.at < wideImportTime {
		return true
	}
	var importerCount, starvedCount int
	for _, route := range p.view.MovingRoutes() {
		if importer := p.stateByID[route.Group]; importer != nil && route.SourceGroup == imported.SourceGroup {
			importerCount++
			if hasLowLoad(importer) && importer.forecast.throughput < importer.forecast.level/2 {
				starvedCount++
			}
		}
	}
	return importerCount >= minImporterCount && 2*starvedCount > importerCount
}

// bringsCongestion reports whether span has recently congested another group that served about as much as the source,
// or less, or whether the source has some of the fastest cores. The source is not slow then, and the next group would
// be no faster, whatever its estimate.
func (p *reliefPlanner) bringsCongestion(span keyspace.Span) bool {
	isFast := p.source.coreSpeed > 0 && p.source.lagBehindFast < 2*p.getTolerance()
	// A new leader serves less at first, so its throughput does not show that it is slow.
	isNew := p.now.Monotonic-p.source.observedSince < p.Cooldown
	return slices.ContainsFunc(p.congestedOwners, func(earlier congestedOwner) bool {
		return earlier.group != p.source.id && earlier.span.Overlaps(span) &&
			(isFast || isNew || p.source.forecast.throughput >= (1-2*p.getTolerance())*earlier.throughput)
	})
}

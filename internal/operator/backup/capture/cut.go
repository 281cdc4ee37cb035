package capture

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// cutMargin exceeds what a paused group's unapplied entries usually add to its stamp. The marker checks it.
const cutMargin = 1000

// selectCut returns the instant of an exact cut from the reported entries, with a stamp that none of them has passed.
func (a *attempt) selectCut() Result {
	cut := Result{ClusterID: a.clusterID}
	var timeMs int64
	for _, g := range a.groups {
		highest := max(wire.Stamp(g.last.GetAppliedStamp()), wire.GetTimeStamp(g.last.GetNowMs()))
		cut.Stamp = max(cut.Stamp, highest+cutMargin)
		timeMs = max(timeMs, g.last.GetNowMs())
	}
	cut.LogTime = time.UnixMilli(timeMs).UTC()
	return cut
}

// confirmCut ends the capture with cut, unless a group without a marker may have acquired keys before the markers.
func (a *attempt) confirmCut(cut Result) {
	c := a.capture
	c.readStatus(searchTimeout, func(status documents.Status, err error) {
		hasUnmarkedGroup := slices.ContainsFunc(status.Groups, func(described documents.GroupStatus) bool {
			return !slices.ContainsFunc(a.groups, func(g *group) bool { return g.id == described.ID })
		})
		switch {
		case !a.isCurrent():
		case err != nil:
			c.retry(fmt.Errorf("list the groups at the catalog: %w", err))
		case hasUnmarkedGroup && status.Catalog.Version != a.routeVersion:
			c.retry(errors.New("the routes have changed meanwhile"))
		default:
			c.finish(cut, nil)
		}
	})
}

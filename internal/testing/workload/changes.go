package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// changeRoutes requests manual changes, one at a time. A change may be cancelled or refused under
// faults; that is reported, and is no violation.
func (r *run) changeRoutes(ctx context.Context, changes scenario.RouteChanges, random *rand.Rand) {
	r.repeat(ctx, changes.Period, func() {
		action := changes.Actions[random.IntN(len(changes.Actions))]
		if err := r.changeRoute(ctx, action, changes.Dataset, random); err != nil && ctx.Err() == nil {
			r.options.Progress(fmt.Sprintf("       > manual %s failed: %v", action, err))
		}
	})
}

func (r *run) changeRoute(
	ctx context.Context, action scenario.RouteAction, dataset *scenario.Dataset, random *rand.Rand,
) (err error) {
	groups := listActiveGroups(*r.observer.status.Load())
	if len(groups) == 0 {
		return nil
	}
	key := dataset.AppendKeyAt(nil, random.Int64N(dataset.KeyCount()))
	group := groups[random.IntN(len(groups))]
	switch action {
	case scenario.Split:
		_, err = r.admin.Split(ctx, []admin.Cut{{Key: key, Group: group}})
	case scenario.Move:
		_, err = r.admin.Move(ctx, key, group)
	case scenario.Merge:
		var routes []keyspace.Route
		routes, _, err = r.admin.ListRoutes(ctx, 0)
		routes = slices.Collect(keyspace.NewTable(routes...).Overlapping(dataset.Span()))
		if len(routes) > 1 {
			_, err = r.admin.Merge(ctx, routes[1+random.IntN(len(routes)-1)].Start)
		}
	}
	return err
}

// addGroups plays the scenario's growth, if it has one, and waits until the bytes are balanced or ctx ends.
func (r *run) addGroups(ctx context.Context) *result.Growth {
	planned := r.scenario.Growth
	if planned.GroupCount == 0 || planned.At >= r.scenario.Duration || sleep(ctx, planned.At-r.getElapsed()) != nil {
		return nil
	}
	growth := &result.Growth{AtS: result.RoundSeconds(planned.At), Groups: planned.GroupCount}
	ids, err := r.admin.AddGroups(ctx, planned.GroupCount)
	if err != nil {
		growth.Error = err.Error()
		r.printEvent(planned.At, growth)
		return growth
	}
	for sleep(ctx, pollInterval) == nil {
		status := r.observer.status.Load()
		hasGroups := slices.Contains(listActiveGroups(*status), ids[len(ids)-1])
		if hasGroups && status.Balance != nil && status.Balance.IsEven && status.PendingHandoffs == 0 {
			growth.BalancedAfterS = new(result.RoundSeconds(r.getElapsed() - planned.At))
			r.printEvent(r.getElapsed(), growth)
			break
		}
	}
	return growth
}

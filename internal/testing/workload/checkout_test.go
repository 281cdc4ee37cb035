package workload

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// playCheckouts plays a file of scenarios/transactions on real groups that serve 2,000 cost units a second. It returns
// the output and the routes at the end of the load.
func playCheckouts(t *testing.T, name string, rate float64) (*Output, keyspace.Table) {
	suite.RequireFull(t)
	t.Parallel()
	played, err := scenario.Load("../../../scenarios/transactions/"+name+".yaml",
		scenario.Scale{Rate: rate, Count: 0.02, Duration: 8 * time.Second})
	require.NoError(t, err)
	target := startTarget(t, localcluster.Options{Groups: 3, CapacityLimit: 2000})
	client := target.newAdminClient(nil)
	defer client.Close()
	var routes []keyspace.Route
	listRoutes := func(line string) {
		if line == "Checking" { // The reads of the check are another load, which may be spread.
			routes, _, err = client.ListRoutes(t.Context(), 0)
			require.NoError(t, err)
		}
	}
	output, err := Run(t.Context(), target, played, Options{Check: true, Progress: listRoutes})
	require.NoError(t, err)
	require.NoError(t, output.Check.Err())
	require.NotEmpty(t, routes)
	return output, keyspace.NewTable(routes...)
}

func findGroup(routes keyspace.Table, key string) keyspace.GroupID {
	route, _ := routes.Find([]byte(key))
	return route.Group
}

func TestOverloadOfCheckoutsWithTwoCountersMovesNothing(t *testing.T) {
	output, routes := playCheckouts(t, "checkout-two-counters", 900)
	require.Positive(t, output.ControlPlane.Skips["divides_transactions"])
	for route := range routes.All() {
		require.EqualValues(t, 1, route.Group)
	}
}

func TestSectionsAreSpreadWithTheirStocks(t *testing.T) {
	_, routes := playCheckouts(t, "checkout-sections", 1600)
	groups := map[keyspace.GroupID]bool{}
	for section := range 24 {
		group := findGroup(routes, fmt.Sprintf("stock/%02d", section))
		require.Equal(t, group, findGroup(routes, fmt.Sprintf("seat/%02d/0040000", section)), "section %d", section)
		groups[group] = true
	}
	require.Greater(t, len(groups), 1)
}

func TestNeighborsOfCheckoutsMoveInstead(t *testing.T) {
	output, routes := playCheckouts(t, "checkout-neighbors", 500)
	require.Positive(t, output.ControlPlane.CatalogChanges)
	for _, key := range []string{"seat/0001/001000000", "user/000500/tickets"} {
		require.Equal(t, findGroup(routes, "event/0001/stock"), findGroup(routes, key), key)
	}
}

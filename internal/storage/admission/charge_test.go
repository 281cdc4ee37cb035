package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChargesLowerTheLimitBeforeLatenciesDo(t *testing.T) {
	controller := newServer(0, 0, Config{}).controller
	route := controller.GetRoute(0)
	const batchCost, workPerCost = 50, 20
	for _, test := range []struct{ surcharge, expectedLimit Cost }{
		{(workPerCost - 1) * batchCost, initialLimit / workPerCost},
		{0, initialLimit},
	} {
		for range 2000 {
			require.True(t, controller.Admit(route, Reads, batchCost))
			controller.Charge(route, Reads, test.surcharge)
			controller.Complete(Reads, batchCost, 0, time.Millisecond)
		}
		require.InEpsilon(t, test.expectedLimit, controller.Limit(Reads), 0.25)
		require.EqualValues(t, initialLimit, controller.Limit(Writes))
	}
}

func TestRouteThatReadsTheDiskRanksAboveOneWithMoreOperations(t *testing.T) {
	controller := newServer(0, 0, Config{}).controller
	for now := rankInterval; now < time.Second; now += rankInterval {
		controller.Advance(now)
		for _, route := range []*Route{controller.GetRoute(0), controller.GetRoute(0), controller.GetRoute(1)} {
			require.True(t, controller.Admit(route, Reads, 10))
			controller.Complete(Reads, 10, 10, time.Millisecond)
		}
		controller.Charge(controller.GetRoute(1), Reads, 100)
	}
	require.False(t, controller.GetRoute(0).hot)
	require.True(t, controller.GetRoute(1).hot)
}

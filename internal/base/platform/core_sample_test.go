package platform

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoreTimesAreThoseOfTheAllowedCores(t *testing.T) {
	const statistics = `cpu  900 900 900 900 900 900 900 900 0 0
cpu0 500 500 500 500 500 500 500 500 0 0
cpu1 10 20 30 100 200 15 25 50 7 7
cpu12 100 0 0 100 x
intr 1 2 3 4 5 6 7 8
`
	expected := CoreSample{BusyTime: 2 * time.Second, IdleTime: 4 * time.Second, StolenTime: 500 * time.Millisecond}
	require.Equal(t, expected, sumCoreTimes(statistics, func(core int) bool { return core != 0 }))
	require.Positive(t, New().SampleCores().ProbeTime)
}

package simulator_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	routesPerGroup = 250
	// saleStart leaves the groups the time to report the size of every route.
	saleStart = 8 * time.Second
)

func TestRoutesBeyondTheLimitOfOneCommandAreSetUp(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := loadCase(t, "step")
	config.Scenario.Duration = 100 * time.Millisecond
	config.RouteCount = 250_000
	require.Equal(t, config.RouteCount, run(t, config).ControlPlane.RoutesStart)
}

// scaleCase is a load of BenchmarkScale, beside a background of 0.1 C for each group.
type scaleCase struct {
	name string
	// The rounds from start to end are measured.
	start, end time.Duration
	// saleCount ranges, each inside one route of a different group, step to 3 C at start.
	saleCount       int
	emptyGroupCount int
}

func (c scaleCase) newConfig(b *testing.B, groupCount int) simulator.Config {
	datasets := fmt.Sprintf(`{name: users, key: "user/{i:09}", count: %d, value_size: 128, preload: true, presplit: true}`,
		200_000*groupCount)
	streams := fmt.Sprintf(`{name: browse, dataset: users, operations: {get: 1, put: 1}, rate: [[0s, %d]]}`, groupCount/10)
	for index := range c.saleCount {
		datasets += fmt.Sprintf(`, {name: seats%d, key: "user/%09d/seat/{i:06}", count: 200000, value_size: 128}`,
			index, 200_000*groupCount/c.saleCount*index+100_100)
		streams += fmt.Sprintf(`, {name: sale%d, dataset: seats%[1]d, operations: {put: 1}, rate: [[%s, 0], [%[2]s, 3]]}`,
			index, c.start)
	}
	text := fmt.Appendf(nil, "{seed: 1, duration: %s, datasets: [%s], streams: [%s]}", c.end, datasets, streams)
	played, err := scenario.Parse(c.name+".yaml", text, scenario.Scale{Rate: capacity})
	require.NoError(b, err)
	return simulator.Config{
		Scenario: played, GroupCount: groupCount, EmptyGroupCount: c.emptyGroupCount,
		RouteCount: routesPerGroup * groupCount, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	}
}

// measureCPUTime returns the CPU time of the thread that calls work, which excludes the concurrent garbage collector.
func measureCPUTime(b *testing.B, work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	work()
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// BenchmarkScale measures the CPU time of the scheduler's rounds, each with the windows before it, and the virtual time
// from a step to its first relief and to the end of its last unclean 100 ms.
func BenchmarkScale(b *testing.B) {
	quietPeriod := scheduler.DefaultSettings().QuietPeriod
	for _, groupCount := range []int{200, 1000} {
		for _, load := range []scaleCase{
			{name: "idle", start: saleStart, end: saleStart + 5*time.Second},
			{name: "sale", start: saleStart, end: saleStart + 5*time.Second, saleCount: 1},
			{name: "sales", start: saleStart, end: saleStart + 5*time.Second, saleCount: groupCount / 50},
			{
				name: "doubling", start: quietPeriod, end: quietPeriod + 10*time.Second,
				emptyGroupCount: groupCount / 2,
			},
		} {
			b.Run(fmt.Sprintf("groups=%d/%s", groupCount, load.name), func(b *testing.B) {
				for b.Loop() {
					load.measure(b, groupCount)
				}
			})
		}
	}
}

func (c scaleCase) measure(b *testing.B, groupCount int) {
	var total, longest time.Duration
	config := c.newConfig(b, groupCount)
	config.WrapRound = func(now time.Duration, runRound func()) {
		duration := measureCPUTime(b, runRound)
		if now <= c.start {
			return
		}
		total += duration
		longest = max(longest, duration)
	}
	document := run(b, config)
	// The rounds that a surge adds count toward the periodic ones.
	b.ReportMetric(total.Seconds()*1000/float64((c.end-c.start)/scheduler.RoundInterval), "round-mean-ms")
	b.ReportMetric(longest.Seconds()*1000, "round-max-ms")
	changes := listChanges(document)
	b.ReportMetric(float64(len(changes)), "changes")
	if c.emptyGroupCount > 0 {
		require.NotEmpty(b, changes)
	}
	if c.saleCount > 0 {
		index := slices.IndexFunc(changes, func(change result.Decision) bool { return len(change.TargetGroups) > 0 })
		require.GreaterOrEqual(b, index, 0, "no change relieved the sale")
		b.ReportMetric(1000*(changes[index].AtS-c.start.Seconds()), "first-relief-ms")
		b.ReportMetric(max(0, float64(100*(findLastUncleanTick(document)+1))-1000*c.start.Seconds()), "unclean-ms")
	}
}

package scheduler_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// BenchmarkRound measures one Plan, with the Observe calls before it, at 200 groups and 50,000 routes.
// In the storm, 30 groups at 2 C have 250 warm routes each; every change is abandoned, so it lasts.
func BenchmarkRound(b *testing.B) {
	const groupCount, routesPerGroup = 200, 250
	for _, hotGroupCount := range []int{0, 1, 30} {
		b.Run(fmt.Sprintf("overloaded=%d", hotGroupCount), func(b *testing.B) {
			c := newCluster(b, groupCount)
			c.measure = func(keyspace.Span) uint64 { return 200 << 20 }
			for group := range groupCount {
				var cuts []*pb.RouteCut
				for index := 1; index < routesPerGroup; index++ {
					cuts = append(cuts, &pb.RouteCut{Key: formatKey(group*keysPerGroup + index*keysPerGroup/routesPerGroup)})
				}
				c.splitManually(cuts...)
			}
			require.Equal(b, groupCount*routesPerGroup, c.catalog.Routes().Len())
			c.run(6 * time.Second)
			c.traffic = []traffic{
				newUniform(0.1*groupCount, 0, groupCount*keysPerGroup),
				newUniform(2*float64(hotGroupCount), 0, max(1, hotGroupCount*keysPerGroup)),
			}
			var durations, planDurations []time.Duration
			for b.Loop() {
				b.StopTimer()
				c.offer(sampler.TickInterval)
				var windows []*pb.LoadWindow
				for _, group := range c.groups {
					if window := group.sampler.Tick(c.now); window != nil {
						windows = append(windows, window)
					}
				}
				c.sendFences()
				b.StartTimer()
				start := time.Now()
				for _, window := range windows {
					c.scheduler.Observe(window, c.getView(), c.getClock())
				}
				planStart := time.Now()
				for _, change := range c.scheduler.Plan(c.getView(), c.getClock()).Changes {
					c.scheduler.Abandon(change)
				}
				durations = append(durations, time.Since(start))
				planDurations = append(planDurations, time.Since(planStart))
			}
			for unit, measured := range map[string][]time.Duration{"p99-ms": durations, "plan-p99-ms": planDurations} {
				slices.Sort(measured)
				b.ReportMetric(measured[len(measured)*99/100].Seconds()*1000, unit)
			}
		})
	}
}

// BenchmarkSurge measures the decoding and Observe of every window in the first 400 ms of a step on all of 200
// groups at once, which is the most that short windows can cost the catalog's leader.
func BenchmarkSurge(b *testing.B) {
	const groupCount = 200
	var windowCount, byteCount int
	for range b.N {
		b.StopTimer()
		c := newCluster(b, groupCount)
		c.traffic = []traffic{newUniform(2*groupCount, 0, groupCount*keysPerGroup)}
		for range 40 {
			c.offer(sampler.SurgeWindow)
			for _, group := range c.groups {
				window := group.sampler.Tick(c.now)
				if window == nil {
					continue
				}
				encoded, err := proto.Marshal(window)
				require.NoError(b, err)
				windowCount++
				byteCount += len(encoded)
				b.StartTimer()
				decoded := &pb.LoadWindow{}
				require.NoError(b, proto.Unmarshal(encoded, decoded))
				c.scheduler.Observe(decoded, c.getView(), c.getClock())
				b.StopTimer()
			}
		}
	}
	b.ReportMetric(float64(windowCount)/float64(b.N*groupCount), "windows/group")
	b.ReportMetric(float64(byteCount)/float64(windowCount), "bytes/window")
}

//go:build !race

package simulator_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the random scenarios")
	seedCount = flag.Uint64("seeds", 6, "number of random scenarios")
)

// The load and the leaders of a random scenario are steady from steadySecond on.
const steadySecond, lastSecond = 14, 26

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generateScenario returns a scenario file whose load fits on 60% of groupCount groups, and in which
// no single key overloads a group. So the scheduler can, and must, relieve it.
func generateScenario(seed uint64, groupCount int) string {
	random := rand.New(rand.NewPCG(seed, 0))
	var datasets, streams, faults strings.Builder
	background := 0.25 * random.Float64() * float64(groupCount)
	fmt.Fprintf(&datasets,
		"  - {name: users, key: \"m/{i:09}\", count: 300000, value_size: 128, preload: true, presplit: true}\n")
	fmt.Fprintf(&streams,
		"  - {name: users, dataset: users, operations: {put: 1}, distribution: {type: uniform}, rate: [[0s, %.3f]]}\n",
		background)
	saleCount := 1 + random.IntN(3)
	for sale := range saleCount {
		instances := pick(random, 1, 1, 3, 20)
		count := pick(random, 2000, 20_000, 100_000)
		prefix := fmt.Sprintf("%s%d%s", pick(random, "a", "m/0001", "z", "é"), sale,
			strings.Repeat("/", pick(random, 1, 1, 40)))
		fmt.Fprintf(&datasets, "  - {name: sale%d, key: \"%s%s\", instances: %d, count: %d, value_size: %d, preload: %t}\n",
			sale, prefix, pick(random, "{n:02}/{i:06}", "{i:06}/{n:02}"), instances, count/instances, pick(random, 8, 64, 100),
			random.IntN(2) == 0)
		load := (0.6*float64(groupCount) - background) / float64(saleCount) * (0.3 + 0.7*random.Float64())
		distribution := pick(random, "uniform",
			fmt.Sprintf("zipf, theta: %.2f, scramble: %t", 0.3+0.6*random.Float64(), random.IntN(2) == 0),
			fmt.Sprintf("hot_keys, indexes: [0, 77], share: %.3f", min(0.9, random.Float64()/load)),
			fmt.Sprintf("window, start: %.2f, width: %.2f, speed: 0", random.Float64()*0.99, 0.3+0.5*random.Float64()))
		start := 1000 + random.IntN(4000)
		fmt.Fprintf(&streams,
			"  - {name: sale%d, dataset: sale%d, operations: {%s}, distribution: {type: %s}, rate: [[%dms, 0], [%dms, %.4f]]}\n",
			sale, sale, pick(random, "put: 1", "put: 3, get: 1", "put: 1, delete: 1"), distribution, start,
			start+pick(random, 0, 700, 3000, 9000), load/float64(instances))
	}
	for range random.IntN(4) {
		fmt.Fprintf(&faults, "{at: %dms, action: %s, target: %s}, ", 1000+random.IntN(10_000),
			pick(random, "kill, duration: 1s", "pause, duration: 2s", "isolate, duration: 1s", "transfer_leadership"),
			pick(random, "catalog_leader", "hottest_group_leader", "random_group_leader"))
	}
	return fmt.Sprintf("name: random\nseed: %d\nduration: %ds\ntimeout: 1s\ndatasets:\n%sstreams:\n%sfaults: [%s]\n",
		seed, lastSecond, &datasets, &streams, &faults)
}

func TestRandomScenariosAreRelievedAndSettle(t *testing.T) {
	suite.RequireFull(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			groupCount := 3 + int(seed%8)
			text := generateScenario(seed, groupCount)
			played, err := scenario.Parse("random.yaml", []byte(text), scenario.Scale{Rate: capacity})
			require.NoError(t, err, text)
			document := run(t, simulator.Config{
				Scenario: played, GroupCount: groupCount, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
			})
			description := fmt.Sprintf("%d groups\n%s%s", groupCount, text, strings.Join(document.Describe(), "\n"))
			require.Less(t, findLastUncleanSecond(document), steadySecond+4, description)
			require.Less(t, document.ControlPlane.RoutesPeak-document.ControlPlane.RoutesStart, 12*groupCount, description)
			for _, change := range listChanges(document) {
				require.Less(t, change.Second, lastSecond-4, description)
			}
		})
	}
}

// generateBursts returns a scenario file with rectangular, triangular and sawtooth bursts of under 500 ms.
func generateBursts(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 1))
	distribution := "hot_keys, indexes: [5], share: 0.8"
	base := 0.0
	if random.IntN(2) == 0 {
		distribution = pick(random, "uniform", "zipf, theta: 0.8")
		base = pick(random, 0, 0.05, 0.3)
	}
	var points strings.Builder
	for start := 1000; start < 9000; {
		length := 100 + random.IntN(390)
		height := 0.9 + 3*random.Float64()
		rise := pick(random, 0, length/2, length)
		fmt.Fprintf(&points, "[%dms, %g], [%dms, %.3f], [%dms, %.3f], [%[5]dms, %[2]g], ", start, base, start+rise, height,
			start+length, pick(random, height, base))
		start += length + 600 + random.IntN(2000)
	}
	return fmt.Sprintf(
		`{name: bursts, seed: %d, duration: 10s, datasets: [{name: seats, key: "seat/{i:06}", count: 200000}],
  streams: [{name: sale, dataset: seats, operations: {put: 1}, distribution: {type: %s}, rate: [%s]}]}`, seed,
		distribution, &points)
}

func runBursts(t *testing.T, text string) *result.Document {
	played, err := scenario.Parse("bursts.yaml", []byte(text), scenario.Scale{Rate: capacity})
	require.NoError(t, err, text)
	return run(t, simulator.Config{
		Scenario: played, GroupCount: 3, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	})
}

// maxBurstSeconds is above the length of a burst of generateBursts, and below the gap between two.
const maxBurstSeconds = 0.5

func checkOneSplitPerBurst(t *testing.T, seed uint64) error {
	splits := slices.DeleteFunc(listChanges(runBursts(t, generateBursts(seed))), func(change result.Decision) bool {
		return change.Action != "split"
	})
	for index := 1; index < len(splits); index++ {
		if splits[index].AtS-splits[index-1].AtS < maxBurstSeconds {
			return fmt.Errorf("one burst caused a further split: %s", splits[index])
		}
	}
	return nil
}

func TestBurstCausesAtMostOneSplit(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkOneSplitPerBurst(t, 204))
}

// checkChangeCount returns an error if the bursts of seed cause over four changes, or one splits two routes of a group.
func checkChangeCount(t *testing.T, seed uint64) error {
	changes := listChanges(runBursts(t, generateBursts(seed)))
	if len(changes) > 4 {
		return fmt.Errorf("the bursts caused %d changes", len(changes))
	}
	for index, change := range changes {
		for _, earlier := range changes[:index] {
			if earlier.Group == change.Group && change.AtS-earlier.AtS < maxBurstSeconds {
				return fmt.Errorf("one burst caused a further change of its group: %s", change)
			}
		}
	}
	return nil
}

// In the first series a burst outgrows its relief, and in the second it overloads two groups.
func TestBurstCausesOneChangeOfEachGroupThatItOverloads(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{476, 858} {
		require.NoError(t, checkChangeCount(t, seed), "seed %d", seed)
	}
}

// Each of three bursts levels the groups anew, and the later ones must cut several routes for that.
func TestBurstsAboveTheClusterCapacityCauseFewChanges(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "bursts-cause-repeated-changes", "the bursts caused", checkChangeCount(t, 2421))
}

// In these series a burst outgrows its relief, overloads two groups, or exceeds the cluster's capacity. Up to each
// change, it equals a sale that goes on at that rate, and such a sale overloads the changed group.
func TestBurstCausesOnlyTheChangesThatASaleWithItsBeginningNeeds(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, seed := range []uint64{476, 858, 2421} {
		config := newConfig(t, generateBursts(seed), 3)
		changes := listChanges(run(t, config))
		require.Greater(t, len(changes), 1)
		for index, change := range changes {
			at := time.Duration(change.AtS*float64(time.Second)) - 2*sampler.SurgeWindow
			if index > 0 && change.AtS-changes[index-1].AtS < 0.05 {
				continue // The sale of the previous change covers it.
			}
			config := newConfig(t, generateBursts(seed), 3)
			rate := config.Scenario.Streams[0].Rate
			prefix := slices.DeleteFunc(slices.Clone(rate), func(point scenario.RatePoint) bool { return point.Time > at })
			config.Scenario.Streams[0].Rate = slices.Concat(prefix, scenario.Rate{{Time: at, Value: rate.At(at)}})
			config.PauseAt = at
			loads := run(t, config).GroupLoad
			require.Greater(t, loads[len(loads)-1].Utilization[change.Group], config.Settings.HighWatermark, "%s", change)
		}
	}
}

// findReversal returns an error if a route returns to a former group, or if a group receives load in the burst in which
// it was relieved.
func findReversal(changes []result.Decision) error {
	for index, change := range changes {
		for _, earlier := range changes[:index] {
			isRelated := earlier.RouteID == change.RouteID || change.AtS-earlier.AtS < maxBurstSeconds
			if isRelated && slices.Contains(change.TargetGroups, uint32(earlier.Group)) {
				return fmt.Errorf("%s\nreverses %s", change, earlier)
			}
		}
	}
	return nil
}

func requireNoReversal(t *testing.T, changes []result.Decision) {
	require.NoError(t, findReversal(changes))
}

// The source reports the end of a burst later than its targets do, so it still seems overloaded.
func TestEndOfABurstCausesNoReversal(t *testing.T) {
	t.Parallel()
	requireNoReversal(t, listChanges(runBursts(t, generateBursts(2026))))
}

func TestBurstsMoveNoRouteBack(t *testing.T) {
	// The first three have a hot key, whose second burst begins within the lifetime of its reservation.
	for _, seed := range []uint64{67, 168, 281, 204, 571, 858} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireNoReversal(t, listChanges(runBursts(t, generateBursts(seed))))
		})
	}
}

func TestRandomBurstsCauseFewChangesAndNoReversal(t *testing.T) {
	suite.RequireFull(t)
	// In these, a burst rises on the source and on all its targets.
	seeds := []uint64{101, 154, 420, 473, 596, 927, 1348}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := generateBursts(seed)
			document := runBursts(t, text)
			require.LessOrEqual(t, len(listChanges(document)), 4, text)
			require.Equal(t, document.ControlPlane.RoutesPeak, document.ControlPlane.RoutesEnd, text)
			requireNoReversal(t, listChanges(document))
		})
	}
}

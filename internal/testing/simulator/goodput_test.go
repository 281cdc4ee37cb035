//go:build !race

package simulator_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// minGoodputRatio is the least goodput with the scheduler on, relative to that with the scheduler paused.
const minGoodputRatio = 0.95

// saleShape is a scenario file under construction.
type saleShape struct {
	random   *rand.Rand
	datasets strings.Builder
	streams  strings.Builder
	// prefixes are the unused first parts of keys, in a random order, so that any two key ranges may be neighbors.
	prefixes []string
}

func (s *saleShape) addDataset(name, keySuffix, fields string) {
	fmt.Fprintf(&s.datasets, "  - {name: %s, key: \"%s/%s\", %s}\n", name, s.prefixes[0], keySuffix, fields)
	s.prefixes = s.prefixes[1:]
}

// addStream adds a step, a ramp or two waves that reach peakRate.
func (s *saleShape) addStream(name, fields string, peakRate float64) {
	start := 500 + s.random.IntN(2500)
	rate := fmt.Sprintf("[%dms, 0], [%dms, %.5f]", start, start+pick(s.random, 0, 0, 700, 4000), peakRate)
	if s.random.IntN(4) == 0 {
		rate += fmt.Sprintf(", [8s, %.5f], [8s, %.5f], [10s, %.5[2]f], [10s, %.5[1]f]", peakRate, peakRate/5)
	}
	fmt.Fprintf(&s.streams, "  - {name: %s, %s, rate: [%s]}\n", name, fields, rate)
}

// addTransactions adds a stream of transactions on the seats of sectionCount sections.
func (s *saleShape) addTransactions(sectionCount int) {
	blockSize := pick(s.random, 1, 1, 2, 4, 12)
	keyCount := blockSize
	fields := fmt.Sprintf("dataset: seats, block_size: %d, idempotent: %t, operations: ", blockSize, s.random.IntN(3) == 0)
	switch kind := pick(s.random, "checkout", "checkout", "checkout", "order", "hold_block", "get_block"); kind {
	case "checkout":
		s.addDataset("stock", "{n:02}", fmt.Sprintf("instances: %d, count: 1, counter: 1", pick(s.random, 1, sectionCount)))
		s.addDataset("total", "", "count: 1, counter: 0")
		s.addDataset("buyers", "{i:06}", fmt.Sprintf("count: 500000, counter: 0, presplit: %t", s.random.IntN(5) == 0))
		counters := pick(s.random, nil, []string{"buyers"}, []string{"total"}, []string{"buyers", "total"})
		fields += fmt.Sprintf("{checkout: 1}, stock_dataset: stock, counter_datasets: [%s]", strings.Join(counters, ", "))
		keyCount += 1 + len(counters)
	case "order":
		s.addDataset("orders", "{u}", "count: 1000")
		fields += "{order: 1}, order_dataset: orders"
		keyCount++
	default:
		fields += fmt.Sprintf("{%s: 1}", kind)
	}
	load := pick(s.random, 0.2, 0.6, 0.9, 0.9, 1.3, 3) * (0.9 + 0.2*s.random.Float64())
	s.addStream("transactions", fields, load/(0.35+0.85*float64(keyCount))/float64(sectionCount))
}

// generateSale returns a scenario file with transactions, and perhaps with other load on their keys, beside them, and
// on all of groupCount groups. The load may exceed what any routes can serve.
func generateSale(seed uint64, groupCount int) string {
	random := rand.New(rand.NewPCG(seed, 2))
	s := &saleShape{random: random, prefixes: []string{"a", "b", "event/1/c", "event/1/d", "s", "se", "t", "z"}}
	random.Shuffle(len(s.prefixes), func(a, b int) { s.prefixes[a], s.prefixes[b] = s.prefixes[b], s.prefixes[a] })
	sectionCount := pick(random, 1, 1, 3, 20)
	s.addDataset("seats", "{n:02}/{i:07}", fmt.Sprintf("instances: %d, count: %d, value_size: 32", sectionCount,
		pick(random, 20_000, 2_000_000)))
	s.addTransactions(sectionCount)
	distribution := pick(random, "uniform", "uniform", "zipf, theta: 0.9", "hot_keys, indexes: [7], share: 0.6")
	if random.IntN(3) == 0 {
		s.addStream("reads", fmt.Sprintf("dataset: seats, operations: {get: 1}, distribution: {type: %s}", distribution),
			pick(random, 0.5, 2, 5)/float64(sectionCount))
	}
	if random.IntN(3) == 0 {
		s.addDataset("sessions", "{i:06}", "count: 100000")
		s.addStream("sessions",
			fmt.Sprintf("dataset: sessions, operations: {put: 1}, distribution: {type: %s}", distribution),
			pick(random, 0.3, 1, 2))
	}
	if random.IntN(3) == 0 {
		s.addDataset("users", "{i:06}", "count: 100000, presplit: true")
		fmt.Fprintf(&s.streams, "  - {name: users, dataset: users, operations: {put: 1}, rate: %.3f}\n",
			0.4*random.Float64()*float64(groupCount))
	}
	return fmt.Sprintf("name: sale\nseed: %d\nduration: 14s\ndatasets:\n%sstreams:\n%s", seed, &s.datasets, &s.streams)
}

func newConfig(t *testing.T, text string, groupCount int) simulator.Config {
	played, err := scenario.Parse("sale.yaml", []byte(text), scenario.Scale{Rate: capacity})
	require.NoError(t, err, text)
	return simulator.Config{
		Scenario: played, GroupCount: groupCount, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	}
}

// countServedKeys returns the keys of the successful operations of played.
func countServedKeys(played *scenario.Scenario, document *result.Document) (count float64) {
	for index, stream := range document.Streams {
		count += float64(stream.Succeeded) * played.Streams[index].GetMeanKeyCount()
	}
	return count
}

func describeChanges(document *result.Document) string {
	var text strings.Builder
	for _, change := range listChanges(document) {
		fmt.Fprintf(&text, "%.2f s: %s\n", change.AtS, change)
	}
	return text.String()
}

// requireNoHarm compares the goodput of config, and that of its first stream, with a run whose scheduler is paused.
// It returns the run whose scheduler is on.
func requireNoHarm(t *testing.T, config simulator.Config, description string) *result.Document {
	document := run(t, config)
	config.NoAutoSplit = true
	paused := run(t, config)
	ratio := countServedKeys(config.Scenario, document) / countServedKeys(config.Scenario, paused)
	firstRatio := float64(document.Streams[0].Succeeded) / float64(paused.Streams[0].Succeeded)
	t.Logf("the goodput is %.3f of the paused one, and that of the first stream %.3f", ratio, firstRatio)
	// Another stream on the same keys may need a spread, at the expense of the first.
	streams := config.Scenario.Streams
	sharesKeys := func(other *scenario.Stream) bool { return other.Dataset == streams[0].Dataset }
	if !slices.ContainsFunc(streams[1:], sharesKeys) {
		ratio = min(ratio, firstRatio)
	}
	require.GreaterOrEqual(t, ratio, minGoodputRatio, "%d groups\n%s\n%s", config.GroupCount, description,
		describeChanges(document))
	return document
}

func TestSchedulerNeverLowersTheGoodputOfARandomSale(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	seeds := []uint64{
		2133, // Its stocks overload a group that is still importing them.
		5027, // Its orders have random keys, which a partition can fit by chance.
		7151, // Its reads need the seats spread, although that divides the checkouts.
	}
	for seed := *firstSeed; seed < *firstSeed+2**seedCount; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			groupCount := 2 + int(seed%7)
			text := generateSale(seed, groupCount)
			requireNoHarm(t, newConfig(t, text, groupCount), text)
		})
	}
}

// The reads of that sale need the seats spread. Their reports name keys on which checkouts are anchored.
func TestHeldBackReadsOnTheSeatsOfCheckoutsAreSpread(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const seed, groupCount = 7151, 2 + 7151%7
	text := generateSale(seed, groupCount)
	config := newConfig(t, text, groupCount)
	arrivedKeyCount := countServedKeys(config.Scenario, run(t, config))
	config.HoldsBackGets = true
	document := requireNoHarm(t, config, text)
	require.GreaterOrEqual(t, countServedKeys(config.Scenario, document), minGoodputRatio*arrivedKeyCount,
		describeChanges(document))
}

// The keys of a rate limiter begin with the current second, so each second's load needs new cuts.
func TestKeysThatBeginWithTheTimeDoNotExhaustTheRouteBudget(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const seconds = 40
	var streams strings.Builder
	for second := range seconds {
		fmt.Fprintf(&streams, "{name: s%d, dataset: limits, instances: %[1]d, operations: {put: 1}, "+
			"rate: [[%[1]ds, 0], [%[1]ds, 2.4], [%[2]ds, 2.4], [%[2]ds, 0]]}, ", second, second+1)
	}
	document := run(t, newConfig(t, fmt.Sprintf(`{duration: %ds, streams: [%s],
  datasets: [{name: limits, key: "limit:18000000{n:02}:{i:05}", instances: %[1]d, count: 20000, value_size: 8}]}`,
		seconds, &streams), 4))
	require.Zero(t, document.ControlPlane.Skips[string(scheduler.SkipRouteBudget)], describeChanges(document))
	require.Zero(t, countFailures(document), "%v\n%s", document.ControlPlane.Skips, describeChanges(document))
	require.GreaterOrEqual(t, countReliefs(document), seconds)
}

func loadCheckouts(t *testing.T, name string, rate float64) simulator.Config {
	played, err := scenario.Load("../../../scenarios/transactions/"+name+".yaml",
		scenario.Scale{Rate: rate * capacity, Duration: 8 * time.Second})
	require.NoError(t, err)
	return simulator.Config{
		Scenario: played, GroupCount: 5, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	}
}

// The lower rates are about 90% of a group, and the higher ones overload it. Splits by size leave routes
// whose moves would divide the checkouts too.
func TestCheckoutsThatShareAStockStayOnOneGroup(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for name, rates := range map[string][]float64{"checkout": {0.32, 0.7}, "checkout-two-counters": {0.25, 0.6}} {
		for _, rate := range rates {
			t.Run(fmt.Sprint(name, rate), func(t *testing.T) {
				t.Parallel()
				config := loadCheckouts(t, name, rate)
				config.Settings.MaxRouteBytes = 4 << 20
				document := requireNoHarm(t, config, name)
				require.Zero(t, document.ControlPlane.BytesMoved, describeChanges(document))
				require.Positive(t, document.ControlPlane.Skips[string(scheduler.SkipDividesTransactions)])
			})
		}
	}
}

// Each load is too high for one group, and for all groups in two phases.
func TestIndependentCheckoutsAndNeighborsAreSpread(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for name, rate := range map[string]float64{"checkout-sections": 1.6, "checkout-neighbors": 0.3} {
		document := run(t, loadCheckouts(t, name, rate))
		require.Equal(t, -1, findLastUncleanSecond(document), "%s\n%s", name, describeChanges(document))
	}
}

// The two counters begin on different groups, where one of them admits a fortieth of the checkouts unless it is lent.
func TestDividedCountersAreColocatedUnlessOneIsLent(t *testing.T) {
	t.Parallel()
	config := newConfig(t, `{duration: 10s,
  datasets: [{name: boundary, key: "shop/{i}", count: 2, presplit: true},
    {name: seats, key: "shop/0/seat/{i:06}", count: 1000000, value_size: 8},
    {name: stock, key: "shop/0/stock", count: 1, counter: 1}, {name: total, key: "shop/1/total", count: 1, counter: 0}],
  streams: [{name: sale, dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock,
    counter_datasets: [total], rate: [[2s, 0], [2s, 0.2]]}]}`, 2)
	for _, config.HasNoLoans = range []bool{false, true} {
		document := run(t, config)
		changes := describeChanges(document)
		require.Zero(t, countFailures(document), changes)
		require.LessOrEqual(t, findLastUncleanSecond(document), 2, changes)
		require.Equal(t, config.HasNoLoans, strings.Contains(changes, string(scheduler.ReasonColocation)), changes)
	}
}

func TestCheckoutsOnSeatsThatReadsHaveSpreadKeepTheirGoodput(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := newConfig(t, `{duration: 8s,
  datasets: [{name: seats, key: "seat/{i:06}", count: 50000, value_size: 8},
    {name: stock, key: "stock", count: 1, counter: 1}],
  streams: [{name: sale, dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock,
      idempotent: true, rate: [[3s, 0], [3s, 0.1]]},
    {name: reads, dataset: seats, operations: {get: 1}, rate: [[1s, 0], [1s, 4]]}]}`, 4)
	measureRatio := func(config simulator.Config) float64 {
		count := run(t, config).Streams[0].Succeeded
		config.NoAutoSplit = true
		return float64(count) / float64(run(t, config).Streams[0].Succeeded)
	}
	require.GreaterOrEqual(t, measureRatio(config), minGoodputRatio)
	config.HasNoLoans = true
	var violation error
	if ratio := measureRatio(config); ratio < minGoodputRatio {
		violation = fmt.Errorf("the checkouts' goodput is %.2f of that with the scheduler paused", ratio)
	}
	knownbug.ExpectFailure(t, "spread-seats-block-later-checkouts", "with the scheduler paused", violation)
}

// The puts of that sale exceed both groups, and are spread before its checkouts have load.
func TestCheckoutsKeepTheirGoodputBesideASpreadFlood(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := newConfig(t, generateSale(7126, 2), 2)
	count := run(t, config).Streams[0].Succeeded
	config.NoAutoSplit = true
	var violation error
	if pausedCount := run(t, config).Streams[0].Succeeded; float64(count) < minGoodputRatio*float64(pausedCount) {
		violation = fmt.Errorf("%d checkouts succeeded, and %d with the scheduler paused", count, pausedCount)
	}
	knownbug.ExpectFailure(t, "spread-flood-slows-later-checkouts", "with the scheduler paused", violation)
}

// The holds between the sampled seats of the checkouts are no neighbors, because the next checkouts use those keys.
// Neither a move of the seat maps nor a colocation of the buyers relieves the holds, and the stock needs no later cut.
func TestHoldsAmongTheSeatsOfCheckoutsAreSpreadByOneCut(t *testing.T) {
	t.Parallel()
	const text = `{duration: 5s,
  datasets: [{name: seats, key: "event/seat/{i:06}", count: 750000, value_size: 8},
    {name: stock, key: "event/stock", count: 1, counter: 1}, {name: maps, key: "event/map/{i:04}", count: 1000},
    {name: buyers, key: "limit/{i:06}", count: 400000, counter: 0, presplit: %t}],
  streams: [{name: checkouts, dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock,
      counter_datasets: [buyers], rate: [[2s, 0], [2s, %g]]},
    {name: maps, dataset: maps, operations: {get: 1}, rate: [[2s, 0], [2s, %g]]},
    {name: holds, dataset: seats, operations: {hold: 1}, rate: [[2s, 0], [2s, %g]]}]}`
	for _, parameters := range [][]any{{false, 0.06, 0.0, 2.0}, {false, 0.06, 1.0, 2.0}, {true, 0.08, 0.0, 1.4}} {
		document := run(t, newConfig(t, fmt.Sprintf(text, parameters...), 8))
		description := fmt.Sprint(parameters, describeChanges(document))
		require.Zero(t, countFailures(document), description)
		require.LessOrEqual(t, findLastUncleanSecond(document), 2, description)
		require.Less(t, document.ControlPlane.RoutesPeak-document.ControlPlane.RoutesStart, 16, description)
		require.Greater(t, len(listChanges(document)[0].TargetGroups), 2, description)
		require.Equal(t, 1, countReliefs(document), description)
	}
}

// The first windows of the step show a load that one group could serve if the buyers were colocated.
func TestNoColocationDelaysTheReliefOfAStep(t *testing.T) {
	t.Parallel()
	document := run(t, newConfig(t, `{duration: 5s,
  datasets: [{name: seats, key: "event/seat/{i:06}", count: 750000, value_size: 8},
    {name: stock, key: "event/stock", count: 1, counter: 1}, {name: maps, key: "event/map/{i:04}", count: 1000},
    {name: buyers, key: "limit/{i:06}", count: 400000, counter: 0, presplit: true}],
  streams: [{name: checkouts, dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock,
      counter_datasets: [buyers], rate: [[2s, 0], [2s, 0.12]]},
    {name: maps, dataset: maps, operations: {get: 1}, rate: [[2s, 0], [2s, 0.6]]},
    {name: holds, dataset: seats, operations: {hold: 1}, rate: [[2s, 0], [2s, 0.6]]}]}`, 6))
	changes := describeChanges(document)
	require.NotContains(t, changes, string(scheduler.ReasonColocation))
	require.LessOrEqual(t, findLastUncleanSecond(document), 2, changes)
}

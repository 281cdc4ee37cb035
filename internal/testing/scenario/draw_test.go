package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const drawCount = 200_000

func newTestChooser(distribution Distribution, count int64, shard, shardCount int) *Chooser {
	stream := &Stream{
		Dataset: &Dataset{Count: count}, Distribution: distribution, Weights: [OperationCount]float64{Put: 1},
	}
	return stream.NewChooser(shard, shardCount)
}

// measureShares returns the share of the draws that each of 100 indexes gets.
func measureShares(distribution Distribution, at time.Duration) []float64 {
	shares := make([]float64, 100)
	chooser := newTestChooser(distribution, 100, 0, 1)
	random := rand.New(rand.NewPCG(1, 1))
	for range drawCount {
		shares[chooser.Next(random, at).Index] += 1.0 / drawCount
	}
	return shares
}

func computeShares(getWeight func(index int) float64) []float64 {
	shares := make([]float64, 100)
	total := 0.0
	for index := range shares {
		total += getWeight(index)
	}
	for index := range shares {
		shares[index] = getWeight(index) / total
	}
	return shares
}

func TestZipfFollowsItsLaw(t *testing.T) {
	for _, theta := range []float64{0.01, 0.99, 1, 1.5, 100} {
		expected := computeShares(func(index int) float64 { return math.Pow(float64(index+1), -theta) })
		require.InDeltaSlice(t, expected, measureShares(Distribution{Type: Zipf, Theta: theta}, 0), 0.004, "theta %g", theta)

		scrambled := Distribution{Type: Zipf, Theta: theta, Scramble: true}
		shares := measureShares(scrambled, 0)
		require.NotZero(t, newTestChooser(scrambled, 100, 0, 1).ListHotIndexes(1)[0])
		for rank, index := range newTestChooser(scrambled, 100, 0, 1).ListHotIndexes(100) {
			require.InDelta(t, expected[rank], shares[index], 0.004)
		}
	}
}

func TestHotKeysShareTheirTrafficEvenly(t *testing.T) {
	expected := slices.Repeat([]float64{0.004}, 100)
	expected[3] = 0.304
	expected[70] = 0.304
	require.InDeltaSlice(t, expected, measureShares(Distribution{Type: HotKeys, Indexes: []int64{3, 70}, Share: 0.6}, 0),
		0.004)
}

func TestWindowMovesAndWraps(t *testing.T) {
	expected := slices.Concat(slices.Repeat([]float64{0.1}, 5), make([]float64, 90), slices.Repeat([]float64{0.1}, 5))
	require.InDeltaSlice(t, expected,
		measureShares(Distribution{Type: Window, Start: 0.75, Width: 0.1, Speed: 0.1}, 2*time.Second), 0.004)
}

func TestSequentialShardsInterleaveAndWrap(t *testing.T) {
	var indexes []int64
	choosers := []*Chooser{
		newTestChooser(Distribution{Type: Sequential}, 5, 0, 2), newTestChooser(Distribution{Type: Sequential}, 5, 1, 2),
	}
	for draw := range 7 {
		indexes = append(indexes, choosers[draw%2].Next(rand.New(rand.NewPCG(1, 1)), 0).Index)
	}
	require.Equal(t, []int64{0, 1, 2, 3, 4, 0, 1}, indexes)
}

func TestArrivalsArePoissonAtTheRate(t *testing.T) {
	rate := Rate{
		{time.Second, 0}, {3 * time.Second, 80_000}, {3 * time.Second, 20_000}, {4 * time.Second, 0}, {5 * time.Second, 0},
		{5 * time.Second, 40_000},
	}
	arrivals := NewArrivals(rate, 0.5, 7*time.Second, rand.New(rand.NewPCG(1, 1)))
	counts := make([]float64, 7)
	longGapCount := 0.0
	for previous, at := time.Duration(0), arrivals.Next(); at != Never; previous, at = at, arrivals.Next() {
		require.LessOrEqual(t, previous, at)
		counts[at/time.Second]++
		if at >= 6*time.Second && at-previous > 50*time.Microsecond {
			longGapCount++
		}
	}
	for second, expected := range []float64{0, 10_000, 30_000, 5000, 0, 20_000, 20_000} {
		require.InDelta(t, 2*expected,
			rate.Integrate(time.Duration(second)*time.Second, time.Duration(second+1)*time.Second), 1e-6)
		require.InDelta(t, expected, counts[second], 4*math.Sqrt(expected))
	}
	require.InDelta(t, 1/math.E, longGapCount/counts[6], 0.02, "the share of the gaps above their mean")
	require.Equal(t, Never, arrivals.Next())
}

func TestPlanRoutes(t *testing.T) {
	for datasets, expected := range map[string]string{
		`{name: d, key: "k/{i:2}", count: 90}`:                                  "=1",
		`{name: d, key: "k/{i:2}", count: 90, presplit: true}`:                  "=1 k/30=2 k/60=3",
		`{name: d, key: "k/{i:1}", count: 2, presplit: true}`:                   "=1 k/1=2",
		`{name: d, key: "k/{i:1}", count: 30, presplit: true}`:                  "=1 k/18=2 k/27=3",
		`{name: d, key: "{n:1}/{i:1}", instances: 2, count: 9, presplit: true}`: "=1 0/6=2 1/3=3",
		`{name: d, key: "{i:1}/{n:1}", instances: 2, count: 9, presplit: true}`: "=1 3/0=2 6/0=3",

		`{name: d, key: "b{i:1}", count: 3, presplit: true}, {name: e, key: "a{i}", count: 3, presplit: true}`: "" +
			"=1 a1=2 a2=3 b0=1 b1=2 b2=3",

		`{name: d, key: "k/{i:2}", count: 90, presplit: true}, {name: e, key: "k/{i:1}5x", count: 5}`: "" +
			`=1 k/45x\x00=2 k/60=3`,
	} {
		parsed, err := Parse("plan.yaml",
			fmt.Appendf(nil, "{duration: 1s, datasets: [%s], streams: [{name: s, dataset: d, operations: {get: 1}, rate: 1}]}",
				datasets), Scale{})
		require.NoError(t, err)
		routes := parsed.PlanRoutes([]keyspace.GroupID{1, 2, 3})
		actual := ""
		require.NoError(t, keyspace.CheckCoverage(slices.Values(routes)))
		for _, route := range routes {
			actual += fmt.Sprintf(" %s=%d", keyspace.FormatKey(route.Start), route.Group)
		}
		require.Equal(t, expected, actual[1:], datasets)
	}
}

func TestBlocksStayWithinTheirInstanceAndOrdersWithinTheirSpan(t *testing.T) {
	for _, template := range []string{"order/{u}", "order/{i:2}", "order/{i}/{u}/paid"} {
		parsed, err := Parse("blocks.yaml", []byte(`
duration: 1s
datasets: [{name: seats, key: "seat/{i:2}", count: 10}, {name: orders, key: "`+template+`", count: 20}]
streams:
  - {name: sale, dataset: seats, operations: {hold_block: 1, order: 1, get_block: 1, get: 1}, block_size: [2, 8],
     order_dataset: orders, rate: 1}`), Scale{})
		require.NoError(t, err)
		stream := parsed.Streams[0]
		chooser := stream.NewChooser(0, 1)
		random := parsed.NewRandom(0)
		sizes := map[int]bool{}
		orderKeys := map[string]bool{}
		for range 1000 {
			draw := chooser.Next(random, 0)
			sizes[draw.BlockSize] = true
			require.Equal(t, draw.Operation != Get, draw.BlockSize > 0)
			require.LessOrEqual(t, draw.Index+int64(draw.BlockSize), stream.Dataset.Count)
			key := stream.OrderDataset.AppendNewKey(nil, random.Int64N(20), UUID{random.Uint64(), random.Uint64()})
			require.True(t, stream.OrderDataset.NewKeySpan().Contains(key), string(key))
			orderKeys[string(key)] = true
		}
		require.Len(t, sizes, 8, "0, and 2 to 8")
		require.Len(t, orderKeys, 1000)
		require.InDelta(t, 4.25, stream.GetMeanKeyCount(), 1e-9)
	}
}

func TestParseRefusesImpossibleTransactions(t *testing.T) {
	for fields, expected := range map[string]string{
		"dataset: seats, operations: {order: 1}":                                        "order_dataset",
		"dataset: seats, operations: {order: 1}, order_dataset: nothing":                "order_dataset",
		"dataset: seats, operations: {checkout: 1}":                                     "stock_dataset",
		"dataset: seats, operations: {checkout: 1}, stock_dataset: large":               "has no counter field",
		"dataset: seats, operations: {hold_block: 1}, block_size: 0":                    "block_size",
		"dataset: seats, operations: {hold_block: 1}, block_size: [2, 129]":             "block_size",
		"dataset: seats, operations: {order: 1}, order_dataset: large, block_size: 128": "block_size",
		"dataset: large, operations: {get_block: 1}, block_size: 11":                    "the count of dataset",
		"dataset: large, operations: {hold_block: 1}":                                   "the limit is 4194304",
	} {
		_, err := Parse("blocks.yaml", []byte(`
duration: 1s
datasets: [{name: seats, key: "s/{i:3}", count: 500}, {name: large, key: "l/{i}", count: 10, value_size: 1048576}]
streams: [{name: sale, rate: 1, `+fields+`}]`), Scale{})
		require.ErrorContains(t, err, "blocks.yaml:4:", fields)
		require.ErrorContains(t, err, expected, fields)
	}
}

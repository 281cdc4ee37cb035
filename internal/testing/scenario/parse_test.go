package scenario

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const example = `name: example
seed: 7
duration: 40s
datasets:
  - name: users
    key: "user/{i:09}"
    count: 1000000
    value_size: [64, 512]
    presplit: true
  - name: stock
    key: "é/{n:04}/stock/{i:02}!"
    instances: 3
    count: 10
    counter: 200000
streams:
  - name: browse
    dataset: users
    operations: {get: 3, hold: 1}
    ttl: 5s
    distribution: {type: hot_keys, indexes: [0, 500000], share: 0.5}
    rate: [[10s, 0], [20s, 0.5]]
  - name: buy
    dataset: stock
    instances: [1, 2]
    operations: {take: 1}
    distribution: {type: zipf, theta: 0.99}
    rate: [[0s, 100]]
faults:
  - {at: 15s, action: kill, target: catalog_leader, duration: 3s}
  - {at: 5s, every: 7s, until: 19s, action: pause, target: random_node, duration: 2s}
`

func parseExample(t *testing.T, scale Scale) *Scenario {
	t.Helper()
	parsed, err := Parse("example.yaml", []byte(example), scale)
	require.NoError(t, err)
	return parsed
}

func TestParseAppliesDefaultsAndScales(t *testing.T) {
	parsed := parseExample(t, Scale{Rate: 1000, Count: 0.01})
	users := parsed.Datasets[0]
	stock := parsed.Datasets[1]
	browse := parsed.Streams[0]
	buy := parsed.Streams[1]
	require.Equal(t, time.Second, parsed.Timeout)
	require.Equal(t, []int64{10_000, 10}, []int64{users.Count, stock.Count})
	require.Equal(t, []bool{false, true}, []bool{users.Preload, stock.Preload})
	require.Equal(t, "é/0002/stock/07!", string(stock.AppendKey(nil, 2, 7)))
	require.Equal(t, []int64{0, 5000}, browse.Distribution.Indexes)
	require.InDelta(t, 0.25, browse.Weights[Hold], 0)
	require.InDelta(t, 250, browse.Rate.At(15*time.Second), 1e-9)
	require.InDelta(t, 200_000, buy.Rate.At(0), 0, "the rate is for each of two instances")
}

func TestScheduleFaultsExpandsPeriods(t *testing.T) {
	var times []float64
	for _, fault := range parseExample(t, Scale{}).ScheduleFaults() {
		times = append(times, fault.At.Seconds())
	}
	require.Equal(t, []float64{5, 12, 15, 19}, times)
}

func TestParseAcceptsCRLFAndByteOrderMark(t *testing.T) {
	parsed, err := Parse("example.yaml", []byte("\ufeff"+strings.ReplaceAll(example, "\n", "\r\n")), Scale{})
	require.NoError(t, err)
	require.Equal(t, parseExample(t, Scale{}), parsed)
}

func TestParseResolvesAliasesAndMergeKeys(t *testing.T) {
	parsed, err := Parse("merge.yaml", []byte(`duration: 1s
datasets: [{name: d, key: "{i:2}", count: 010}]
streams:
  - &first {name: a, dataset: d, operations: {get: 1}, rate: 5}
  - {<<: *first, name: b}
`), Scale{})
	require.NoError(t, err)
	require.EqualValues(t, 10, parsed.Datasets[0].Count, "a leading zero is not octal")
	require.Equal(t, "b", parsed.Streams[1].Name)
	require.Equal(t, parsed.Streams[0].Rate, parsed.Streams[1].Rate)
}

func TestParseErrorsNameFileLineAndField(t *testing.T) {
	for _, test := range []struct{ valid, invalid, expected string }{
		{"seed: 7", "growth: {at: 1s, groups: 0}", ":2: growth.groups: expected an integer from 1"},
		{"presplit: true", "overwrites: 1", ":9: datasets[0].overwrites: only a dataset with preload"},
		{"{take: 1}", "{cas: 1}\n    client: redis", ":26: streams[1].client: a Redis client has the operations"},
		{"seed: 7", "sed: 7", ":2: sed: unknown field"},
		{"seed: 7", "name: again", ":2: name: the field appears twice"},
		{"duration: 40s", "duration: 40", ":3: duration: expected a duration with a unit"},
		{"duration: 40s\n", "", ":1: duration: expected a duration"},
		{"{i:09}", "{j:09}", ":6: datasets[0].key: a count above 1 needs the placeholder"},
		{"{i:09}", "{i:x}", ":6: datasets[0].key: the width"},
		{"user/", strings.Repeat("u", 5000), ":6: datasets[0].key: keys have up to 5009 bytes"},
		{"count: 1000000", "count: 1.5", ":7: datasets[0].count: expected an integer"},
		{"[64, 512]", "[512, 64]", ":8: datasets[0].value_size[1]: expected an integer from 512"},
		{"presplit: true", "presplit: maybe", ":9: datasets[0].presplit: expected true or false"},
		{"name: stock", "name: users", `:10: datasets[1].name: the name "users" is already in use`},
		{"dataset: users", "dataset: user", ":17: streams[0].dataset: expected one of [users stock]"},
		{"get: 3, hold: 1", "get: 0", ":18: streams[0].operations: expected at least one operation"},
		{"hold: 1", "take: 1", `:18: streams[0].operations.take: dataset "users" has no counter`},
		{"500000]", "1000000]", ":20: streams[0].distribution.indexes[1]: expected an integer from 0 to 999999"},
		{"share: 0.5", "share: .nan", ":20: streams[0].distribution.share: expected a number"},
		{"share: 0.5", "theta: 0.5", ":20: streams[0].distribution.theta: unknown field"},
		{"[20s, 0.5]", "[5s, 0.5]", ":21: streams[0].rate[1][0]: expected a duration"},
		{"[1, 2]", "[1, 3]", ":24: streams[1].instances[1]: expected an integer from 1 to 2"},
		{"theta: 0.99", "theta: 0", ":26: streams[1].distribution.theta: expected a number"},
		{"[[0s, 100]]", "[[0s, 900000000]]", ":27: streams[1].rate: the peak of all instances"},
		{"action: kill", "action: crash", ":29: faults[0].action: expected one of"},
		{"at: 15s, ", "", ":29: faults[0].at: expected the first time"},
	} {
		_, err := Parse("example.yaml", []byte(strings.Replace(example, test.valid, test.invalid, 1)), Scale{})
		require.ErrorContains(t, err, "example.yaml"+test.expected)
	}
}

func TestParseRefusesInputPastItsLimits(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                   "the file is empty",
		example + "---\n" + example:          "only one YAML document",
		"&a {<<: *a}":                        "after aliases are expanded",
		strings.Repeat("#", MaxFileSize+1):   "exceeds the limit",
		"duration: 1s\ndatasets: [unclosed,": "line",
	} {
		_, err := Parse("limit.yaml", []byte(content), Scale{})
		require.ErrorContains(t, err, expected)
	}
}

func TestShippedScenariosLoad(t *testing.T) {
	for _, pattern := range []string{"*.yaml", "*/*.yaml"} {
		paths, err := filepath.Glob("../../../scenarios/" + pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			_, err := Load(path, Scale{})
			require.NoError(t, err)
		}
	}
}

func TestParseRefusesLargeInputWithAShortError(t *testing.T) {
	long := strings.Repeat("x", 300_000)
	var streams strings.Builder
	for index := range 100 {
		fmt.Fprintf(&streams, "  - {name: s%d, dataset: users, operations: {get: 1}, rate: 1}\n", index)
	}
	for _, test := range []struct {
		replacements []string
		expected     string
	}{
		{[]string{"presplit: true", "presplit: {" + strings.Repeat("a: 1, ", 100_000) + "}"}, "expected true or false"},
		{[]string{"name: users", "name: " + long, "name: stock", "name: " + long}, "the name"},
		{[]string{"seed: 7", "seed: *" + long}, "unknown anchor"},
		{[]string{"seed: 7", "<<: {}\n<<: {}"}, "appears twice"},
		{[]string{"40s", "24h", "streams:\n", "streams:\n" + streams.String()}, "use at most 11 streams"},
	} {
		_, err := Parse("large.yaml", []byte(strings.NewReplacer(test.replacements...).Replace(example)), Scale{})
		require.ErrorContains(t, err, test.expected)
		require.Less(t, len(err.Error()), 500)
	}
}

func TestUUIDKeysAreUniqueAndSpreadOverTheSlices(t *testing.T) {
	parsed, err := Parse("uuid.yaml", []byte(`{duration: 1s, datasets: [{name: d, key: "hold/{u}", count: 40000}],
  streams: [{name: s, dataset: d, operations: {hold: 1}, idempotent: true, rate: 1}]}`), Scale{})
	require.NoError(t, err)
	require.True(t, parsed.Streams[0].IsIdempotent)
	dataset := parsed.Datasets[0]
	require.Regexp(t, `^hold/[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`,
		string(dataset.AppendKey(nil, 0, 7)))
	span := dataset.Span()
	starts := dataset.ListSliceStarts(4)
	keys := map[string]bool{}
	sliceSizes := make([]float64, len(starts))
	for index := range dataset.Count {
		key := dataset.AppendKey(nil, 0, index)
		require.True(t, span.Contains(key))
		keys[string(key)] = true
		next, _ := slices.BinarySearchFunc(starts, key, bytes.Compare)
		sliceSizes[next-1]++
		require.EqualValues(t, next-1, dataset.EstimateRank(index)/10_000)
	}
	require.Len(t, keys, 40_000)
	require.InEpsilonSlice(t, slices.Repeat([]float64{10_000}, 4), sliceSizes, 0.05)
}

func FuzzParse(f *testing.F) {
	chaos, err := os.ReadFile("../../../scenarios/chaos.yaml")
	require.NoError(f, err)
	f.Add(chaos)
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := Parse("fuzz.yaml", content, Scale{})
		if err != nil {
			require.ErrorContains(t, err, "fuzz.yaml")
			return
		}
		random := parsed.NewRandom(0)
		for _, stream := range parsed.Streams {
			draw := stream.NewChooser(0, 1).Next(random, NewArrivals(stream.Rate, 1, parsed.Duration, random).Next())
			require.Positive(t, stream.Weights[draw.Operation])
			require.True(t, stream.Dataset.Span().Contains(stream.Dataset.AppendKey(nil, draw.Instance, draw.Index)))
		}
	})
}

package dashboard

import (
	"context"
	"errors"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func (c *largeCluster) getState(t *testing.T, rawQuery string) state {
	values, err := url.ParseQuery(rawQuery)
	require.NoError(t, err)
	parsed, err := parseQuery(values)
	require.NoError(t, err)
	return c.dashboard.getState(t.Context(), parsed)
}

func TestCurrentOverloadOfManyRoutesHasItsOwnRow(t *testing.T) {
	c := newLargeCluster(t)
	c.playSales()
	current := c.getState(t, "key=event/04100")
	heat := current.Heat
	last := len(current.Heat.Cells) - 1
	require.LessOrEqual(t, len(heat.Rows), maxRowCount)
	require.Equal(t, "event/04000", heat.Rows[heat.KeyRow].Key)
	require.Equal(t, "event/04250", heat.Rows[heat.KeyRow+1].Key)
	require.InDelta(t, 1.8, heat.Cells[last][heat.KeyRow], 0.01)

	saleRow := c.getState(t, "key=event/19759").Heat.KeyRow
	for column := 10; column < 20; column++ {
		require.GreaterOrEqual(t, heat.Cells[column][saleRow], 3.0, "a long hot key must displace no overloaded group")
	}

	silentRow := c.getState(t, "key=event/29800").Heat.KeyRow
	require.Equal(t, []int{silentRow}, heat.Unmeasured[last])
	require.Nil(t, current.Series.Load[last], "the sum lacks a group")
	require.NotNil(t, current.Series.Load[0])
	require.NotContains(t, current.Utilizations, uint32(silentGroup))
}

func newSample(utilization float32, key string) *pb.LoadSample {
	hot := &pb.RangePeak{Span: pb.NewSpan(keyspace.PrefixSpan([]byte(key))), Utilization: utilization}
	group := &pb.GroupPeak{Group: 1, Utilization: utilization, Ranges: []*pb.RangePeak{hot}}
	group.Keys = []*pb.KeyPeak{{Key: []byte(key), Utilization: utilization / 2}}
	return &pb.LoadSample{DurationMs: 1000, MaxLatencyMs: 100 * utilization, Groups: []*pb.GroupPeak{group}}
}

// passTime adds quiet seconds, and polls once an hour.
func (c *largeCluster) passTime(duration time.Duration) {
	for second := 1; second <= int(duration.Seconds()); second++ {
		sample := newSample(0.1, "user/")
		sample.StartMs = c.now.UnixMilli()
		c.now = c.now.Add(time.Second)
		c.samples = append(c.samples, sample)
		if second%3600 == 0 || second == int(duration.Seconds()) {
			c.dashboard.poll(context.Background())
			c.samples = nil
		}
	}
}

func TestOverloadOfASecondStaysForADayAndARestart(t *testing.T) {
	c := newLargeCluster(t)
	c.passTime(time.Minute)
	saleStart := c.now
	c.addSample(newSample(2, "sale/"), nil)
	c.passTime(23 * time.Hour)
	path := c.dashboard.file.path
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, contents[:len(contents)-3], 0o600)) // A torn append.
	c.restartDashboard(path)
	c.passTime(time.Second)
	require.Less(t, len(c.dashboard.history.entries), 12_000)

	day := c.getState(t, "duration_ms=86400000&key=sale/1")
	require.LessOrEqual(t, len(day.Heat.Cells), maxColumnCount+1)
	require.InDelta(t, 2, day.Heat.Cells[0][day.Heat.KeyRow]+day.Heat.Cells[1][day.Heat.KeyRow], 0.001)
	require.Equal(t, "sale/", day.HotKeys.Items[0].Key)
	expected := overload{StartMs: saleStart.UnixMilli(), EndMs: saleStart.UnixMilli() + 1000, Peak: 2, Group: 1}
	expected.MaxLatencyMs = 200
	require.Equal(t, []overload{expected}, day.Overloads.Items)

	c.passTime(2 * time.Hour)
	require.Empty(t, c.getState(t, "").Overloads.Items)
	contents, err = os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(contents), "sale/")
}

func TestShorterHistoryRetentionRemovesKeys(t *testing.T) {
	c := newLargeCluster(t)
	c.retention = time.Minute
	c.addDecisions()
	c.addSample(newSample(2, "alice@example.com"), nil)
	require.Positive(t, c.getState(t, "").Decisions.Count)
	c.passTime(2 * time.Minute)
	require.Empty(t, c.dashboard.decisions.decisions)
	contents, err := os.ReadFile(c.dashboard.file.path)
	require.NoError(t, err)
	require.NotContains(t, string(contents), "alice")
}

func TestOutageIsAGrowingGap(t *testing.T) {
	c := newLargeCluster(t)
	c.passTime(time.Minute)
	c.setFailure(errors.New("no leader"))
	c.now = c.now.Add(10*time.Second + maxSampleDelay)
	c.dashboard.poll(t.Context())
	current := c.getState(t, "key=a")
	require.InDelta(t, 13, *current.AgeSeconds, 0.001)
	require.NotEmpty(t, current.ExplanationError)
	require.Equal(t, 60, slices.Index(current.Series.Utilization, nil))
	require.Len(t, current.Series.Utilization, 70)
	require.Len(t, current.Heat.Unmeasured[69], len(current.Heat.Rows))
}

func TestRepeatedSkipReplacesItsRecord(t *testing.T) {
	var log decisionLog
	log.add([]documents.Decision{{Sequence: 1, Action: "skip", Count: 1}, {Sequence: 2, Action: "split"}})
	log.add([]documents.Decision{{Sequence: 3, Action: "skip", Count: 2}})
	expected := []documents.Decision{{Sequence: 3, Action: "skip", Count: 2}, {Sequence: 2, Action: "split"}}
	require.Equal(t, expected, log.find(admin.DecisionFilter{}))
}

func TestLabelsShowWhereKeysDiffer(t *testing.T) {
	labels := labelKeys(hotKeys, maxRowLabelWidth)
	require.Contains(t, labels[hotKeys[1]], "floor")
	require.Contains(t, labels[hotKeys[2]], "balco")
	require.True(t, strings.HasPrefix(labels[hotKeys[3]], "🎫🎸/é"))
	require.Contains(t, labels[hotKeys[4]], "xleft")
	require.Contains(t, labels[hotKeys[5]], "xright")
	require.Equal(t, `a\xff`, labelKeys([]string{"a\xff"}, maxRowLabelWidth)["a\xff"])
}

func FuzzLabelKeys(f *testing.F) {
	f.Add(hotKeys[1], hotKeys[2], markupKey)
	f.Fuzz(func(t *testing.T, first, second, third string) {
		for _, label := range labelKeys([]string{first, second, third}, maxRowLabelWidth) {
			require.True(t, utf8.ValidString(label))
			require.LessOrEqual(t, countColumns(label), maxRowLabelWidth+3)
			_, err := keyspace.ParseKey(label)
			require.NoError(t, err, "no escape is divided")
		}
	})
}

func FuzzHistoryFile(f *testing.F) {
	f.Add(encodeRecords([]entry{newEntry(newSample(1, "key"))}))
	f.Fuzz(func(t *testing.T, contents []byte) {
		require.LessOrEqual(t, len(decodeRecords(contents)), len(contents))
	})
}

func TestBadQueryIsRefused(t *testing.T) {
	for _, values := range []url.Values{
		{"duration_ms": {"0"}}, {"duration_ms": {"86400001"}}, {"end_ms": {"-1"}}, {"offset": {"x"}}, {"label_width": {"0"}},
	} {
		_, err := parseQuery(values)
		require.Error(t, err)
	}
}

func TestInvalidKeyGetsAMessageAndTheRestOfTheView(t *testing.T) {
	c := newLargeCluster(t)
	c.addSample(newSample(2, "sale/"), nil)
	for key, expected := range map[string]string{`DOMAIN\user`: "backslash", strings.Repeat("k", 5000): "limit is 4096"} {
		current := c.getState(t, url.Values{"key": {key}}.Encode())
		require.Contains(t, current.ExplanationError, expected)
		require.Len(t, current.Overloads.Items, 1)
	}
}

func TestLabelsShowTrailingSpacesAndFitWideCharacters(t *testing.T) {
	wideKey := strings.Repeat("座", 40)
	labels := labelKeys([]string{"a b", "a b ", wideKey}, 10)
	require.Equal(t, map[string]string{"a b": "a b", "a b ": `a b\x20`, wideKey: "座座座座座…"}, labels)
}

func TestOverloadThatMovesIsListedForEachGroup(t *testing.T) {
	c := newLargeCluster(t)
	startMs := c.now.UnixMilli()
	for second := range 6 {
		c.playSecond(func(window *pb.LoadWindow) {
			switch {
			case window.Group == 1 && second < 2, window.Group == 2 && second >= 1 && second < 5:
				window.OfferedLoad = 1.5 * groupCapacity
			case window.Group == 180 && second == 3: // Far from the busiest, but it refuses work.
				window.ShedLoad = 1
			}
		})
	}
	type summary struct{ group, startSecond, endSecond int64 }
	var listed []summary
	for _, item := range c.getState(t, "").Overloads.Items {
		listed = append(listed, summary{int64(item.Group), (item.StartMs - startMs) / 1000, (item.EndMs - startMs) / 1000})
	}
	require.Equal(t, []summary{{180, 3, 4}, {2, 1, 5}, {1, 0, 2}}, listed)
}

func TestEachShortOverloadOfOneGroupIsListed(t *testing.T) {
	c := newLargeCluster(t)
	var expectedStartsMs, listedStartsMs []int64
	for range 4 {
		expectedStartsMs = append(expectedStartsMs, c.now.UnixMilli())
		c.playSecond(func(window *pb.LoadWindow) {
			if window.Group == saleGroup {
				addLoad(window, (saleGroup-1)*routesPerGroup, routesPerGroup, 3)
			}
		})
		c.playSecond(func(*pb.LoadWindow) {})
	}
	for _, item := range slices.Backward(c.getState(t, "").Overloads.Items) {
		listedStartsMs = append(listedStartsMs, item.StartMs)
	}
	require.Equal(t, expectedStartsMs, listedStartsMs)
}

func TestStoredSampleWithoutItsSheddingGroupIsAnOverloadOfTheBusiest(t *testing.T) {
	sample := newSample(0.9, "sale/")
	sample.ShedLoad = 10
	require.Equal(t, []groupPeak{{1, 0.9}}, newEntry(sample).overloads)
}

func TestHistoryOfLongKeysLosesItsOldestPartAtItsSizeLimit(t *testing.T) {
	suite.RequireFull(t)
	const secondCount, keySize = 3000, 4000
	c := newLargeCluster(t)
	for range secondCount {
		sample := newSample(2, strings.Repeat("k", keySize))
		sample.Groups[0].Ranges = slices.Repeat(sample.Groups[0].Ranges, 4)
		sample.StartMs = c.now.UnixMilli()
		c.now = c.now.Add(time.Second)
		c.samples = append(c.samples, sample)
	}
	c.dashboard.poll(t.Context())
	file, err := os.Stat(c.dashboard.file.path)
	require.NoError(t, err)
	require.InEpsilon(t, maxHistoryBytes, file.Size(), 0.01)

	c.restartDashboard(c.dashboard.file.path)
	require.Less(t, len(c.dashboard.history.entries), secondCount)
	require.Equal(t, c.now.UnixMilli(), c.dashboard.history.getEndMs())
}

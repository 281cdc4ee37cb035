package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseFeeds(t *testing.T) {
	parseFeeds := func(feeds string) (*Scenario, error) {
		const content = "duration: 1s\ndatasets: [{name: d, key: 'k{i}', count: 1}]\n" +
			"streams: [{name: s, dataset: d, operations: {get: 1}, rate: 1}]\nfeeds: "
		return Parse("test.yaml", []byte(content+feeds), Scale{})
	}
	parsed, err := parseFeeds("[{prefix: k}, {retention: 1h}]")
	require.NoError(t, err)
	require.Equal(t, []Feed{{Prefix: "k"}, {Retention: time.Hour}}, parsed.Feeds)
	_, err = parseFeeds("[{retention: 1s}]")
	require.ErrorContains(t, err, "feeds[0].retention")
	_, err = parseFeeds("[{prefix: " + strings.Repeat("k", 257) + "}]")
	require.ErrorContains(t, err, "feeds[0].prefix")
}

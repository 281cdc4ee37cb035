package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMessageWakesNoSubscriberOfAnotherCustomer(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	const uuidLength = 36
	newID := func(digit string) string { return strings.Repeat(digit, uuidLength) }
	for _, ending := range []string{"", ":*"} {
		c, _ := newUnservedConnection(t, server)
		b, s := server.broker, &c.subscriber
		pattern := "orders:*:customer:" + newID("1") + ending
		b.run(func() { b.addSubscription(s, topicName{name: pattern, isPattern: true}) })
		s.writePushes()
		for _, digit := range []string{"3", "1"} {
			b.run(func() { deliverTestMessage(b, "orders:"+newID("2")+":customer:"+newID(digit)+ending, "paid") })
			require.Equal(t, digit == "1", s.hasPushes.Load(), pattern)
		}
		s.endSubscriptions()
	}
}

func TestPatternFilterExcludesNoMatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern := rapid.SliceOfN(rapid.SampledFrom([]byte(`aab**?[]^-\`)), 0, 8).Draw(t, "pattern")
		filter := newPatternFilter(pattern)
		var checkChannels func(channel []byte)
		checkChannels = func(channel []byte) {
			require.Equal(t, matchGlob(pattern, channel), filter.mayMatch(channel), "channel %q", channel)
			if len(channel) < 4 {
				for _, character := range []byte(`ab*]\`) {
					checkChannels(append(channel, character))
				}
			}
		}
		checkChannels(nil)
	})
}

package gateway

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func deliverTestMessage(b *broker, channel, value string) {
	var message wire.Event
	message.Key = []byte(channel)
	message.Value = []byte(value)
	b.deliverMessage(&message)
}

// All subscribers of a gateway share the executor of feeds, and a match may take long.
func TestPatternIsMatchedOutsideTheExecutorOfFeeds(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, peer := newUnservedConnection(t, server)
	b, s := server.broker, &c.subscriber
	b.run(func() { b.addSubscription(s, topicName{name: "x*[b]", isPattern: true}) })
	s.writePushes()
	b.run(func() { deliverTestMessage(b, "yb", "1") })
	require.False(t, s.hasPushes.Load(), "the channel lacks the literal prefix")
	b.run(func() { deliverTestMessage(b, "xa", "2") })
	require.False(t, s.hasPushes.Load(), "one short match costs less than the wakeup")
	b.run(func() { deliverTestMessage(b, "x"+strings.Repeat("a", maxFilterCost/2), "2") })
	require.True(t, s.hasPushes.Load(), "the executor has matched a long channel")
	s.writePushes()
	b.run(func() {
		for index := range maxFilteredPatternCount {
			b.addSubscription(s, topicName{name: "x*" + strconv.Itoa(index), isPattern: true})
		}
	})
	s.writePushes()
	b.run(func() { deliverTestMessage(b, "xa", "2") })
	require.True(t, s.hasPushes.Load(), "the executor has matched many patterns")
	s.writePushes()
	b.run(func() { deliverTestMessage(b, "xb", "3") })
	s.endSubscriptions()
	require.Equal(t, encodeCommands([]string{"pmessage", "x*[b]", "xb", "3"}), peer.readReply())
}

func TestQueuedMessageIsMatchedWithThePatternsOfItsDelivery(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, peer := newUnservedConnection(t, server)
	b, s := server.broker, &c.subscriber
	first := topicName{name: "a*", isPattern: true}
	second := topicName{name: `\ab*`, isPattern: true}
	var counts []int
	deliver := func(value string) {
		counts = append(counts, b.countReceivers([]byte("abc")))
		deliverTestMessage(b, "abc", value)
	}
	b.run(func() {
		b.addSubscription(s, topicName{name: "*z", isPattern: true})
		deliver("1")
		b.addSubscription(s, first)
		deliver("2")
		b.addSubscription(s, second)
		deliver("3")
		b.removeSubscription(s, first)
		deliver("4")
		b.removeSubscription(s, second)
		deliver("5")
		b.addSubscription(s, first)
		deliver("6")
	})
	s.endSubscriptions()
	require.Equal(t, []int{0, 1, 2, 1, 0, 1}, counts)
	encode := func(name topicName, value string) string {
		return encodeCommands([]string{"pmessage", name.name, "abc", value})
	}
	require.Equal(t, encode(first, "2"), peer.readReply())
	require.ElementsMatch(t, []string{encode(first, "3"), encode(second, "3")},
		[]string{peer.readReply(), peer.readReply()})
	require.Equal(t, encode(second, "4"), peer.readReply())
	require.Equal(t, encode(first, "6"), peer.readReply())
	require.Empty(t, s.patterns)
	require.Empty(t, b.patternIndex.groupByPrefix)
}

func TestGlobAutomatonAgreesWithBacktracking(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generate := func(alphabet string, length int) (text []byte) {
		for range length {
			text = append(text, alphabet[random.IntN(len(alphabet))])
		}
		return text
	}
	matchCount := 0
	for range 50_000 {
		// The common prefix moves the states across the boundary of a word.
		prefix := generate("ab", random.IntN(2)*(wordBits-random.IntN(6)))
		pattern := slices.Concat(prefix, generate(`aab***?[]^-\`, random.IntN(8)))
		text := slices.Concat(prefix, generate(`aaabb*]-\`, 1+random.IntN(6)))
		isMatch := matchGlob(pattern, text)
		require.Equal(t, isMatch, matchGlobByAutomaton(pattern, text), "pattern %q, text %q", pattern, text)
		if isMatch {
			matchCount++
		}
	}
	require.Greater(t, matchCount, 1000)

	long := strings.Repeat("a", 2000)
	require.True(t, matchGlob([]byte("x*"+long+"?b*"), []byte("x"+long+long+"bc")))
	require.False(t, matchGlob([]byte("x*"+long+"?b*"), []byte("x"+long+long+"c")))
}

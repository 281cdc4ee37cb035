package gateway

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var socketIORuntime = scriptRuntime{nodeRuntime.interpreters, []string{"-e", `require("@socket.io/redis-adapter")`}}

// requirePushes reads one reply for each regular expression, in which a space stands for CRLF.
func (c *rawClient) requirePushes(patterns ...string) {
	c.t.Helper()
	for _, pattern := range patterns {
		require.Regexp(c.t, "^"+pattern+"$", strings.TrimSpace(strings.ReplaceAll(c.readReply(), "\r\n", " ")))
	}
}

// TestFeedsAndMessagesWhileRangesMove uses two gateways.
func TestFeedsAndMessagesWhileRangesMove(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: testTimeout})
	require.NoError(t, clustertest.NewAdmin(t, cluster).CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	stopMoving := clustertest.StartMoving(t, cluster, "news", "order:1", "seat/b", "socket.io")
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout, RelayAddress: "127.0.0.1:0"})
	for name, test := range map[string]func(t *testing.T, address, otherAddress string){
		"replies": testSubscriptionReplies, "order": testMessageOrder, "mirror": testMirrorChannel,
		"feed commands": testFeedCommands, "slow subscriber": testSlowSubscriber,
		"unsubscribe": testMessagesPrecedeTheEndOfASubscription, "later mirror": testLaterSnapshotIsACurrentCut,
		"blocked read": testMessagesPassABlockedRead,
	} {
		t.Run(name, func(t *testing.T) { test(t, server.Address(), cluster.RedisAddress) })
	}
	require.Positive(t, stopMoving())
	require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond,
		"the gateway still counts memory")

	t.Run("PUBSUB", func(t *testing.T) { testSubscriptionCounts(t, cluster.RedisAddress, server.Address()) })
	t.Run("many channels", func(t *testing.T) { testListOfManyChannels(t, cluster.RedisAddress, server.Address()) })
	t.Run("removed feed", func(t *testing.T) { testResubscriptionWaitsForTheFeed(t, cluster, server.Address()) })
	t.Run("Socket.IO", func(t *testing.T) {
		newScriptRunner("testdata/socket_io.js", socketIORuntime)(t, cluster.RedisAddress, server.Address())
	})
	t.Run("crash", func(t *testing.T) { testMessagesThroughCrash(t, cluster, server.Address()) })
}

func TestPublishToAnUnreachableClusterFails(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 30 * time.Millisecond})
	dial(t, server.Address()).requireReplies("PUBLISH news hello", "-ERR not applied: timed out.*")
}

// testMessagesThroughCrash kills the first leader of the channel's group while messages are in flight.
func testMessagesThroughCrash(t *testing.T, cluster *localcluster.Cluster, address string) {
	const messageCount = 2000
	subscriber := dial(t, address)
	subscriber.requireReplies("SUBSCRIBE a", `\*3 .*`)
	publisher := dial(t, address)
	for index := range messageCount {
		publisher.writeText(fmt.Sprintf("PUBLISH a %d\r\n", index))
		if index == messageCount/2 {
			require.NoError(t, cluster.Kill("node-1-1"))
		}
	}
	for index := range messageCount {
		require.Equal(t, ":1\r\n", publisher.readReply())
		subscriber.requirePushes(fmt.Sprintf(`\*3 .* %d`, index))
	}
}

func testSubscriptionReplies(t *testing.T, address, _ string) {
	subscriber := dial(t, address)
	publisher := dial(t, address)
	subscriber.requireReplies("UNSUBSCRIBE", `\*3 \$11 unsubscribe \$-1 :0`, "SET news 1", ok,
		"SUBSCRIBE news", `\*3 \$9 subscribe \$4 news :1`, "PSUBSCRIBE n*", `\*3 \$10 psubscribe \$2 n\* :2`,
		"GET news", "-ERR Can't execute 'get'.*", "PING", `\*2 \$4 pong \$0`)
	publisher.requireReplies("PUBLISH news hello", ":2", "PUBLISH other x", ":0", "GET news", `\$1 1`,
		"PUBLISH __mirror__:seat/ x", "-ERR .*reserved.*",
		"MULTI", ok, "PUBLISH news x", "-ERR .*", "EXEC", "-EXECABORT .*")
	subscriber.requirePushes(`\*3 \$7 message \$4 news \$5 hello`, `\*4 \$8 pmessage \$2 n\* \$4 news \$5 hello`)
	subscriber.requireReplies("PUNSUBSCRIBE", `\*3 \$12 punsubscribe \$2 n\* :1`, "RESET", `\+RESET`,
		"HELLO 3", "%7 .*", "SUBSCRIBE news", `>3 \$9 subscribe \$4 news :1`, "DEL news", ":1")
	publisher.requireReplies("PUBLISH news again", ":1")
	subscriber.requirePushes(`>3 \$7 message \$4 news \$5 again`)
}

// testMessageOrder requires each message between a subscription and its end, and none from before it.
func testMessageOrder(t *testing.T, address, otherAddress string) {
	const channelCount, roundCount, messageCount = 3, 20, 300
	ctx := t.Context()
	client := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: testTimeout})
	defer func() { require.NoError(t, client.Close()) }()
	publisher := dial(t, otherAddress)
	for range roundCount {
		publisher.requireReplies("PUBLISH order:0 early", `:\d`)
		subscription := client.PSubscribe(ctx, "order:*")
		_, err := subscription.Receive(ctx)
		require.NoError(t, err)
		var script []string
		for index := range channelCount * messageCount {
			script = append(script, fmt.Sprintf("PUBLISH order:%d %d", index%channelCount, index/channelCount), `:\d`)
		}
		publisher.requireReplies(script...)
		counts := map[string]int{}
		for range channelCount * messageCount {
			received, err := subscription.ReceiveTimeout(ctx, testTimeout)
			require.NoError(t, err)
			message := received.(*redis.Message)
			require.Equal(t, strconv.Itoa(counts[message.Channel]), message.Payload, "channel %s", message.Channel)
			counts[message.Channel]++
		}
		require.NoError(t, subscription.Close())
	}
}

func testMirrorChannel(t *testing.T, address, otherAddress string) {
	const subscribed = `\*3 \$9 subscribe .* :1`
	describeMessage := func(document string) string { return `\*3 \$7 message .* ` + regexp.QuoteMeta(document) }
	writer := dial(t, otherAddress)
	writer.requireReplies("SET seat/a1 alice", ok)
	first := dial(t, address)
	first.requireReplies("SUBSCRIBE __mirror__:none", "-NOFEED .*", "SUBSCRIBE __mirror__:seat/a", subscribed)
	first.requirePushes(describeMessage(`{"snapshot":true,"events":[{"kind":"put","key":"seat/a1","value":"alice"}]}`))
	require.Equal(t, "+OK\r\n", writer.runCommand("SET", "seat/a1", "\xff"))
	const binaryPut = `"events":[{"kind":"put","key":"seat/a1","value_hex":"ff"}]}`
	first.requirePushes(describeMessage("{" + binaryPut))

	second := dial(t, address)
	second.requireReplies("SUBSCRIBE __mirror__:seat/a", subscribed)
	second.requirePushes(describeMessage(`{"snapshot":true,` + binaryPut))
	writer.requireReplies("PEXPIRE seat/a1 300", ":1")
	for _, subscriber := range []*rawClient{first, second} {
		for reply := subscriber.readReply(); !strings.Contains(reply, `"expire"`); reply = subscriber.readReply() {
			require.Contains(t, reply, "expires_at_ms")
		}
	}
}

func testFeedCommands(t *testing.T, address, otherAddress string) {
	getCursor := func(reply string) string { return strings.Split(reply, "\r\n")[2] }
	const cursorPattern = `\*2 \$\d+ \S+ `
	reader := dial(t, address)
	writer := dial(t, otherAddress)
	writer.requireReplies("SET seat/b1 bob", ok)
	reader.requireReplies("FEED.SNAPSHOT seat/b", cursorPattern+`\*2 \$7 seat/b1 \$3 bob`,
		"FEED.SNAPSHOT none", "-NOFEED .*", "FEED.READ none $", "-NOFEED .*", "FEED.READ seat/ x", "-ERR invalid cursor",
		"FEED.READ seat/ $ BLOCK -1", "-ERR timeout .*", "FEED.READ seat/ $", cursorPattern+`\*0`)
	cursor := getCursor(reader.runCommand("FEED.SNAPSHOT", "seat/b"))
	reader.requireReplies("FEED.READ seat/b "+cursor+" BLOCK 10", cursorPattern+`\*0`)
	reader.writeText("FEED.READ seat/b " + cursor + " BLOCK 0\r\n")
	writer.requireReplies("MULTI", ok, "DEL seat/b1", queued, "SET seat/b2 bob", queued, "EXEC", `\*2 :1 \+OK`)
	const events = `\*2 \*2 \$6 delete \$7 seat/b1 \*4 \$3 put \$7 seat/b2 \$3 bob :0`
	reader.requirePushes(cursorPattern + events)
	writer.requireReplies("FEED.READ seat/b "+cursor, cursorPattern+events)
}

func testSlowSubscriber(t *testing.T, address, _ string) {
	slow := dial(t, address)
	slow.requireReplies("SUBSCRIBE slow", `\*3 .*`)
	publisher := dial(t, address)
	message := strings.Repeat("m", 256<<10)
	for publisher.runCommand("PUBLISH", "slow", message) != ":0\r\n" {
		time.Sleep(20 * time.Millisecond)
	}
	_, err := io.Copy(io.Discard, slow.reader)
	require.NoError(t, err)
}

func testSubscriptionCounts(t *testing.T, addresses ...string) {
	for _, address := range addresses {
		dial(t, address).requireReplies("SUBSCRIBE count", `\*3 .*`, "PSUBSCRIBE c*", `\*3 .*`)
	}
	for _, address := range addresses {
		c := dial(t, address)
		require.Eventually(t, func() bool { return strings.HasSuffix(c.runCommand("PUBSUB", "NUMSUB", "count"), ":2\r\n") },
			testTimeout, 10*time.Millisecond, "the gateways have not learned of each other")
		c.requireReplies("PUBSUB CHANNELS", `\*1 \$5 count`, "PUBSUB CHANNELS x*", `\*0`, "PUBSUB NUMPAT", ":1")
	}
}

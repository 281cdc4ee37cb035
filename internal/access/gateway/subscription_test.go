package gateway

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func (c *rawClient) requireCloseWithoutReply(command string) {
	c.writeText(command + "\r\n")
	c.requireClosed()
}

// A library would ignore an error, and keep a connection without a subscription.
func TestSubscriptionThatTimesOutClosesItsConnection(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 30 * time.Millisecond})
	for _, command := range []string{"SUBSCRIBE news", "PSUBSCRIBE n*", "SUBSCRIBE __mirror__:seat/"} {
		dial(t, server.Address()).requireCloseWithoutReply(command)
	}
}

// After a close, ioredis would send its EXEC on a new connection, without the WATCH.
func TestSubscriptionThatTimesOutKeepsAWatch(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 30 * time.Millisecond})
	for _, command := range []string{"SUBSCRIBE sport", "PSUBSCRIBE n*", "UNSUBSCRIBE news"} {
		c, peer := newUnservedConnection(t, server)
		c.output.IsRESP3 = true
		c.subscriber.topics = map[topicName]struct{}{{name: "news"}: {}}
		c.multi.watched = []watchedKey{{key: []byte("seat")}}
		answerInput(t, c, command+"\r\n")
		require.Empty(t, c.closeReason, command)
		require.Regexp(t, notApplied, peer.readReply())
		require.Len(t, c.multi.watched, 1)
		require.Len(t, c.subscriber.topics, 1)
	}
}

func TestOversizedPatternOfPubSubIsRefused(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	dial(t, server.Address()).requireReplies(
		"PUBSUB CHANNELS "+strings.Repeat("z", wire.MaxKeySize+1), "-ERR not applied: .* the limit is 4096")
}

func TestIncompleteAnswerOfPubSubIsAnError(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 30 * time.Millisecond, RelayAddress: "127.0.0.1:0"})
	c := dial(t, server.Address())
	c.requireReplies("PUBSUB NUMPAT", "-ERR not applied: the gateway has not received the list .*")
	silentPeer, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, silentPeer.Close()) }()
	server.registration.latest.Store(&[]string{silentPeer.Addr().String()})
	c.requireReplies("PUBSUB CHANNELS", "-ERR not applied: .*", "PUBSUB NUMSUB news", "-ERR not applied: .*")
}

func testMessagesPrecedeTheEndOfASubscription(t *testing.T, address, otherAddress string) {
	publisher := dial(t, otherAddress)
	for range 10 {
		for _, commands := range [][3]string{
			{"SUBSCRIBE last", "UNSUBSCRIBE", `\*3 \$11 unsubscribe .*`},
			{"PSUBSCRIBE las?", "PUNSUBSCRIBE las?", `\*3 \$12 punsubscribe .*`},
			{"SUBSCRIBE last", "RESET", `\+RESET`},
			{"SUBSCRIBE last", "QUIT", ok},
		} {
			subscriber := dial(t, address)
			subscriber.requireReplies(commands[0], `\*3 .* :1`)
			publisher.requireReplies("PUBLISH last first", `:\d`, "PUBLISH last second", `:\d`)
			subscriber.writeText(commands[1] + "\r\n")
			subscriber.requirePushes(`\*. .* first`, `\*. .* second`, commands[2])
			require.NoError(t, subscriber.socket.Close())
		}
	}
}

func testMessagesPassABlockedRead(t *testing.T, address, otherAddress string) {
	c := dial(t, address)
	writer := dial(t, otherAddress)
	c.requireReplies("HELLO 3", "%7 .*", "SUBSCRIBE blocked", ">3 .*")
	cursor := strings.Split(c.runCommand("FEED.READ", "seat/waiting", "$"), "\r\n")[2]
	c.requireReplies("PING\r\nFEED.READ seat/waiting "+cursor+" BLOCK 0", `\+PONG`)
	writer.requireReplies("PUBLISH blocked hello", `:\d`)
	c.requirePushes(">3 .* hello")
	writer.requireReplies("SET seat/waiting done", ok)
	c.requirePushes(`\*2 .* done :0`)
}

func testLaterSnapshotIsACurrentCut(t *testing.T, address, otherAddress string) {
	const subscribe = "SUBSCRIBE __mirror__:seat/"
	values := regexp.MustCompile(`"key":"seat/[0z]/cut","value":"(\d+)"`)
	dial(t, address).requireReplies(subscribe, `\*3 .* :1`)
	writer := dial(t, otherAddress)
	for round := 0; round < 50; round += 10 {
		write := func(value int) string { return fmt.Sprintf("MSET seat/0/cut %d seat/z/cut %d", value, value) }
		writer.requireReplies(write(round), ok)
		subscriber := dial(t, address)
		subscriber.writeText(subscribe + "\r\n")
		for value := round + 1; value < round+10; value++ {
			writer.requireReplies(write(value), ok)
		}
		subscriber.requirePushes(`\*3 .* :1`)
		snapshot := subscriber.readReply()
		require.Contains(t, snapshot, `"snapshot":true`)
		matches := values.FindAllStringSubmatch(snapshot, -1)
		require.Len(t, matches, 2, snapshot)
		require.Equal(t, matches[0][1], matches[1][1])
		value, err := strconv.Atoi(matches[0][1])
		require.NoError(t, err)
		require.GreaterOrEqual(t, value, round)
		require.NoError(t, subscriber.socket.Close())
	}
}

// testListOfManyChannels has more names than fit in a frame between gateways.
func testListOfManyChannels(t *testing.T, address, otherAddress string) {
	const commandCount, channelsPerCommand = 6, 256
	subscriber := dial(t, otherAddress)
	for commandIndex := range commandCount {
		command := []string{"SUBSCRIBE"}
		for index := range channelsPerCommand {
			command = append(command, fmt.Sprintf("many:%d:%04000d", commandIndex, index))
		}
		subscriber.writeText(encodeCommands(command))
		for range channelsPerCommand {
			subscriber.readReply()
		}
	}
	header, _, _ := strings.Cut(dial(t, address).runCommand("PUBSUB", "CHANNELS", "many:*"), "\r\n")
	require.Equal(t, fmt.Sprint("*", commandCount*channelsPerCommand), header)
}

func testResubscriptionWaitsForTheFeed(t *testing.T, cluster *localcluster.Cluster, address string) {
	const subscribe = "SUBSCRIBE __mirror__:again/"
	admin := clustertest.NewAdmin(t, cluster)
	require.NoError(t, admin.CreateFeed(t.Context(), "again", []byte("again/"), 0))
	first := dial(t, address)
	first.requireReplies(subscribe, `\*3 .* :1`)
	first.requirePushes(`\*3 .*snapshot.*`)
	require.NoError(t, admin.RemoveFeed(t.Context(), "again"))
	first.requireClosed()
	second := dial(t, address)
	second.writeText(subscribe + "\r\n")
	narrower := dial(t, address)
	narrower.writeText(subscribe + "other\r\n")
	dial(t, address).requireReplies("SUBSCRIBE __mirror__:against/", "-NOFEED .*")
	require.NoError(t, admin.CreateFeed(t.Context(), "again", []byte("again/"), 0))
	second.requirePushes(`\*3 .* :1`, `\*3 .*snapshot.*`)
	narrower.requirePushes(`\*3 .* :1`, `\*3 .*snapshot.*`)
}

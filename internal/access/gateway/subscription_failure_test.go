package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// ioredis does not repeat a subscription that has had an error.
func TestResubscriptionOnAnotherGatewayWaitsForTheFeed(t *testing.T) {
	suite.RequireFull(t)
	const subscribe = "SUBSCRIBE __mirror__:seat/"
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, GatewayTimeout: testTimeout})
	admin := clustertest.NewAdmin(t, cluster)
	require.NoError(t, admin.CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	first := dial(t, cluster.RedisAddress)
	first.requireReplies(subscribe, `\*3 .* :1`)
	first.requirePushes(`\*3 .*snapshot.*`)
	require.NoError(t, admin.RemoveFeed(t.Context(), "seats"))
	first.requireClosed()

	otherGateway, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: time.Second})
	second := dial(t, otherGateway.Address())
	second.writeText(subscribe + "\r\n")
	second.requireClosed()
	dial(t, cluster.RedisAddress).requireReplies("SUBSCRIBE __mirror__:seats/", "-NOFEED .*", "PING", `\+PONG`)

	// Any timeout would have closed the second connection. This gateway has one that a slow host does not reach.
	newGateway, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	third := dial(t, newGateway.Address())
	third.writeText(subscribe + "\r\n")
	c, _ := newUnservedConnection(t, newGateway)
	names := listTopicNames([][]byte{[]byte("__mirror__:seat/")}, false)
	request := &subscriptionRequest{subscriber: &c.subscriber, names: names}
	err := newGateway.broker.runRequest(request, newGateway.platform.Monotonic()+testTimeout)
	require.ErrorAs(t, err, new(*watch.RemovedFeedError))
	require.NoError(t, admin.CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	third.requirePushes(`\*3 .* :1`, `\*3 .*snapshot.*`)
}

func TestFailureOfAPossibleResubscriptionClosesTheConnection(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, _ := newUnservedConnection(t, server)
	s := &c.subscriber
	for _, test := range []struct {
		err                                    error
		forIORedis, forGoRedis, whenSubscribed failureReport
	}{
		{watch.ErrNoFeed, reportByError, reportByError, reportByError},
		{errNoPubSub, reportByError, reportByError, reportByError},
		{errNoMemory, reportByClose, reportByClose, reportByClose},
		{&watch.RemovedFeedError{Age: time.Minute}, reportByClose, reportByClose, reportByClose},
		{&watch.RemovedFeedError{Age: time.Hour}, reportByClose, reportByErrorAndClose, reportByError},
		{errMirrorTooLarge, reportByClose, reportByErrorAndClose, reportByError},
	} {
		s.topics = nil
		c.library.setName([]byte("go-redis"))
		require.Equal(t, test.forGoRedis, s.selectFailureReport(test.err), "%#v", test.err)
		c.library.setName([]byte("ioredis"))
		require.Equal(t, test.forIORedis, s.selectFailureReport(test.err), "%#v", test.err)
		s.topics = map[topicName]struct{}{{name: "news"}: {}}
		require.Equal(t, test.whenSubscribed, s.selectFailureReport(test.err), "%#v", test.err)
	}
}

func TestSubscriberThatLosesMessagesFinishesItsTransaction(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, GatewayTimeout: testTimeout})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	watcher := dial(t, server.Address())
	idle := dial(t, server.Address())
	for _, c := range []*rawClient{watcher, idle} {
		c.runCommand("HELLO", "3")
		c.requireReplies("SUBSCRIBE news", `>3 .* :1`)
	}
	watcher.requireReplies("WATCH seat", `\+OK`)
	b := server.broker
	b.run(func() {
		for s := range b.channels["news"] {
			s.isClosing = true // No timer, so that a stall of the host closes nothing.
		}
		b.messages.Close()
		b.handleMessageLoss(watch.ErrCursorExpired)
		b.deliverMessage(&wire.Event{Record: wire.Record{Key: []byte("news"), Value: []byte("after the gap")}})
	})
	idle.requireClosed()
	watcher.requireReplies("MULTI", `\+OK`, "SET seat sold", `\+QUEUED`, "EXEC", `\*1 \+OK`)
	watcher.requireClosed()
}

// A confirmation would state that all acknowledged messages were delivered.
func TestEndOfASubscriptionIsNotConfirmedAfterLostMessages(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, GatewayTimeout: testTimeout})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	clients := map[string]*rawClient{}
	for _, command := range []string{"UNSUBSCRIBE", "RESET", "QUIT"} {
		c := dial(t, server.Address())
		c.runCommand("HELLO", "3")
		c.requireReplies("SUBSCRIBE news", `>3 .* :1`, "WATCH seat", `\+OK`)
		clients[command] = c
	}
	b := server.broker
	b.run(func() {
		for s := range b.channels["news"] {
			s.isClosing = true // No timer, so that a stall of the host closes nothing.
		}
		b.messages.Close()
		b.handleMessageLoss(watch.ErrCursorExpired)
	})
	clients["UNSUBSCRIBE"].requireReplies("UNSUBSCRIBE", `-ERR not applied: .*lost messages.*`, "UNWATCH", `\+OK`)
	clients["RESET"].writeText("RESET\r\n")
	clients["QUIT"].writeText("QUIT\r\n")
	for _, c := range clients {
		c.requireClosed()
	}
}

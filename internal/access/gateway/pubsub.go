package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// peerQueryTimeout is how long PUBSUB waits for another gateway. The clients of one that is silent subscribe elsewhere.
const peerQueryTimeout = time.Second

var errNoPubSub = errors.New("pub/sub needs cluster version 4; upgrade all nodes")

// subscribedCommands are those that a RESP2 connection may send while it has a subscription, besides PING.
var subscribedCommands = []string{"subscribe", "psubscribe", "unsubscribe", "punsubscribe", "quit", "reset"}

// interceptSubscribedCommand answers a command of a subscribed RESP2 connection, unless it runs as usual.
func (c *connection) interceptSubscribedCommand(arguments [][]byte) (isAnswered bool) {
	switch name := getName(arguments[0]); {
	case slices.Contains(subscribedCommands, name), name == "ping" && len(arguments) > 2:
		return false
	case name == "ping":
		c.reply().WriteArrayHeader(2)
		c.reply().WriteStrings("pong")
		c.scope.replyWithArgument(bytes.Join(arguments[1:], nil))
	default:
		c.replyError("ERR Can't execute '" + name +
			"': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context")
	}
	return true
}

// hasUnfinishedOperations reports whether an earlier command other than PUBLISH may not have applied yet.
func (p *pipeline) hasUnfinishedOperations() bool {
	isOther := func(b *batch) bool {
		return !b.isPlain() || len(b.operations) > 0 && b.operations[len(b.operations)-1].request.Opcode != wire.OpPublish
	}
	return isOther(p.batch) || slices.ContainsFunc(p.queue, isOther)
}

func runPublish(c *connection, arguments [][]byte) {
	channel := arguments[1]
	switch clusterVersion := c.engine.GetClusterVersion(); {
	case !c.authorizeKeys("publish", arguments[1:2]):
	case bytes.HasPrefix(channel, []byte(mirrorChannelPrefix)):
		c.replyError("ERR the channels that begin with " + mirrorChannelPrefix + " are reserved for mirrors")
	case c.server.Ready() && !version.Feeds.IsEnabled(clusterVersion):
		c.scope.replyNotApplied(errNoPubSub)
	default:
		if c.pipeline.hasUnfinishedOperations() { // A message often tells its receivers to read what was just written.
			c.pipeline.finishBatches()
		}
		receiverCount := int64(c.server.broker.countReceivers(channel))
		publish := wire.Operation{Opcode: wire.OpPublish, Key: channel, Value: arguments[2]}
		c.scope.queueOperation(&publish, newReply(func(output *resp.Writer, _ *batchOperation) {
			output.WriteInteger(receiverCount)
		}))
	}
}

func listTopicNames(arguments [][]byte, isPattern bool) (names []topicName) {
	for _, argument := range arguments {
		names = append(names, topicName{name: string(argument), isPattern: isPattern})
	}
	return names
}

func newSubscribeHandler(isPattern bool) func(*connection, [][]byte) {
	return func(c *connection, arguments [][]byte) {
		if !c.scope.checkKeys(arguments[1:]) {
			return
		}
		names := listTopicNames(arguments[1:], isPattern)
		size := 0
		spans := make([]keyspace.Span, len(names))
		for index, name := range names {
			spans[index] = name.getSpan()
			size += 2 * (subscriptionOverhead + len(name.name))
		}
		if !c.authorizeSpan(getName(arguments[0]), spans...) {
			return
		}
		err := errNoMemory
		if c.server.budget.HasCapacity(size, budget.Large) {
			c.pipeline.finishBatches()
			err = c.server.broker.subscribe(&c.subscriber, names)
			c.arrivals.advance(c.server.platform.Monotonic(), true)
		}
		if err != nil {
			c.replyFeedError(err)
		}
		c.subscriber.writePushes()
	}
}

func newUnsubscribeHandler(isPattern bool) func(*connection, [][]byte) {
	return func(c *connection, arguments [][]byte) {
		s := &c.subscriber
		b := c.server.broker
		names := listTopicNames(arguments[1:], isPattern)
		if len(names) == 0 {
			names = slices.SortedFunc(maps.Keys(s.topics), func(a, b topicName) int { return strings.Compare(a.name, b.name) })
			names = slices.DeleteFunc(names, func(name topicName) bool { return name.isPattern != isPattern })
		}
		b.run(func() {
			for _, name := range names {
				b.removeSubscription(s, name)
				b.confirm(s, "unsubscribe", name, true)
			}
			if len(names) == 0 {
				b.confirm(s, "unsubscribe", topicName{isPattern: isPattern}, false)
			}
		})
		s.writePushes()
	}
}

// endSubscriptions ends all without a confirmation, and writes the pushes that precede that.
func (s *subscriber) endSubscriptions() {
	if !s.isSubscribed() {
		return
	}
	b := s.connection.server.broker
	b.run(func() {
		for name := range s.topics {
			b.removeSubscription(s, name)
		}
	})
	s.writePushes()
}

func runPubSub(c *connection, arguments [][]byte) {
	request := &pb.DescribeSubscriptionsRequest{}
	subcommand := getName(arguments[1])
	switch {
	case subcommand == "numsub" && !c.authorizeKeys("pubsub", arguments[2:]):
		return
	case subcommand == "numsub":
		request.Channels = arguments[2:]
	case len(arguments) > 3:
		c.replyError(fmt.Sprintf("ERR unknown subcommand or wrong number of arguments for '%s'. Try PUBSUB HELP.",
			truncateArgument(arguments[1])))
		return
	case subcommand == "numpat":
		request.ListsPatterns = true
	case len(arguments) == 3:
		request.ChannelPattern = append([]byte{}, arguments[2]...)
	default:
		request.ChannelPattern = []byte("*")
	}
	c.pipeline.finishBatches()
	total := c.server.describeAllSubscriptions(request)
	c.arrivals.advance(c.server.platform.Monotonic(), true)
	names := slices.DeleteFunc(total.Names, func(name []byte) bool { return !c.login.Prefixes.Contains(name) })
	switch output := c.reply(); subcommand {
	case "numsub":
		output.WriteArrayHeader(2 * len(request.Channels))
		for index, channel := range request.Channels {
			output.WriteBulk(channel)
			output.WriteInteger(int64(total.SubscriberCounts[index]))
		}
	case "numpat":
		output.WriteInteger(int64(len(names)))
	default:
		output.WriteArrayHeader(len(names))
		for _, name := range names {
			output.WriteBulk(name)
		}
	}
}

// describeAllSubscriptions adds up the answers of this gateway and of the others that answer in time.
func (s *Server) describeAllSubscriptions(request *pb.DescribeSubscriptionsRequest) *pb.DescribeSubscriptionsResponse {
	peers := slices.DeleteFunc(slices.Clone(s.ListGateways()), func(address string) bool {
		return address == s.advertisedAddress
	})
	answers := make(chan *pb.DescribeSubscriptionsResponse, len(peers))
	for _, address := range peers {
		rpc.Call(s.peerCalls, address, api.DescribeSubscriptions, request, peerQueryTimeout,
			func(answer *pb.DescribeSubscriptionsResponse, _ error) { answers <- answer })
	}
	total := s.broker.describeSubscriptions(request)
	for range peers {
		answer := <-answers
		total.Names = append(total.Names, answer.GetNames()...)
		for index := range min(len(answer.GetSubscriberCounts()), len(total.SubscriberCounts)) {
			total.SubscriberCounts[index] += answer.SubscriberCounts[index]
		}
	}
	slices.SortFunc(total.Names, bytes.Compare)
	total.Names = slices.CompactFunc(total.Names, bytes.Equal)
	return total
}

// describeSubscriptions may be called from any goroutine.
func (b *broker) describeSubscriptions(request *pb.DescribeSubscriptionsRequest) *pb.DescribeSubscriptionsResponse {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	response := &pb.DescribeSubscriptionsResponse{}
	for _, channel := range request.GetChannels() {
		response.SubscriberCounts = append(response.SubscriberCounts, uint32(len(b.channels[string(channel)])))
	}
	if request.GetListsPatterns() || request.ChannelPattern != nil {
		for name := range b.getTopics(request.GetListsPatterns()) {
			if request.GetListsPatterns() || matchGlob(request.ChannelPattern, []byte(name)) {
				response.Names = append(response.Names, []byte(name))
			}
		}
	}
	return response
}

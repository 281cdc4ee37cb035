package gateway

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// subscribeRetryDelay separates the attempts of one SUBSCRIBE.
	subscribeRetryDelay = 100 * time.Millisecond
	// reasonFailedSubscription labels the disconnect of a client whose SUBSCRIBE has failed.
	reasonFailedSubscription = "failed_subscription"
)

var (
	errNoPubSub  = errors.New("pub/sub needs cluster version 4; upgrade all nodes")
	errLostGrant = errors.New("the connection's new user may not read one of its channels")
	// errLostMessages is a reply only within WATCH or MULTI.
	errLostMessages = errors.New("the connection has lost messages, and closes after its transaction")
)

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

func runPublish(c *connection, arguments [][]byte) {
	channel := arguments[1]
	switch clusterVersion := c.engine.GetClusterVersion(); {
	case !c.authorizeKeys("publish", arguments[1:2]):
	case bytes.HasPrefix(channel, []byte(mirrorChannelPrefix)):
		c.replyError("ERR the channels that begin with " + mirrorChannelPrefix + " are reserved for mirrors")
	case c.server.Ready() && !version.Feeds.IsEnabled(clusterVersion):
		c.scope.replyNotApplied(errNoPubSub)
	default:
		if !c.pipeline.batch.isPlain() || c.pipeline.hasUnfinishedCommands() { // See held_messages.go.
			c.pipeline.finishBatches()
		}
		receiverCount := int64(c.server.broker.countReceivers(channel))
		publish := wire.Operation{Opcode: wire.OpPublish, Flags: wire.FlagOmitValues, Key: channel, Value: arguments[2]}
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
		spans := make([]keyspace.Span, len(names))
		for index, name := range names {
			spans[index] = name.getSpan()
		}
		if !c.checkSpans(getName(arguments[0]), spans...) {
			return
		}
		if err := c.subscriber.subscribe(names); err != nil {
			report := c.subscriber.selectFailureReport(err)
			if report != reportByClose {
				c.replyFeedError(err)
			}
			if report != reportByError {
				c.subscriber.reportFailure(reasonFailedSubscription, err)
			}
		}
		c.arrivals.advance(c.server.platform.Monotonic(), true)
		c.subscriber.writePushes()
	}
}

// subscribe waits until s has the topics, and their confirmations in its queue. It repeats a temporary failure until
// the timeout.
func (s *subscriber) subscribe(names []topicName) error {
	c := s.connection
	b := c.server.broker
	if s.hasLostMessages {
		return errLostMessages
	}
	size := 0
	for _, name := range names {
		size += 2 * (subscriptionOverhead + len(name.name))
	}
	c.pipeline.finishBatches()
	run := s.findRun(names)
	deadline := c.server.platform.Monotonic() + c.server.config.Timeout
	for unpaidCount := len(names); ; {
		err := c.acquireRate(unpaidCount)
		if err == nil {
			unpaidCount = 0
			err = errNoMemory
			if c.server.budget.HasCapacity(size, budget.Large) {
				request := &subscriptionRequest{subscriber: s, names: names, apply: b.addSubscriptions, run: run}
				err = b.runRequest(request, deadline)
			}
		}
		retryTime := c.server.platform.Monotonic() + subscribeRetryDelay
		if err == nil || s.selectFailureReport(err) != reportByClose || retryTime >= deadline || c.server.draining.Load() {
			return err
		}
		s.writePushesUntil(func() bool { return false }, retryTime)
	}
}

// reportFailure follows a command that has changed no subscription. It is closeAfterFailure, except within WATCH, where
// the client would then send its EXEC on a new connection without the conditions.
func (s *subscriber) reportFailure(reason string, cause error) {
	if c := s.connection; c.holdsWriteTransaction() {
		c.replyFeedError(cause)
	} else {
		s.closeAfterFailure(reason, cause)
	}
}

// closeAfterFailure ends the connection after the earlier replies, and without one for the current command.
func (s *subscriber) closeAfterFailure(reason string, cause error) {
	c := s.connection
	c.closeReason = reason
	c.server.commandRefusals.Do(func() {
		c.server.config.Logger.Warn("closed a subscriber", "reason", reason, "user", c.login.Name,
			"peer", c.socket.RemoteAddr().String(), "error", cause)
	})
}

func newUnsubscribeHandler(isPattern bool) func(*connection, [][]byte) {
	return func(c *connection, arguments [][]byte) {
		s := &c.subscriber
		b := c.server.broker
		names := listTopicNames(arguments[1:], isPattern)
		var run *subscriptionRun
		if len(names) > 0 {
			run = s.findRun(names)
		} else {
			names = slices.SortedFunc(maps.Keys(s.topics), func(a, b topicName) int { return strings.Compare(a.name, b.name) })
			names = slices.DeleteFunc(names, func(name topicName) bool { return name.isPattern != isPattern })
		}
		err := s.runAfterMessages(names, run, func() {
			for _, name := range names {
				b.removeSubscription(s, name)
				b.confirm(s, "unsubscribe", name, true)
			}
			if len(names) == 0 {
				b.confirm(s, "unsubscribe", topicName{isPattern: isPattern}, false)
			}
		})
		if err != nil {
			s.reportFailure(reasonLostMessages, err)
		}
	}
}

// runAfterMessages runs task on the broker's executor, once s has each message of names that was acknowledged before
// this call. If that takes longer than the timeout, it returns an error instead. run may be nil.
func (s *subscriber) runAfterMessages(names []topicName, run *subscriptionRun, task func()) error {
	c := s.connection
	request := &subscriptionRequest{subscriber: s, apply: func(*subscriptionRequest) { task() }, run: run}
	for _, name := range names {
		if _, isSubscribed := s.topics[name]; isSubscribed && isMessageTopic(name) {
			request.names = append(request.names, name)
		}
	}
	c.pipeline.finishBatches()
	err := c.server.broker.runRequest(request, c.server.platform.Monotonic()+c.server.config.Timeout)
	c.arrivals.advance(c.server.platform.Monotonic(), true)
	s.writePushes()
	return err
}

// drainSubscriptions is endSubscriptions after the acknowledged messages. It returns false if it has closed the
// connection instead.
func (s *subscriber) drainSubscriptions() (isDrained bool) {
	if !s.isSubscribed() {
		return true
	}
	err := s.runAfterMessages(slices.Collect(maps.Keys(s.topics)), nil, s.removeSubscriptions)
	if err != nil {
		s.closeAfterFailure(reasonLostMessages, err)
	}
	return err == nil
}

// endSubscriptions ends all without a confirmation, and writes the pushes that precede that.
func (s *subscriber) endSubscriptions() {
	s.endRun()
	if s.isSubscribed() {
		s.connection.server.broker.run(s.removeSubscriptions)
		s.writePushes()
	}
}

// removeSubscriptions runs on the broker's executor.
func (s *subscriber) removeSubscriptions() {
	for name := range s.topics {
		s.connection.server.broker.removeSubscription(s, name)
	}
}

// checkLogin precedes a change of the connection's login, which may be nil. If that lacks a topic, the connection ends
// after the current reply.
func (s *subscriber) checkLogin(login *users.Login) {
	for name := range s.topics {
		if login == nil || !login.Prefixes.Covers(name.getSpan()) {
			s.endSubscriptions()
			s.closeAfterFailure(reasonLostMessages, errLostGrant)
			return
		}
	}
}

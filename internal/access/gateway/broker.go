package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// mirrorChannelPrefix begins the channels that mirror the keys with the rest of their name as a prefix.
	mirrorChannelPrefix = "__mirror__:"
	// subscriptionOverhead is about the memory of a subscription apart from its name.
	subscriptionOverhead = 256
	// readerLingerTime is how long the reader of messages outlasts a request that has timed out.
	readerLingerTime = 30 * time.Second
)

// topicName is a channel or a pattern.
type topicName struct {
	name      string
	isPattern bool
}

// getMirroredPrefix returns the prefix of the keys that n mirrors, if it does.
func (n topicName) getMirroredPrefix() (prefix string, isMirror bool) {
	prefix, isMirror = strings.CutPrefix(n.name, mirrorChannelPrefix)
	return prefix, isMirror && !n.isPattern
}

// getSpan returns the keys that n mirrors, or else the channels whose messages it may get.
func (n topicName) getSpan() keyspace.Span {
	if prefix, isMirror := n.getMirroredPrefix(); isMirror {
		return keyspace.PrefixSpan([]byte(prefix))
	} else if n.isPattern {
		return keyspace.PrefixSpan(getLiteralPrefix([]byte(n.name)))
	}
	return keyspace.KeySpan([]byte(n.name))
}

// topic is the subscribers of one name.
type topic map[*subscriber]struct{}

// broker has the subscriptions of a gateway. One reader gets the messages of all channels while any has a subscriber,
// and one mirror serves all subscribers of a prefix. Its methods run on the feeds' executor, unless they say
// otherwise.
type broker struct {
	server *Server
	// mutex is held to change channels and patterns, and to read them on another goroutine. No topic is empty.
	mutex              sync.RWMutex
	channels, patterns map[string]topic
	patternIndex       patternIndex
	// messages is nil unless messageTopicCount is positive, a request waits, or one has recently timed out.
	messages                              *watch.MessageReader
	messageTopicCount, recentTimeoutCount int
	mirrors                               map[string]*sharedMirror
	requests                              map[*subscriptionRequest]struct{}
	// mirrorRefusals has, by name, the errors of the mirrors that have just been found too large.
	mirrorRefusals map[string]error
	// pageSlots bounds the calls of describeSubscriptions that list names.
	pageSlots chan struct{}
}

// subscriptionRequest is a change of subscriptions that waits for its topics, and then applies atomically.
type subscriptionRequest struct {
	subscriber *subscriber
	// names are the topics to wait for. A mirror needs a snapshot, and any other the messages that were acknowledged.
	names []topicName
	apply func(*subscriptionRequest)
	// run may be nil.
	run *subscriptionRun
	// barrier is nil unless it waits for messages.
	barrier *watch.Barrier
	// waiters is by the name of the mirror.
	waiters map[string]*mirrorWaiter
	done    chan error
}

func newBroker(s *Server) *broker {
	return &broker{
		server:   s,
		channels: map[string]topic{},
		patterns: map[string]topic{},
		mirrors:  map[string]*sharedMirror{},
		requests: map[*subscriptionRequest]struct{}{},

		patternIndex:   patternIndex{groupByPrefix: map[string]*prefixGroup{}},
		mirrorRefusals: map[string]error{},
		pageSlots:      make(chan struct{}, maxNamePageCount),
	}
}

// run runs task on the executor, and waits for it. It is for the goroutines of connections.
func (b *broker) run(task func()) {
	done := make(chan struct{})
	b.server.feeds.Executor.Submit(func() {
		defer close(done)
		task()
	})
	<-done
}

func (b *broker) getTopics(isPattern bool) map[string]topic {
	if isPattern {
		return b.patterns
	}
	return b.channels
}

// runRequest waits for request until the monotonic deadline. It is for the goroutine of the subscriber.
func (b *broker) runRequest(request *subscriptionRequest, deadline time.Duration) error {
	request.done = make(chan error, 1)
	b.server.feeds.Executor.Submit(func() { b.startRequest(request) })
	if !request.subscriber.writePushesUntil(func() bool { return len(request.done) > 0 }, deadline) {
		b.run(func() { b.expireRequest(request) })
	}
	return <-request.done
}

// expireRequest keeps the reader of messages open, so that the client's next attempt continues its work.
func (b *broker) expireRequest(request *subscriptionRequest) {
	err := fmt.Errorf("%w: a group of the channel is unavailable", dispatch.ErrTimeout)
	if request.barrier != nil && b.messages != nil {
		err = b.messages.NewTimeoutError()
		b.recentTimeoutCount++
		b.server.feeds.Executor.After(readerLingerTime, func() {
			b.recentTimeoutCount--
			b.closeUnusedReader()
		})
	}
	b.endRequest(request, err)
}

func (b *broker) startRequest(request *subscriptionRequest) {
	b.requests[request] = struct{}{}
	request.waiters = map[string]*mirrorWaiter{}
	for _, name := range request.names {
		_, isSubscribed := request.subscriber.topics[name]
		if !isMessageTopic(name) && !isSubscribed && request.waiters[name.name] == nil {
			if err := b.awaitSnapshot(name, request); err != nil {
				b.endRequest(request, err)
				return
			}
		}
	}
	if spans := listMessageSpans(request.names); len(spans) > 0 {
		if b.messages == nil {
			b.messages = watch.StartMessageReader(&b.server.feeds, b.deliverMessage, b.handleMessageLoss)
		}
		if !request.run.hasPassed(b.messages, spans) {
			request.barrier = b.messages.StartBarrier(spans, func() {
				request.barrier = nil
				b.continueRequest(request)
			})
		}
	}
	b.continueRequest(request)
}

// continueRequest applies request, if it waits for nothing. After a loss it fails instead, because its confirmation
// would state that all earlier messages were delivered.
func (b *broker) continueRequest(request *subscriptionRequest) {
	if request.subscriber.isClosing {
		b.endRequest(request, errLostMessages)
		return
	}
	if request.barrier != nil {
		return
	}
	for _, waiter := range request.waiters {
		if waiter.isWaiting() {
			return
		}
	}
	request.apply(request)
	b.endRequest(request, nil)
}

// addSubscriptions is the apply function of SUBSCRIBE and PSUBSCRIBE.
func (b *broker) addSubscriptions(request *subscriptionRequest) {
	s := request.subscriber
	for _, name := range request.names {
		isNew := b.addSubscription(s, name)
		b.confirm(s, "subscribe", name, true)
		if isNew && !isMessageTopic(name) {
			for _, p := range request.waiters[name.name].pushes {
				b.queueForOne(s, p)
			}
		}
	}
}

// endRequest does nothing if request has ended.
func (b *broker) endRequest(request *subscriptionRequest, err error) {
	if _, isWaiting := b.requests[request]; !isWaiting {
		return
	}
	delete(b.requests, request)
	if request.barrier != nil {
		request.barrier.Cancel()
	}
	for _, waiter := range request.waiters {
		waiter.close()
	}
	b.closeUnusedReader()
	request.done <- err
	request.subscriber.connection.pipeline.signalProgress()
}

func (b *broker) closeUnusedReader() {
	if b.messages != nil && b.messageTopicCount == 0 && len(b.requests) == 0 && b.recentTimeoutCount == 0 {
		b.messages.Close()
		b.messages = nil
	}
}

func (b *broker) addSubscription(s *subscriber, name topicName) (isNew bool) {
	if _, exists := s.topics[name]; exists {
		return false
	}
	if s.topics == nil {
		s.topics = map[topicName]struct{}{}
	}
	s.topics[name] = struct{}{}
	b.chargeSubscription(name, 1)
	if name.isPattern {
		b.updatePatternSubscription(s, name.name, 1)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	topics := b.getTopics(name.isPattern)
	if topics[name.name] == nil {
		topics[name.name] = topic{}
	}
	topics[name.name][s] = struct{}{}
	return true
}

func (b *broker) chargeSubscription(name topicName, sign int) {
	b.server.budget.Add(sign * (subscriptionOverhead + len(name.name)))
	if _, isMirror := name.getMirroredPrefix(); !isMirror {
		b.messageTopicCount += sign
	}
}

func (b *broker) removeSubscription(s *subscriber, name topicName) {
	if _, exists := s.topics[name]; !exists {
		return
	}
	delete(s.topics, name)
	b.chargeSubscription(name, -1)
	if name.isPattern {
		b.updatePatternSubscription(s, name.name, -1)
	}
	b.mutex.Lock()
	topics := b.getTopics(name.isPattern)
	delete(topics[name.name], s)
	if len(topics[name.name]) == 0 {
		delete(topics, name.name)
	}
	b.mutex.Unlock()
	if mirror := b.mirrors[name.name]; mirror != nil {
		mirror.closeIfUnused()
	}
	b.closeUnusedReader()
}

// confirm queues the reply to a subscription or its end. hasName is false for an UNSUBSCRIBE without any channel.
func (b *broker) confirm(s *subscriber, verb string, name topicName, hasName bool) {
	writer := resp.Writer{IsRESP3: s.connection.output.IsRESP3}
	writer.WriteArrayHeader(3)
	if name.isPattern {
		verb = "p" + verb
	}
	writer.WriteStrings(verb)
	if hasName {
		writer.WriteStrings(name.name)
	} else {
		writer.WriteNull()
	}
	writer.WriteInteger(int64(len(s.topics)))
	b.queueForOne(s, newPush(writer.Buffer))
}

func (b *broker) queueForOne(s *subscriber, p *push) { b.queueForAll(topic{s: {}}, p) }

func (b *broker) queueForAll(receivers topic, shared *push) {
	if len(receivers) == 0 {
		return
	}
	shared.addReceivers(b.server.budget, len(receivers))
	now := b.server.platform.Monotonic()
	maxAge := maxPushAge
	if b.server.budget.IsShort() {
		maxAge = maxShortPushAge
	}
	for s := range receivers {
		s.queuePush(shared, now, maxAge)
	}
}

func encodeMessage(channel string, message []byte) *push {
	writer := resp.Writer{Buffer: make([]byte, 0, len(channel)+len(message)+48)}
	writer.WriteArrayHeader(3)
	writer.WriteStrings("message", channel)
	writer.WriteBulk(message)
	return newPush(writer.Buffer)
}

func (b *broker) deliverMessage(event *wire.Event) {
	if _, isMirror := (topicName{name: string(event.Key)}).getMirroredPrefix(); isMirror {
		return
	}
	if receivers := b.channels[string(event.Key)]; receivers != nil {
		b.queueForAll(receivers, encodeMessage(string(event.Key), event.Value))
	}
	b.queueForPatterns(event)
}

// handleMessageLoss closes the subscribers of messages. Their clients subscribe again, which starts another reader.
func (b *broker) handleMessageLoss(err error) {
	b.messages = nil
	if errors.Is(err, watch.ErrCursorExpired) && !version.Feeds.IsEnabled(b.server.getClusterVersion()) {
		err = errNoPubSub
	}
	for request := range b.requests {
		if slices.ContainsFunc(request.names, isMessageTopic) {
			b.endRequest(request, err)
		}
	}
	for _, isPattern := range []bool{false, true} {
		for name, receivers := range b.getTopics(isPattern) {
			if isMessageTopic(topicName{name: name, isPattern: isPattern}) {
				b.closeSubscribers(receivers)
			}
		}
	}
}

func isMessageTopic(name topicName) bool {
	_, isMirror := name.getMirroredPrefix()
	return !isMirror
}

// closeSubscribers ends the connections of receivers, which have lost messages. One within WATCH gets maxPushAge to
// finish its transaction.
func (b *broker) closeSubscribers(receivers topic) {
	b.queueForAll(receivers, &push{isLoss: true})
	for s := range receivers {
		if !s.isClosing {
			s.isClosing = true
			b.server.feeds.Executor.After(maxPushAge, func() {
				if s.isSubscribed() {
					s.close(reasonLostMessages)
				}
			})
		}
	}
}

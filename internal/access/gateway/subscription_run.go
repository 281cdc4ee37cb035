package gateway

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxSubscriptionRunBytes bounds the input that one [subscriptionRun] covers.
const maxSubscriptionRunBytes = 32 << 10

// subscriptionRun lets the consecutive changes of subscriptions in a connection's input share one barrier. That begins
// after all of them have arrived, and after the connection's earlier commands, so it is valid for each.
type subscriptionRun struct {
	// remainingBytes is the size of its commands after the current one.
	remainingBytes int
	spans          []keyspace.Span
	// barrier belongs to the broker's executor. It is nil until the first command has started it.
	barrier *watch.Barrier
}

// findRun returns the run of the current command, which has names, or nil if no other command shares it.
func (s *subscriber) findRun(names []topicName) *subscriptionRun {
	if s.run != nil {
		return s.run
	}
	rest := s.connection.input.getRest()
	rest = bytes.Clone(rest[:min(len(rest), maxSubscriptionRunBytes)]) // The parser may change it.
	names = slices.Clone(names)
	var parser resp.Parser
	offset := 0
	for {
		arguments, size, err := parser.Parse(rest[offset:])
		if err != nil || len(arguments) < 2 {
			break
		}
		name := getName(arguments[0])
		isPattern := name == "psubscribe" || name == "punsubscribe"
		if !isPattern && name != "subscribe" && name != "unsubscribe" {
			break
		}
		names = append(names, listTopicNames(arguments[1:], isPattern)...)
		offset += size
	}
	if offset > 0 {
		s.run = &subscriptionRun{remainingBytes: offset, spans: listMessageSpans(names)}
	}
	return s.run
}

// advanceRun precedes each command of the connection, which has size bytes.
func (s *subscriber) advanceRun(size int) {
	if s.run != nil {
		s.run.remainingBytes -= size
		if s.run.remainingBytes < 0 {
			s.endRun()
		}
	}
}

func (s *subscriber) endRun() {
	run := s.run
	if run == nil {
		return
	}
	s.run = nil
	s.connection.server.feeds.Executor.Submit(func() {
		if run.barrier != nil {
			run.barrier.Cancel()
		}
	})
}

// listMessageSpans returns the channels of those of names that are no mirrors.
func listMessageSpans(names []topicName) (spans []keyspace.Span) {
	for _, name := range names {
		if isMessageTopic(name) {
			spans = append(spans, name.getSpan())
		}
	}
	return spans
}

// hasPassed reports whether a command of r, which may be nil, needs no barrier of its own for spans.
func (r *subscriptionRun) hasPassed(messages *watch.MessageReader, spans []keyspace.Span) bool {
	if r == nil {
		return false
	}
	if r.barrier == nil {
		r.barrier = messages.StartBarrier(r.spans, func() {})
		r.spans = nil
	}
	return r.barrier.HasPassed(spans)
}

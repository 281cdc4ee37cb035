package gateway

import (
	"iter"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// All subscribers share the executor of feeds, so it does bounded work for each. It queues a message for each that
// has a pattern whose literal prefix begins the channel, and the goroutine of that subscriber does the rest. One
// whose patterns take too long is then closed like any slow subscriber.

// The executor omits a subscriber if it can exclude all its patterns for less than a wakeup costs: those of one prefix
// are at most maxFilteredPatternCount, and each has a literal part that the channel lacks, or its length times that of
// the channel is at most maxFilterCost.
const maxFilteredPatternCount, maxFilterCost = 4, 4096

// patternOverhead is about the memory that a pattern takes beyond subscriptionOverhead and its literal prefix.
const patternOverhead = 512

// prefixGroup is the subscriptions of the patterns with one literal prefix.
type prefixGroup struct {
	countByPattern       map[string]int
	patternsBySubscriber map[*subscriber]prefixPatterns
}

// prefixPatterns is the patterns of one subscriber with one literal prefix.
type prefixPatterns struct {
	count int
	// listed has all of them only if its length is count.
	listed []patternFilter
}

func (p *prefixPatterns) update(pattern string, delta int) {
	p.count += delta
	if delta < 0 {
		p.listed = slices.DeleteFunc(p.listed, func(listed patternFilter) bool { return string(listed.pattern) == pattern })
	} else if len(p.listed) < maxFilteredPatternCount && len(pattern) <= patternOverhead/2 {
		p.listed = append(p.listed, newPatternFilter([]byte(pattern)))
	}
}

func (p *prefixPatterns) mayMatch(channel []byte) bool {
	for index := range p.listed {
		if p.listed[index].mayMatch(channel) {
			return true
		}
	}
	return len(p.listed) < p.count
}

// patternIndex finds the patterns that may match a channel. It has the same locking as broker.patterns.
type patternIndex struct {
	groupByPrefix map[string]*prefixGroup
	// groupCounts is indexed by the length of the prefix.
	groupCounts [wire.MaxKeySize + 1]int
}

func addCount[K comparable](counts map[K]int, key K, delta int) {
	counts[key] += delta
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// updateSubscription adds the subscription of s to pattern if delta is 1, and removes it if delta is -1.
func (x *patternIndex) updateSubscription(s *subscriber, pattern string, delta int) {
	prefix := string(getLiteralPrefix([]byte(pattern)))
	group := x.groupByPrefix[prefix]
	if group == nil {
		group = &prefixGroup{countByPattern: map[string]int{}, patternsBySubscriber: map[*subscriber]prefixPatterns{}}
		x.groupByPrefix[prefix] = group
		x.groupCounts[len(prefix)]++
	}
	addCount(group.countByPattern, pattern, delta)
	patterns := group.patternsBySubscriber[s]
	patterns.update(pattern, delta)
	group.patternsBySubscriber[s] = patterns
	if patterns.count == 0 {
		delete(group.patternsBySubscriber, s)
	}
	if len(group.countByPattern) == 0 {
		delete(x.groupByPrefix, prefix)
		x.groupCounts[len(prefix)]--
	}
}

// iterateGroups yields the groups whose prefix begins channel.
func (x *patternIndex) iterateGroups(channel []byte) iter.Seq[*prefixGroup] {
	return func(yield func(*prefixGroup) bool) {
		for length := 0; length <= min(len(channel), wire.MaxKeySize) && len(x.groupByPrefix) > 0; length++ {
			if x.groupCounts[length] == 0 {
				continue
			}
			if group := x.groupByPrefix[string(channel[:length])]; group != nil && !yield(group) {
				return
			}
		}
	}
}

// patternPush makes a push the input of [subscriber.applyPatternPush].
type patternPush struct {
	// delta is 1 or -1 if the subscription of pattern begins or ends here, and 0 for a message.
	delta   int
	pattern string
	// channel is that of a message. The body of its push is the last two elements of a pmessage.
	channel []byte
}

// updatePatternSubscription follows a change of b.patterns by delta subscriptions, without b.mutex.
func (b *broker) updatePatternSubscription(s *subscriber, pattern string, delta int) {
	b.server.budget.Add(delta * (patternOverhead + len(pattern)))
	b.mutex.Lock()
	b.patternIndex.updateSubscription(s, pattern, delta)
	b.mutex.Unlock()
	b.queueForOne(s, &push{forPatterns: &patternPush{delta: delta, pattern: pattern}})
}

// queueForPatterns queues the message once for each subscriber that may have a pattern for its channel.
func (b *broker) queueForPatterns(message *wire.Event) {
	receivers := topic{}
	for group := range b.patternIndex.iterateGroups(message.Key) {
		for s, patterns := range group.patternsBySubscriber {
			if patterns.mayMatch(message.Key) {
				receivers[s] = struct{}{}
			}
		}
	}
	if len(receivers) == 0 {
		return
	}
	writer := resp.Writer{Buffer: make([]byte, 0, len(message.Key)+len(message.Value)+32)}
	writer.WriteBulk(message.Key)
	writer.WriteBulk(message.Value)
	b.queueForAll(receivers, &push{
		body:        writer.Buffer,
		size:        cap(writer.Buffer) + len(message.Key),
		forPatterns: &patternPush{channel: slices.Clone(message.Key)},
	})
}

// applyPatternPush changes s.patterns, or writes a pmessage for each of them that matches the channel of p.
func (s *subscriber) applyPatternPush(p *push) {
	switch input := p.forPatterns; {
	case input.delta > 0:
		if s.patterns == nil {
			s.patterns = map[string]struct{}{}
		}
		s.patterns[input.pattern] = struct{}{}
	case input.delta < 0:
		delete(s.patterns, input.pattern)
	default:
		for pattern := range s.patterns {
			if s.isClosed.Load() {
				return
			}
			if matchGlob([]byte(pattern), input.channel) {
				var header resp.Writer
				header.WriteArrayHeader(4)
				header.WriteStrings("pmessage", pattern)
				s.writeArray(header.Buffer[1:], p.body)
			}
		}
	}
}

// countReceivers returns the subscriptions of this gateway that get a message of channel. Any goroutine may call it.
func (b *broker) countReceivers(channel []byte) int {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	count := len(b.channels[string(channel)])
	for group := range b.patternIndex.iterateGroups(channel) {
		for pattern, subscriberCount := range group.countByPattern {
			b.mutex.RUnlock() // The executor may wait for the mutex. A map may change between two steps of its iteration.
			if matchGlob([]byte(pattern), channel) {
				count += subscriberCount
			}
			b.mutex.RLock()
		}
	}
	return count
}

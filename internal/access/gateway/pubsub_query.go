package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A page of names ends at maxNamePageBytes, of which each name takes nameOverhead more, or after maxNamePageTime.
	maxNamePageBytes = 2 << 20
	nameOverhead     = 4
	maxNamePageTime  = 100 * time.Millisecond
	// maxNamePageCount is the number of pages that a gateway computes at once.
	maxNamePageCount = 2
)

var (
	errNoGatewayList = errors.New("the gateway has not received the list of gateways")
	errSlowListing   = fmt.Errorf("%w: listing the subscriptions", dispatch.ErrTimeout)
)

type (
	subscriptionQuery = pb.DescribeSubscriptionsRequest
	subscriptionPage  = pb.DescribeSubscriptionsResponse
)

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
	case len(arguments) == 3 && !c.scope.checkKeys(arguments[2:]):
		return
	case len(arguments) == 3:
		request.ChannelPattern = append([]byte{}, arguments[2]...)
	default:
		request.ChannelPattern = []byte("*")
	}
	c.pipeline.finishBatches()
	var total *subscriptionPage
	var err error
	c.abort.monitorWait(func() { total, err = c.server.describeAllSubscriptions(request) })
	c.arrivals.advance(c.server.platform.Monotonic(), true)
	if err != nil {
		c.scope.replyNotApplied(err)
		return
	}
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
		replyStart := len(output.Buffer)
		output.WriteArrayHeader(len(names))
		for _, name := range names {
			output.WriteBulk(name)
			if !c.scope.reserveReply(replyStart) {
				return
			}
		}
	}
}

// describeAllSubscriptions adds up the answers of all gateways. It fails unless each has answered or has ended.
func (s *Server) describeAllSubscriptions(query *subscriptionQuery) (*subscriptionPage, error) {
	if s.registration.latest.Load() == nil {
		return nil, errNoGatewayList
	}
	peers := slices.DeleteFunc(slices.Clone(s.ListGateways()), func(address string) bool {
		return address == s.advertisedAddress
	})
	deadline := s.platform.Monotonic() + s.config.Timeout
	answers := make([]*subscriptionPage, len(peers))
	failures := make([]error, len(peers))
	var calls sync.WaitGroup
	for index, address := range peers {
		calls.Go(func() { answers[index], failures[index] = s.describePeerSubscriptions(address, query, deadline) })
	}
	total, err := s.collectPages(query, deadline, s.broker.describeSubscriptions)
	calls.Wait()
	if err := cmp.Or(err, cmp.Or(failures...)); err != nil {
		return nil, err
	}
	for _, answer := range answers {
		total.Names = append(total.Names, answer.GetNames()...)
		for index := range min(len(answer.GetSubscriberCounts()), len(total.SubscriberCounts)) {
			total.SubscriberCounts[index] += answer.SubscriberCounts[index]
		}
	}
	slices.SortFunc(total.Names, bytes.Compare)
	total.Names = slices.CompactFunc(total.Names, bytes.Equal)
	return total, nil
}

// describePeerSubscriptions returns nil for a gateway that has ended.
func (s *Server) describePeerSubscriptions(
	address string, query *subscriptionQuery, deadline time.Duration,
) (answer *subscriptionPage, err error) {
	getPage := func(query *subscriptionQuery, timeout time.Duration) (page *subscriptionPage, err error) {
		done := make(chan struct{})
		rpc.Call(s.peerCalls, address, api.DescribeSubscriptions, query, timeout,
			func(response *subscriptionPage, failure error) {
				page = response
				err = failure
				close(done)
			})
		<-done
		return page, err
	}
	answer, err = s.collectPages(query, deadline, getPage)
	if err != nil { // A gateway that ends during a call refuses the next connection.
		answer, err = s.collectPages(query, deadline, getPage)
	}
	if err != nil && !rpc.IsRefused(err) && slices.Contains(s.ListGateways(), address) {
		return nil, fmt.Errorf("gateway %s has not listed its subscriptions: %w", address, err)
	}
	return answer, nil
}

// collectPages joins the pages of one gateway. deadline is on the monotonic clock.
func (s *Server) collectPages(
	query *subscriptionQuery, deadline time.Duration,
	getPage func(query *subscriptionQuery, timeout time.Duration) (*subscriptionPage, error),
) (*subscriptionPage, error) {
	total := &subscriptionPage{}
	query = proto.CloneOf(query)
	for query.StartName = []byte{}; query.StartName != nil; {
		timeout := deadline - s.platform.Monotonic()
		if timeout <= 0 {
			return nil, errSlowListing
		}
		page, err := getPage(query, timeout)
		if err != nil {
			return nil, err
		}
		total.SubscriberCounts = page.SubscriberCounts
		total.Names = append(total.Names, page.Names...)
		query.StartName = page.NextName
	}
	return total, nil
}

// serveSubscriptionQuery runs on the feeds' executor, which it must not delay.
func (b *broker) serveSubscriptionQuery(query *subscriptionQuery, reply func(*subscriptionPage, error)) {
	s := b.server
	go func() {
		switch size := len(query.ChannelPattern); {
		case size > wire.MaxKeySize:
			reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "pattern has %d bytes, the limit is %d", size, wire.MaxKeySize))
		case query.StartName == nil: // A gateway of release 0.3.0 takes one answer.
			reply(s.collectPages(query, s.platform.Monotonic()+s.config.Timeout, b.describeSubscriptions))
		default:
			reply(b.describeSubscriptions(query, s.config.Timeout))
		}
	}()
}

// describeSubscriptions returns one page, unless others delay it by timeout. Any goroutine may call it, apart from the
// feeds' executor.
func (b *broker) describeSubscriptions(query *subscriptionQuery, timeout time.Duration) (*subscriptionPage, error) {
	page := &subscriptionPage{}
	if !query.GetListsPatterns() && query.ChannelPattern == nil {
		b.mutex.RLock()
		defer b.mutex.RUnlock()
		for _, channel := range query.GetChannels() {
			page.SubscriberCounts = append(page.SubscriberCounts, uint32(len(b.channels[string(channel)])))
		}
		return page, nil
	}
	select {
	case b.pageSlots <- struct{}{}:
		defer func() { <-b.pageSlots }()
	case <-time.After(timeout):
		return nil, errSlowListing
	}
	names := b.listNames(query)
	endTime := b.server.platform.Monotonic() + maxNamePageTime
	size := 0
	for index, name := range names {
		if index > 0 && (size >= maxNamePageBytes || b.server.platform.Monotonic() >= endTime) {
			page.NextName = []byte(name)
			break
		}
		if query.GetListsPatterns() || matchGlob(query.ChannelPattern, []byte(name)) {
			page.Names = append(page.Names, []byte(name))
			size += nameOverhead + len(name)
		}
	}
	return page, nil
}

// listNames returns those that query may list from its StartName on, in ascending order.
func (b *broker) listNames(query *subscriptionQuery) []string {
	b.mutex.RLock()
	names := slices.Collect(maps.Keys(b.getTopics(query.GetListsPatterns())))
	b.mutex.RUnlock()
	start := string(query.StartName)
	prefix := string(getLiteralPrefix(query.ChannelPattern))
	names = slices.DeleteFunc(names, func(name string) bool { return name < start || !strings.HasPrefix(name, prefix) })
	slices.Sort(names)
	return names
}

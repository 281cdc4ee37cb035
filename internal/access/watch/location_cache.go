package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// catalogSilenceTime is how long a call waits for the catalog before a [LocationCache] answers it.
	catalogSilenceTime = 250 * time.Millisecond
	// maxSilenceAge is how long the catalog counts as silent after the last call that has shown that.
	maxSilenceAge = time.Second
)

// LocationCache locates feeds while the catalog does not answer, from the routes of an engine. Those are only hints: a
// group redirects a reader that it does not serve, and refuses a removed feed or a span outside the feed.
type LocationCache struct {
	platform platform.Platform
	executor platform.Executor
	network  transport.Network
	engine   *dispatch.Engine
	// feeds are those that the catalog has named, oldest first.
	feeds []*pb.Feed
	// silenceEndTime is 0 from the catalog's next answer on. Until that time or the end of a probe, the catalog gets one
	// call at a time, if the cache can answer the others.
	silenceEndTime time.Duration
	isProbing      bool
}

// NewLocationCache returns a cache for the sources that run on executor.
func NewLocationCache(
	host platform.Platform, executor platform.Executor, network transport.Network, engine *dispatch.Engine,
) *LocationCache {
	return &LocationCache{platform: host, executor: executor, network: network, engine: engine}
}

type locateFunc func(request *pb.LocateFeedRequest, done func(*pb.LocateFeedResponse, error))

// locateFeed is callCatalog, unless that takes catalogSilenceTime or has done so last time.
func (c *LocationCache) locateFeed(
	request *pb.LocateFeedRequest, callCatalog locateFunc, done func(*pb.LocateFeedResponse, error),
) {
	isDone := false
	finish := func(response *pb.LocateFeedResponse, err error) {
		if !isDone {
			isDone = true
			done(response, err)
		}
	}
	askCatalog := func(done func(*pb.LocateFeedResponse, error)) {
		callCatalog(request, func(response *pb.LocateFeedResponse, err error) {
			c.recordAnswer(request, response, err)
			done(response, err)
		})
	}
	if c.silenceEndTime == 0 || !c.isProbing && c.platform.Monotonic() >= c.silenceEndTime {
		timer := c.executor.After(catalogSilenceTime, func() {
			c.silenceEndTime = c.platform.Monotonic() + maxSilenceAge
			c.buildAnswer(request, func(cached *pb.LocateFeedResponse) { finish(cached, nil) }, func() {})
		})
		askCatalog(func(response *pb.LocateFeedResponse, err error) {
			timer.Stop()
			finish(response, err)
		})
		return
	}
	c.buildAnswer(request, func(cached *pb.LocateFeedResponse) {
		if !c.isProbing {
			c.isProbing = true
			askCatalog(func(*pb.LocateFeedResponse, error) { c.isProbing = false })
		}
		done(cached, nil)
	}, func() { askCatalog(done) })
}

func (c *LocationCache) recordAnswer(request *pb.LocateFeedRequest, response *pb.LocateFeedResponse, err error) {
	c.silenceEndTime = 0
	if code := rpc.GetCode(err); code == rpc.CodeUnavailable || code == rpc.CodeNotLeader {
		c.silenceEndTime = c.platform.Monotonic() + maxSilenceAge
	}
	if err != nil {
		return
	}
	located := response.GetFeed()
	c.feeds = slices.DeleteFunc(c.feeds, func(known *pb.Feed) bool {
		isReplaced := known.GetId() == located.GetId() || known.GetName() == located.GetName()
		return isReplaced || located == nil && isMatchingFeed(known, request)
	})
	if located != nil && located.GetId() != wire.MessageFeedID {
		c.feeds = append(c.feeds[max(len(c.feeds)+1-wire.MaxFeedCount, 0):], located)
	}
}

func isMatchingFeed(feed *pb.Feed, request *pb.LocateFeedRequest) bool {
	if request.GetFeedId() != 0 {
		return feed.GetId() == request.GetFeedId()
	}
	return !feed.GetIsArchive() && keyspace.PrefixSpan(feed.GetPrefix()).Covers(request.GetSpan().Decode())
}

// selectFeed returns the feed of request, or nil if only the catalog can name it.
func (c *LocationCache) selectFeed(request *pb.LocateFeedRequest) *pb.Feed {
	isOther := func(known *pb.Feed) bool { return !isMatchingFeed(known, request) }
	matches := slices.DeleteFunc(slices.Clone(c.feeds), isOther)
	switch {
	case len(matches) > 0:
		return slices.MaxFunc(matches, func(a, b *pb.Feed) int { return cmp.Compare(a.RetentionMs, b.RetentionMs) })
	case request.GetFeedId() != 0 && version.Feeds.IsEnabled(c.engine.GetClusterVersion()):
		return &pb.Feed{Id: request.GetFeedId()}
	}
	return nil
}

// buildAnswer calls either handleHit or handleMiss. A group that redirects a reader names no addresses, so for an
// unknown required group the engine first follows the redirects of a scan, which do.
func (c *LocationCache) buildAnswer(
	request *pb.LocateFeedRequest, handleHit func(*pb.LocateFeedResponse), handleMiss func(),
) {
	c.buildCachedAnswer(request, handleHit, func() {
		span := request.GetSpan().Decode()
		scan := wire.Operation{Opcode: wire.OpScan, Key: span.Start, Value: span.End, Options: wire.Options{Limit: 1}}
		retry := func(uint64, *wire.Result, error) {
			c.executor.Submit(func() { c.buildCachedAnswer(request, handleHit, handleMiss) })
		}
		if request.GetRequiredGroup() == 0 || c.engine.Submit(&scan, c.platform.Monotonic()+replyTimeout, retry, 0) != nil {
			handleMiss()
		}
	})
}

func (c *LocationCache) buildCachedAnswer(
	request *pb.LocateFeedRequest, handleHit func(*pb.LocateFeedResponse), handleMiss func(),
) {
	response := &pb.LocateFeedResponse{ClusterId: c.network.ClusterID(), Feed: c.selectFeed(request)}
	if response.Feed == nil || response.ClusterId == 0 {
		handleMiss()
		return
	}
	c.engine.ListCachedOwners(request.GetSpan().Decode(), func(pieces []*pb.FeedPiece, groups []*pb.GroupAddresses) {
		response.Pieces = pieces
		response.Groups = groups
		isRequired := func(group *pb.GroupAddresses) bool { return group.GetGroup() == request.GetRequiredGroup() }
		isHit := len(groups) > 0 && (request.GetRequiredGroup() == 0 || slices.ContainsFunc(groups, isRequired))
		c.executor.Submit(func() {
			if isHit {
				handleHit(response)
			} else {
				handleMiss()
			}
		})
	})
}

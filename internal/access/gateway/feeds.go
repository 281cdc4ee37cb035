package gateway

import (
	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// feedAnswerBytes is the usual bound of one answer with events.
const feedAnswerBytes = 1 << 20

// startFeeds sets s.feeds. The engines must have started.
func (s *Server) startFeeds(network transport.Network) {
	executor := s.platform.NewExecutor("watch")
	engine := s.backends[0].Engine
	locations := watch.NewLocationCache(s.platform, executor, network, engine)
	newSource := func(memory *budget.Budget) watch.Source {
		source := watch.NewDirectSource(s.platform, network, executor, s.config.Endpoints, engine.GetCatalogAddresses)
		source.SetBudget(memory)
		source.SetUsers(s.config.Users)
		source.SetLocationCache(locations)
		return source
	}
	s.feeds = watch.Config{
		Platform:  s.platform,
		Executor:  executor,
		Source:    newSource(s.budget),
		Submitter: engine,
		Stamps:    engine.Stamps(),
		Timeout:   s.config.Timeout,
		Budget:    s.budget,
	}
	s.feedReads = feedReads{firstAttempt: s.feeds, retrySlots: make(chan struct{}, maxFeedRetryCount)}
	s.feedReads.firstAttempt.Budget = s.budget.NewShare(s.budget.Limit() / firstAttemptDivisor)
	s.feedReads.firstAttempt.Source = newSource(s.feedReads.firstAttempt.Budget)
	s.feedReads.checkpoints = watch.NewCheckpoints(executor, s.budget, s.budget.Limit()/checkpointDivisor)
	s.broker = newBroker(s)
	s.snapshotSlots = make(chan struct{}, maxSnapshotCount)
}

// serveFeedReaders passes the calls of Go clients on, and answers those of other gateways.
func (s *Server) serveFeedReaders(server *rpc.Server) {
	rpc.Handle(server, api.DescribeSubscriptions, s.feeds.Executor, s.broker.serveSubscriptionQuery)
	watch.ServeReaders(server, s.feeds.Executor, s.feeds.Source, func() bool {
		return s.budget.HasCapacity(feedAnswerBytes, budget.Large)
	})
}

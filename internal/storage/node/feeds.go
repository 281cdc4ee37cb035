package node

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/feedserver"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

func (r *replica) startFeedServer() *feedserver.Server {
	return feedserver.Start(feedserver.Config{
		Platform:     r.node.config.Platform,
		Network:      r.node.config.Network,
		Server:       r.node.process.Server,
		Group:        r.group,
		Store:        r.store,
		Log:          r.log,
		Clock:        r.node.clock,
		CheckReplica: r.checkFeedState,
		ProposeFloor: func(floor wire.Stamp, done func()) {
			r.log.Propose(replication.Proposal{
				Data: store.EncodeStampFloor(floor),
				Tag:  completion(func([]byte, error) { done() }),
			})
		},
	})
}

// checkFeedState returns an error if the replica must not answer the readers of feeds.
func (r *replica) checkFeedState() error {
	switch {
	case r.awaitsRebuild.Load():
		return errAwaitsRebuild
	case r.IsForced():
		return errors.New("the group was forced, and its recovery has not ended")
	case !version.Feeds.IsEnabled(r.store.Settings().ClusterVersion):
		return store.ErrUnknownFeed
	}
	return nil
}

func (r *replica) collectFeeds(out metricWriter) {
	events := r.store.GetFeedStats()
	const sizeHelp = "Size of the events that the replica keeps for feeds."
	out.writeGauge("feed_bytes", sizeHelp, float64(events.MemoryBytes), "medium", "memory")
	out.writeGauge("feed_bytes", sizeHelp, float64(events.DiskBytes), "medium", "disk")
	stats := r.feeds.GetStats()
	out.writeGauge("feed_waiting_readers", "Requests for the events of feeds that wait.", float64(stats.PendingCount))
	out.writeCounter("feed_sent_bytes_total", "Size of the events that readers of feeds have received.", stats.SentBytes)
}

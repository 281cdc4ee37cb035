package gateway

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
)

// Libraries subscribe again only after a lost connection, and nothing awaits the reply to that. Such a SUBSCRIBE looks
// like a first one, so the cause of a failure decides how it is reported.

// feedReplacementTime is how long after the removal of a feed its subscribers wait for another without an error.
const feedReplacementTime = 10 * time.Minute

// failureReport is how a client learns that its SUBSCRIBE has failed.
type failureReport int

const (
	// reportByClose repeats the attempt until the timeout, and then closes the connection without a reply.
	reportByClose failureReport = iota
	// reportByError is for a command that cannot be a resubscription.
	reportByError
	// reportByErrorAndClose gives a first subscriber the cause, and makes a library subscribe again.
	reportByErrorAndClose
)

// selectFailureReport classifies the failure of a SUBSCRIBE or PSUBSCRIBE.
func (s *subscriber) selectFailureReport(err error) failureReport {
	c := s.connection
	removal, isRemoved := errors.AsType[*watch.RemovedFeedError](err)
	hasNoFeed := errors.Is(err, watch.ErrNoFeed)
	switch {
	case errors.Is(err, errNoPubSub), hasNoFeed && !isRemoved:
		return reportByError
	case isRemoved && removal.Age < feedReplacementTime, !hasNoFeed && !isTooLarge(err):
		return reportByClose
	case s.isSubscribed() || c.holdsWriteTransaction(): // A library resubscribes first, and to all channels at once.
		return reportByError
	case c.library.mayBeIORedis(): // After an error, version 6 forgets the channels, and version 5 ends its process.
		return reportByClose
	}
	return reportByErrorAndClose
}

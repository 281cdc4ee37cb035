package gateway

import (
	"errors"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// firstAttemptDivisor is the ratio of the budget to the share of first attempts.
	firstAttemptDivisor = 8
	maxFeedRetryCount   = 4
	// checkpointDivisor is the ratio of the budget to the memory of checkpoints.
	checkpointDivisor = 16
	// feedStallTime is how long a read holds memory, or a slot, with events that it cannot deliver.
	feedStallTime = 50 * time.Millisecond
)

// feedReads admits the reads of FEED.READ. The size of a backlog is unknown until its answers arrive, and thousands of
// blocked readers hold nothing. So every read starts at once, within a small share of the budget. Those that exceed it
// start again, a few at a time, because together they would fill the budget with partial results and all fail.
type feedReads struct {
	// firstAttempt has the share as its budget, also in its source.
	firstAttempt watch.Config
	// retrySlots has an element for each read that has started again.
	retrySlots chan struct{}
	// checkpoints lets a read continue where an earlier one of the same prefix and cursor has failed.
	checkpoints *watch.Checkpoints
}

// readFeed is readBatch with admission.
func (c *connection) readFeed(span keyspace.Span, cursor watch.Cursor, blockTime time.Duration) (watch.Batch, error) {
	s := c.server
	blockEnd := s.platform.Monotonic() + blockTime
	batch, err := c.readBatch(&s.feedReads.firstAttempt, span, cursor, blockTime, func() {})
	if !errors.Is(err, dispatch.ErrOverloaded) {
		return batch, err
	}
	hasSlot := false
	c.runWithPushes(func() {
		select {
		case s.feedReads.retrySlots <- struct{}{}:
			hasSlot = true
		case <-time.After(s.config.Timeout):
		}
	})
	if !hasSlot {
		return batch, err
	}
	releaseSlot := sync.OnceFunc(func() { <-s.feedReads.retrySlots })
	defer releaseSlot()
	// A read that waits without any event must not keep the others waiting until their timeouts.
	defer time.AfterFunc(s.config.Timeout/4, releaseSlot).Stop()
	return c.readBatch(&s.feeds, span, cursor, blockEnd-s.platform.Monotonic(), releaseSlot)
}

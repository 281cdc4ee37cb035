package gateway

import (
	"bytes"
	"cmp"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
)

// runLargeDelete deletes keys, which exceed a transaction, after all earlier commands of the connection, and before all
// later ones.
func (c *scope) runLargeDelete(keys [][]byte) {
	origin := c.connection
	clock := c.server.platform
	origin.pipeline.finishBatches()
	origin.writer.writeOutput()
	size := 0
	for _, key := range keys {
		size += coordinator.BulkDeleteOverhead + 2*len(key)
	}
	if !origin.waitForMemory(size, getLevel(size)) {
		c.replyNotApplied(errNoMemory)
		return
	}
	defer c.server.budget.Add(-size)
	startTime := clock.Monotonic()
	request := coordinator.BulkDelete{
		BulkRequest:    origin.newBulkRequest(origin.backlog.getDeadline(startTime)),
		IdempotencyKey: bytes.Clone(c.idempotencyKey),
		FirstAttempt:   c.firstAttempt,
	}
	request.Keys, _ = cloneArguments(keys)
	request.LookupDeadline, _ = origin.getLookupDeadline(request.Deadline)
	outcomes := make(chan coordinator.BulkDeleteOutcome, 1)
	origin.coordinator.DeleteBulk(request, func(outcome coordinator.BulkDeleteOutcome) { outcomes <- outcome })
	var outcome coordinator.BulkDeleteOutcome
	origin.abort.monitorWait(func() { outcome = <-outcomes })
	err := cmp.Or(outcome.Err, getIdempotencyError(outcome.Status))
	now := clock.Monotonic()
	stallTime := outcome.StallTime // Only that counts towards the timeout of the later commands.
	if err != nil {
		stallTime = min(now-startTime, c.server.config.Timeout)
	}
	origin.arrivals.advance(now-stallTime, false)
	origin.arrivals.advance(now, true)
	if err != nil {
		c.replyError(c.server.metrics.recordFailure(err))
	} else {
		c.reply().WriteInteger(outcome.DeletedCount)
	}
}

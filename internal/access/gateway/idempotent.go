package gateway

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

var (
	errIdempotentJob = errors.New(
		"IDEMPOTENT cannot be combined with scripts, WATCH, or commands that read before they write")
	errIdempotencyMismatch = &dispatch.Error{Cause: errors.New("the idempotency key was used with other arguments")}
	errRetentionExceeded   = &dispatch.Error{Unknown: true, Cause: errors.New(
		"this call changed nothing, but an earlier one with its ID may have applied: the first attempt is older than the " +
			"retention, or its time in Unix milliseconds is over 15 s ahead")}
)

// getIdempotencyError returns the failure that status stands for if it comes from an idempotency key, or else nil.
func getIdempotencyError(status wire.Status) error {
	switch status {
	case wire.StatusIdempotencyMismatch:
		return errIdempotencyMismatch
	case wire.StatusRetentionExceeded:
		return errRetentionExceeded
	default:
		return nil
	}
}

// splitIdempotentArguments returns the time of an IDEMPOTENT, or nil, and the command that follows.
func splitIdempotentArguments(arguments [][]byte) (timeText []byte, wrapped [][]byte) {
	// No command begins with a digit or a sign.
	if word := arguments[2]; len(word) > 0 && (word[0] == '-' || word[0] >= '0' && word[0] <= '9') {
		return word, arguments[3:]
	}
	return nil, arguments[2:]
}

// runIdempotent runs IDEMPOTENT id [unix-ms] command. After MULTI, the ID and the time of the first attempt are those
// of the whole transaction.
func runIdempotent(c *scope, arguments [][]byte) {
	key := arguments[1]
	timeText, arguments := splitIdempotentArguments(arguments)
	hasTime := timeText != nil
	var firstAttemptTime int64
	var timeErr error
	if hasTime {
		firstAttemptTime, timeErr = strconv.ParseInt(string(timeText), 10, 64)
	}
	switch entry := findCommand(arguments[0]); {
	case len(key) == 0 || len(key) > wire.MaxIdempotencyKeySize:
		c.replyNotApplied(fmt.Errorf("the idempotency key has %d bytes, the limits are 1 and %d", len(key),
			wire.MaxIdempotencyKeySize))
	case hasTime && (timeErr != nil || firstAttemptTime <= 0):
		c.replyNotApplied(errors.New("the time of the first attempt is not a positive integer of Unix milliseconds"))
	case c.run != nil || (entry != nil && entry.flags&needsView != 0):
		c.replyNotApplied(errIdempotentJob)
	case entry == nil || entry.role != transport.RoleWrite || entry.lastKey == 0:
		c.replyNotApplied(fmt.Errorf("IDEMPOTENT needs a write command, not '%s'", truncateArgument(arguments[0])))
	case !entry.acceptsArgumentCount(len(arguments)):
		c.replyArityError(getName(arguments[0]))
	default:
		c.idempotencyKey = key
		if hasTime {
			c.firstAttempt = c.connection.describeFirstAttempt(firstAttemptTime)
		}
		if c.isInTransaction {
			c.connection.pipeline.batch.transaction.setIdempotencyKey(key, c.firstAttempt)
		}
		entry.run(c, arguments)
		c.idempotencyKey = nil
		c.firstAttempt = coordinator.FirstAttempt{}
	}
}

// describeFirstAttempt returns the first attempt at unixMilliseconds, with its age by the cluster time.
func (c *connection) describeFirstAttempt(unixMilliseconds int64) coordinator.FirstAttempt {
	var options wire.Options
	groupTime := c.engine.GetClusterTime()
	clusterTime := c.server.registration.getCatalogTime() // An idle gateway has no recent response.
	if lead := c.server.timeLead.Get(); lead > wire.MaxFirstAttemptLead {
		clusterTime = groupTime - lead.Milliseconds()
	}
	age := getAttemptAge(unixMilliseconds, groupTime, clusterTime)
	options.SetFirstAttempt(unixMilliseconds, age)
	return coordinator.GetFirstAttempt(&options)
}

// getAttemptAge takes Unix milliseconds. After a step back of the cluster time, groupTime is ahead of catalogTime, and
// the caller may have attemptTime from either: from TIME, or from a correct clock.
func getAttemptAge(attemptTime, groupTime, catalogTime int64) time.Duration {
	maxLead := wire.MaxFirstAttemptLead.Milliseconds()
	now := groupTime
	if catalogTime != 0 && groupTime > catalogTime+maxLead && attemptTime <= catalogTime+maxLead {
		now = catalogTime
	}
	return time.UnixMilli(now).Sub(time.UnixMilli(attemptTime))
}

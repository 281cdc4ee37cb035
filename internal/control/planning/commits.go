package planning

import (
	"time"

	"golang.org/x/time/rate"
)

// CommitLimiter bounds the commits of plans and of the ends of handoffs to 20 in any second. Only plans wait:
// the others have lower rates of their own.
type CommitLimiter struct{ limiter *rate.Limiter }

// NewCommitLimiter returns a limiter that permits a few commits at once.
func NewCommitLimiter() CommitLimiter { return CommitLimiter{limiter: rate.NewLimiter(14, 4)} }

// IsAvailable reports whether a plan may commit at the monotonic time now.
func (l CommitLimiter) IsAvailable(now time.Duration) bool {
	return l.limiter.TokensAt(time.Unix(0, 0).Add(now)) >= 1
}

// Count counts a commit, whether or not one was available.
func (l CommitLimiter) Count(now time.Duration) { l.limiter.ReserveN(time.Unix(0, 0).Add(now), 1) }

package resolver

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// If a hot anchor's group is overloaded, the intents of live coordinators become old on every other group. A resolve
// for each would cost that group more than the commits, even if it sheds them. So the resolves of one anchor begin with
// one, and multiply only while none is shed. See journal/bugs/transactions/resolvers-flood-a-hot-anchor.md.

// resolveGrowthFactor is the number of resolves that follow one which was not shed.
const resolveGrowthFactor = 4

// anchorQueue is the old intents of one anchor that wait for a resolve.
type anchorQueue struct {
	// intents has those of the last poll. They are in the order of their IDs if isSorted is set.
	intents  []*transactions.Intent
	isSorted bool
	// resolveCount is the unanswered resolves.
	resolveCount int
}

// queueIntents replaces the intents of all queues. Those of a loan block a hot key, so they wait in none.
func (r *Resolver) queueIntents(intents []*transactions.Intent) {
	maps.DeleteFunc(r.anchorQueues, func(_ string, queue *anchorQueue) bool {
		*queue = anchorQueue{resolveCount: queue.resolveCount}
		return queue.resolveCount == 0
	})
	for _, intent := range intents {
		if _, isActive := r.active[intent]; isActive || intent.IsLent() {
			continue
		}
		queue := r.anchorQueues[string(intent.Anchor)]
		if queue == nil {
			queue = &anchorQueue{}
			r.anchorQueues[string(intent.Anchor)] = queue
		}
		queue.intents = append(queue.intents, intent)
	}
}

// selectIntent gives a turn to intent, or to the queue of its anchor.
func (r *Resolver) selectIntent(intent *transactions.Intent) {
	if intent.IsLent() {
		r.resolveIntent(intent, func(bool) {})
	} else if queue := r.anchorQueues[string(intent.Anchor)]; queue != nil && queue.resolveCount == 0 {
		r.startResolves(queue, 1)
	}
}

// startResolves resolves the oldest intents of queue, at most count.
func (r *Resolver) startResolves(queue *anchorQueue, count int) {
	if !queue.isSorted {
		queue.isSorted = true
		slices.SortStableFunc(queue.intents, func(a, b *transactions.Intent) int { return a.ID.Compare(b.ID) })
	}
	for ; count > 0 && len(queue.intents) > 0 && r.startCount < maxStartCount; count-- {
		intent := queue.intents[0]
		queue.intents = queue.intents[1:]
		queue.resolveCount++
		shedCount := r.config.CountShed()
		r.resolveIntent(intent, func(isDecided bool) {
			queue.resolveCount--
			if isDecided && r.config.CountShed() == shedCount {
				r.startResolves(queue, resolveGrowthFactor)
			}
		})
	}
}

package combiner

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A round has at most wire.MaxTransactionKeyCount keys, so one queue bounds the scripts that each bring keys of their
// own. While a leader runs them, rounds do not conflict on the key that they share. It then has several queues.

const maxLaneCount = 16

// countOwnKeys returns about how many keys request adds to the rounds of a key that all its jobs share.
func (r *Request) countOwnKeys() (count int) {
	for _, job := range r.Jobs {
		count += max(len(job.ListKeys())-1, 0)
	}
	return count
}

// selectLane returns a queue for request, or nil if none of its keys has lanes. The caller holds the mutex.
func (c *Combiner) selectLane(request *Request) *queue {
	keys := request.Jobs[0].ListKeys()
	if request.Leaders == nil || len(keys) < 2 || len(c.contentions) == 0 {
		return nil
	}
	index := slices.IndexFunc(keys, func(key []byte) bool {
		state := c.contentions[string(key)]
		return state.hasLanes && request.submitTime < state.endTime
	})
	if index < 0 {
		return nil
	}
	lanes := c.lanes[string(keys[index])]
	var shortest *queue
	for _, lane := range lanes {
		switch {
		case !lane.canAccept(request):
		case lane.ownKeyCount < wire.MaxTransactionKeyCount:
			return lane
		case shortest == nil || lane.ownKeyCount < shortest.ownKeyCount:
			shortest = lane
		}
	}
	if len(lanes) >= maxLaneCount {
		return shortest
	}
	added := c.startQueue()
	added.isLane = true
	added.laneKey = string(keys[index])
	c.lanes[added.laneKey] = append(lanes, added)
	return added
}

// removeLane is called, with the mutex held, when q ends.
func (c *Combiner) removeLane(q *queue) {
	if !q.isLane {
		return
	}
	c.lanes[q.laneKey] = slices.DeleteFunc(c.lanes[q.laneKey], func(lane *queue) bool { return lane == q })
	if len(c.lanes[q.laneKey]) == 0 {
		delete(c.lanes, q.laneKey)
	}
}

// setLanes records whether the leader of key has run its last round. Several lanes keep the key contended.
func (c *Combiner) setLanes(key []byte, hasLanes bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state, isFound := c.contentions[string(key)]; isFound {
		state.hasLanes = hasLanes
		if hasLanes && len(c.lanes[string(key)]) > 1 {
			state.endTime = c.platform.Monotonic() + contentionMemory
		}
		c.contentions[string(key)] = state
	}
}

// recordFullRound follows the commit of jobCount jobs in the gateway. If they have filled the round with keys, and
// share one with a job that had to wait, that key counts as contended.
func (q *queue) recordFullRound(jobCount int) {
	if !q.isBacklogged || jobCount < 2 || len(q.view.used) <= wire.MaxTransactionKeyCount/2 {
		return
	}
	for _, key := range q.jobs[jobCount].ListKeys() {
		e := q.view.entries[string(key)]
		lacksKey := func(job queuedJob) bool { return !containsKey(job.ListKeys(), key) }
		if e != nil && e.isWritten && !slices.ContainsFunc(q.jobs[:jobCount], lacksKey) {
			q.combiner.startContention(key)
			return
		}
	}
}

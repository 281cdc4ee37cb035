package combiner

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A round has at most wire.MaxTransactionKeyCount keys, so one queue bounds the scripts that each bring keys of their
// own. While a leader runs them, rounds do not conflict on the key that they share. It then has several queues.
// A request joins one that has not started, so it does not wait for the round trips of another round.

const (
	maxLaneCount = 128
	// A new lane collects requests for collectionTimePerLane times the number of the others. So both the wait and the
	// number of lanes grow with the square root of a round's duration.
	collectionTimePerLane = time.Millisecond
	maxCollectionTime     = 16 * time.Millisecond
	// A lost race for one key repeats its whole round. So it halves the keys of the following lanes, and each commit
	// multiplies them by laneGrowthFactor. About one round in 16 then loses a race.
	laneGrowthFactor = 1.05
	// minLaneClaimCount is the number of unfinished jobs on a key from which it gets lanes without any conflict.
	minLaneClaimCount = 8
	// raceMemory is how long the requests for a key stay in one lane after a lost race for it.
	raceMemory = time.Second
)

// countOwnKeys returns about how many keys request adds to the rounds of a key that all its jobs share.
func (r *Request) countOwnKeys() (count int) {
	for _, job := range r.Jobs {
		count += max(len(job.ListKeys())-1, 0)
	}
	return count
}

// canUseLanes reports whether the first job of r may run at a leader, and has more than one key.
func (r *Request) canUseLanes() bool {
	return !r.isIsolated && r.Leaders != nil && len(r.Jobs[0].ListKeys()) > 1
}

// startLanes gives lanes to a key on which many jobs wait in q, if request is a script with other keys too. It does
// not wait for the round of q, which needs locks to read a key that keeps changing. The caller holds the mutex.
func (c *Combiner) startLanes(q *queue, request *Request) {
	script, isScript := request.Jobs[0].(ScriptJob)
	if q.isLane || !isScript || !request.canUseLanes() {
		return
	}
	keys := request.Jobs[0].ListKeys()
	hasClaims := func(key []byte, count int) bool {
		owner := c.owners[string(key)]
		return owner != nil && owner.claimCount >= count
	}
	isContended := func(key []byte) bool { return request.submitTime < c.contentions[string(key)].endTime }
	if !slices.ContainsFunc(keys, func(key []byte) bool { return hasClaims(key, minLaneClaimCount) }) ||
		slices.ContainsFunc(keys, isContended) {
		return
	}
	var sharedKeys []string
	for _, key := range keys {
		if hasClaims(key, minLaneClaimCount/2) {
			sharedKeys = append(sharedKeys, string(key))
		}
	}
	var call Call
	if len(sharedKeys) == len(keys) || !script.DescribeCall(&call) || call.IsReadOnly {
		return
	}
	state := newContention(request.submitTime)
	state.spansGroups = len(sharedKeys) > 1 // Only such rounds are evaluated in the gateway, for replaceAnchor.
	state.hasLanes = c.suspensions[call.Digest] == suspension{}
	state.otherSharedKeys = sharedKeys[1:]
	setHint(c.contentions, sharedKeys[0], state)
	q.incoming = slices.DeleteFunc(q.incoming, func(waiting *Request) bool { return c.moveToLane(q, waiting) })
}

// selectLane returns a queue for request other than source, or nil if there is none. The caller holds the mutex.
func (c *Combiner) selectLane(request *Request, source *queue) *queue {
	if len(c.contentions) == 0 || !request.canUseLanes() {
		return nil
	}
	keys := request.Jobs[0].ListKeys()
	now := c.platform.Monotonic()
	index := slices.IndexFunc(keys, func(key []byte) bool {
		state := c.contentions[string(key)]
		return state.hasLanes && now < state.endTime
	})
	if index < 0 {
		return nil
	}
	if target := c.findRacedQueue(keys, nil); target != nil && target == source {
		return nil
	} else if target != nil && target.canAccept(request) {
		return target
	}
	for _, key := range keys { // The rounds of different lanes would fail each other on a second hot key.
		if owner := c.owners[string(key)]; owner != nil && now < c.raceEndTimes[string(key)] {
			if owner.queue == source {
				return nil
			} else if owner.queue.canAccept(request) {
				return owner.queue
			}
		}
	}
	lanes := c.lanes[string(keys[index])]
	maxKeyCount := int(c.contentions[string(keys[index])].laneKeyCount) - request.countOwnKeys()
	var shortest *queue
	for _, lane := range lanes {
		switch {
		case lane == source || !lane.canAccept(request):
		case lane.isFull != nil && lane.ownKeyCount < maxKeyCount && request.Deadline <= lane.firstDeadline+maxLateness:
			return lane
		case shortest == nil || lane.ownKeyCount < shortest.ownKeyCount:
			shortest = lane
		}
	}
	if last := len(lanes) - 1; last >= 0 && lanes[last].isFull != nil {
		close(lanes[last].isFull)
		lanes[last].isFull = nil
	}
	if len(lanes) >= maxLaneCount {
		return shortest
	}
	added := c.startLane(string(keys[index]))
	added.firstDeadline = request.Deadline
	return added
}

// startLane returns a lane to which the caller adds a request before it releases the mutex.
func (c *Combiner) startLane(key string) *queue {
	added := newQueue(c)
	added.isLane = true
	added.laneKey = key
	isFull := make(chan struct{})
	added.isFull = isFull
	collectionTime := min(time.Duration(len(c.lanes[key]))*collectionTimePerLane, maxCollectionTime)
	c.lanes[key] = append(c.lanes[key], added)
	c.Scheduler.Start(func() {
		if collectionTime > 0 {
			c.Scheduler.Wait(isFull, collectionTime)
		}
		added.runRounds()
	})
	return added
}

// moveToLane reports whether request has left q for a lane. The caller holds the mutex.
func (c *Combiner) moveToLane(q *queue, request *Request) bool {
	lane := c.selectLane(request, q)
	if lane != nil {
		c.releaseKeys(q, request)
		c.addRequest(lane, request)
	}
	return lane != nil
}

// moveJobsToLanes divides the jobs of q after the first.
func (q *queue) moveJobsToLanes() {
	for _, job := range q.jobs[1:] {
		if request := job.request; request.isIsolated && len(request.Jobs) == 1 {
			request.isIsolated = request.hasSilentKey(job.Job)
		}
	}
	c := q.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := slices.DeleteFunc(q.jobs[1:], func(job queuedJob) bool {
		return len(job.request.Jobs) == 1 && !job.isStalled && !job.isDeclined && c.moveToLane(q, job.request)
	})
	q.jobs = q.jobs[:1+len(remaining)]
}

// mergeLane passes the jobs of q to the oldest lane of its key, because rounds in the gateway would fail each other.
func (q *queue) mergeLane() {
	if !q.isLane {
		return
	}
	c := q.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldest := c.lanes[q.laneKey][0]
	q.jobs = slices.DeleteFunc(q.jobs, func(job queuedJob) bool {
		request := job.request
		if oldest == q || len(request.Jobs) > 1 || job.isStalled || oldest.latestDeadline > request.Deadline+maxLateness {
			return false
		}
		request.isDeclined = job.isDeclined
		c.releaseKeys(q, request)
		c.addRequest(oldest, request)
		return true
	})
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

// openLanes gives key lanes, unless a leader has declined the script with digest since its last run.
func (c *Combiner) openLanes(key []byte, digest string) {
	c.updateContention(key, func(state *contention) {
		state.hasLanes = state.hasLanes || c.suspensions[digest] == suspension{}
	})
}

// growLanes follows a commit at the leader of key. Several lanes keep the key contended.
func (c *Combiner) growLanes(key []byte) {
	c.updateContention(key, func(state *contention) {
		state.credit = min(state.credit+1, maxCredit)
		state.laneKeyCount = min(state.laneKeyCount*laneGrowthFactor, wire.MaxTransactionKeyCount)
		if len(c.lanes[string(key)]) > 1 {
			state.endTime = c.platform.Monotonic() + contentionMemory
		}
	})
}

// shrinkLanes follows a lost race in a round of key that had keyCount keys.
func (c *Combiner) shrinkLanes(key []byte, keyCount int) {
	c.updateContention(key, func(state *contention) {
		state.laneKeyCount = min(state.laneKeyCount, max(float64(keyCount)/2, 1))
	})
}

// recordRace notes a lost race for key, and reports whether there was another within raceMemory.
func (c *Combiner) recordRace(key []byte) (isRepeated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.platform.Monotonic()
	isRepeated = now < c.raceEndTimes[string(key)]
	setHint(c.raceEndTimes, string(key), now+raceMemory)
	return isRepeated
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

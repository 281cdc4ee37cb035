package coordinator

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxSnapshotReadCount bounds the first rounds of a read on an overloaded group. There the change of a key may only be
// due to the queues between two rounds, and locks would cost many times as much as reading again.
const maxSnapshotReadCount = 3

// snapshotRead runs a read-only call on several groups without locks or log entries. It reads each group, and then
// checks that no revision has changed. A key never has the same revision twice, so the results held together at
// an instant between the two rounds.
//
// An absent key has no revision, and may have existed in between. One group with such keys is checked before the
// others, and that check is the instant. With more such groups, or after a change, two phases take over.
type snapshotRead struct {
	*call
	steps []step
	// parts has the indexes of the steps of each group.
	parts  [][]int
	poll   poll
	ticket ticket
	// readCount counts the first rounds. initialShedCount is the submitter's count of shed operations before them.
	readCount        int
	initialShedCount uint64
	// encodedResults are those of the first round.
	encodedResults []byte
	// bounds has the instants that follow all reads so far, and at which no key that they have found has expired.
	bounds wire.TimeBounds
}

// startSnapshotRead continues c, whose steps all have known groups.
func startSnapshotRead(c *call, steps []step) {
	r := &snapshotRead{call: c, steps: steps, poll: poll{call: c}}
	for index := range steps {
		hasGroup := func(part []int) bool { return steps[part[0]].group == steps[index].group }
		if partIndex := slices.IndexFunc(r.parts, hasGroup); partIndex >= 0 {
			r.parts[partIndex] = append(r.parts[partIndex], index)
		} else {
			r.parts = append(r.parts, []int{index})
		}
	}
	r.ticket = ticket{holder: r, weight: 1, skipsQueue: c.reservation != nil}
	r.ticket.setGroups(steps)
	now := c.coordinator.config.Platform.Monotonic()
	c.coordinator.admit(&r.ticket, now, getLastStartTime(c.deadline, now))
}

func (r *snapshotRead) startAdmitted(loadWeight int) {
	r.loadWeight = loadWeight
	r.initialShedCount = r.coordinator.countShed()
	r.readValues()
}

func (r *snapshotRead) readValues() {
	r.readCount++
	appendRead := func(buffer []byte, index int) []byte { return append(buffer, r.steps[index].encoded...) }
	r.readParts(r.parts, appendRead, r.handleValues)
}

func (r *snapshotRead) isOverloaded() bool {
	return r.ticket.hasWaited || r.coordinator.countShed() > r.initialShedCount
}

// continueWithLocks passes the call, and its turn at the gates, to two phases.
func (r *snapshotRead) continueWithLocks() {
	r.coordinator.releaseSlots(&r.ticket)
	startTwoPhaseCommit(r.call, r.steps, true)
}

// fail ends the call with found.
func (r *snapshotRead) fail(found objection) {
	r.coordinator.releaseSlots(&r.ticket)
	r.reportObjection(found)
}

// readParts sends one OpMultiGet for each of parts, with the steps that appendStep encodes.
func (r *snapshotRead) readParts(parts [][]int, appendStep func(buffer []byte, index int) []byte, handleVotes func()) {
	var steps []byte
	r.poll.requestVotes(wire.OpMultiGet, len(parts), func(partIndex int) ([]byte, wire.Transaction) {
		steps = steps[:0]
		for _, index := range parts[partIndex] {
			steps = appendStep(steps, index)
		}
		return r.steps[parts[partIndex][0]].key, wire.Transaction{Steps: steps}
	}, handleVotes)
}

func (r *snapshotRead) handleValues() {
	r.poll.recordLatencies(&r.ticket, readRound, func(index int) uint64 { return r.steps[r.parts[index][0]].group })
	found, hasObjection := r.poll.findObjection()
	if !hasObjection {
		r.encodedResults = r.poll.joinResults()
		r.addMemory(len(r.encodedResults))
		r.bounds = r.poll.getTimeBounds()
	}
	r.poll.reset()
	switch {
	case found.retryStatus != 0:
		r.continueWithLocks()
		return
	case hasObjection:
		r.fail(found)
		return
	}
	// The poll has decoded these results already.
	_ = visitResults(r.encodedResults, len(r.results), func(index int, result wire.Result) {
		r.results[index] = result
		r.bounds.LimitEnd(result.ExpiresAt)
	})
	hasAbsentKey := func(part []int) bool {
		return slices.ContainsFunc(part, func(index int) bool { return !r.results[index].Found })
	}
	switch index := slices.IndexFunc(r.parts, hasAbsentKey); {
	case index < 0:
		r.checkRevisions(r.parts, r.reportValues)
	case slices.ContainsFunc(r.parts[index+1:], hasAbsentKey):
		for index := range r.steps {
			r.steps[index].mayBeHot = r.results[index].Found
		}
		r.continueWithLocks()
	default:
		r.parts[0], r.parts[index] = r.parts[index], r.parts[0]
		r.checkRevisions(r.parts[:1], func() { r.checkRevisions(r.parts[1:], r.reportValues) })
	}
}

// checkRevisions runs next if the keys of parts still have the revisions of the first round.
func (r *snapshotRead) checkRevisions(parts [][]int, next func()) {
	appendCheck := func(buffer []byte, index int) []byte {
		check := wire.NewRevisionCheck(r.steps[index].key, r.results[index].Revision)
		check.Sequence = uint64(index)
		return check.Append(buffer)
	}
	r.readParts(parts, appendCheck, func() {
		found, hasObjection := r.poll.findObjection()
		if !hasObjection {
			r.bounds.Intersect(r.poll.getTimeBounds())
		} else if found.failed != nil {
			markChanged := func(index int, _ wire.Result) { r.steps[index].mayBeHot = true }
			_ = visitResults(found.failed.getSteps(), len(r.steps), markChanged) // It is only a hint.
		}
		r.poll.reset()
		switch {
		case found.err != nil:
			r.fail(found)
		case found.failed != nil && r.isOverloaded() && r.readCount < maxSnapshotReadCount:
			r.loadWeight = 0
			r.readValues()
		case hasObjection || r.bounds.IsEmpty():
			r.continueWithLocks()
		default:
			next()
		}
	})
}

func (r *snapshotRead) reportValues() {
	r.coordinator.releaseSlots(&r.ticket)
	header := (&wire.TransactionResult{Time: r.bounds.Min}).Append(nil)
	r.reportResult(&wire.Result{Status: wire.StatusOK, Value: header}, r.encodedResults)
}

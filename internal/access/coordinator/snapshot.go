package coordinator

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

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
	parts [][]int
	poll  poll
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
	appendRead := func(buffer []byte, index int) []byte { return append(buffer, steps[index].encoded...) }
	r.readParts(r.parts, appendRead, r.handleValues)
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
	found, hasObjection := r.poll.findObjection()
	if !hasObjection {
		r.encodedResults = r.poll.joinResults()
		r.addMemory(len(r.encodedResults))
		r.bounds = r.poll.getTimeBounds()
		r.isTimeStale = !slices.ContainsFunc(r.poll.votes, func(v vote) bool { return v.isTimeCurrent })
	}
	r.poll.reset()
	switch {
	case found.retryStatus != 0:
		startTwoPhaseCommit(r.call, r.steps)
		return
	case hasObjection:
		r.reportObjection(found)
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
		startTwoPhaseCommit(r.call, r.steps)
	default:
		r.parts[0], r.parts[index] = r.parts[index], r.parts[0]
		r.checkRevisions(r.parts[:1], func() { r.checkRevisions(r.parts[1:], r.reportValues) })
	}
}

// checkRevisions runs next if the keys of parts still have the revisions of the first round.
func (r *snapshotRead) checkRevisions(parts [][]int, next func()) {
	appendCheck := func(buffer []byte, index int) []byte {
		check := wire.Operation{
			Sequence: uint64(index), Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: r.steps[index].key,
			Options: wire.Options{Condition: wire.ConditionRevision, ExpectedRevision: r.results[index].Revision},
		}
		return check.Append(buffer)
	}
	r.readParts(parts, appendCheck, func() {
		found, hasObjection := r.poll.findObjection()
		if !hasObjection {
			r.bounds.Intersect(r.poll.getTimeBounds())
		}
		r.poll.reset()
		switch {
		case found.err != nil:
			r.reportNotApplied(found.err)
		case hasObjection || r.bounds.IsEmpty():
			startTwoPhaseCommit(r.call, r.steps)
		default:
			next()
		}
	})
}

func (r *snapshotRead) reportValues() {
	header := (&wire.TransactionResult{Time: r.bounds.Min}).Append(nil)
	r.reportResult(&wire.Result{Status: wire.StatusOK, Value: header}, r.encodedResults)
}

package coordinator

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// plan divides the steps of a transaction between the commit at the anchor and the prepares of other keys.
type plan struct {
	anchor      []byte
	anchorGroup uint64
	steps       []step
	// participants only grows, because a key that was prepared stays locked.
	participants []participant
}

type step struct {
	key, encoded []byte
	isWrite      bool
	// takesStock is set for a decrement with a lower bound.
	takesStock bool
	// group is the ID of the key's group, or one of the constants below.
	group      uint64
	isPrepared bool
	// isLent is set if the step is prepared, and still runs in the commit.
	isLent bool
	// mayBeHot is set if a read without locks suggests that others write the key.
	mayBeHot bool
	// conflictCount counts the prepares of the step that have met a lock. One makes it hot for the rest of its call.
	conflictCount int
	// heat is the key's entry of [hotKeys] as of the plan, or the zero value.
	heat hotKey
}

// participant is a key that is prepared, with all of its steps.
type participant struct {
	key, steps []byte
	firstStep  *step
	// isWrite is set if the finish stores anything.
	isWrite          bool
	mayBorrow        bool
	hasPendingRecord bool
	group            uint64
}

// An engine that refuses a transaction names the groups. A group that does names neither itself nor the others.
const (
	refusingGroup = 0
	unknownGroup  = 1<<64 - 1
)

// locateSteps returns the valid encodedSteps with their groups, after refusal has answered them as a whole.
func locateSteps(encodedSteps []byte, stepCount int, refusal *wire.Result) ([]step, error) {
	steps := decodeSteps(encodedSteps, stepCount, cmp.Or(refusal.Revision, refusingGroup))
	return steps, visitRefusedSteps(steps, refusal, func(refused *step, group uint64) { refused.group = group })
}

// decodeSteps returns the valid encodedSteps, each with group.
func decodeSteps(encodedSteps []byte, stepCount int, group uint64) []step {
	steps := make([]step, stepCount)
	var operation wire.Operation
	for index := range steps {
		size, _ := operation.Decode(encodedSteps)
		steps[index] = step{
			key: operation.Key, encoded: encodedSteps[:size:size], isWrite: operation.Opcode.IsWrite(),
			takesStock: operation.HasLowerBound && operation.Delta < 0, group: group,
		}
		encodedSteps = encodedSteps[size:]
	}
	return steps
}

// newPlan prepares the steps outside the group of anchor, which is one of them. Two unknown groups may differ.
func newPlan(steps []step, anchor *step) plan {
	p := plan{steps: steps, anchor: anchor.key, anchorGroup: anchor.group}
	for index := range steps {
		steps[index].isPrepared = false
		steps[index].isLent = false
	}
	for index := range steps {
		if s := &steps[index]; s.group != anchor.group || s.group == unknownGroup && !bytes.Equal(s.key, anchor.key) {
			p.addParticipant(s)
		}
	}
	return p
}

// addRefusedSteps makes participants of the keys that refusal, a result of the commit, lists. That is at least
// one, so a commit is refused at most once for each key.
func (p *plan) addRefusedSteps(refusal *wire.Result) error {
	return visitRefusedSteps(p.steps, refusal, func(refused *step, group uint64) {
		refused.group = group
		p.addParticipant(refused)
	})
}

func visitRefusedSteps(steps []step, refusal *wire.Result, visit func(refused *step, group uint64)) error {
	var decoded wire.TransactionResult
	if err := decoded.Decode(refusal.Value); err != nil {
		return err
	}
	hasNewStep := false
	err := visitResults(decoded.Steps, len(steps), func(index int, result wire.Result) {
		hasNewStep = hasNewStep || !steps[index].isPrepared
		visit(&steps[index], cmp.Or(result.Revision, unknownGroup))
	})
	if err == nil && !hasNewStep {
		return fmt.Errorf("%w: status %s lists no step of the commit", wire.ErrMalformed, refusal.Status)
	}
	return err
}

// addParticipant moves all steps with the key of first out of the commit, unless that has happened.
func (p *plan) addParticipant(first *step) {
	if first.isPrepared {
		return
	}
	added := participant{key: first.key, firstStep: first, group: first.group}
	for index := range p.steps {
		candidate := &p.steps[index]
		if candidate.isPrepared || !bytes.Equal(candidate.key, first.key) {
			continue
		}
		candidate.isPrepared = true
		added.isWrite = added.isWrite || candidate.isWrite
		if added.steps == nil {
			added.steps = candidate.encoded // It has no spare capacity, so an append copies it.
		} else {
			added.steps = append(added.steps, candidate.encoded...)
		}
	}
	p.participants = append(p.participants, added)
}

// appendCommitSteps appends the steps that no prepare has run.
func (p *plan) appendCommitSteps(buffer []byte) []byte {
	for index := range p.steps {
		if !p.steps[index].isPrepared || p.steps[index].isLent {
			buffer = append(buffer, p.steps[index].encoded...)
		}
	}
	return buffer
}

// encodeWrittenKeys returns [wire.Transaction.Participants].
func (p *plan) encodeWrittenKeys() (encoded []byte) {
	for index := range p.participants {
		if p.participants[index].isWrite {
			encoded = wire.AppendBytes(encoded, p.participants[index].key)
		}
	}
	return encoded
}

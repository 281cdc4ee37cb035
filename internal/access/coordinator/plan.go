package coordinator

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// plan divides the steps of a transaction between the commit at the anchor and the prepares of other keys.
type plan struct {
	anchor []byte
	steps  []step
	// participants only grows, because a key that was prepared stays locked.
	participants []participant
}

type step struct {
	key, encoded []byte
	isWrite      bool
	// group is 0 on the group of the first key, and otherwise identifies the key's group, as far as it is known.
	group      uint64
	isPrepared bool
}

// participant is a key that is prepared, with all of its steps.
type participant struct {
	key, steps []byte
	isWrite    bool
}

// unknownGroup is the group of a step that a group has refused without naming its owner.
const unknownGroup = 1<<64 - 1

// locateSteps returns the valid encodedSteps with their groups, after refusal has answered them as a whole.
func locateSteps(encodedSteps []byte, stepCount int, refusal *wire.Result) ([]step, error) {
	steps := make([]step, stepCount)
	var operation wire.Operation
	for index := range steps {
		size, _ := operation.Decode(encodedSteps)
		steps[index] = step{key: operation.Key, encoded: encodedSteps[:size:size], isWrite: operation.Opcode.IsWrite()}
		encodedSteps = encodedSteps[size:]
	}
	return steps, visitRefusedSteps(steps, refusal, func(refused *step, group uint64) { refused.group = group })
}

// newPlan prepares the steps outside the anchor's group. With isAnchorFixed the first key is the anchor.
func newPlan(steps []step, isAnchorFixed bool) plan {
	p := plan{steps: steps}
	anchor := &p.steps[0]
	if !isAnchorFixed {
		anchor = p.selectAnchor()
	}
	p.anchor = anchor.key
	for index := range p.steps {
		if p.steps[index].group != anchor.group {
			p.addParticipant(&p.steps[index])
		}
	}
	return p
}

// selectAnchor returns the first step of the group with most steps, which leaves the fewest keys to lock.
func (p *plan) selectAnchor() (anchor *step) {
	stepCounts := map[uint64]int{}
	for index := range p.steps {
		stepCounts[p.steps[index].group]++
	}
	delete(stepCounts, unknownGroup)
	anchor = &p.steps[0]
	for index := range p.steps {
		if candidate := &p.steps[index]; stepCounts[candidate.group] > stepCounts[anchor.group] {
			anchor = candidate
		}
	}
	return anchor
}

// addRefusedSteps makes participants of the keys that refusal, a result of the commit, lists. That is at least
// one, so a commit is refused at most once for each key.
func (p *plan) addRefusedSteps(refusal *wire.Result) error {
	return visitRefusedSteps(p.steps, refusal, func(refused *step, _ uint64) { p.addParticipant(refused) })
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
	added := participant{key: first.key}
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

// appendCommitSteps appends the steps that are not prepared.
func (p *plan) appendCommitSteps(buffer []byte) []byte {
	for index := range p.steps {
		if !p.steps[index].isPrepared {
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

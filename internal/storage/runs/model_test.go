package runs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The model has one script, which sells a unit if the stock is positive, and writes its order on another group. Its
// gateway has prepared that order for a guessed stock. Any leader, deposed or not, evaluates each attempt of the run
// on any stock, which covers wrong pending records, expiry, imports and moves. Proposals reach the log in any order,
// or never. Other writers change the stock at any time. The session moves with the key, so there is one log.

const (
	modelAttemptCount = 3
	modelMaxStock     = 2
)

// modelRules are those of the design. Each mutant drops one.
type modelRules struct {
	skipsConditions        bool
	declinesWithoutLog     bool
	forgetsReplyWithNoSale bool
	skipsPreparedCheck     bool
	declineCommitsPrepares bool
}

type modelOutcome uint8

const (
	noOutcome modelOutcome = iota
	outcomeSold
	outcomeSoldOut
	outcomeNotApplied
)

type modelProposal struct {
	outcome   modelOutcome
	readStock int
}

type modelState struct {
	stock           int
	isOrderPrepared bool
	attemptCount    int
	proposals       [modelAttemptCount]modelProposal
	// recorded is the result in the session, and received the one on which the gateway has acted.
	recorded modelOutcome
	received modelOutcome
	// answers has a bit for each outcome that is on its way to the gateway.
	answers    uint8
	saleCount  int
	orderCount int
	isStale    bool
}

func (r modelRules) listEvaluations(s modelState) (next []modelState) {
	if s.attemptCount == modelAttemptCount {
		return nil
	}
	s.attemptCount++
	propose := func(proposal modelProposal) {
		proposed := s
		if proposal.outcome == outcomeNotApplied && r.declinesWithoutLog {
			proposed.answers |= 1 << outcomeNotApplied
		} else {
			proposed.proposals[s.attemptCount-1] = proposal
		}
		next = append(next, proposed)
	}
	propose(modelProposal{outcome: outcomeNotApplied}) // The time, a limit, a lock or a key of another group.
	for stock := range modelMaxStock + 1 {
		switch {
		case stock > 0 != s.isOrderPrepared && !r.skipsPreparedCheck:
		case stock > 0:
			propose(modelProposal{outcomeSold, stock})
		default:
			propose(modelProposal{outcomeSoldOut, stock})
		}
	}
	return next
}

func (r modelRules) applyProposal(s modelState, index int) modelState {
	proposal := s.proposals[index]
	s.proposals[index] = modelProposal{}
	outcome := proposal.outcome
	if outcome != outcomeNotApplied && proposal.readStock != s.stock && !r.skipsConditions {
		outcome = outcomeNotApplied
	}
	hasSession := outcome == outcomeSold || !r.forgetsReplyWithNoSale
	if s.recorded != noOutcome && hasSession {
		s.answers |= 1 << s.recorded
		return s
	}
	s.isStale = s.isStale || outcome != outcomeNotApplied && proposal.readStock != s.stock
	if s.isOrderPrepared && (outcome != outcomeNotApplied || r.declineCommitsPrepares) {
		s.orderCount++
	}
	if outcome == outcomeSold {
		s.stock = proposal.readStock - 1
		s.saleCount++
	}
	if hasSession {
		s.recorded = outcome
	}
	s.answers |= 1 << outcome
	return s
}

func (r modelRules) listSuccessors(s modelState) []modelState {
	next := r.listEvaluations(s)
	for index, proposal := range s.proposals {
		if proposal.outcome != noOutcome {
			next = append(next, r.applyProposal(s, index))
		}
	}
	for stock := range modelMaxStock + 1 {
		changed := s
		changed.stock = stock
		next = append(next, changed)
	}
	for outcome := outcomeSold; outcome <= outcomeNotApplied && s.received == noOutcome; outcome++ {
		if s.answers&(1<<outcome) != 0 {
			answered := s
			answered.received = outcome
			next = append(next, answered)
		}
	}
	return next
}

// isSafe also covers a gateway that runs the script again after outcomeNotApplied.
func (s modelState) isSafe() bool {
	matchesReply := s.received == noOutcome || s.received == outcomeSold == (s.saleCount == 1)
	return !s.isStale && s.saleCount <= 1 && s.orderCount == s.saleCount && matchesReply
}

func (r modelRules) findViolation() (stateCount int, hasViolation bool) {
	queue := []modelState{{}, {isOrderPrepared: true}}
	visited := map[modelState]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; !s.isSafe() {
			return len(visited), true
		} else if !visited[s] {
			visited[s] = true
			queue = append(queue, r.listSuccessors(s)...)
		}
	}
	return len(visited), false
}

func TestModelAppliesARunAtMostOnceAndWholly(t *testing.T) {
	stateCount, hasViolation := modelRules{}.findViolation()
	require.False(t, hasViolation)
	t.Logf("%d states", stateCount)
	for _, mutant := range []modelRules{
		{skipsConditions: true},
		{declinesWithoutLog: true},
		{forgetsReplyWithNoSale: true},
		{skipsPreparedCheck: true},
		{declineCommitsPrepares: true},
	} {
		_, hasViolation := mutant.findViolation()
		require.True(t, hasViolation, "rules %+v", mutant)
	}
}

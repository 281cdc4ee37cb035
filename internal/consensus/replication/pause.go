package replication

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// ErrLogAdvanced reports that another entry follows the one that [Replica.ProposeAfter] named.
var ErrLogAdvanced = errors.New("the log has advanced past the required entry")

// proposalPause keeps waiting proposals out of the log. It only makes [Replica.ProposeAfter] likely to
// succeed: that call checks the log itself, so no result depends on the timer.
type proposalPause struct {
	timer platform.Timer // Nil unless proposals are paused.
}

func (p *proposalPause) isActive() bool { return p.timer != nil }

func (p *proposalPause) end() {
	if p.isActive() {
		p.timer.Stop()
		p.timer = nil
	}
}

// PauseProposals stops appending proposals until [Replica.ProposeAfter], [Replica.ResumeProposals] or
// timeout. A call during a pause does not extend it. Reads continue. done receives the index and term
// of the last entry, or [ErrNotLeader]. It runs on the Raft executor, so that it does not wait for
// the state machine, and must not block. It is not called if the replica has stopped.
func (r *Replica) PauseProposals(timeout time.Duration, done func(last statemachine.Position, err error)) {
	r.submit(func() {
		if !r.isEstablishedLeader() || r.leader.isTransferring() {
			done(statemachine.Position{}, ErrNotLeader)
			return
		}
		if !r.proposals.pause.isActive() {
			r.proposals.pause.timer = r.schedule(timeout, r.proposals.pause.end)
		}
		done(statemachine.Position{Index: r.raft.Last.Index, Term: r.raft.Last.Term}, nil)
	})
}

// ResumeProposals ends a pause.
func (r *Replica) ResumeProposals() { r.submit(r.proposals.pause.end) }

// ProposeAfter ends a pause, and appends proposal directly after the entry last and in its term. If
// that is no longer possible, it drops proposal. A stopped replica reports no outcome.
func (r *Replica) ProposeAfter(last statemachine.Position, proposal Proposal) {
	r.submit(func() {
		r.proposals.pause.end()
		r.appendFinalTime()
		switch {
		case !r.isEstablishedLeader() || r.raft.Term != last.Term:
			r.proposals.dropProposal(proposal.Tag, ErrNotLeader)
		case r.raft.Last.Index != last.Index:
			r.proposals.dropProposal(proposal.Tag, ErrLogAdvanced)
		default:
			r.proposals.appendRound(append(r.proposals.round[:0], proposal))
		}
	})
}

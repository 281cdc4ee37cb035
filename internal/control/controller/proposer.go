package controller

import (
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// proposer appends the commands of one term to the log.
type proposer struct {
	*catalogTerm
	losses *lossMonitor

	// incarnation is that of the process.
	incarnation uint64
	// pendingKeys has the background proposals that have no outcome yet.
	pendingKeys map[proposalKey]bool
	// commits limits the scheduler's commands, and counts the others that are frequent.
	commits planning.CommitLimiter
}

// proposalKey identifies the subject of a background proposal.
type proposalKey struct {
	purpose string
	group   keyspace.GroupID
	node    string
}

// propose appends command in this term, or not at all.
func (p *proposer) propose(command *pb.CatalogCommand, done resultFunc) {
	command.Term = p.term
	command.IssuerId = p.incarnation + p.term
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(command)
	if err == nil && !p.isLeading() {
		err = replication.ErrNotLeader
	}
	if err == nil && p.losses.awaitsRecovery() && !p.view.IsPermittedDuringRecovery(command) {
		err = catalog.ErrAwaitsRecovery
	}
	if err != nil {
		done(nil, err)
		return
	}
	p.replica.Propose(replication.Proposal{Data: data, Tag: done, Term: p.term})
}

// proposeOnce proposes command unless one with the same key is pending, or a recovery forbids it. The caller repeats
// the call while its cause lasts.
func (p *proposer) proposeOnce(key proposalKey, command *pb.CatalogCommand) {
	if p.pendingKeys[key] || p.losses.awaitsRecovery() && !p.view.IsPermittedDuringRecovery(command) {
		return
	}
	p.pendingKeys[key] = true
	p.propose(command, func(_ *pb.CommandResult, err error) {
		delete(p.pendingKeys, key)
		if err != nil {
			p.config.Logger.Warn("a catalog command failed", "purpose", key.purpose, "group", key.group, "node", key.node,
				"error", err)
		} else {
			p.config.Logger.Info("catalog changed", "purpose", key.purpose, "group", key.group, "node", key.node)
		}
	})
}

// confirmAndPropose is proposeOnce after a confirmation of the term, during which key counts as pending.
func (p *proposer) confirmAndPropose(key proposalKey, command *pb.CatalogCommand) {
	p.pendingKeys[key] = true
	p.confirmTerm(func(err error) {
		delete(p.pendingKeys, key)
		if err == nil {
			p.proposeOnce(key, command)
		}
	})
}

func (p *proposer) isPending(key proposalKey) bool { return p.pendingKeys[key] }

func (p *proposer) countCommit() { p.commits.Count(p.now()) }

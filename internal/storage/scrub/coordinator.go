package scrub

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const callTimeout = time.Second

// coordinator runs a leader's rounds, on the service's executor. It collects the digests of a round
// just before it proposes the next, so it waits at most one regular interval for a replica that is behind.
type coordinator struct {
	service *Service
	// term is the one in which the fields below were set.
	term uint64
	// next is the span at which the pass continues.
	next keyspace.Span
	// disputed, if set, is a span whose digests differed. Every second round reads it until they agree.
	disputed *keyspace.Span
	// pending is the proposed round, or nil.
	pending *round
	// interval is the time between two attempts to collect its digests, until answerDeadline, a monotonic time.
	interval, answerDeadline time.Duration
}

type round struct {
	id   uint64
	span keyspace.Span
	// isRepetition is set if span is the disputed one.
	isRepetition bool
}

func (c *coordinator) scheduleRound() {
	config := &c.service.config
	c.interval = config.RoundInterval
	regularInterval := config.RoundInterval
	if c.interval == 0 {
		storeBytes := config.Store.GetStats().LiveTableBytes
		regularInterval = getRoundInterval(storeBytes)
		c.interval = shortenInterval(regularInterval, storeBytes, c.service.passRoundCount)
	}
	c.answerDeadline = config.Platform.Monotonic() + regularInterval
	c.service.executor.After(c.interval, c.collectDigests)
}

func (c *coordinator) collectDigests() {
	service := c.service
	status := service.config.Log.Status()
	if c.pending == nil || !status.IsLeader {
		c.proposeRound()
		return
	}
	var answers []answer
	remainingCount := len(status.Members)
	isAnswerLate := false
	for _, member := range status.Members {
		request := &pb.GetDigestRequest{ReplicaId: member.Member.GetReplicaId(), RoundId: c.pending.id}
		done := func(digest *pb.Digest, err error) {
			isHealthyVoter := !member.Member.GetLearner() && !member.Suspect && !member.Stalled
			isAnswerLate = isAnswerLate || err != nil && isHealthyVoter
			if err == nil {
				answers = append(answers, answer{member: member.Member, isHealthyVoter: isHealthyVoter, digest: digest})
			}
			remainingCount--
			switch {
			case remainingCount > 0:
			case isAnswerLate && service.config.Platform.Monotonic() < c.answerDeadline:
				service.executor.After(c.interval, c.collectDigests)
			default:
				c.endRound(answers, len(status.Members))
			}
		}
		if request.GetReplicaId() == service.config.ReplicaID {
			service.handleGetDigest(request, done)
		} else {
			rpc.Call(service.client, member.Member.GetAddress(), api.GetDigest, request, callTimeout, done)
		}
	}
}

func (c *coordinator) endRound(answers []answer, memberCount int) {
	if len(answers) == 0 {
		c.proposeRound()
		return
	}
	config := &c.service.config
	result := compareDigests(answers)
	isComplete := result.outcome == agreement && len(answers) == memberCount
	c.advanceSpans(result, isComplete)
	if isComplete {
		config.Metrics.agreedRounds.Inc()
	}
	if result.outlier == nil {
		c.proposeRound()
		return
	}
	// The next round would replace the digest that the outlier checks the request against.
	outlier := result.outlier
	config.Logger.Error("a replica differs from the others and is rebuilt", "replica", outlier.member.GetName())
	request := &pb.RejectDigestRequest{ReplicaId: outlier.member.GetReplicaId(), Digest: outlier.digest}
	done := func(*pb.RejectDigestResponse, error) { c.proposeRound() } // The repetition repeats a lost request.
	if request.GetReplicaId() == config.ReplicaID {
		c.service.handleRejectDigest(request, done)
	} else {
		rpc.Call(c.service.client, outlier.member.GetAddress(), api.RejectDigest, request, callTimeout, done)
	}
}

// advanceSpans sets next and disputed after the pending round. isComplete says that all members agreed.
func (c *coordinator) advanceSpans(result comparison, isComplete bool) {
	config := &c.service.config
	read := keyspace.Span{Start: c.pending.span.Start, End: result.end}
	switch {
	case c.pending.isRepetition && isComplete:
		c.disputed = nil
	case result.outcome == mismatch:
		if c.disputed == nil {
			config.Logger.Error("the replicas hold different data", "round", c.pending.id)
		}
		c.disputed = &read
	case c.pending.isRepetition && result.outcome == unequalEnds:
		c.disputed = &read
	}
	switch {
	case c.pending.isRepetition:
	case result.outcome == unequalEnds:
		c.next = read
	default:
		c.next = keyspace.Span{Start: result.end}
		if len(result.end) == 0 {
			config.Metrics.passes.Inc()
		}
	}
}

func (c *coordinator) proposeRound() {
	config := &c.service.config
	defer c.scheduleRound()
	status := config.Log.Status()
	if !status.IsLeader || status.Term != c.term {
		*c = coordinator{service: c.service, term: status.Term}
		c.next.Start = config.Store.GetScrubCursor()
	}
	config.Metrics.setMismatch(c.disputed != nil)
	if !status.IsLeader {
		c.term = 0 // The replica may yet lead in this term, from a later cursor.
		return
	}
	wasRepetition := c.pending != nil && c.pending.isRepetition
	c.pending = &round{id: config.Platform.Random(), span: c.next}
	if c.disputed != nil && !wasRepetition {
		c.pending.span = *c.disputed
		c.pending.isRepetition = true
	}
	config.Log.Propose(replication.Proposal{Data: store.EncodeScrubRound(c.pending.id, c.pending.span)})
}

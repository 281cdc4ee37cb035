package replication

import (
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

const (
	// maxQueuedProposalBytes bounds the proposals that are not yet in the log.
	maxQueuedProposalBytes = 2 * MaxProposalSize
	// maxUnappliedBytes bounds the leader's proposals that are in the log but not applied.
	maxUnappliedBytes = 16 << 20
	// The source's open entry keeps filling until the roundPacer permits a round, unless the previous one had
	// fullEntryBytes, and while maxUnappliedSourceBytes are unapplied. Excess load thus waits in the source,
	// which knows its deadlines. A slow network adds what it holds at networkBytesPerSecond.
	fullEntryBytes          = 256 << 10
	maxUnappliedSourceBytes = 4 << 20
	networkBytesPerSecond   = 125e6
	// outcomeTimeoutTicks is how long a former leader waits for the outcome of its proposals.
	outcomeTimeoutTicks = 30
)

type pendingProposal struct {
	statemachine.EntryID
	size int
	tag  statemachine.Tag
}

// proposalQueue takes proposals into the log, and gives each exactly one outcome.
type proposalQueue struct {
	*core
	// Any goroutine may use these. queuedBytes covers the inbox too.
	queuedBytes      atomic.Int64
	isSourceNotified atomic.Bool

	queued        []Proposal
	pending       []pendingProposal // In the log, oldest first.
	pendingBytes  int
	applyingBytes int
	// isSourceBacklogged is true if the source's last entry was full.
	isSourceBacklogged bool
	lastLeaderTick     int64
	pause              proposalPause
	pacer              roundPacer
	// round and buffer are reusable memory.
	round  []Proposal
	buffer []byte
}

func getQueuedSize(proposal Proposal) int64 { return int64(len(proposal.Data)) + entryOverheadBytes }

// notifySource may be called from any goroutine.
func (q *proposalQueue) notifySource() {
	if q.stopped.Load() {
		q.config.ApplyExecutor.Submit(func() { q.dropSourceProposals(ErrNotLeader) })
		return
	}
	wasNotified := q.isSourceNotified.Load() || q.isSourceNotified.Swap(true)
	if !wasNotified {
		q.submit(func() {})
	}
}

func (q *proposalQueue) reportFailure(tag statemachine.Tag, err error) {
	if tag != nil {
		q.config.ApplyExecutor.Submit(func() { tag.Fail(err) })
	}
}

func (q *proposalQueue) dropProposal(tag statemachine.Tag, cause error) {
	q.reportFailure(tag, fmt.Errorf("%w: %w", ErrDropped, cause))
}

func (q *proposalQueue) takeQueuedProposal() Proposal {
	proposal := q.queued[0]
	q.queued[0] = Proposal{}
	q.queued = q.queued[1:]
	q.queuedBytes.Add(-getQueuedSize(proposal))
	return proposal
}

// takeSourceProposal leaves isSourceNotified set for as long as the source may have more.
func (q *proposalQueue) takeSourceProposal() (Proposal, bool) {
	q.isSourceNotified.Store(false)
	if q.config.Source == nil {
		return Proposal{}, false
	}
	proposal, found := q.config.Source.TakeProposal()
	if found {
		q.isSourceNotified.Store(true)
	}
	return proposal, found
}

func (q *proposalQueue) dropSourceProposals(cause error) {
	for proposal, found := q.takeSourceProposal(); found; proposal, found = q.takeSourceProposal() {
		q.dropProposal(proposal.Tag, cause)
	}
}

// dropWaiting drops the proposals that are not yet in the log.
func (q *proposalQueue) dropWaiting(cause error) {
	for len(q.queued) > 0 {
		q.dropProposal(q.takeQueuedProposal().Tag, cause)
	}
	if q.isSourceNotified.Load() {
		q.dropSourceProposals(cause)
	}
}

func (q *proposalQueue) getUnappliedBytes() int { return q.pendingBytes + q.applyingBytes }

// appendWaiting appends as many waiting proposals as the pipeline and a pause permit.
func (q *proposalQueue) appendWaiting() {
	for !q.pause.isActive() && q.isLeader() && q.getUnappliedBytes() < maxUnappliedBytes {
		round := q.takeRound()
		if len(round) == 0 {
			return
		}
		q.appendRound(round)
	}
}

// takeRound returns the proposals of the next step, which may be none.
func (q *proposalQueue) takeRound() []Proposal {
	round := q.round[:0]
	if slices.ContainsFunc(q.queued, func(proposal Proposal) bool { return !proposal.IsBackground }) {
		return append(round, q.takeQueuedProposal())
	}
	hasProposals := len(q.queued) > 0 || q.isSourceNotified.Load()
	if !hasProposals || (!q.isSourceBacklogged && !q.pacer.canStartRound(q.core, q.countUncommitted())) {
		return nil
	}
	maxBytes := maxUnappliedSourceBytes + int(q.networkDelay.Seconds()*networkBytesPerSecond)
	if q.isSourceNotified.Load() && q.getUnappliedBytes() < maxBytes {
		proposal, found := q.takeSourceProposal()
		q.isSourceBacklogged = len(proposal.Data) >= fullEntryBytes
		if found {
			round = append(round, proposal)
		}
	}
	for size := 0; len(q.queued) > 0 && size < fullEntryBytes; size += len(round[len(round)-1].Data) {
		round = append(round, q.takeQueuedProposal())
	}
	return round
}

// countUncommitted returns the number of entries from the commit index up to the last pending proposal.
func (q *proposalQueue) countUncommitted() int {
	if len(q.pending) == 0 {
		return 0
	}
	return int(max(q.pending[len(q.pending)-1].Index, q.raft.CommitIndex) - q.raft.CommitIndex)
}

// appendRound appends the entries of round in one step, so that they share messages and a sync.
func (q *proposalQueue) appendRound(round []Proposal) {
	q.pacer.lastStartTime = q.now()
	now := q.config.Clock.Now()
	q.appendFinalTime() // After the call of Now, so that it precedes every entry with a time that has stepped back.
	accepted := round[:0]
	buffer := q.buffer[:0]
	var entries []*raftpb.Entry
	for _, proposal := range round {
		switch size := len(proposal.Data); {
		case size > MaxProposalSize:
			q.dropProposal(proposal.Tag, fmt.Errorf("its size is %d bytes, and the limit is %d", size, MaxProposalSize))
		case proposal.Term != 0 && proposal.Term != q.raft.Term:
			q.dropProposal(proposal.Tag, ErrNotLeader)
		case !q.retainAttachments(attachment.Entry{
			Index: q.raft.Last.Index + 1 + uint64(len(accepted)), Descriptors: proposal.Attachments,
		}):
			q.dropProposal(proposal.Tag, ErrMissingAttachment)
		default:
			start := len(buffer)
			buffer = appendEntryContents(buffer, entryContents{now, proposal.Attachments, proposal.Data})
			accepted = append(accepted, proposal)
			entries = append(entries, &raftpb.Entry{Data: buffer[start:]})
		}
	}
	if cap(buffer) <= maxRetainedBufferSize {
		q.buffer = buffer
	}
	isAppended := len(entries) > 0 && q.raft.Propose(entries...)
	for offset, proposal := range accepted {
		if !isAppended {
			q.dropProposal(proposal.Tag, ErrNotLeader)
			continue
		}
		id := statemachine.EntryID{Index: q.raft.Last.Index + 1 + uint64(offset), Term: q.raft.Term}
		size := int(getQueuedSize(proposal))
		q.pending = append(q.pending, pendingProposal{id, size, proposal.Tag})
		q.pendingBytes += size
	}
	clear(round)
	q.round = round
	q.processReady()
}

// resolvePending gives committed entries their tags. A proposal is certainly dropped once another
// entry has its index, or an earlier index has a later term: terms never decrease along a log.
func (q *proposalQueue) resolvePending(entries []statemachine.Entry) {
	count := 0
	for index := range entries {
		entry := &entries[index]
		for ; count < len(q.pending); count++ {
			proposal := q.pending[count]
			if proposal.Index > entry.Index && proposal.Term >= entry.Term {
				break
			}
			q.pendingBytes -= proposal.size
			if proposal.EntryID == entry.ID() {
				entry.Tag = proposal.tag
				q.applyingBytes += proposal.size
			} else {
				q.dropProposal(proposal.tag, ErrNotLeader)
			}
		}
	}
	q.pending = slices.Delete(q.pending, 0, count)
}

// abandonPending reports an unknown outcome for every proposal in the log.
func (q *proposalQueue) abandonPending() {
	for _, proposal := range q.pending {
		q.reportFailure(proposal.tag, ErrUnknownOutcome)
	}
	q.pending = nil
	q.pendingBytes = 0
}

func (q *proposalQueue) tick() {
	if q.isLeader() {
		q.lastLeaderTick = q.tickCount
	} else if q.tickCount-q.lastLeaderTick > outcomeTimeoutTicks {
		q.abandonPending()
	}
}

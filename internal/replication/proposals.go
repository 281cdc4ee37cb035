package replication

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxQueuedProposalBytes bounds the proposals that are not yet in the log.
	maxQueuedProposalBytes = 2 * MaxProposalSize
	// maxUnappliedBytes bounds the leader's proposals that are in the log but not applied.
	maxUnappliedBytes = 16 << 20
	// The source's open entry keeps filling while pipelineDepth entries are uncommitted, unless the
	// previous one had fullEntryBytes, and while maxUnappliedSourceBytes are unapplied. Excess load
	// thus waits in the source, which knows its deadlines. See journal/tail-latency.md for the depth.
	pipelineDepth           = 1
	fullEntryBytes          = 256 << 10
	maxUnappliedSourceBytes = 4 << 20
	// outcomeTimeoutTicks is how long a former leader waits for the outcome of its proposals.
	outcomeTimeoutTicks = 30
)

// inbox passes requests from any goroutine to the Raft executor.
type inbox struct {
	sourceNotified atomic.Bool
	// proposalBytes and readCount cover the requests here and in the queues behind.
	proposalBytes, readCount atomic.Int64

	mutex     sync.Mutex
	proposals []Proposal
	reads     []readCallback
	closed    bool
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.closed = true
}

// addRequest runs add under the inbox's mutex, and returns false if the replica has stopped.
func (r *Replica) addRequest(add func()) bool {
	r.inbox.mutex.Lock()
	defer r.inbox.mutex.Unlock()
	if r.inbox.closed {
		return false
	}
	if len(r.inbox.proposals)+len(r.inbox.reads) == 0 {
		r.submit(r.drainInbox)
	}
	add()
	return true
}

func (r *Replica) drainInbox() {
	r.inbox.mutex.Lock()
	defer r.inbox.mutex.Unlock()
	r.proposals.queued, r.inbox.proposals = append(r.proposals.queued, r.inbox.proposals...), nil
	r.reads.waiting, r.inbox.reads = append(r.reads.waiting, r.inbox.reads...), nil
}

type pendingProposal struct {
	entryID
	size int
	tag  any
}

type proposalQueue struct {
	queued        []Proposal
	pending       []pendingProposal // In the log, oldest first.
	pendingBytes  int
	applyingBytes int
	// isSourceBacklogged is true if the source's last entry was full.
	isSourceBacklogged bool
	lastLeaderTick     int64
	buffer             []byte
}

func getQueuedSize(proposal Proposal) int64 { return int64(len(proposal.Data)) + entryOverheadBytes }

// Propose queues one entry, ahead of those of Config.Source. Proposals are appended in call order,
// and wait during a leadership transfer.
func (r *Replica) Propose(proposal Proposal) {
	cause := ErrNotLeader
	if r.inbox.proposalBytes.Add(getQueuedSize(proposal)) > maxQueuedProposalBytes {
		cause = ErrOverloaded
	} else if r.addRequest(func() { r.inbox.proposals = append(r.inbox.proposals, proposal) }) {
		return
	}
	r.inbox.proposalBytes.Add(-getQueuedSize(proposal))
	r.dropProposal(proposal.Tag, cause)
}

// NotifyProposal reports that Config.Source has a proposal. Repeated calls are cheap.
func (r *Replica) NotifyProposal() {
	if r.stopped.Load() {
		r.config.ApplyExecutor.Submit(func() { r.dropSourceProposals(ErrNotLeader) })
	} else if !r.inbox.sourceNotified.Load() && !r.inbox.sourceNotified.Swap(true) {
		r.submit(func() {})
	}
}

func (r *Replica) reportFailure(tag any, err error) {
	if tag != nil {
		r.config.ApplyExecutor.Submit(func() { r.config.Observer.HandleProposalFailure(tag, err) })
	}
}

func (r *Replica) dropProposal(tag any, cause error) {
	r.reportFailure(tag, fmt.Errorf("%w: %w", ErrDropped, cause))
}

func (r *Replica) takeQueuedProposal() Proposal {
	q := &r.proposals
	proposal := q.queued[0]
	q.queued[0], q.queued = Proposal{}, q.queued[1:]
	r.inbox.proposalBytes.Add(-getQueuedSize(proposal))
	return proposal
}

// takeSourceProposal leaves sourceNotified set for as long as the source may have more.
func (r *Replica) takeSourceProposal() (Proposal, bool) {
	r.inbox.sourceNotified.Store(false)
	if r.config.Source == nil {
		return Proposal{}, false
	}
	proposal, found := r.config.Source.TakeProposal()
	if found {
		r.inbox.sourceNotified.Store(true)
	}
	return proposal, found
}

func (r *Replica) dropSourceProposals(cause error) {
	for proposal, found := r.takeSourceProposal(); found; proposal, found = r.takeSourceProposal() {
		r.dropProposal(proposal.Tag, cause)
	}
}

func (r *Replica) dropQueuedProposals(cause error) {
	for len(r.proposals.queued) > 0 {
		r.dropProposal(r.takeQueuedProposal().Tag, cause)
	}
	if r.inbox.sourceNotified.Load() {
		r.dropSourceProposals(cause)
	}
}

// advanceProposals appends, holds or drops the waiting proposals.
func (r *Replica) advanceProposals() {
	q := &r.proposals
	switch {
	case !r.isLeader() && !r.election.isRenewing && r.transfer.target == 0:
		r.dropQueuedProposals(ErrNotLeader)
		return
	case r.writer.err != nil:
		r.dropQueuedProposals(fmt.Errorf("%w: %w", ErrLogUnwritable, r.writer.err))
		return
	}
	// A leader that renews its term has proposed every earlier entry itself, so it need not wait.
	for (r.isEstablishedLeader() || r.isLeader() && r.election.isRenewing) && r.transfer.target == 0 && q.pendingBytes+q.applyingBytes < maxUnappliedBytes {
		if len(q.queued) > 0 {
			r.appendProposal(r.takeQueuedProposal())
			continue
		}
		isPipelineFull := len(q.pending) >= pipelineDepth && q.pending[len(q.pending)-pipelineDepth].index > r.commitIndex
		if !r.inbox.sourceNotified.Load() || isPipelineFull && !q.isSourceBacklogged || q.pendingBytes+q.applyingBytes >= maxUnappliedSourceBytes {
			return
		}
		proposal, found := r.takeSourceProposal()
		q.isSourceBacklogged = len(proposal.Data) >= fullEntryBytes
		if found {
			r.appendProposal(proposal)
		}
	}
}

func (r *Replica) appendProposal(proposal Proposal) {
	if len(proposal.Data) > MaxProposalSize {
		r.dropProposal(proposal.Tag, fmt.Errorf("its size is %d bytes, and the limit is %d", len(proposal.Data), MaxProposalSize))
		return
	}
	q := &r.proposals
	data := append(binary.LittleEndian.AppendUint64(q.buffer[:0], uint64(r.Now())), proposal.Data...)
	if cap(data) <= maxRetainedBufferSize {
		q.buffer = data // Raft copies what it appends.
	}
	if proposal.Term != 0 && proposal.Term != r.term || r.node.Propose(data) != nil {
		r.dropProposal(proposal.Tag, ErrNotLeader)
		return
	}
	size := int(getQueuedSize(proposal))
	q.pending = append(q.pending, pendingProposal{entryID{r.lastIndex + 1, r.term}, size, proposal.Tag})
	q.pendingBytes += size
	r.processReady()
}

// resolveProposals gives committed entries their tags. A proposal is certainly dropped once another
// entry has its index, or an earlier index has a later term: terms never decrease along a log.
func (r *Replica) resolveProposals(entries []Entry) {
	q, count := &r.proposals, 0
	for index := range entries {
		entry := &entries[index]
		for ; count < len(q.pending) && (q.pending[count].index <= entry.Index || q.pending[count].term < entry.Term); count++ {
			proposal := q.pending[count]
			q.pendingBytes -= proposal.size
			if proposal.entryID == (entryID{entry.Index, entry.Term}) {
				entry.Tag, q.applyingBytes = proposal.tag, q.applyingBytes+proposal.size
			} else {
				r.dropProposal(proposal.tag, ErrNotLeader)
			}
		}
	}
	q.pending = slices.Delete(q.pending, 0, count)
}

// abandonProposals reports an unknown outcome for every proposal in the log.
func (r *Replica) abandonProposals() {
	for _, proposal := range r.proposals.pending {
		r.reportFailure(proposal.tag, ErrUnknownOutcome)
	}
	r.proposals.pending, r.proposals.pendingBytes = nil, 0
}

func (r *Replica) expireProposals() {
	if r.isLeader() {
		r.proposals.lastLeaderTick = r.tickCount
	} else if r.tickCount-r.proposals.lastLeaderTick > outcomeTimeoutTicks {
		r.abandonProposals()
	}
}

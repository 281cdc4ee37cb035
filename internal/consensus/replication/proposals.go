package replication

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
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
	// round and buffer are reusable memory.
	round  []Proposal
	buffer []byte
}

func getQueuedSize(proposal Proposal) int64 { return int64(len(proposal.Data)) + entryOverheadBytes }

// Propose queues one entry, ahead of those of Config.Source unless it is background work. Proposals are appended in call order,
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
	case r.pause.isActive():
		return
	}
	// A leader that renews its term has proposed every earlier entry itself, so it need not wait.
	for (r.isEstablishedLeader() || r.isLeader() && r.election.isRenewing) && r.transfer.target == 0 && q.pendingBytes+q.applyingBytes < maxUnappliedBytes {
		if slices.ContainsFunc(q.queued, func(proposal Proposal) bool { return !proposal.IsBackground }) {
			r.appendProposals(append(q.round[:0], r.takeQueuedProposal()))
			continue
		}
		if isPipelineFull := len(q.pending) >= pipelineDepth && q.pending[len(q.pending)-pipelineDepth].index > r.commitIndex; isPipelineFull && !q.isSourceBacklogged {
			return
		}
		round := q.round[:0]
		if r.inbox.sourceNotified.Load() && q.pendingBytes+q.applyingBytes < maxUnappliedSourceBytes {
			proposal, found := r.takeSourceProposal()
			if q.isSourceBacklogged = len(proposal.Data) >= fullEntryBytes; found {
				round = append(round, proposal)
			}
		}
		for size := 0; len(q.queued) > 0 && size < fullEntryBytes; size += len(round[len(round)-1].Data) {
			round = append(round, r.takeQueuedProposal())
		}
		if len(round) == 0 {
			return
		}
		r.appendProposals(round)
	}
}

// appendProposals appends the entries of round in one step, so that they share messages and a sync.
func (r *Replica) appendProposals(round []Proposal) {
	q := &r.proposals
	accepted, buffer := round[:0], q.buffer[:0]
	var entries []*raftpb.Entry
	for _, proposal := range round {
		switch start := len(buffer); {
		case len(proposal.Data) > MaxProposalSize:
			r.dropProposal(proposal.Tag, fmt.Errorf("its size is %d bytes, and the limit is %d", len(proposal.Data), MaxProposalSize))
		case proposal.Term != 0 && proposal.Term != r.term:
			r.dropProposal(proposal.Tag, ErrNotLeader)
		default:
			buffer = append(binary.LittleEndian.AppendUint64(buffer, uint64(r.Now())), proposal.Data...)
			accepted, entries = append(accepted, proposal), append(entries, &raftpb.Entry{Data: buffer[start:]})
		}
	}
	if cap(buffer) <= maxRetainedBufferSize {
		q.buffer = buffer // Raft copies what it appends.
	}
	isDropped := len(entries) == 0 || r.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.config.ReplicaID), Entries: entries}) != nil
	for index, proposal := range accepted {
		if isDropped {
			r.dropProposal(proposal.Tag, ErrNotLeader)
			continue
		}
		size := int(getQueuedSize(proposal))
		q.pending = append(q.pending, pendingProposal{entryID{r.lastIndex + 1 + uint64(index), r.term}, size, proposal.Tag})
		q.pendingBytes += size
	}
	clear(round)
	q.round = round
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

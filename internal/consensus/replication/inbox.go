package replication

import "sync"

// inbox passes requests from any goroutine to the Raft executor. One task takes all that have arrived.
type inbox struct {
	*core
	proposalQueue *proposalQueue
	readQueue     *readQueue

	mutex     sync.Mutex
	proposals []Proposal
	reads     []readCallback
	closed    bool
}

func (i *inbox) addProposal(proposal Proposal) {
	queue := i.proposalQueue
	cause := ErrOverloaded
	if queue.queuedBytes.Add(getQueuedSize(proposal)) <= maxQueuedProposalBytes {
		if i.addRequest(func() { i.proposals = append(i.proposals, proposal) }) {
			return
		}
		cause = ErrNotLeader
	}
	queue.queuedBytes.Add(-getQueuedSize(proposal))
	queue.dropProposal(proposal.Tag, cause)
}

func (i *inbox) addRead(done readCallback) {
	cause := ErrOverloaded
	if i.readQueue.count.Add(1) <= maxReadCount {
		if i.addRequest(func() { i.reads = append(i.reads, done) }) {
			return
		}
		cause = ErrNotLeader
	}
	i.readQueue.completeReads([]readCallback{done}, 0, cause)
}

// addRequest runs add under the mutex, and returns false if the replica has stopped.
func (i *inbox) addRequest(add func()) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.closed {
		return false
	}
	if len(i.proposals)+len(i.reads) == 0 {
		i.submit(i.drain)
	}
	add()
	return true
}

func (i *inbox) drain() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.proposalQueue.queued = append(i.proposalQueue.queued, i.proposals...)
	i.readQueue.waiting = append(i.readQueue.waiting, i.reads...)
	i.proposals = nil
	i.reads = nil
}

// close refuses later requests, and queues the earlier ones.
func (i *inbox) close() {
	i.mutex.Lock()
	i.closed = true
	i.mutex.Unlock()
	i.drain()
}

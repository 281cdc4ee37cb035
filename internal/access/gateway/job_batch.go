package gateway

import (
	"hash/maphash"
	"math/rand/v2"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxJobCount bounds a batch of jobs. Its time and its replies need no estimate, because the jobs that exceed them
	// are postponed.
	maxJobCount = 4096
	// queueBytes is the memory of a queue of the combiner, with its goroutine.
	queueBytes = 8 << 10
	// minDependencyCount is the number of dependencies from which a pipeline combines its commands. An application's
	// short pipeline has fewer, and so its plain commands never conflict.
	minDependencyCount = 8
	// fullChainsPerDependency discounts a full chain, which has run many commands in its round trip. As jobs, they would
	// make the other writers of a hot key wait.
	fullChainsPerDependency = 8
)

// combiningState decides when the commands of a pipeline run as jobs although they need no view.
//
// A dependency is a command that cannot join the batch before it, and so waits a round trip: a script after a plain
// command or the reverse, a transaction on a busy key, or a read that exceeds a chain. Jobs have no such limits.
type combiningState struct {
	// dependencyCount counts the dependencies since the input was last empty.
	dependencyCount int
	fullChainCount  int
	isActive        bool
}

func (s *combiningState) recordDependency() {
	s.dependencyCount++
	s.isActive = s.dependencyCount >= minDependencyCount
}

func (s *combiningState) recordFullChain() {
	s.fullChainCount++
	if s.fullChainCount%fullChainsPerDependency == 0 || s.dependencyCount >= minDependencyCount {
		s.recordDependency()
	}
}

// recordUncombinedCommand ends the combining at a command that cannot be a job, such as one with IDEMPOTENT. Jobs
// between such commands would only add round trips.
func (s *combiningState) recordUncombinedCommand() {
	if s.isActive {
		*s = combiningState{}
	}
}

// canCombine reports whether a command on keyCount keys becomes a job. That ends, until the next dependency, once the
// batch has the keys of a whole round. Chains serve so many keys faster.
func (p *pipeline) canCombine(keyCount int) bool {
	if !p.combining.isActive || keyCount > wire.MaxTransactionKeyCount {
		return false
	}
	if p.batch.jobKeyCount >= min(wire.MaxTransactionKeyCount, p.valueLimit) {
		p.runBatch()
		p.combining.isActive = false
	}
	return p.combining.isActive
}

// queueJob adds a job to the batch, after running that if it is full or has other commands. ownedBytes is the memory
// of the arguments that the job has copied.
func (p *pipeline) queueJob(kind jobKind, keys [][]byte, ownedBytes int, command func(c *scope)) {
	b := p.batch
	if len(b.jobs) == 0 && (len(b.operations) > 0 || b.transaction != nil) {
		p.combining.recordDependency()
		p.runBatch()
	} else if b.hasMaxJobs() {
		p.runBatch()
	}
	p.batch.addJob(kind, keys, command)
	p.batch.ownedBytes += ownedBytes
	p.batch.payloadSize += ownedBytes
}

func (b *batch) hasMaxJobs() bool {
	isFull := len(b.jobs) == maxJobCount || b.jobKeyCount >= b.connection.pipeline.valueLimit
	return isFull || b.payloadSize >= dispatch.MaxChainBytes || b.mustEndForMemory()
}

func (b *batch) addJob(kind jobKind, keys [][]byte, command func(c *scope)) {
	c := b.connection
	index := len(b.operations)
	b.jobs = append(b.jobs, &job{
		batch:   b,
		index:   index,
		parent:  index,
		keys:    keys,
		command: command,
		kind:    kind,
		login:   c.login,
		isRESP3: c.output.IsRESP3,
		seed:    rand.Uint64(),
	})
	b.operations = append(b.operations, batchOperation{
		reply: replyJob, literalEnd: len(b.literals.Buffer), source: index,
	})
	b.valueCount++
	b.ownedBytes += int(unsafe.Sizeof(job{})) + cap(keys)*int(unsafe.Sizeof(keys))
	if kind == scriptJob {
		b.hasScript = true
		b.jobKeyCount = 0
		b.jobByKey = nil
	} else {
		b.connectJob(index)
	}
}

// connectJob joins the job at index with the earlier ones that share a key with it.
func (b *batch) connectJob(index int) {
	if b.jobByKey == nil {
		b.jobByKey = map[uint64]int{}
	}
	keys := b.jobs[index].keys
	addedCount := int(countIf(len(keys) == 0))
	for _, key := range keys {
		keyHash := maphash.Bytes(keySeed, key)
		if earlier, found := b.jobByKey[keyHash]; found {
			roots := [2]int{b.findRootJob(earlier), b.findRootJob(index)}
			b.jobs[max(roots[0], roots[1])].parent = min(roots[0], roots[1])
		} else {
			b.jobByKey[keyHash] = index
			addedCount++
		}
	}
	b.jobKeyCount += addedCount
	if addedCount > 0 && !b.hasScript {
		b.ownedBytes += queueBytes
	}
}

// findRootJob returns the index of the first job that shared keys connect with the one at index.
func (b *batch) findRootJob(index int) int {
	for b.jobs[index].parent != index {
		index = b.jobs[index].parent
	}
	return index
}

// submitJobs submits the unfinished jobs. Without a script, those that share no key are separate requests, so that a
// stalled group delays no others.
func (b *batch) submitJobs() {
	c := b.connection
	role := b.jobs[0].login.Role
	store := clusterStore{connection: c, caller: c.caller}
	startLimit := c.server.getStartLimit(b.deadline)
	// Postponed jobs wait for the other requests of b, which may be stalled. A batch with a script has only one.
	canRenewDeadline := b.hasScript && !c.backlog.isShortPipeline
	var requests []*combiner.Request
	requestByRoot := map[int]*combiner.Request{}
	for _, j := range b.jobs[b.replyIndex:] {
		if b.operations[j.index].isFinished.Load() {
			continue
		}
		b.pendingCount.Add(1)
		if b.hasBusyKey(j.index) {
			j.Finish(errKeyBusy)
			continue
		}
		j.isFirst = len(requests) == 0
		j.startLimit = startLimit
		root := 0
		if !b.hasScript {
			root = b.findRootJob(j.index)
		}
		if requestByRoot[root] == nil {
			requestByRoot[root] = &combiner.Request{
				Store:              store,
				Leaders:            store.getLeaders(role),
				Deadline:           b.deadline,
				StartLimit:         startLimit,
				CanRenewDeadline:   canRenewDeadline,
				IsOnlyRequest:      b.hasScript,
				HasDeparted:        &c.hasDeparted,
				IsGroupSilent:      c.isGroupSilent,
				IsGroupDown:        c.isGroupDown,
				SelectAnsweringKey: c.engine.SelectAnsweringKey,
				ReportLatency:      c.engine.ReportLatency,
			}
			requests = append(requests, requestByRoot[root])
		}
		requestByRoot[root].Jobs = append(requestByRoot[root].Jobs, j)
	}
	for _, request := range requests {
		c.server.getScriptPool(role).combiner.Submit(request)
	}
}

// repeatPostponedJobs frees the output, and submits the postponed jobs like the next batch of the backlog.
func (b *batch) repeatPostponedJobs() {
	b.connection.writer.writeEarly()
	b.settleStallTime()
	b.hasFailure = false // Each turn has its own outcome.
	b.isRepeated = true
	b.submit()
}

func replyJob(o *output, s *batchOperation) {
	if s.err != nil {
		o.writeFailure(s.err)
	} else {
		o.writeEncoded(s.result.Value)
	}
}

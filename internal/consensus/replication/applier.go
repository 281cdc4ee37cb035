package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	busyRetryInterval = time.Millisecond
	// applyYieldBytes is the data after which other tasks of the apply executor get a turn.
	applyYieldBytes = 256 << 10
)

// applier runs one job at a time on the apply executor. Raft bounds its queue by maxApplyingBytes.
type applier struct {
	latencyMeter
	queue                  []*applyJob
	current                *applyJob
	isRequestingCheckpoint bool
}

// applyJob is a run of entries, or the installation of a snapshot.
type applyJob struct {
	entries []Entry // Not yet applied. They belong to the apply executor while the job runs.
	install func() error
	// done runs on the Raft executor.
	done func()
}

func (r *Replica) enqueueApply(message *raftpb.Message) {
	job := &applyJob{entries: make([]Entry, len(message.GetEntries()))}
	for index, source := range message.GetEntries() {
		entry := &job.entries[index]
		if data := source.GetData(); source.GetType() == raftpb.EntryConfChangeV2 {
			r.applyMembershipEntry(source)
		} else if len(data) > 0 {
			entry.Time, entry.Data = int64(binary.LittleEndian.Uint64(data)), data[entryTimeSize:]
		}
		entry.Position = Position{Index: source.GetIndex(), Term: source.GetTerm(), Membership: r.encodedMembership}
	}
	last := job.entries[len(job.entries)-1].Position
	job.done = func() {
		for _, response := range message.GetResponses() {
			_ = r.node.Step(response) // Only proposals fail.
		}
		r.setApplied(last)
	}
	r.applier.queue = append(r.applier.queue, job)
	r.advanceApplier()
}

// enqueueInstall installs the incoming snapshot after the entries that are already queued.
func (r *Replica) enqueueInstall(done func()) {
	r.applier.queue = append(r.applier.queue, &applyJob{install: r.incoming.install, done: done})
	r.advanceApplier()
}

func (r *Replica) setApplied(position Position) {
	r.applied = position
	r.storage.evictEntries(position.Index, r.config.Limits.CacheBytes)
	r.completeRecovery()
}

func (r *Replica) advanceApplier() {
	a := &r.applier
	if a.current != nil || len(a.queue) == 0 || a.queue[0].install == nil && r.postponesReplay() {
		return
	}
	job := a.queue[0]
	a.current, a.queue = job, slices.Delete(a.queue, 0, 1)
	a.start(r.now(), r.tickCount)
	if job.install != nil {
		r.abandonProposals()
	}
	r.resolveProposals(job.entries)
	r.config.ApplyExecutor.Submit(func() { r.runJob(job) })
}

// runJob runs on the apply executor.
func (r *Replica) runJob(job *applyJob) {
	if r.stopped.Load() {
		return
	}
	err := job.advance(r.config.StateMachine)
	switch {
	case errors.Is(err, ErrBusy):
		r.config.ApplyExecutor.After(busyRetryInterval, func() { r.runJob(job) })
	case err != nil:
		r.submit(func() { r.fail(err) })
	case len(job.entries) > 0:
		r.config.ApplyExecutor.Submit(func() { r.runJob(job) })
	default:
		r.submit(func() {
			r.applier.current, r.proposals.applyingBytes = nil, 0
			r.applier.finish(r.now())
			job.done()
			// The observer and the readers are notified of this job before the next one starts.
			r.publishChanges()
			r.releaseReads()
			r.advanceApplier()
		})
	}
}

func (j *applyJob) advance(machine StateMachine) error {
	if j.install != nil {
		return j.install()
	}
	for size := 0; len(j.entries) > 0 && size < applyYieldBytes; j.entries = j.entries[1:] {
		if err := machine.Apply(j.entries[0]); err != nil {
			return fmt.Errorf("apply entry %d: %w", j.entries[0].Index, err)
		}
		size += len(j.entries[0].Data)
	}
	return nil
}

// abandon reports the proposals among the unapplied entries. It runs on the apply executor.
func (j *applyJob) abandon(observer Observer) {
	for _, entry := range j.entries {
		if entry.Tag != nil {
			observer.HandleProposalFailure(entry.Tag, ErrUnknownOutcome)
		}
	}
}

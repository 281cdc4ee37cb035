package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

const (
	busyRetryInterval = time.Millisecond
	// applyYieldBytes is the data after which other tasks of the apply executor get a turn.
	applyYieldBytes = 256 << 10
)

// applier runs one job at a time on the apply executor. Raft bounds the entries in its queue.
type applier struct {
	*core
	latencyMeter
	proposals *proposalQueue
	// handleJobEnd runs after each job and before the next one starts.
	handleJobEnd func()

	queue   []*applyJob
	current *applyJob
}

// applyJob is a run of entries, or the installation of a snapshot.
type applyJob struct {
	entries []statemachine.Entry // Not yet applied. They belong to the apply executor while the job runs.
	// announcedIndex is the last of entries that a [statemachine.Preloader] has accepted, or 0.
	announcedIndex uint64
	install        func() error
	// done runs on the Raft executor.
	done func()
}

func (a *applier) enqueue(job *applyJob) {
	a.queue = append(a.queue, job)
	a.advance()
}

func (a *applier) advance() {
	if a.current != nil || len(a.queue) == 0 {
		return
	}
	job := a.queue[0]
	if job.install == nil && a.postponesReplay() {
		return
	}
	a.current = job
	a.queue = slices.Delete(a.queue, 0, 1)
	a.start(a.now(), a.tickCount)
	if job.install != nil {
		a.proposals.abandonPending()
	}
	a.proposals.resolvePending(job.entries)
	a.config.ApplyExecutor.Submit(func() { a.runJob(job) })
}

// runJob runs on the apply executor.
func (a *applier) runJob(job *applyJob) {
	if a.stopped.Load() {
		return
	}
	err := job.advance(a.config.StateMachine)
	switch {
	case errors.Is(err, statemachine.ErrBusy):
		a.config.ApplyExecutor.After(busyRetryInterval, func() { a.runJob(job) })
	case err != nil:
		a.submit(func() { panic(fatalError{err}) })
	case len(job.entries) > 0:
		a.config.ApplyExecutor.Submit(func() { a.runJob(job) })
	default:
		a.runOrSubmit(func() { a.finishJob(job) })
	}
}

func (a *applier) finishJob(job *applyJob) {
	a.current = nil
	a.proposals.applyingBytes = 0
	a.finish(a.now())
	job.done()
	a.handleJobEnd()
	a.advance()
}

func (j *applyJob) advance(machine statemachine.StateMachine) error {
	if j.install != nil {
		return j.install()
	}
	for size := 0; len(j.entries) > 0 && size < applyYieldBytes; j.entries = j.entries[1:] {
		j.announceEntries(machine)
		if err := machine.Apply(j.entries[0]); err != nil {
			return fmt.Errorf("apply entry %d: %w", j.entries[0].Index, err)
		}
		size += len(j.entries[0].Data)
	}
	return nil
}

// announceEntries covers the entries whose announcement at their append was too early, or came before a restart.
func (j *applyJob) announceEntries(machine statemachine.StateMachine) {
	preloader, canPreload := machine.(statemachine.Preloader)
	if !canPreload {
		return
	}
	firstIndex := j.entries[0].Index
	for _, entry := range j.entries[max(j.announcedIndex+1, firstIndex)-firstIndex:] {
		if !preloader.Preload(entry.ID(), entry.Data) {
			return
		}
		j.announcedIndex = entry.Index
	}
}

// announceAppend passes the entries that the log is about to store to a [statemachine.Preloader].
func (a *applier) announceAppend(entries []*raftpb.Entry) {
	preloader, canPreload := a.config.StateMachine.(statemachine.Preloader)
	for index := 0; canPreload && index < len(entries); index++ {
		entry := entries[index]
		if contents, _ := decodeEntryContents(entry); len(contents.data) > 0 {
			id := statemachine.EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
			canPreload = preloader.Preload(id, contents.data)
		}
	}
}

// abandon reports the proposals among the unapplied entries. It runs on the apply executor.
func (j *applyJob) abandon() {
	for _, entry := range j.entries {
		if entry.Tag != nil {
			entry.Tag.Fail(ErrUnknownOutcome)
		}
	}
}

package combiner

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The jobs of a round share their loads and their commit. A job must not fail because a later one has a key on a
// stalled group, or values for which there is no memory.

const (
	// probeDivisor is the ratio of a shared load's timeout to the time after which its keys are probed.
	probeDivisor  = 8
	minProbeDelay = 50 * time.Millisecond
)

// errJobStalled ends a shared load that has marked a job as stalled.
var errJobStalled = errors.New("a key of a later job does not answer")

// needsProbe reports whether job shares no listed key with the round, and has one whose group may be stalled.
func (v *View) needsProbe(job Job) (hasUnloadedKey bool) {
	for _, key := range job.ListKeys() {
		e := v.entries[string(key)]
		if e != nil && e.isUsed() {
			return false
		}
		hasUnloadedKey = hasUnloadedKey || len(key) <= wire.MaxKeySize && (e == nil || !e.isLoaded)
	}
	return hasUnloadedKey
}

// loadRecords loads what the job at index needs, and if possible the keys of the later jobs.
func (q *queue) loadRecords(store Transactor, index int) error {
	deadline, _ := getEarliestLimits(q.jobs)
	for index == 0 || !q.jobs[index].isStalled {
		jobs := q.jobs[index:]
		if end := slices.IndexFunc(jobs[1:], func(job queuedJob) bool { return job.isStalled }); end >= 0 {
			jobs = jobs[:1+end]
		}
		if index == 0 && len(jobs) == 1 {
			return q.view.loadRecords(store, deadline, jobs)
		}
		err := q.view.loadRecords(sharedLoader{q, store, jobs, index == 0}, deadline, jobs)
		switch {
		case errors.Is(err, errJobStalled):
		case err != nil && index == 0:
			return q.view.loadRecords(store, deadline, jobs[:1])
		default:
			return err
		}
	}
	return errJobStalled
}

// sharedLoader is the [Transactor] of a load that the round can do without, or without its later jobs.
type sharedLoader struct {
	queue *queue
	store Transactor
	jobs  []queuedJob
	// startsRound is set if no job precedes jobs.
	startsRound bool
}

// Transact probes the keys one by one if the load takes long, and abandons it if that finds a stalled job.
func (l sharedLoader) Transact(gets []wire.Operation, bounds wire.TimeBounds, deadline time.Duration) (Outcome, error) {
	gets = slices.Clone(gets)
	for index := range gets {
		gets[index].Key = bytes.Clone(gets[index].Key) // An abandoned load outlives its jobs.
	}
	var outcome Outcome
	var err error
	done := make(chan struct{})
	scheduler := l.queue.combiner.Scheduler
	scheduler.Start(func() {
		outcome, err = l.store.Transact(gets, bounds, deadline)
		close(done)
	})
	delay := max((deadline-l.queue.combiner.platform.Monotonic())/probeDivisor, minProbeDelay)
	if scheduler.Wait(done, delay) {
		return outcome, err
	}
	answers := l.startProbes(gets, deadline)
	for !scheduler.Wait(done, delay) {
		if l.markStalledJob(answers) {
			return Outcome{}, errJobStalled
		}
	}
	return outcome, err
}

// startProbes returns, by key, whether a get of that key alone has succeeded.
func (l sharedLoader) startProbes(gets []wire.Operation, deadline time.Duration) map[string]*atomic.Bool {
	answers := map[string]*atomic.Bool{}
	for _, get := range gets {
		hasAnswered := &atomic.Bool{}
		answers[string(get.Key)] = hasAnswered
		l.queue.combiner.Scheduler.Start(func() {
			probe := wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: get.Key}
			_, err := l.store.Transact([]wire.Operation{probe}, wire.TimeBounds{}, deadline)
			hasAnswered.Store(err == nil)
		})
	}
	return answers
}

// markStalledJob marks the first job with a key that has not answered, and reports whether others precede it.
func (l sharedLoader) markStalledJob(answers map[string]*atomic.Bool) bool {
	isSilent := func(key []byte) bool { return answers[string(key)] != nil && !answers[string(key)].Load() }
	index := slices.IndexFunc(l.jobs, func(job queuedJob) bool { return slices.ContainsFunc(job.ListKeys(), isSilent) })
	if missingKey := l.queue.view.missingKey; missingKey != nil && isSilent(missingKey) {
		index = 0
	}
	if index < 0 || index == 0 && l.startsRound {
		return false
	}
	l.jobs[index].isStalled = true
	return true
}

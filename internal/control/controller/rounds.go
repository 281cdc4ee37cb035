package controller

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A round follows the previous one after minRoundInterval, and after roundPauseFactor times its duration, so
	// that a storm's rounds leave most of the executor to the reports.
	minRoundInterval = 5 * time.Millisecond
	roundPauseFactor = 3
)

// schedulerDriver paces the scheduler's rounds, and commits their plans.
type schedulerDriver struct {
	*catalogTerm
	losses        *lossMonitor
	proposer      *proposer
	timeline      *loadTimeline
	scheduler     *scheduler.Scheduler
	schedulerView planning.SchedulerView

	nextRoundAt      time.Duration
	isRoundScheduled bool
}

// requestSchedulerRound runs the scheduler as soon as the reports already queued are counted.
func (d *schedulerDriver) requestSchedulerRound() {
	if d.isRoundScheduled {
		return
	}
	d.isRoundScheduled = true
	d.executor.After(max(d.nextRoundAt-d.now(), 0), func() {
		d.isRoundScheduled = false
		if d.isLeading() {
			d.runScheduler()
		}
	})
}

// runScheduler decides, then confirms the term, then proposes. In the other order a deposed leader
// could append a decision and commit it after winning a later term.
func (d *schedulerDriver) runScheduler() {
	if d.view.Version() == 0 || d.losses.awaitsRecovery() || !d.proposer.commits.IsAvailable(d.now()) {
		return
	}
	if d.now() < d.nextRoundAt {
		d.requestSchedulerRound()
		return
	}
	startedAt := d.now()
	plan := d.scheduler.Plan(d.schedulerView, d.readClock())
	duration := d.now() - startedAt
	d.nextRoundAt = d.now() + max(minRoundInterval, roundPauseFactor*duration)
	d.metrics.roundSeconds.Observe(duration.Seconds())
	if plan.IsEmpty() {
		return
	}
	d.proposer.countCommit()
	d.timeline.recordReliefs(plan.Changes)
	finish := func(_ *pb.CommandResult, err error) {
		if err == nil {
			return
		}
		for _, change := range plan.Changes {
			d.scheduler.Abandon(change)
		}
		d.scheduler.AbandonSkips(plan.Skips)
		if !d.isLeading() {
			d.logUncommittedSkips()
		}
	}
	d.confirmTerm(func(err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		d.proposer.propose(planning.EncodePlan(plan, d.term), finish)
	})
}

// logUncommittedSkips writes the skips that the ended term can no longer commit to the process's log.
func (d *schedulerDriver) logUncommittedSkips() {
	for _, skip := range d.scheduler.TakeSkips() {
		d.config.Logger.Info("the term ended before a skip was committed", "term", d.term, "route", skip.Route.ID,
			"reason", skip.Reason, "count", skip.Count, "detail", skip.Detail)
	}
}

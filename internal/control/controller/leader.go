package controller

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	tickInterval = scheduler.RoundInterval
	// maxStartupWait is how long a new leader holds operators' calls for the first reports.
	maxStartupWait      = 700 * time.Millisecond
	startupPollInterval = 5 * time.Millisecond
	maintenanceInterval = 500 * time.Millisecond
)

// leader is one term of the catalog's leader. It runs the parts that each do one job and own that job's state. A part
// refers only to parts that precede it here, and never to the leader or the [Controller]. Callbacks may outlive the
// term; their proposals are then dropped.
type leader struct {
	*catalogTerm
	controller      *Controller
	lastMaintenance time.Duration

	losses   *lossMonitor
	proposer *proposer
	groups   *groupMonitor
	nodes    *nodeMonitor
	handoffs *handoffTracker

	scheduler     *scheduler.Scheduler
	schedulerView planning.SchedulerView
	timeline      *loadTimeline
	rounds        *schedulerDriver
	director      *director
	recoverer     *recoverer
	versions      *versionRaiser
	userService   *userService
	registrar     *registrar

	replacer   *replacer
	drainer    *drainer
	balancer   *leaderBalancer
	timeKeeper *timeKeeper
	history    *historyService

	settings     *settingsService
	routeService *routeService
	members      *membershipService
	status       *statusService
}

// startTerm tells every group the new term at once, so that its next window is evidence.
func (c *Controller) startTerm(term uint64) {
	l := newLeader(c, term)
	c.leader = l
	c.publishRoutes(false)
	l.initializeCatalog()
	l.director.pushChanges()
}

// initializeCatalog commits the first command of the cluster, the first after a forced recovery, or the step to
// [version.MinCluster]. If the process restarted since init, the options of init are lost and the defaults apply.
func (l *leader) initializeCatalog() {
	if l.state.HasUnrecordedRecovery(l.term) {
		empty := &pb.CatalogCommand_UpdateLiveness{UpdateLiveness: &pb.UpdateLiveness{}}
		l.proposer.proposeOnce(proposalKey{purpose: "record the forced recovery"}, &pb.CatalogCommand{Action: empty})
	}
	if l.view.ClusterID() != 0 {
		// Every process that can connect supports this version, so the step waits for none.
		if l.view.Settings().GetClusterVersion() < version.MinCluster {
			step := newSettingsCommand(&pb.SettingsUpdate{ClusterVersion: new(version.MinCluster)})
			l.proposer.proposeOnce(proposalKey{purpose: "raise the cluster version"}, step)
		}
		return
	}
	command := l.controller.bootstrap.GetInitialize()
	if command == nil {
		stored := l.controller.process.Directory.Identity()
		command = &pb.InitializeCatalog{
			ClusterId: stored.ClusterID,
			Settings:  &pb.ClusterSettings{ReplacementDelayMs: documents.DefaultReplacementDelay.Milliseconds()},
		}
		for _, member := range stored.Members {
			command.Nodes = append(command.Nodes, &pb.NodeRecord{Name: member.Name, Address: member.Address, Catalog: true})
		}
	}
	command.Settings = newInitialSettings(command.GetSettings())
	if l.term >= statemachine.ForcedTermGap {
		// The force has lost every entry. Only the step to version 3 records a force that precedes the first one.
		command.Settings.ClusterVersion = version.Cluster3 - 1
	}
	l.proposer.proposeOnce(proposalKey{purpose: "initialize"}, &pb.CatalogCommand{
		Action: &pb.CatalogCommand_Initialize{Initialize: command},
	})
}

// runAfterGroupReports runs task once every group has reported in this term, or after maxStartupWait.
func (l *leader) runAfterGroupReports(task func()) {
	if l.isLeading() && l.now()-l.startedAt < maxStartupWait {
		for _, record := range l.view.ListGroups() {
			if record.State != pb.GroupRecord_CREATING && l.groups.getGroup(keyspace.GroupID(record.Id)).report == nil {
				l.executor.After(startupPollInterval, func() { l.runAfterGroupReports(task) })
				return
			}
		}
	}
	task()
}

func (l *leader) runRound() {
	l.nodes.recordRound()
	l.rounds.runScheduler()
	l.director.reportCatalogGroup()
	l.recoverer.resumeRecovery()
	l.handoffs.updateHandoffs()
	l.timeline.advanceTimeline()
	if l.now()-l.lastMaintenance >= maintenanceInterval {
		l.lastMaintenance = l.now()
		l.timeKeeper.recordTime()
		l.nodes.updateLiveness()
		l.replacer.replaceReplicas()
		l.replacer.fillVacancies()
		l.versions.raiseClusterVersion()
		l.history.expireHistory()
		l.history.truncateHistory()
		l.balancer.moveLeadersIntoZones()
		l.balancer.balanceLeaders()
		l.director.countHostLeaders()
		l.director.updateFloodSampleFactor()
		l.timeline.recordTotalLoad()
	}
	l.drainer.drainGroups()
}

// issueImportEpoch needs no log entry and no clock: a term has one leading process, later terms are higher, and a
// recovery starts above all that a lost term can have issued.
func (l *leader) issueImportEpoch(*pb.AdminQuery) (*pb.AdminDocument, error) {
	if l.losses.awaitsRecovery() {
		return nil, catalog.ErrAwaitsRecovery
	}
	l.controller.lastImportEpoch = max(l.controller.lastImportEpoch+1, l.view.GetFirstImportEpoch(l.term))
	return encodeDocument(l.controller.lastImportEpoch)
}

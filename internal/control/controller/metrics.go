package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

const (
	metricPrefix    = "hollowbrook_catalog_"
	metricsInterval = 500 * time.Millisecond
)

// metrics has one series for each group, and none for routes or nodes. Gauges about the cluster are 0 on a follower,
// so the maximum over the catalog nodes is the leader's value.
type metrics struct {
	updatedAt time.Duration

	lookups, reports prometheus.Counter
	decisions        *prometheus.CounterVec
	roundSeconds     prometheus.Histogram

	isLeader, version, routes, movedBytes                   prometheus.Gauge
	groups, leaderlessGroups, spares, utilization, diskUsed prometheus.Gauge
	misplacedGroups, drainedReplicas                        prometheus.Gauge
	handoffs, handoffAge                                    prometheus.Gauge
	archiveLag, standbyLag                                  prometheus.Gauge
	needsRecovery                                           prometheus.Gauge
	replicas                                                *prometheus.GaugeVec
	groupHasLeader                                          *prometheus.GaugeVec
	// groupLabels holds the label of each series of groupHasLeader.
	groupLabels map[string]bool
}

func newMetrics(registerer prometheus.Registerer, getCommitIndex func() float64) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	m := &metrics{
		lookups: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "route_lookups_total", Help: "Route lookups received.",
		}),
		reports: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "group_reports_total", Help: "Group reports received as leader.",
		}),
		decisions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "decisions_total",
			Help: "Decisions logged as leader. A continuing skip is logged about once a second.",
		}, []string{"action", "reason"}),
		roundSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "scheduler_round_seconds", Help: "Duration of a scheduler round.",
			Buckets: prometheus.ExponentialBuckets(1e-4, 3, 8),
		}),
		isLeader:         newGauge("is_leader", "1 on the catalog's leader."),
		version:          newGauge("version", "Applied version of the routes."),
		routes:           newGauge("routes", "Number of routes."),
		movedBytes:       newGauge("moved_bytes", "Bytes that all finished handoffs have imported."),
		groups:           newGauge("groups", "Storage groups."),
		leaderlessGroups: newGauge("groups_without_leader", "Storage groups whose leader does not report."),
		spares:           newGauge("spare_nodes", "Storage nodes that can replace a replica now."),
		utilization:      newGauge("max_group_utilization", "Highest ratio of a group's offered load to its capacity."),
		diskUsed:         newGauge("max_disk_used_ratio", "Highest used share of a running node's disk."),
		misplacedGroups:  newGauge("misplaced_groups", "Groups whose replicas break the host or zone rule."),
		drainedReplicas:  newGauge("replicas_on_drained_hosts", "Replicas that have yet to leave a drained host."),
		needsRecovery:    newGauge("needs_recovery", "1 from the force of a log until its recovery has ended."),
		archiveLag:       newGauge("archive_lag_seconds", "Age of the latest time that the archive restores, or 0."),
		standbyLag:       newGauge("standby_lag_seconds", "Age of the state that this standby has, or 0."),
		handoffs:         newGauge("pending_handoffs", "Unfinished handoffs."),
		handoffAge:       newGauge("oldest_handoff_age_seconds", "Age of the oldest unfinished handoff."),
		replicas: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: metricPrefix + "replicas", Help: "Replicas of all groups, by state.",
		}, []string{"state"}),
	}
	m.groupHasLeader = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: metricPrefix + "group_has_leader", Help: "1 if the storage group's leader reports. Only on the leader.",
	}, []string{"group"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "commit_index", Help: "Index of the last committed log entry, which may hold many changes.",
	}, getCommitIndex)
	// A vector without a series is not exported.
	m.decisions.WithLabelValues(catalog.ActionSkip, string(scheduler.SkipNoTarget))
	m.describeCluster(documents.Status{}, nil, 0)
	return m
}

// getCommitIndex may be called from any goroutine. It returns 0 without a replica.
func (c *Controller) getCommitIndex() float64 {
	if replica := c.process.GetOpenedReplica(); replica != nil {
		return float64(replica.Status().CommitIndex)
	}
	return 0
}

func (c *Controller) updateMetrics() {
	m := c.metrics
	now := c.config.Platform.Monotonic()
	if now-m.updatedAt < metricsInterval {
		return
	}
	m.updatedAt = now
	if view := c.View(); view != nil {
		m.version.Set(float64(view.Version()))
		m.routes.Set(float64(view.Routes().Len()))
		m.movedBytes.Set(float64(view.BytesMoved()))
	}
	l := c.leader
	if l == nil || l.view.ClusterID() == 0 {
		m.isLeader.Set(0)
		m.describeCluster(documents.Status{}, nil, 0)
		return
	}
	m.isLeader.Set(1)
	if now-l.startedAt >= maxStartupWait {
		var ages []time.Duration
		for _, route := range l.view.ListHandoffs() {
			ages = append(ages, l.handoffs.getHandoffAge(route))
		}
		m.describeCluster(l.status.getStatus(), ages, len(l.registrar.listSpares(false)))
	}
}

func (m *metrics) describeCluster(status documents.Status, handoffAges []time.Duration, spareCount int) {
	replicaCounts := map[documents.ReplicaState]int{
		documents.ReplicaVoter: 0, documents.ReplicaLearner: 0, documents.ReplicaRecovering: 0, documents.ReplicaDown: 0,
	}
	var leaderlessCount, utilization, diskUsed, handoffAge float64
	var misplacedCount, drainedCount float64
	for _, group := range status.ListAllGroups() {
		if group.ID != keyspace.CatalogGroup && group.Leader == "" {
			leaderlessCount++
		}
		utilization = max(utilization, group.Utilization)
		if group.PlacementViolation != "" {
			misplacedCount++
		}
		for _, replica := range group.Replicas {
			if slices.Contains(status.DrainedHosts, replica.Host) {
				drainedCount++
			}
			replicaCounts[replica.State]++
			if replica.DiskTotalBytes > 0 && replica.State != documents.ReplicaDown {
				diskUsed = max(diskUsed, 1-float64(replica.DiskFreeBytes)/float64(replica.DiskTotalBytes))
			}
		}
	}
	for _, age := range handoffAges {
		handoffAge = max(handoffAge, age.Seconds())
	}
	for state, count := range replicaCounts {
		m.replicas.WithLabelValues(string(state)).Set(float64(count))
	}
	needsRecovery := 0.0
	if status.NeedsRecovery() {
		needsRecovery = 1
	}
	m.needsRecovery.Set(needsRecovery)
	m.archiveLag.Set(cmp.Or(status.FindArchive(), &documents.ArchiveFeed{}).LagSeconds)
	m.standbyLag.Set(cmp.Or(status.Standby, &documents.Standby{}).LagSeconds)
	m.describeLeaders(status.Groups)
	m.groups.Set(float64(len(status.Groups)))
	m.leaderlessGroups.Set(leaderlessCount)
	m.misplacedGroups.Set(misplacedCount)
	m.drainedReplicas.Set(drainedCount)
	m.spares.Set(float64(spareCount))
	m.utilization.Set(utilization)
	m.diskUsed.Set(diskUsed)
	m.handoffs.Set(float64(len(handoffAges)))
	m.handoffAge.Set(handoffAge)
}

// describeLeaders updates the series in place, because an alert's duration restarts at a scrape without it.
func (m *metrics) describeLeaders(groups []documents.GroupStatus) {
	labels := map[string]bool{}
	for _, group := range groups {
		label := fmt.Sprint(group.ID)
		labels[label] = true
		hasLeader := 0.0
		if group.Leader != "" {
			hasLeader = 1
		}
		m.groupHasLeader.WithLabelValues(label).Set(hasLeader)
	}
	for label := range m.groupLabels {
		if !labels[label] {
			m.groupHasLeader.DeleteLabelValues(label)
		}
	}
	m.groupLabels = labels
}

// recordDecisions counts the decisions that follow sequence, and logs the changes among them.
func (c *Controller) recordDecisions(sequence uint64) {
	for record := range c.View().DecisionsAfter(sequence) {
		c.metrics.decisions.WithLabelValues(record.Action, record.Reason).Inc()
		if record.Action != catalog.ActionSkip {
			c.config.Logger.Info("routes changed", "action", record.Action, "reason", record.Reason, "route", record.RouteId,
				"version", record.CatalogVersion, "pieces", record.PieceCount, "targets", record.TargetGroups)
		}
	}
}

package node

import (
	"errors"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/scrub"
)

const metricPrefix = "hollowbrook_node_"

var classNames = [...]string{admission.Writes: "write", admission.Reads: "read"}

// metrics is the node's Prometheus collector. No label holds a key, a route or an address. The
// counters of a replica restart with it.
type metrics struct {
	node      *Node
	rebuilds  prometheus.Counter
	scrub     *scrub.Metrics
	latencies [len(classNames)]prometheus.Observer
	// maxLatency goes to the catalog, for the dashboard.
	maxLatency maxLatency
}

func registerMetrics(n *Node) (*metrics, error) {
	m := &metrics{node: n}
	failures := prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: metricPrefix + "replica_failures_total", Help: "Errors after which the replica was restarted.",
	}, func() float64 { return float64(n.process.GetFailureCount()) })
	m.rebuilds = prometheus.NewCounter(prometheus.CounterOpts{
		Name: metricPrefix + "replica_rebuilds_total", Help: "Times that the replica's data was discarded as wrong.",
	})
	latency := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    metricPrefix + "batch_latency_seconds",
		Help:    "Time from the admission of a batch's first operation to its answer.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	}, []string{"class"})
	for class, name := range classNames {
		m.latencies[class] = latency.WithLabelValues(name)
	}
	registerer := n.config.Registerer
	var err error
	m.scrub, err = scrub.RegisterMetrics(registerer)
	return m, errors.Join(err, registerer.Register(failures), registerer.Register(m.rebuilds),
		registerer.Register(latency), registerer.Register(m))
}

func (m *metrics) observeLatency(class admission.Class, latency time.Duration) {
	m.latencies[class].Observe(latency.Seconds())
	m.maxLatency.record(latency)
}

// Describe implements [prometheus.Collector]. It lists nothing, because a spare has fewer metrics.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	out := metricWriter(output)
	n := m.node
	out.writeFlag("ready", "The node is a registered spare, or a caught-up replica that knows its leader.", n.Ready())
	out.writeGauge("memory_budget_bytes", "The configured memory budget.", float64(n.config.MemoryBudget))
	if usage, isMeasured := durable.MeasureDisk(n.config.FS, n.config.Directory); isMeasured {
		out.writeGauge("disk_free_bytes", "Free space on the data directory's file system.", float64(usage.AvailBytes))
		out.writeGauge("disk_total_bytes", "Size of the data directory's file system.", float64(usage.TotalBytes))
	}
	r := n.process.GetRunningReplica()
	if r == nil {
		out.writeGauge("group", groupHelp, 0)
		return
	}
	out.writeGauge("group", groupHelp, float64(r.group))
	r.collectReplication(out)
	r.collectDataPath(out)
	r.collectStore(out)
}

const groupHelp = "The ID of the node's group, or 0 if it runs no replica."

func (r *replica) collectReplication(out metricWriter) {
	status := r.log.Status()
	var maxLag uint64
	unhealthyCount := 0
	for _, member := range status.Members {
		maxLag = max(maxLag, member.Lag)
		if status.IsLeader && (!member.Reachable || member.Suspect || member.Stalled) {
			unhealthyCount++
		}
	}
	out.writeFlag("is_leader", "The replica leads its group.", status.IsLeader)
	out.writeFlag("has_leader", "The replica knows its group's leader.", status.LeaderID != 0)
	out.writeFlag("is_suspect", "The replica has not caught up since its start.", status.Suspect)
	out.writeFlag("writes_refused_for_disk", "The disk, or a needed follower's, is full, or the log cannot be written.",
		r.store.IsDiskFull() || status.QuorumLacksDiskSpace || status.LogError != nil)
	out.writeFlag("is_impaired", "The replica avoids leading because of its disk, clock or network.",
		status.Impairment != replication.ImpairmentNone)
	out.writeGauge("log_time_skew_seconds", "The time that expires keys minus this machine's wall time.",
		r.getLogTimeSkew().Seconds())
	out.writeGauge("term", "The Raft term.", float64(status.Term))
	out.writeGauge("unhealthy_replicas", "On a leader, the members that are unreachable, suspect or stalled.",
		float64(unhealthyCount))
	out.writeGauge("follower_lag_entries", "On a leader, the committed entries that the slowest member lacks.",
		float64(maxLag))
	out.writeGauge("apply_lag_entries", "Committed entries that are not applied.",
		float64(status.CommitIndex-min(status.AppliedIndex, status.CommitIndex)))
	out.writeGauge("log_bytes", "Size of the Raft log.", float64(status.LogBytes))
	out.writeGauge("network_delay_seconds", "Shortest recent round trip from this leader to a quorum; 0 below 10 ms.",
		status.NetworkDelay.Seconds())
	out.writeGauge("log_sync_seconds", "Moving average of the time to sync a log write.", status.AppendLatency.Seconds())
	out.writeGauge("apply_seconds", "Moving average of the time to apply a batch of entries.",
		status.ApplyLatency.Seconds())
	out.writeCounter("applied_entries_total", "The index of the last applied entry.", status.AppliedIndex)
	out.writeCounter("elections_total", "Elections that the replica has won.", status.ElectionCount)
	out.writeCounter("log_syncs_total", "Syncs of the Raft log.", status.SyncCount)
	out.writeCounter("raft_frames_total", "Frames sent to other replicas.", status.SentFrameCount)
	out.writeCounter("snapshots_installed_total", "Snapshots received and installed.", status.InstalledSnapshotCount)
}

func (r *replica) collectDataPath(out metricWriter) {
	stats := r.data.GetStats()
	for class, name := range classNames {
		out.writeCounter("admitted_operations_total", "Operations that were admitted.", stats.Admitted[class], "class", name)
		out.writeGauge("in_flight_cost", "Admitted and unanswered work, in 128-byte puts.", stats.InFlight[class], "class",
			name)
		out.writeGauge("admission_limit_cost", "The work in flight from which hot routes are shed.", stats.Limit[class],
			"class", name)
	}
	for status := wire.StatusOK; status < wire.StatusCount; status++ {
		if status.IsFinal() {
			continue
		}
		if status != wire.StatusSessionExpired { // That one comes from the store.
			out.writeCounter("refused_operations_total", "Attempts that were refused; overloaded means shed.",
				stats.Refused[status], "status", status.String())
		}
	}
	r.collectTransactions(out, stats.LockWaitCount)
	out.writeCounter("script_runs_total", "Rounds of scripts that the leader has evaluated.", stats.RunCount)
	r.collectFeeds(out)
	out.writeGauge("held_bytes", "Parked operations, such as those that wait for a handoff.", float64(stats.ParkedBytes))
	out.writeGauge("capacity_cost_per_second", "The estimated capacity, in 128-byte puts per second.",
		math.Float64frombits(r.reporter.capacityBits.Load()))
	out.writeGauge("oldest_handoff_seconds", "How long this replica has seen its oldest unfinished handoff.",
		time.Duration(r.reporter.oldestHandoffAge.Load()).Seconds())
}

func (r *replica) collectStore(out metricWriter) {
	var spanStateCounts [ownership.Released + 1]int
	for _, spanState := range r.store.Ownership().SpanStates() {
		spanStateCounts[spanState.Phase]++
	}
	for phase := ownership.Prepared; phase <= ownership.Released; phase++ {
		out.writeGauge("routes", "The group's routes by phase.", float64(spanStateCounts[phase]), "phase", phase.String())
	}
	stats := r.store.GetStats()
	out.writeGauge("cache_bytes", "Size of the write-back cache.", float64(stats.CacheBytes))
	out.writeGauge("store_bytes", "Size of the store on disk.", float64(stats.DiskBytes))
	out.writeGauge("garbage_bytes", "Estimated size of the dead records that await removal.", float64(stats.GarbageBytes))
	out.writeGauge("tables", "Tables of the store.", float64(stats.Tables.TableCount))
	out.writeGauge("table_index_bytes", "Memory of the tables' filters and indexes.", float64(stats.Tables.MemoryBytes))
	out.writeCounter("table_index_misses_total", "Reads that were slow because a table's index did not fit in memory.",
		stats.Tables.UnloadedCount)
	diskReadCount, maxDiskReadRate := r.store.MeasureDisk()
	out.writeCounter("disk_reads_total", "Reads of operations that the page cache could not serve.", diskReadCount)
	out.writeGauge("disk_read_capacity_per_second", "The rate of such reads that the disk has shown with a deep queue.",
		maxDiskReadRate)
	out.writeGauge("sessions", "Client sessions that the group remembers.", float64(stats.SessionCount))
	out.writeCounter("checkpoints_total", "Checkpoints written.", stats.CheckpointCount)
	out.writeCounter("expired_keys_total", "Expired keys that were removed.", stats.RemovedExpiredCount)
}

// metricWriter writes metrics whose optional label is given as a name and a value.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeMetric(valueType prometheus.ValueType, name, help string, value float64, label []string) {
	labels := prometheus.Labels{}
	if len(label) == 2 {
		labels[label[0]] = label[1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), valueType, value)
}

func (w metricWriter) writeGauge(name, help string, value float64, label ...string) {
	w.writeMetric(prometheus.GaugeValue, name, help, value, label)
}

func (w metricWriter) writeCounter(name, help string, value uint64, label ...string) {
	w.writeMetric(prometheus.CounterValue, name, help, float64(value), label)
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

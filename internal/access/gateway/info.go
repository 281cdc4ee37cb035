package gateway

import (
	"fmt"
	"maps"
	"os"
	runtimemetrics "runtime/metrics"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

// statsShardCount spreads the connections, so that cores seldom write one cache line.
const statsShardCount = 32

// infoStats has the totals of some connections.
type infoStats struct {
	connectionCount atomic.Uint64
	inputBytes      atomic.Uint64
	outputBytes     atomic.Uint64
	hitCount        atomic.Uint64
	missCount       atomic.Uint64
	// callCounts is by command. Its keys never change.
	callCounts map[*command]*atomic.Uint64
	_          [64]byte
}

func (s *infoStats) initialize() {
	s.callCounts = map[*command]*atomic.Uint64{}
	counts := make([]atomic.Uint64, len(commands))
	for _, entry := range commands {
		s.callCounts[entry] = &counts[len(s.callCounts)]
	}
}

// callCounter counts a connection's consecutive calls of one command without an atomic operation.
type callCounter struct {
	stats *infoStats
	entry *command
	count uint64
}

// countCall ignores an unknown command, whose entry is nil.
func (c *callCounter) countCall(entry *command) {
	if entry != c.entry {
		c.flushCalls()
		c.entry = entry
	}
	c.count++
}

func (c *callCounter) flushCalls() {
	if c.entry != nil && c.count > 0 {
		c.stats.callCounts[c.entry].Add(c.count)
	}
	c.count = 0
}

// flushLookups moves the hits and misses of o to stats.
func (o *output) flushLookups(stats *infoStats) {
	if o.hitCount > 0 {
		stats.hitCount.Add(o.hitCount)
	}
	if o.missCount > 0 {
		stats.missCount.Add(o.missCount)
	}
	o.hitCount = 0
	o.missCount = 0
}

func (s *Server) sumStats(selectCounter func(*infoStats) *atomic.Uint64) (total uint64) {
	for index := range s.stats {
		total += selectCounter(&s.stats[index]).Load()
	}
	return total
}

func (s *Server) countCalls(entry *command) uint64 {
	return s.sumStats(func(stats *infoStats) *atomic.Uint64 { return stats.callCounts[entry] })
}

// infoSection is one section of the reply to INFO.
type infoSection struct {
	name string
	// describe returns the fields, separated by spaces.
	describe func(s *Server) string
}

var infoSections = []infoSection{
	{"Server", (*Server).describeServer},
	{"Clients", func(s *Server) string {
		return fmt.Sprintf("connected_clients:%d maxclients:%d", s.getConnectionCount(), s.config.MaxConnections)
	}},
	{"Memory", describeMemory},
	{"Persistence", func(*Server) string { return "loading:0" }},
	{"Stats", (*Server).describeStats},
	{"Replication", func(*Server) string { return "role:master" }},
	{"CPU", describeProcessorTime},
	{"Commandstats", (*Server).describeCalls},
	{"Cluster", func(*Server) string { return "cluster_enabled:0" }},
	{"Keyspace", func(*Server) string { return "db0:keys=unknown,expires=unknown" }},
}

func runInfo(c *scope, arguments [][]byte) {
	requested := []string{"default"}
	if len(arguments) > 1 {
		requested = nil
		for _, word := range arguments[1:] {
			requested = append(requested, getName(word))
		}
	}
	// Tools take a reply without a line for db0, or with a count of 0, for an empty database.
	if slices.Contains(requested, "keyspace") {
		c.replyError("ERR INFO keyspace is not supported, because the cluster does not count its keys: use SCAN")
		return
	}
	var selected []string
	for _, section := range infoSections {
		isSelected := func(name string) bool {
			isDefault := name == "default" && section.name != "Commandstats"
			return isDefault || name == "all" || name == "everything" || name == strings.ToLower(section.name)
		}
		if slices.ContainsFunc(requested, isSelected) {
			lines := append([]string{"# " + section.name}, strings.Fields(section.describe(c.server))...)
			selected = append(selected, strings.Join(lines, "\r\n")+"\r\n")
		}
	}
	c.reply().WriteText(strings.Join(selected, "\r\n"))
}

func (s *Server) describeServer() string {
	return fmt.Sprintf("redis_version:%s server_name:hollowbrook hollowbrook_version:%s redis_mode:standalone "+
		"process_id:%d uptime_in_seconds:%.0f",
		script.CompatibleVersion, version.Number, os.Getpid(), s.platform.Monotonic().Seconds())
}

// describeMemory has that of the gateway's process, which stores no keys.
func describeMemory(*Server) string {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	runtimemetrics.Read(samples)
	return fmt.Sprintf("used_memory:%d used_memory_rss:%d maxmemory:0 maxmemory_policy:noeviction",
		samples[0].Value.Uint64(), samples[1].Value.Uint64()-samples[2].Value.Uint64())
}

func describeProcessorTime(*Server) string {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return fmt.Sprintf("used_cpu_sys:%f used_cpu_user:%f",
		time.Duration(usage.Stime.Nano()).Seconds(), time.Duration(usage.Utime.Nano()).Seconds())
}

func (s *Server) describeStats() string {
	var commandCount uint64
	for index := range s.stats {
		for _, count := range s.stats[index].callCounts {
			commandCount += count.Load()
		}
	}
	return fmt.Sprintf("total_connections_received:%d total_commands_processed:%d total_net_input_bytes:%d "+
		"total_net_output_bytes:%d rejected_connections:%d evicted_keys:0 keyspace_hits:%d keyspace_misses:%d",
		s.sumStats(func(stats *infoStats) *atomic.Uint64 { return &stats.connectionCount }),
		commandCount,
		s.sumStats(func(stats *infoStats) *atomic.Uint64 { return &stats.inputBytes }),
		s.sumStats(func(stats *infoStats) *atomic.Uint64 { return &stats.outputBytes }),
		s.limiter.GetStats().RefusedCount,
		s.sumStats(func(stats *infoStats) *atomic.Uint64 { return &stats.hitCount }),
		s.sumStats(func(stats *infoStats) *atomic.Uint64 { return &stats.missCount }))
}

// describeCalls has no times, because commands run in batches. Tools need those fields, and 0 would be a wrong figure.
func (s *Server) describeCalls() string {
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		if count := s.countCalls(commands[name]); count > 0 {
			fields = append(fields, fmt.Sprintf("cmdstat_%s:calls=%d,usec=nan,usec_per_call=nan", name, count))
		}
	}
	return strings.Join(fields, " ")
}

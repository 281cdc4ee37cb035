// Command normalload measures the CPU time and the latency of an operation on a group that is far below its capacity.
//
// One group with TLS serves half gets and half puts of 128 bytes, from one Go client for each gateway. Each get is
// checked against the puts of its key. With eight or more CPUs, each storage node is pinned to one.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	minPinnedCPUCount = 8
	// warmUp exceeds the time for which a leader paces by an earlier load.
	warmUp = 4 * time.Second
)

var (
	hollowbrookPath = flag.String("hollowbrook", "bin/hollowbrook", "the hollowbrook binary")
	gatewayCount    = flag.Int("gateways", 20, "number of gateways")
	rateList        = flag.String("rates", "10000", "operations per second of each open loop, separated by commas")
	callerList      = flag.String("callers", "1,16", "number of callers of each closed loop, separated by commas")
	duration        = flag.Duration("duration", 5*time.Second, "length of each measurement")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBenchmark(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context) error {
	executable, err := filepath.Abs(*hollowbrookPath)
	if err != nil {
		return err
	}
	rates, err := parseCounts("-rates", *rateList)
	if err != nil {
		return err
	}
	callerCounts, err := parseCounts("-callers", *callerList)
	if err != nil {
		return err
	}
	options := localcluster.Options{
		Executable: executable, Groups: 1, Gateways: *gatewayCount, Secure: true, NoAutoSplit: true,
	}
	if cpus := localcluster.ListAllowedCPUs(); len(cpus) >= minPinnedCPUCount {
		options.CPUs = cpus[:3]
		options.GatewayCPUs = cpus[3:min(3+*gatewayCount, len(cpus)-max(len(cpus)/4, 2))]
	}
	return localcluster.RunTemporary(ctx, options, func(cluster *localcluster.Cluster) error {
		cluster.AvoidPinnedCPUs()
		l, err := newLoad(ctx, cluster)
		if err != nil {
			return err
		}
		defer l.closeClients()
		for _, rate := range rates {
			run := func(duration time.Duration) { l.runOpenLoop(ctx, rate, duration) }
			if err := measureLoad(cluster, l, fmt.Sprintf("rate %d", rate), run); err != nil {
				return err
			}
		}
		for _, callerCount := range callerCounts {
			run := func(duration time.Duration) { l.runClosedLoop(ctx, callerCount, duration) }
			if err := measureLoad(cluster, l, fmt.Sprintf("callers %d", callerCount), run); err != nil {
				return err
			}
		}
		return nil
	})
}

func parseCounts(flagName, list string) (counts []int, err error) {
	for field := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		count, err := strconv.Atoi(field)
		if err != nil || count < 1 {
			return nil, fmt.Errorf("%s has %q, expected a positive integer", flagName, field)
		}
		counts = append(counts, count)
	}
	return counts, nil
}

// measureLoad prints one line for run.
func measureLoad(cluster *localcluster.Cluster, l *load, label string, run func(time.Duration)) error {
	run(warmUp)
	if _, err := l.takeLatencies(); err != nil {
		return err
	}
	before, err := readCPUTimes(cluster)
	if err != nil {
		return err
	}
	run(*duration)
	after, err := readCPUTimes(cluster)
	if err != nil {
		return err
	}
	latencies, err := l.takeLatencies()
	if err != nil || len(latencies) == 0 {
		return err
	}
	slices.Sort(latencies)
	costs := map[localcluster.Role]float64{}
	var leaderCost, totalCost float64
	for index, process := range cluster.Processes {
		cost := (after[index] - before[index]).Seconds() * 1e6 / float64(len(latencies))
		costs[process.Role] += cost
		totalCost += cost
		if process.Role == localcluster.RoleStorage {
			leaderCost = max(leaderCost, cost)
		}
	}
	getPercentile := func(percent int) float64 { return latencies[len(latencies)*percent/100].Seconds() * 1000 }
	fmt.Printf("%s: %.0f/s, p50 %.2f ms, p99 %.1f ms; µs of CPU: storage %.1f (leader %.1f), gateways %.1f, all %.1f\n",
		label, float64(len(latencies))/duration.Seconds(), getPercentile(50), getPercentile(99),
		costs[localcluster.RoleStorage], leaderCost, costs[localcluster.RoleGateway], totalCost)
	return nil
}

// readCPUTimes returns the CPU time of the threads of each of cluster.Processes.
func readCPUTimes(cluster *localcluster.Cluster) ([]time.Duration, error) {
	cpuTimes := make([]time.Duration, len(cluster.Processes))
	for index, process := range cluster.Processes {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", process.PID)) // The pattern is valid.
		if len(paths) == 0 {
			return nil, fmt.Errorf("process %s has no schedstat in /proc/%d/task", process.Name, process.PID)
		}
		for _, path := range paths {
			var threadTime time.Duration
			text, _ := os.ReadFile(path) // A thread that has just ended counts as 0.
			_, _ = fmt.Sscan(string(text), &threadTime)
			cpuTimes[index] += threadTime
		}
	}
	return cpuTimes, nil
}

// Command etcd runs the same closed-loop workloads on one Hollowbrook group and on a three-member
// etcd cluster, with the same cores, disk and data. It is a module of its own, so that the product
// does not depend on etcd.
//
// For each workload it raises the number of operations in flight, and reports the highest rate at
// which nothing failed and p99 stayed within 50 ms. It checks every answer.
//
// The nodes take the first CPUs that the command may use, and the clients the others. The output has
// the utilization of the busiest node's CPUs and of the clients' CPUs, and the disk's write rate, which
// show the bottleneck.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const maxP99 = 50 * time.Millisecond

type settings struct {
	hollowbrookPath, etcdPath, directory string
	coresPerNode                         int
	cpus                                 cpuLayout
	secure, isWatchingEtcd               bool
	duration                             time.Duration
	inFlightLevels                       []int
	clientCount                          int
}

var systems = map[string]func(context.Context, settings) (system, error){
	"hollowbrook": startHollowbrook, "etcd": startEtcd,
}

func main() {
	var config settings
	flag.StringVar(&config.hollowbrookPath, "hollowbrook", "../../bin/hollowbrook", "the hollowbrook binary")
	flag.StringVar(&config.etcdPath, "etcd", "etcd", "the etcd binary")
	flag.StringVar(&config.directory, "dir", os.TempDir(), "parent of the data directories")
	flag.IntVar(&config.coresPerNode, "cores", 1, "cores of each node")
	flag.BoolVar(&config.secure, "secure", false, "run Hollowbrook with TLS")
	flag.BoolVar(&config.isWatchingEtcd, "etcd-watch", false, "watch all keys of etcd, which must deliver every write")
	flag.DurationVar(&config.duration, "duration", 3*time.Second, "length of each measurement")
	flag.Func("in-flight", "operations in flight; repeat it to try several levels (default: search)",
		func(text string) error {
			level, err := strconv.ParseUint(text, 10, 24)
			config.inFlightLevels = append(config.inFlightLevels, max(int(level), 1))
			return err
		})
	flag.IntVar(&config.clientCount, "clients", 0, "number of clients (default: by workload and system)")
	systemNames := flag.String("systems", "etcd,hollowbrook", "systems to run, in order; repeat them to alternate")
	workloadNames := flag.String("workloads", "put,get,increment,hold,clients,latency",
		"workloads to run; also cold-put, large-put, large-get")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runAll(ctx, config, strings.Split(*systemNames, ","), strings.Split(*workloadNames, ","))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runAll(ctx context.Context, config settings, systemNames, workloadNames []string) (err error) {
	config.cpus, err = divideCPUs(localcluster.ListAllowedCPUs(), config.coresPerNode)
	if err != nil {
		return err
	}
	(&localcluster.Cluster{CPUs: slices.Concat(config.cpus.nodes...)}).AvoidPinnedCPUs()
	fmt.Printf("%-10s %-12s %9s %12s %8s %8s %6s %8s %9s\n", "workload", "system", "in flight", "operations/s", "p50 ms",
		"p99 ms", "node %", "client %", "disk MB/s")
	for _, name := range workloadNames {
		index := slices.IndexFunc(workloads, func(candidate workload) bool { return candidate.name == name })
		for _, systemName := range systemNames {
			if index < 0 || systems[systemName] == nil {
				return fmt.Errorf("workload %q or system %q is unknown", name, systemName)
			}
			best, err := runWorkload(ctx, config, systemName, workloads[index])
			if err != nil {
				return fmt.Errorf("%s on %s: %w", name, systemName, err)
			}
			fmt.Printf("%-10s %-12s %s\n", name, systemName, best)
		}
	}
	return nil
}

// runWorkload returns the best measurement on a new cluster. If none meets maxP99, it returns the first.
func runWorkload(ctx context.Context, config settings, systemName string, load workload) (best measurement, err error) {
	config.directory, err = os.MkdirTemp(config.directory, "benchmark")
	if err != nil {
		return best, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.directory)) }()
	running, err := systems[systemName](ctx, config)
	if err != nil {
		return best, err
	}
	defer func() { err = errors.Join(err, running.stop()) }()
	load.clientCount = cmp.Or(config.clientCount, load.clientCount)
	run, err := prepareRun(ctx, running, load)
	if err != nil {
		return best, err
	}
	levels := load.inFlightLevels
	if config.inFlightLevels != nil {
		levels = config.inFlightLevels
	}
	for _, inFlight := range levels {
		getUsage := config.cpus.startUsageMeter()
		result, err := run.measure(ctx, inFlight, config.duration)
		if err != nil {
			return best, err
		}
		result.usage = getUsage()
		fmt.Fprintf(os.Stderr, "  %-21s %s\n", systemName, result)
		if best.rate == 0 || result.p99 <= maxP99 && (result.rate > best.rate || best.p99 > maxP99) {
			best = result
		}
		if result.p50 > maxP99/2 {
			break
		}
	}
	return best, run.verifyData(ctx)
}

// Command reads measures the reads of a sale on a local cluster with TLS, one core for each node, and a
// paused scheduler. Every answer is checked.
//
// The workloads get, large, map, maps, scan and distinct are closed loops of Go clients through the gateways:
// hot_reads.go. In report, a Redis client repeats an MGET of all seats during a sale; see report.go.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	replicaCount = 3
	warmUp       = time.Second
)

var (
	executable    = flag.String("hollowbrook", "bin/hollowbrook", "the hollowbrook binary")
	workloadNames = flag.String("workloads", "get,large,map,maps,scan,distinct,report", "the workloads, in order")
	gatewayCount  = flag.Int("gateways", 8, "gateways; report has one for all, or one for its reader and one for the sale")
	gatewayCores  = flag.Int("gateway-cores", 1, "cores of each gateway")
	inFlightCount = flag.Int("in-flight", 4096, "gets in flight at each gateway; scans and large gets have 1/16")
	checkoutRate  = flag.Int("checkouts", 1000, "checkouts a second, in report")
	duration      = flag.Duration("duration", 5*time.Second, "length of each measurement")
	profilePrefix = flag.String("profiles", "", "start of the paths of the servers' CPU profiles")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runWorkloads(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWorkloads(ctx context.Context) error {
	cpus := localcluster.ListAllowedCPUs()
	for name := range strings.SplitSeq(*workloadNames, ",") {
		options := localcluster.Options{
			Executable: *executable, Groups: 1, Gateways: *gatewayCount, Secure: true, NoAutoSplit: true,
		}
		measure := func(cluster *localcluster.Cluster) error { return measureHotReads(ctx, cluster, name) }
		if name == "report" {
			options.Groups = reportGroupCount
			options.Gateways = min(*gatewayCount, 2)
			measure = func(cluster *localcluster.Cluster) error { return measureReports(ctx, cluster) }
		} else if _, isKnown := readWorkloads[name]; !isKnown {
			return fmt.Errorf("workload %q is unknown", name)
		}
		nodeCount := replicaCount * options.Groups
		gatewayCPUCount := options.Gateways * *gatewayCores
		if len(cpus) <= nodeCount+gatewayCPUCount {
			return fmt.Errorf("%d nodes and %d gateway cores leave none of %d CPUs", nodeCount, gatewayCPUCount, len(cpus))
		}
		options.CPUs = cpus[:nodeCount]
		options.GatewayCPUs = cpus[nodeCount:][:gatewayCPUCount]
		err := localcluster.RunTemporary(ctx, options, func(cluster *localcluster.Cluster) error {
			cluster.AvoidPinnedCPUs()
			return measure(cluster)
		})
		if err != nil {
			return fmt.Errorf("workload %s: %w", name, err)
		}
	}
	return nil
}

func newClient(cluster *localcluster.Cluster, gateway *localcluster.Process) (*client.Client, error) {
	return client.New(client.Config{
		Gateway: gateway.RelayAddress, CredentialsFile: cluster.CredentialsFile, Timeout: 10 * time.Second,
	})
}

// putKeys writes value to keys.
func putKeys(ctx context.Context, c *client.Client, keys []string, value []byte) error {
	futures := make([]*client.Future, len(keys))
	for index, key := range keys {
		futures[index] = c.PutAsync(ctx, key, value)
	}
	for _, future := range futures {
		if _, err := future.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func formatKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%06d", prefix, index)
	}
	return keys
}

// Command feeds measures what a feed costs writers, and how soon a watch delivers. It starts its own cluster.
//
//	make build
//	go run ./benchmarks/feeds -feed durable -node-cpus 0,1,2                          # Saturates one-core nodes.
//	go run ./benchmarks/feeds -feed memory -watch -rate 300000 -groups 3 -split-every 2s
//	go run ./benchmarks/feeds -feed memory -subscribers 9900 -node-cpus 0,1,2 -gateway-cpus 3,4
//	go run ./benchmarks/feeds -feed memory -backlog-readers 500 -groups 3
//	go run ./benchmarks/feeds -standby -rate 300000 -groups 3 -split-every 2s
//
// With -watch it checks that each acknowledged put arrives exactly once.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

var (
	executable = flag.String("executable", "bin/hollowbrook", "the program to measure")
	feedKind   = flag.String("feed", "none", "none, outside (a feed of other keys), memory or durable")
	groupCount = flag.Int("groups", 1, "storage groups")
	nodeCPUs   = flag.String("node-cpus", "", "comma-separated CPUs, of which each storage node gets one")
	duration   = flag.Duration("duration", 10*time.Second, "time to measure, after a warm-up of 2 s")
	keyCount   = flag.Int("keys", 100_000, "keys, which are drawn uniformly")
	rate       = flag.Int("rate", 0, "puts of 128 bytes a second; 0 is as many as the cluster takes")
	isWatching = flag.Bool("watch", false, "watch all keys; it needs -rate")
	isRelayed  = flag.Bool("relay", false, "watch through the gateway")
	splitEvery = flag.Duration("split-every", 0, "time between two splits, each of which moves a piece to another group")

	hasStandby      = flag.Bool("standby", false, "archive the puts, and measure what the promotion of a standby loses")
	subscriberCount = flag.Int("subscribers", 0, "measure only a mirror with this many Redis subscribers on one gateway")
	readerCount     = flag.Int("backlog-readers", 0, "measure only a gateway's memory under this many FEED.READs at once")
	gatewayCPUs     = flag.String("gateway-cpus", "", "comma-separated CPUs of the gateway; it needs -node-cpus")
)

const keyPrefix = "seat/"

func formatKey(index int) string { return keyPrefix + strconv.Itoa(1_000_000_000+index) }

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	if *isWatching && *rate == 0 {
		return errors.New("-watch needs -rate")
	}
	options := localcluster.Options{Executable: *executable, Groups: *groupCount, NoAutoSplit: true}
	options.CPUs, err = parseCPUs(*nodeCPUs)
	if err != nil {
		return fmt.Errorf("-node-cpus: %w", err)
	}
	options.GatewayCPUs, err = parseCPUs(*gatewayCPUs)
	if err != nil {
		return fmt.Errorf("-gateway-cpus: %w", err)
	}
	options.Directory, err = os.MkdirTemp("", "hollowbrook-feeds")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	cluster.AvoidPinnedCPUs()
	operator, err := cluster.NewAdminClient()
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := createFeed(ctx, operator); err != nil {
		return err
	}
	if *subscriberCount > 0 {
		return measureFanOut(cluster.RedisAddress, *subscriberCount)
	}
	if *readerCount > 0 {
		return measureBacklogReads(ctx, cluster, operator, *readerCount)
	}
	if *hasStandby {
		*feedKind = "of an archive"
		return measurePromotion(ctx, cluster, operator)
	}
	return measure(ctx, cluster, operator)
}

func parseCPUs(list string) (cpus []int, _ error) {
	for text := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' }) {
		cpu, err := strconv.Atoi(text)
		if err != nil {
			return nil, err
		}
		cpus = append(cpus, cpu)
	}
	return cpus, nil
}

func createFeed(ctx context.Context, operator *admin.Client) error {
	switch *feedKind {
	case "none":
		return nil
	case "outside":
		return operator.CreateFeed(ctx, "benchmark", []byte("seats/"), 0)
	case "memory":
		return operator.CreateFeed(ctx, "benchmark", []byte(keyPrefix), 0)
	case "durable":
		return operator.CreateFeed(ctx, "benchmark", []byte(keyPrefix), time.Hour)
	}
	return fmt.Errorf("-feed %q is unknown", *feedKind)
}

func measure(ctx context.Context, cluster *localcluster.Cluster, operator *admin.Client) error {
	m := newMeasurement()
	tasks, ctx := errgroup.WithContext(ctx)
	if *isWatching {
		config := client.Config{Endpoints: cluster.Endpoints, Direct: true}
		if gateway, err := cluster.FindProcess("gateway"); err == nil && *isRelayed {
			config = client.Config{Gateway: gateway.RelayAddress}
		}
		tasks.Go(func() error { return m.watch(ctx, config) })
		select {
		case <-m.isWatchOpen:
		case <-ctx.Done():
			return tasks.Wait()
		}
	}
	tasks.Go(func() error { return m.write(ctx, client.Config{Endpoints: cluster.Endpoints, Direct: true}) })
	splitCount := 0
	tasks.Go(func() error {
		for *splitEvery > 0 && m.getTime()+*splitEvery < warmUp+*duration {
			time.Sleep(*splitEvery)
			splitCount++
			// The steps of the golden ratio spread the cuts evenly.
			index := splitCount * (*keyCount * 618 / 1000) % *keyCount
			cut := admin.Cut{Key: []byte(formatKey(index)), Group: keyspace.GroupID(1 + splitCount%*groupCount)}
			if _, err := operator.Split(ctx, []admin.Cut{cut}); err != nil {
				return err
			}
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	fmt.Printf("feed %s, %d splits: %s\n", *feedKind, splitCount, m.describe())
	return nil
}

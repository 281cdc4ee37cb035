// Command users measures what a user beyond its rate costs another.
//
// A secure cluster of two groups has one route, so the users share a leader and the scheduler could split. The user
// "checkout" sends a steady load through Redis, and its latency is measured. The user "flooder" has a rate. For each of
// its paths, it alternates between sending that rate and ten times as much. It runs in another process, so that it
// shares no garbage collector with the measurement. Both send increments, whose sums are checked at the end.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	floodFactor = 10
	// warmUp lets the flooder spend its burst and connect.
	warmUp = 2 * time.Second
)

var (
	hollowbrookPath = flag.String("hollowbrook", "bin/hollowbrook", "the hollowbrook binary")
	parentDirectory = flag.String("dir", os.TempDir(), "parent of the data directory")
	pathNames       = flag.String("paths", "direct,relay,redis", "the flooder's paths")
	flooderRate     = flag.Int("rate", 20_000, "the flooder's rate")
	flooderCPUs     = flag.String("flooder-cpus", "", "run the flooder on these other CPUs, as in 9-11; needs taskset")
	isUnlimited     = flag.Bool("unlimited", false, "send the same load without a limit, for comparison")
	checkoutRate    = flag.Int("checkout-rate", 5000, "the load whose latency is measured")
	roundCount      = flag.Int("rounds", 3, "alternations for each path")
	duration        = flag.Duration("duration", 5*time.Second, "length of each measurement")
	floodedCluster  = flag.String("flood", "", "internal: be the flooder of the cluster in this directory")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	run := runBenchmark
	if *floodedCluster != "" {
		run = runFlooder
	}
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runFlooder prints the number of increments that have applied, and that of those with an unknown outcome.
func runFlooder(ctx context.Context) error {
	cluster, err := localcluster.Open(*floodedCluster)
	if err != nil {
		return err
	}
	result, err := sendLoad(ctx, cluster, "flooder", *pathNames, *flooderRate)
	fmt.Println(result.appliedCount, result.unknownCount, len(result.latencies))
	return err
}

// benchmark has the totals of both users.
type benchmark struct {
	cluster      *localcluster.Cluster
	appliedCount int
	unknownCount int
}

func runBenchmark(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp(*parentDirectory, "users")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	executable, err := filepath.Abs(*hollowbrookPath)
	if err != nil {
		return err
	}
	options := localcluster.Options{Directory: directory, Executable: executable, Groups: 2, Secure: true}
	if cpus := localcluster.ListAllowedCPUs(); len(cpus) > 6 {
		options.CPUs = cpus[:3] // The second group is idle unless a route moves to it.
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	cluster.AvoidPinnedCPUs()
	limit := *flooderRate
	if *isUnlimited {
		limit = 0
	}
	for name, rate := range map[string]int{"checkout": 0, "flooder": limit} {
		output, err := exec.CommandContext(ctx, executable, "user", "add", name, "--role", "write", "--prefix", name+":",
			"--rate", strconv.Itoa(rate), "--dir", directory, "--output-dir", cluster.GetSecretPath("")).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
	}
	b := &benchmark{cluster: cluster}
	for _, path := range strings.Split(*pathNames, ",") {
		if err := b.comparePath(ctx, path); err != nil {
			return err
		}
	}
	return b.checkCluster(ctx)
}

func (b *benchmark) comparePath(ctx context.Context, path string) error {
	p99s := map[int][]float64{}
	servedRates := map[int]float64{}
	for range *roundCount {
		for _, factor := range []int{1, floodFactor} {
			p99, servedRate, err := b.measureLatency(ctx, path, factor**flooderRate)
			if err != nil {
				return err
			}
			p99s[factor] = append(p99s[factor], p99.Seconds()*1000)
			servedRates[factor] += servedRate / float64(*roundCount)
		}
	}
	getMedian := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	fmt.Printf("%s: p99 %.2f ms, then %.2f ms (%+.0f%%); flooder served %.0f/s, then %.0f/s\n", path, p99s[1],
		p99s[floodFactor], 100*(getMedian(p99s[floodFactor])/getMedian(p99s[1])-1), servedRates[1], servedRates[floodFactor])
	return nil
}

// measureLatency returns the p99 of checkout, and the rate of the flooder's successes.
func (b *benchmark) measureLatency(ctx context.Context, path string, rate int) (time.Duration, float64, error) {
	arguments := []string{
		os.Args[0], "-flood", b.cluster.Directory(), "-paths", path, "-rate", strconv.Itoa(rate),
		"-duration", duration.String(),
	}
	if *flooderCPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", *flooderCPUs}, arguments...)
	}
	flooder := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	var output strings.Builder
	flooder.Stdout = &output
	flooder.Stderr = os.Stderr
	if err := flooder.Start(); err != nil {
		return 0, 0, err
	}
	result, err := sendLoad(ctx, b.cluster, "checkout", "redis", *checkoutRate)
	if err := errors.Join(err, flooder.Wait()); err != nil {
		return 0, 0, err
	}
	var appliedCount, unknownCount, servedCount int
	if _, err := fmt.Sscan(output.String(), &appliedCount, &unknownCount, &servedCount); err != nil {
		return 0, 0, err
	}
	if result.failedCount > 0 {
		fmt.Printf("%d operations of checkout have failed\n", result.failedCount)
	}
	b.appliedCount += appliedCount + result.appliedCount
	b.unknownCount += unknownCount + result.unknownCount
	slices.Sort(result.latencies)
	return result.latencies[len(result.latencies)*99/100], float64(servedCount) / duration.Seconds(), nil
}

func (b *benchmark) checkCluster(ctx context.Context) error {
	reader, err := client.New(client.Config{Endpoints: b.cluster.Endpoints, CredentialsFile: b.cluster.CredentialsFile})
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }() // It always returns nil.
	sum := 0
	for entry, err := range reader.ScanPrefix(ctx, "") {
		if err != nil {
			return err
		}
		count, _ := strconv.Atoi(string(entry.Value)) // Another value makes the sum wrong.
		sum += count
	}
	if sum < b.appliedCount || sum > b.appliedCount+b.unknownCount {
		return fmt.Errorf("the counters add up to %d, expected %d and up to %d more", sum, b.appliedCount, b.unknownCount)
	}
	operator, err := b.cluster.NewAdminClient()
	if err != nil {
		return err
	}
	defer operator.Close()
	status, err := operator.GetStatus(ctx)
	fmt.Printf("the sum %d is right; %d changes of routes\n", sum, status.Catalog.Version-1)
	return err
}

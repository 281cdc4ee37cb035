// Command onsale plays scenarios/on-sale-day.yaml on real processes with TLS, one core for each node and gateway, a
// memory limit for each node, and cold caches. It checks the answers, and prints each stream's recoveries.
//
// The first run loads the data into -dir, and each run plays on a copy. It needs Linux and a writable memory cgroup.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/workload"
)

// termCountLead is how long before the step the count of elections begins.
const termCountLead = 200 * time.Millisecond

type settings struct {
	executable       string
	directory        string
	parentCgroup     string
	resultPath       string
	profileDirectory string
	groupCount       int
	gatewayCount     int
	memoryMiB        int
	limitMiB         int
	usesGateways     bool
	isPaused         bool
	loadsOnly        bool
	profileDelay     time.Duration
	profileDuration  time.Duration
	// cpus are those of this process at its start, before it leaves the pinned ones.
	cpus []int
	adjustments
}

func main() {
	s := settings{cpus: localcluster.ListAllowedCPUs()}
	flag.StringVar(&s.executable, "hollowbrook", "bin/hollowbrook", "`file` of the server")
	flag.StringVar(&s.directory, "dir", "", "`directory` of the loaded data and the cluster (required)")
	flag.StringVar(&s.parentCgroup, "cgroup", "",
		"`directory` of the cgroup in which each node gets one (default: this process's memory cgroup)")
	flag.StringVar(&s.resultPath, "result", "", "`file` for the whole result as JSON")
	flag.StringVar(&s.profileDirectory, "profiles", "", "`directory` for the CPU profile of each process")
	flag.DurationVar(&s.profileDelay, "profile-delay", 0, "time from the step to the start of the profiles")
	flag.DurationVar(&s.profileDuration, "profile-duration", time.Second, "duration of the profiles, in whole seconds")
	flag.IntVar(&s.groupCount, "groups", 3, "number of groups before the cluster doubles")
	flag.IntVar(&s.gatewayCount, "gateways", 4, "number of gateways")
	flag.IntVar(&s.memoryMiB, "memory-mib", 512, "memory budget of a node")
	flag.IntVar(&s.limitMiB, "limit-mib", 768, "limit of a node with its page cache")
	flag.BoolVar(&s.usesGateways, "relay", false, "send the Go clients through the gateways")
	flag.BoolVar(&s.isPaused, "paused", false, "pause the scheduler")
	flag.BoolVar(&s.loadsOnly, "load", false, "only load the data")
	s.addFlags()
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, s)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "onsale:", err)
		os.Exit(1)
	}
}

func printLine(line string) { fmt.Println(line) }

// sleep returns after duration, or once ctx has ended.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

func runBenchmark(ctx context.Context, s settings) error {
	if s.directory == "" || min(s.groupCount, s.gatewayCount) < 1 || s.limitMiB < s.memoryMiB {
		return errors.New("-dir is required, -groups and -gateways must be positive, and -limit-mib at least -memory-mib")
	}
	played, err := s.loadScenario(s.groupCount)
	if err != nil {
		return err
	}
	loaded := filepath.Join(s.directory, "loaded")
	current := filepath.Join(s.directory, "cluster")
	if err := errors.Join(os.RemoveAll(current), os.MkdirAll(s.directory, 0o700)); err != nil {
		return err
	}
	if _, err := os.Stat(loaded); err != nil {
		err := runOnCluster(ctx, s, current, func(target workload.Target) error { return loadData(ctx, target, played) })
		if err != nil {
			return err
		}
		if err := os.Rename(current, loaded); err != nil {
			return err
		}
	}
	if s.loadsOnly {
		return nil
	}
	if err := copyCluster(loaded, current); err != nil {
		return err
	}
	return runOnCluster(ctx, s, current, func(target workload.Target) error { return playDay(ctx, s, target, played) })
}

func playDay(ctx context.Context, s settings, target workload.Target, played *scenario.Scenario) error {
	if s.usesGateways {
		var addresses []string
		for _, gateway := range target.Local.ListGateways() {
			addresses = append(addresses, gateway.RelayAddress)
		}
		target.Gateway = strings.Join(addresses, ",")
	}
	var atStep errgroup.Group
	var termsBefore uint64
	options := workload.Options{Check: true, SkipSetUp: true, Progress: printLine}
	options.BeforeStart = target.Local.RestartCold
	options.AtStart = func() {
		atStep.Go(func() (err error) {
			sleep(ctx, s.saleAt-termCountLead)
			termsBefore, err = sumTerms(ctx, target.Local)
			return err
		})
		if s.profileDirectory != "" {
			atStep.Go(func() error { return saveProfiles(ctx, s, target.Local) })
		}
	}
	output, err := workload.Run(ctx, target, played, options)
	if err := errors.Join(err, atStep.Wait()); err != nil {
		return err
	}
	termsAfter, err := sumTerms(ctx, target.Local)
	printSummary(output.Document, termsAfter-termsBefore)
	if s.resultPath != "" {
		encoded, encodingErr := json.Marshal(output)
		err = errors.Join(err, encodingErr, os.WriteFile(s.resultPath, encoded, 0o600))
	}
	return errors.Join(err, output.Check.Err())
}

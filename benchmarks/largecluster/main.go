//go:build linux

// Command largecluster measures a cluster whose data is much larger than its memory: real processes, TLS and fsync,
// one core for each storage node, and a memory cgroup that bounds the node together with its page cache.
//
// It loads incompressible records of 170 bytes with UUID keys into the first group, and runs the phases in order. It
// knows the value and the revision of every record, and stops at the first wrong answer. It needs the right to create
// cgroups, two CPUs beside those of the nodes, and about seven times the data as disk space:
//
//	make build && go run ./benchmarks/largecluster -data-mib 2000 -phases age,gets,conditional-puts
//
// The server may be any release. With -dir the cluster's files stay, and a later run continues with them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

// dataToMemoryRatio gives the default of -limit-mib.
const dataToMemoryRatio = 5

type settings struct {
	executable       string
	directory        string
	parentCgroup     string
	profileDirectory string
	scenarioPath     string
	backupStorage    string
	// The backups go below backupRoot. nodeBackupRoot is that too, or empty.
	backupRoot, nodeBackupRoot string
	phases                     []string
	groupCount                 int
	dataMiB                    int
	memoryMiB                  int
	limitMiB                   int
	window                     int
	normalRate                 float64
	saleRate                   float64
	ageRatio                   float64
	duration                   time.Duration
	interval                   time.Duration
	faultInterval              time.Duration
	seed                       uint64
}

func main() {
	var s settings
	flag.StringVar(&s.executable, "hollowbrook", "bin/hollowbrook", "`file` of the server")
	flag.StringVar(&s.directory, "dir", "", "`directory` of the cluster, which stays (default: a temporary one)")
	flag.StringVar(&s.parentCgroup, "cgroup", "",
		"`directory` of the cgroup in which each node gets one (default: this process's memory cgroup)")
	flag.StringVar(&s.profileDirectory, "profiles", "", "`directory` for the nodes' CPU and heap profiles of each phase")
	flag.StringVar(&s.scenarioPath, "scenario", "scenarios/sales/cold-step.yaml", "`file` that the phase sale plays")
	flag.StringVar(&s.backupStorage, "backup-storage", "command",
		"who writes backups where: command (to a directory), nodes (to a directory), or s3 (nodes, to a local SeaweedFS)")
	phaseList := flag.String("phases", "age,gets,conditional-puts,overwrites,restart,rebuild,backup",
		"`list` of "+strings.Join(slices.Sorted(maps.Keys(phasesByName)), ", "))
	flag.IntVar(&s.groupCount, "groups", 1,
		"number of groups; only the phases sale, double, import, restore and those of moves fill more than one")
	flag.IntVar(&s.dataMiB, "data-mib", 2000, "size of the live keys and values")
	flag.IntVar(&s.memoryMiB, "memory-mib", 256, "memory budget of a node")
	flag.IntVar(&s.limitMiB, "limit-mib", 0,
		"limit of a node with its page cache; -1 is none (default: a fifth of -data-mib)")
	flag.IntVar(&s.window, "window", 2048, "operations in flight in a closed loop")
	flag.Float64Var(&s.normalRate, "normal-rate", 10_000, "operations per second of the phases with the normal load")
	flag.Float64Var(&s.saleRate, "sale-rate", 200_000,
		"operations per second of the phases holds, counter, sale and overload")
	flag.Float64Var(&s.ageRatio, "age-ratio", 0.5, "overwrites of the phase age for each record")
	flag.DurationVar(&s.duration, "duration", 20*time.Second, "duration of a phase")
	flag.DurationVar(&s.interval, "interval", 5*time.Second, "time between two lines of progress")
	flag.DurationVar(&s.faultInterval, "fault-interval", 0, "time between two faults of nodes during moves; 0 is none")
	flag.Uint64Var(&s.seed, "seed", 0, "seed of the operations (default: the time)")
	flag.Parse()
	s.phases = strings.FieldsFunc(*phaseList, func(character rune) bool { return character == ',' })
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, s)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "largecluster:", err)
		os.Exit(1)
	}
}

// applyDefaults also validates the settings.
func (s *settings) applyDefaults() error {
	if s.limitMiB == 0 {
		s.limitMiB = s.dataMiB / dataToMemoryRatio
	}
	if s.seed == 0 {
		s.seed = uint64(time.Now().UnixNano())
	}
	for _, name := range s.phases {
		if phasesByName[name] == nil {
			return fmt.Errorf("-phases has the unknown phase %q", name)
		}
	}
	switch {
	case min(s.dataMiB, s.groupCount, s.window) < 1 || min(s.duration, s.interval) <= 0:
		return errors.New("-data-mib, -groups, -window, -duration and -interval must be positive")
	case slices.Contains(s.phases[:max(len(s.phases)-1, 0)], "restore"):
		return errors.New("no phase may follow restore")
	case min(s.normalRate, s.saleRate, s.ageRatio) <= 0:
		return errors.New("-normal-rate, -sale-rate and -age-ratio must be positive")
	case s.limitMiB > 0 && s.limitMiB < s.memoryMiB:
		return fmt.Errorf("-limit-mib is %d, below -memory-mib %d", s.limitMiB, s.memoryMiB)
	}
	return nil
}

func runBenchmark(ctx context.Context, s settings) (err error) {
	if err := s.applyDefaults(); err != nil {
		return err
	}
	if s.directory == "" {
		s.directory, err = os.MkdirTemp("", "largecluster")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(s.directory)) }()
	}
	stopStorage, err := s.startBackupStorage(ctx)
	if err != nil {
		return err
	}
	defer stopStorage()
	c, err := startCluster(ctx, s)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.stop()) }()
	records, isLoaded, err := openDataset(s)
	if err != nil {
		return err
	}
	b := newBenchmark(ctx, s, c, records)
	defer b.printSummaries()
	if !isLoaded && slices.Index(s.phases, "import") != 0 {
		if err := b.runPhase("load", (*benchmark).loadRecords); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, records.save()) }()
	for _, name := range s.phases {
		if err := b.preparePhase(name); err != nil {
			return err
		}
		if err := b.runPhase(name, phasesByName[name]); err != nil {
			return err
		}
	}
	return nil
}

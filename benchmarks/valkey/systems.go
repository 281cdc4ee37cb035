package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	replicaCount = 3
	startTimeout = 30 * time.Second
)

// system is a running server under test.
type system struct {
	name, address string
	needsWait     bool
	stop          func() error
}

// reserveCPUs keeps the load generator off the first cpuCount CPUs.
func reserveCPUs(cpuCount int) error {
	if cpuCount >= runtime.NumCPU() {
		return fmt.Errorf("the servers need %d CPUs and the load at least one more, but there are %d", cpuCount,
			runtime.NumCPU())
	}
	return exec.Command("taskset", "-a", "-p", "-c", fmt.Sprintf("%d-%d", cpuCount, runtime.NumCPU()-1),
		strconv.Itoa(os.Getpid())).Run()
}

func startHollowbrook(ctx context.Context, config settings, groupCount int) (system, error) {
	executable, err := filepath.Abs(config.hollowbrookPath)
	err = errors.Join(err, reserveCPUs(0))
	if err != nil {
		return system{}, err
	}
	options := localcluster.Options{
		Directory: config.directory, Executable: executable, Groups: groupCount, BasePort: config.basePort,
	}
	for cpu := range replicaCount * groupCount {
		options.CPUs = append(options.CPUs, cpu)
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return system{}, err
	}
	if err := reserveCPUs(len(options.CPUs)); err != nil {
		return system{}, errors.Join(err, cluster.Stop())
	}
	return system{name: fmt.Sprintf("hollowbrook-%d", groupCount), address: cluster.RedisAddress, stop: cluster.Stop}, nil
}

func startValkey(ctx context.Context, config settings) (system, error) {
	var servers []*exec.Cmd
	target := system{name: "valkey", address: fmt.Sprintf("127.0.0.1:%d", config.basePort), needsWait: true,
		stop: func() (err error) {
			for _, server := range servers {
				err = errors.Join(err, server.Process.Kill())
				_ = server.Wait() // It reports the signal.
			}
			return err
		}}
	for index := range replicaCount {
		// Log rewrites and snapshots are off, which favours Valkey.
		arguments := strings.Fields(fmt.Sprintf(
			"--bind 127.0.0.1 --port %d --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 "+
				"--repl-diskless-sync-delay 0 --io-threads %d",
			config.basePort+index, config.valkeyCores))
		if index > 0 {
			arguments = append(arguments, "--replicaof", "127.0.0.1", strconv.Itoa(config.basePort))
		}
		cpus := fmt.Sprintf("%d-%d", index*config.valkeyCores, (index+1)*config.valkeyCores-1)
		directory := filepath.Join(config.directory, strconv.Itoa(index))
		server := exec.Command("taskset",
			append([]string{"-c", cpus, config.valkeyPath, "--save", "", "--dir", directory}, arguments...)...)
		server.Stderr = os.Stderr
		if err := errors.Join(os.Mkdir(directory, 0o700), server.Start()); err != nil {
			return system{}, errors.Join(err, target.stop())
		}
		servers = append(servers, server)
	}
	if err := errors.Join(waitForReplicas(ctx, target.address), reserveCPUs(replicaCount*config.valkeyCores)); err != nil {
		return system{}, errors.Join(err, target.stop())
	}
	return target, nil
}

func waitForReplicas(ctx context.Context, address string) error {
	primary := redis.NewClient(&redis.Options{Addr: address})
	defer func() { _ = primary.Close() }()
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(200 * time.Millisecond)
		if strings.Count(primary.Info(ctx, "replication").Val(), "state=online") == replicaCount-1 {
			return nil
		}
	}
	return fmt.Errorf("%s did not get %d replicas within %s", address, replicaCount-1, startTimeout)
}

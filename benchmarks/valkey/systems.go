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
	// firstGatewayPortOffset is beyond the ports of a local cluster.
	firstGatewayPortOffset = 900
)

// system is a running server under test.
type system struct {
	name      string
	addresses []string
	needsWait bool
	stop      func() error
}

// reserveCPUs keeps the load generator off the first cpuCount CPUs.
func (s *settings) reserveCPUs(cpuCount int) error {
	if cpuCount >= runtime.NumCPU() {
		return fmt.Errorf("the servers need %d CPUs and the load at least one more, but there are %d", cpuCount,
			runtime.NumCPU())
	}
	cpus := fmt.Sprintf("%d-%d", s.firstCPU+cpuCount, s.firstCPU+runtime.NumCPU()-1)
	return exec.Command("taskset", "-a", "-p", "-c", cpus, strconv.Itoa(os.Getpid())).Run()
}

func startHollowbrook(ctx context.Context, config settings, groupCount int) (system, error) {
	executable, err := filepath.Abs(config.hollowbrookPath)
	err = errors.Join(err, config.reserveCPUs(0))
	if err != nil {
		return system{}, err
	}
	options := localcluster.Options{
		Directory: config.directory, Executable: executable, Groups: groupCount, BasePort: config.basePort,
	}
	for cpu := range replicaCount * groupCount {
		options.CPUs = append(options.CPUs, config.firstCPU+cpu)
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return system{}, err
	}
	var gateways []*exec.Cmd
	target := system{
		name: fmt.Sprintf("hollowbrook-%d", groupCount), addresses: []string{cluster.RedisAddress},
		stop: func() error { return errors.Join(killProcesses(gateways), cluster.Stop()) },
	}
	if err := config.reserveCPUs(len(options.CPUs)); err != nil {
		return system{}, errors.Join(err, target.stop())
	}
	for index := 1; index < config.gatewayCount; index++ {
		address := fmt.Sprintf("127.0.0.1:%d", config.basePort+firstGatewayPortOffset+index)
		gateway := exec.Command(executable, "gateway", "--listen", address, "--relay", "127.0.0.1:0",
			"--endpoints", strings.Join(cluster.Endpoints, ","))
		if err := gateway.Start(); err != nil {
			return system{}, errors.Join(err, target.stop())
		}
		gateways = append(gateways, gateway)
		target.addresses = append(target.addresses, address)
		if err := waitForInfo(ctx, address, "role:master", 1); err != nil {
			return system{}, errors.Join(err, target.stop())
		}
	}
	return target, nil
}

func killProcesses(processes []*exec.Cmd) (err error) {
	for _, process := range processes {
		err = errors.Join(err, process.Process.Kill())
		_ = process.Wait() // It reports the signal.
	}
	return err
}

func startValkey(ctx context.Context, config settings) (system, error) {
	var servers []*exec.Cmd
	target := system{
		name: "valkey", addresses: []string{fmt.Sprintf("127.0.0.1:%d", config.basePort)}, needsWait: true,
		stop: func() error { return killProcesses(servers) },
	}
	for index := range replicaCount {
		// Log rewrites and snapshots are off, which favours Valkey.
		arguments := strings.Fields(fmt.Sprintf(
			"--bind 127.0.0.1 --port %d --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 "+
				"--repl-diskless-sync-delay 0 --io-threads %d",
			config.basePort+index, config.valkeyCores))
		if index > 0 {
			arguments = append(arguments, "--replicaof", "127.0.0.1", strconv.Itoa(config.basePort))
		}
		firstCPU := config.firstCPU + index*config.valkeyCores
		cpus := fmt.Sprintf("%d-%d", firstCPU, firstCPU+config.valkeyCores-1)
		directory := filepath.Join(config.directory, strconv.Itoa(index))
		server := exec.Command("taskset",
			append([]string{"-c", cpus, config.valkeyPath, "--save", "", "--dir", directory}, arguments...)...)
		server.Stderr = os.Stderr
		if err := errors.Join(os.Mkdir(directory, 0o700), server.Start()); err != nil {
			return system{}, errors.Join(err, target.stop())
		}
		servers = append(servers, server)
	}
	err := waitForInfo(ctx, target.addresses[0], "state=online", replicaCount-1)
	if err := errors.Join(err, config.reserveCPUs(replicaCount*config.valkeyCores)); err != nil {
		return system{}, errors.Join(err, target.stop())
	}
	return target, nil
}

// waitForInfo waits until the reply to INFO replication has text count times.
func waitForInfo(ctx context.Context, address, text string, count int) error {
	client := redis.NewClient(&redis.Options{Addr: address})
	defer func() { _ = client.Close() }()
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(200 * time.Millisecond)
		if strings.Count(client.Info(ctx, "replication").Val(), text) == count {
			return nil
		}
	}
	return fmt.Errorf("%s did not report %q %d times within %s", address, text, count, startTimeout)
}

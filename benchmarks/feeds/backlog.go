package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	backlogGatewayMiB = 256
	// backlogKeyCount keys with values of backlogValueBytes are each group's backlog.
	backlogKeyCount   = 1800
	backlogValueBytes = 1000
	readsPerReader    = 2
)

// measureBacklogReads starts a gateway with backlogGatewayMiB, and prints its peak resident size after readerCount
// connections have called FEED.READ at once with a cursor from before each group's backlog.
func measureBacklogReads(
	ctx context.Context, cluster *localcluster.Cluster, operator *admin.Client, readerCount int,
) error {
	gateway, address, err := startGateway(cluster.Endpoints)
	if err != nil {
		return err
	}
	defer func() {
		_ = gateway.Process.Kill() // It may have exited.
		_ = gateway.Wait()         // It reports the kill.
	}()
	connections := redis.NewClient(&redis.Options{
		Addr: address, PoolSize: readerCount, ReadTimeout: time.Minute, MaxRetries: -1, DialerRetries: 100,
	})
	defer func() { _ = connections.Close() }() // It has nothing to flush.
	cursor, err := writeBacklog(ctx, operator, connections)
	if err != nil {
		return fmt.Errorf("write the backlog: %w", err)
	}
	var overloadedCount atomic.Int64
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			for range readsPerReader {
				err := connections.Do(ctx, "FEED.READ", keyPrefix, cursor).Err()
				if err != nil && !strings.Contains(err.Error(), "overloaded") {
					return err
				} else if err != nil {
					overloadedCount.Add(1)
				}
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	peakMiB, err := readPeakMemoryMiB(gateway.Process.Pid)
	if err != nil {
		return err
	}
	fmt.Printf("%d of %d reads failed as overloaded; the gateway's peak was %d of %d MiB\n",
		overloadedCount.Load(), readerCount*readsPerReader, peakMiB, backlogGatewayMiB)
	return nil
}

func startGateway(endpoints []string) (gateway *exec.Cmd, address string, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	address = listener.Addr().String()
	if err := listener.Close(); err != nil {
		return nil, "", err
	}
	gateway = exec.Command(*executable, "gateway", "--listen", address, "--endpoints", strings.Join(endpoints, ","),
		"--memory-mib", strconv.Itoa(backlogGatewayMiB), "--timeout", "8s", "--log-level", "error")
	gateway.Stderr = os.Stderr
	return gateway, address, gateway.Start()
}

// writeBacklog gives each group backlogKeyCount keys, and returns the cursor from before their puts.
func writeBacklog(ctx context.Context, operator *admin.Client, connections *redis.Client) (cursor any, _ error) {
	for index := 1; index < *groupCount; index++ {
		cut := admin.Cut{Key: []byte(formatKey(index * backlogKeyCount)), Group: keyspace.GroupID(index + 1)}
		if _, err := operator.Split(ctx, []admin.Cut{cut}); err != nil {
			return nil, err
		}
	}
	reply, err := connections.Do(ctx, "FEED.READ", keyPrefix, "$").Slice()
	if err != nil {
		return nil, err
	}
	pipeline := connections.Pipeline()
	value := strings.Repeat("v", backlogValueBytes)
	for index := range *groupCount * backlogKeyCount {
		pipeline.Set(ctx, formatKey(index), value, 0)
	}
	_, err = pipeline.Exec(ctx)
	return reply[0], err
}

func readPeakMemoryMiB(pid int) (int, error) {
	status, readError := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	_, parseError := fmt.Sscan(field, &peakKiB)
	return peakKiB >> 10, errors.Join(readError, parseError)
}

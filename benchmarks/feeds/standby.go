package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

// Each probe is a transaction that increments both keys, which lie at the ends of the written ones.
var probeKeys = []string{keyPrefix + "0", keyPrefix + "9"}

// measurePromotion kills the archiver at a random time of the last second of the puts, and promotes the standby. The
// loss is the time from the acknowledgement of the first probe that the standby lacks until the kill.
func measurePromotion(ctx context.Context, primary *localcluster.Cluster, operator *admin.Client) error {
	options := localcluster.Options{Executable: *executable, Groups: *groupCount}
	return localcluster.RunTemporary(ctx, options, func(standby *localcluster.Cluster) error {
		location := filepath.Join(primary.Directory(), "archive")
		archiver := newCommand(ctx, primary, "archive", "run", location)
		if err := archiver.Start(); err != nil {
			return err
		}
		defer stopCommand(archiver)
		if err := waitForBase(ctx, operator); err != nil {
			return err
		}
		follower := newCommand(ctx, standby, "restore", location, "--follow")
		if err := follower.Start(); err != nil {
			return err
		}
		defer stopCommand(follower)

		killTime := time.Now().Add(warmUp + *duration - rand.N(time.Second))
		var acknowledgeTimes []time.Time
		var tasks errgroup.Group
		tasks.Go(func() error { return measure(ctx, primary, operator) })
		tasks.Go(func() (err error) {
			acknowledgeTimes, err = runProbes(ctx, primary, killTime)
			return err
		})
		time.Sleep(time.Until(killTime))
		stopCommand(archiver)
		if err := tasks.Wait(); err != nil {
			return err
		}
		promoteTime := time.Now()
		if err := newCommand(ctx, standby, "restore", location, "--promote").Run(); err != nil {
			return err
		}
		promoteDuration := time.Since(promoteTime)
		count, err := readProbeCount(ctx, standby)
		if err != nil {
			return err
		}
		loss := max(killTime.Sub(acknowledgeTimes[min(count, len(acknowledgeTimes)-1)]), 0)
		fmt.Printf("the standby has %d of %d probes, each whole; promotion in %.2f s; loss %.2f s\n", count,
			len(acknowledgeTimes), promoteDuration.Seconds(), loss.Seconds())
		return nil
	})
}

func newCommand(ctx context.Context, cluster *localcluster.Cluster, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, *executable, append(arguments, "--dir", cluster.Directory())...)
	command.Stderr = os.Stderr
	return command
}

// stopCommand kills command, unless it has ended.
func stopCommand(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

func waitForBase(ctx context.Context, operator *admin.Client) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status, err := operator.GetStatus(ctx)
		if archive := status.FindArchive(); err != nil || archive != nil && !archive.ArchivedTime.IsZero() {
			return err
		}
	}
	return errors.New("the archive has no base backup after a minute")
}

func runProbes(
	ctx context.Context, cluster *localcluster.Cluster, endTime time.Time,
) (acknowledgeTimes []time.Time, _ error) {
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, Direct: true})
	if err != nil {
		return nil, err
	}
	defer func() { _ = store.Close() }() // It never fails.
	for time.Now().Before(endTime) {
		operations := []client.Operation{client.Increment(probeKeys[0], 1), client.Increment(probeKeys[1], 1)}
		if _, err := store.Transact(ctx, operations); err != nil {
			return nil, err
		}
		acknowledgeTimes = append(acknowledgeTimes, time.Now())
	}
	return acknowledgeTimes, nil
}

func readProbeCount(ctx context.Context, cluster *localcluster.Cluster) (int, error) {
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, Direct: true})
	if err != nil {
		return 0, err
	}
	defer func() { _ = store.Close() }() // It never fails.
	var values []string
	for _, key := range probeKeys {
		result, err := store.Get(ctx, key)
		if err != nil {
			return 0, err
		}
		values = append(values, string(result.Value))
	}
	if values[0] != values[1] {
		return 0, fmt.Errorf("the standby has a part of a probe: its keys have the values %q", values)
	}
	return strconv.Atoi(values[0])
}

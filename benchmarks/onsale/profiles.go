package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

// saveProfiles is called at the start of the run. It profiles the servers and this process at the same time.
func saveProfiles(ctx context.Context, s settings, cluster *localcluster.Cluster) error {
	sleep(ctx, s.saleAt+s.profileDelay)
	if err := errors.Join(context.Cause(ctx), os.MkdirAll(s.profileDirectory, 0o700)); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(s.profileDirectory, "generator.pprof"))
	if err != nil {
		return err
	}
	var servers errgroup.Group
	for _, process := range cluster.Processes {
		path := filepath.Join(s.profileDirectory, process.Name+".pprof")
		servers.Go(func() error { return cluster.SaveProfile(process, s.profileDuration, path) })
	}
	err = errors.Join(pprof.StartCPUProfile(file), servers.Wait())
	pprof.StopCPUProfile()
	return errors.Join(err, file.Close())
}

package localcluster

import (
	"context"
	"errors"
	"os"
)

// RunTemporary starts a cluster in a new temporary directory, calls action, and removes the cluster.
// It ignores options.Directory.
func RunTemporary(ctx context.Context, options Options, action func(*Cluster) error) (err error) {
	options.Directory, err = os.MkdirTemp("", "hollowbrook-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	cluster, err := Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	return action(cluster)
}

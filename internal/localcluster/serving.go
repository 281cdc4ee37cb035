package localcluster

import (
	"context"
	"errors"
)

func (c *Cluster) waitUntilServing(context.Context, bool) error {
	return errors.New("the catalog process is not available in this build")
}

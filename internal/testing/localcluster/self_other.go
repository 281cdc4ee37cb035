//go:build !linux

package localcluster

import "errors"

// ListAllowedCPUs returns nil: only Linux pins processes.
func ListAllowedCPUs() []int { return nil }

// AvoidPinnedCPUs does nothing: only Linux pins processes.
func (c *Cluster) AvoidPinnedCPUs() {}

func dropCachedPages(string) error { return errors.New("dropping the page cache needs Linux") }

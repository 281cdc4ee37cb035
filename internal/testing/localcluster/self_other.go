//go:build !linux

package localcluster

// ListAllowedCPUs returns nil: only Linux pins processes.
func ListAllowedCPUs() []int { return nil }

// AvoidPinnedCPUs does nothing: only Linux pins processes.
func (c *Cluster) AvoidPinnedCPUs() {}

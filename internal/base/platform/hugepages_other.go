//go:build !linux

package platform

// UseHugePages has an effect only on Linux.
func UseHugePages(int64) {}

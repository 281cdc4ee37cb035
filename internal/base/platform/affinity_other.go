//go:build !linux

package platform

func readAffinity() func(core int) bool { return func(int) bool { return true } }

//go:build !linux

package platform

import "time"

// readBootClock counts from start, and omits suspensions, on systems other than Linux.
func readBootClock(start time.Time) time.Duration { return time.Since(start) }

func (system) BootID() string { return "" }

package platform

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func readBootClock(time.Time) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Fails only for invalid arguments.
	return time.Duration(now.Nano())
}

// BootID includes the offsets of the time namespace, which shift the boot clock.
func (system) BootID() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // It is absent without time namespaces.
	return strings.Join(strings.Fields(string(id)+string(offsets)), " ")
}

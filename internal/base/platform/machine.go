package platform

import (
	"bytes"
	"os"
)

// MachineCoreCount differs from runtime.NumCPU, which counts only the cores of the process's affinity.
func (system) MachineCoreCount() int {
	statistics, _ := os.ReadFile("/proc/stat") // After an error it lists no core.
	// The first line is the total, and each core has a further line with that prefix.
	return bytes.Count(statistics, []byte("\ncpu"))
}

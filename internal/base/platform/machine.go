package platform

import "github.com/prometheus/procfs"

// MachineCoreCount differs from runtime.NumCPU, which counts only the cores of the process's affinity.
func (system) MachineCoreCount() int {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := files.Stat() // After an error it lists no core.
	return len(statistics.CPU)
}

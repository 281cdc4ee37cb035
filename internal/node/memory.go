package node

import "github.com/hollowbrook/hollowbrook/internal/store"

// Shares of [Config.MemoryBudget]. The rest is for the log's cache, connections and garbage.
const (
	storeBudgetPercent = 50
	// queueBudgetPercent applies to each of the data path's four queues.
	queueBudgetPercent = 4
	// runtimeLimitPercent leaves room for the program's code and for the overshoot of a soft limit.
	runtimeLimitPercent = 80
)

func getStoreBudget(memoryBudget int64) int64 { return memoryBudget * storeBudgetPercent / 100 }

// GetRuntimeMemoryLimit returns the value for [runtime/debug.SetMemoryLimit] that keeps the resident
// size of a process with one node within memoryBudget.
func GetRuntimeMemoryLimit(memoryBudget int64) int64 {
	limit := memoryBudget * runtimeLimitPercent / 100
	if isCgoEnabled {
		limit -= store.GetBlockCacheSize(getStoreBudget(memoryBudget))
	}
	return limit
}

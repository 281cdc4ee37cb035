package node

// Shares of [Config.MemoryBudget]. The rest is for the log's cache, connections and garbage.
const (
	storeBudgetPercent = 50
	// queueBudgetPercent applies to each of the data path's four queues.
	queueBudgetPercent = 4
	// runtimeLimitPercent leaves memory for the program's code and for the overshoot of a soft limit.
	runtimeLimitPercent = 80
)

// These lower the shares of a small budget, because the program, the log's buffers and large values
// in flight do not shrink with it.
const (
	fixedBytes           = 128 << 20
	minRuntimeLimitSlack = 112 << 20
)

// budgetPerClient keeps clients within about a quarter of the budget. A TLS connection adds 34 KiB of
// resident memory, including the garbage collector's slack.
const budgetPerClient = 128 << 10

// GetMaxClientCount returns the number of client connections that fit in memoryBudget.
func GetMaxClientCount(memoryBudget int64) int { return int(memoryBudget / budgetPerClient) }

func getStoreBudget(memoryBudget int64) int64 {
	return min(memoryBudget*storeBudgetPercent/100, (memoryBudget-fixedBytes)*2/3)
}

// GetRuntimeMemoryLimit returns the value for [runtime/debug.SetMemoryLimit] that keeps the resident
// size of a process with one node within memoryBudget.
func GetRuntimeMemoryLimit(memoryBudget int64) int64 {
	return min(memoryBudget*runtimeLimitPercent/100, memoryBudget-minRuntimeLimitSlack)
}

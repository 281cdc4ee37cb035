package platform

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunUsesTheCallerOnlyWhileTheExecutorIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		executor := New().NewExecutor("test")
		defer executor.Close()
		var order []string
		executor.Run(func() {
			executor.Run(func() { order = append(order, "nested") })
			executor.Submit(func() { order = append(order, "submitted") })
			synctest.Wait()
			order = append(order, "first")
		})
		synctest.Wait()
		require.Equal(t, []string{"first", "nested", "submitted"}, order)

		executor.Close()
		executor.Run(func() { t.Error("a closed executor has run a task") })
	})
}

func TestSerialExecutorKeepsEachCallersOrderAndNeverOverlaps(t *testing.T) {
	const callerCount, taskCount = 8, 2000
	executor := New().NewExecutor("test")
	defer executor.Close()
	var finished sync.WaitGroup
	finished.Add(callerCount * taskCount)
	var indexes [callerCount][]int
	totalCount := 0 // An overlap loses an increment, and the race detector reports it.
	for caller := range callerCount {
		go func() {
			for index := range taskCount {
				[]func(func()){executor.Run, executor.Submit}[index/(caller+1)%2](func() {
					totalCount++
					indexes[caller] = append(indexes[caller], index)
					finished.Done()
				})
			}
		}()
	}
	finished.Wait()
	require.Equal(t, callerCount*taskCount, totalCount)
	for caller := range callerCount {
		require.IsIncreasing(t, indexes[caller])
	}
}

func TestPoolRunsAsManyTasksAsItHasWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := New()
		pool := host.NewPool("test", 3)
		defer pool.Close()
		var finished sync.WaitGroup
		finished.Add(6)
		for range 6 {
			pool.Submit(func() {
				time.Sleep(time.Second)
				finished.Done()
			})
		}
		finished.Wait()
		require.Equal(t, 2*time.Second, host.Monotonic())
	})
}

package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScriptsAreAdmittedOnlyWhileTheInterpretersHaveNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &manualClock{}
		slots := &slotQueue{clock: clock}
		admission := &scriptAdmission{slots: slots, waiters: slotQueue{clock: clock}}
		var hasDeparted atomic.Bool
		go slots.acquireSlot(time.Hour, false, &hasDeparted)
		synctest.Wait()
		require.False(t, admission.isRequired())
		clock.now.Add(int64(maxSlotDelay))
		require.True(t, admission.isRequired())
		require.False(t, admission.waitForAdmission(time.Second, &hasDeparted))

		var admittedCount atomic.Int64
		for range 100 {
			go func() { admittedCount.Add(countIf(admission.waitForAdmission(time.Hour, &hasDeparted))) }()
		}
		time.Sleep(time.Second)
		require.Zero(t, admittedCount.Load())
		slots.releaseSlot()
		time.Sleep(2 * admissionInterval)
		require.Less(t, admittedCount.Load(), int64(10), "a burst would be the next backlog")
		time.Sleep(time.Second)
		require.EqualValues(t, 100, admittedCount.Load())
		require.False(t, admission.isRequired())
	})
}

package handoff_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// measureWaitOnNarrowLink returns how long 2,000 operations wait for their keys if each frame travels at 40 Mbit/s.
func measureWaitOnNarrowLink(t *testing.T, isCold bool) time.Duration {
	const timePerByte = 200 * time.Nanosecond
	r := newRelief(t, smallSpanKeyCount)
	r.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Delay: time.Duration(len(frame.Payload)) * timePerByte, ReportsProgress: true}
	}
	r.acquire(t, isCold)
	startTime := r.world.Now()
	r.requestKeys(2000)
	require.True(t, r.world.RunUntil(func() bool {
		return r.doneCount == 2000 || r.target.state.Find(nil).CanServe([]byte("unused"))
	}, time.Minute))
	return r.world.Now() - startTime
}

func TestKeysAreFetchedIfTheLinkIsTooNarrowForTheSpan(t *testing.T) {
	const operationTimeout = time.Second
	require.Less(t, measureWaitOnNarrowLink(t, false), operationTimeout/5, "a warm source causes no span fetch")
	var violation error
	if wait := measureWaitOnNarrowLink(t, true); wait >= operationTimeout {
		violation = fmt.Errorf("the operations wait for the span for %v", wait)
	}
	knownbug.ExpectFailure(t, "span-fetch-stalls-on-narrow-link", "wait for the span", violation)
}

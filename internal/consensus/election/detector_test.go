package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const testLeaderID = 1

// follower runs a detector on a clock that the test advances.
type follower struct {
	Detector
	now time.Duration
}

// newFollower returns a follower that has had messages at intervals of gap.
func newFollower(gap time.Duration) *follower {
	f := &follower{now: time.Second}
	f.receiveMessages(gap)
	return f
}

func (f *follower) receiveMessages(gap time.Duration) {
	f.SetLeader(f.now, testLeaderID)
	for range 50 {
		f.now += gap
		f.RecordMessage(f.now)
	}
}

// runUntil returns the time until action. Each timer is late by timerDelay.
func (f *follower) runUntil(action Action, timerDelay time.Duration) time.Duration {
	startTime := f.now
	for {
		f.now = max(f.now, f.Deadline()) + timerDelay
		if f.Check(f.now) == action {
			return f.now - startTime
		}
	}
}

func TestProbeFollowsTheUsualGap(t *testing.T) {
	for gap, expected := range map[time.Duration]time.Duration{
		time.Millisecond:      timing.MinProbeGap,
		20 * time.Millisecond: 60 * time.Millisecond,
		timing.RaftTick:       idleProbeGap,
	} {
		f := newFollower(gap)
		require.InDelta(t, expected, f.runUntil(Probe, 0), float64(time.Millisecond))
		require.Equal(t, timing.MinResponseTimeout, f.runUntil(Suspect, 0))
		require.Zero(t, f.Deadline())
	}
}

func TestEndOfTrafficCausesOneProbe(t *testing.T) {
	f := newFollower(time.Millisecond)
	f.runUntil(Probe, 0)
	f.RecordReply(f.now)
	require.Greater(t, f.Deadline(), f.now+timing.RaftTick)
	f.ExpectTraffic()
	require.Equal(t, timing.MinProbeGap, f.runUntil(Probe, 0))
}

func TestOwnStallIsNoSilenceOfTheLeader(t *testing.T) {
	f := newFollower(time.Millisecond)
	f.runUntil(Probe, 0)
	require.Greater(t, f.runUntil(Suspect, time.Minute), minStepCount*time.Minute)
}

func TestTimeoutFollowsRoundTripsAndResponses(t *testing.T) {
	f := newFollower(time.Millisecond)
	f.runUntil(Probe, 0)
	for range 3 {
		f.runUntil(Wait, 0)
	}
	f.RecordMessage(f.now)
	require.Equal(t, 90*time.Millisecond, f.GetResponseTimeout(f.now))
	require.Equal(t, timing.MinResponseTimeout, f.GetResponseTimeout(f.now+responseHalfLife))
	f.RecordRoundTrip(60 * time.Millisecond)
	require.Equal(t, 180*time.Millisecond, f.GetResponseTimeout(f.now))
	f.RecordRoundTrip(time.Hour)
	require.Equal(t, timing.MaxResponseTimeout, f.GetResponseTimeout(f.now))
}

func TestOnlyAFalseAlarmRaisesTheTimeoutForLong(t *testing.T) {
	for silence, expected := range map[time.Duration]time.Duration{
		40 * time.Millisecond: 400 * time.Millisecond,
		time.Second:           timing.MinResponseTimeout,
	} {
		f := newFollower(time.Millisecond)
		f.runUntil(Suspect, 0)
		f.now += silence
		f.RecordLateReply(f.now, testLeaderID)
		require.Equal(t, expected, f.GetResponseTimeout(f.now+falseAlarmRetention/2))
		require.Equal(t, timing.MinResponseTimeout, f.GetResponseTimeout(f.now+falseAlarmRetention))
	}
}

func TestFalseAlarmCountsForOtherLeadersOnlyOnceTwoHaveBeenLate(t *testing.T) {
	const secondID, thirdID = testLeaderID + 1, testLeaderID + 2
	f := newFollower(time.Millisecond)
	getLaterTimeout := func(leaderID uint64) time.Duration {
		f.SetLeader(f.now, leaderID)
		return f.GetResponseTimeout(f.now + falseAlarmRetention/2)
	}
	answerProbe := func(leaderID uint64, stepCount int) {
		f.SetLeader(f.now, leaderID)
		f.runUntil(Probe, 0)
		for range stepCount {
			f.runUntil(Wait, 0)
		}
		f.RecordReply(f.now)
	}
	f.runUntil(Suspect, 0)
	f.now += 40 * time.Millisecond
	f.RecordLateReply(f.now, testLeaderID)
	require.Equal(t, 400*time.Millisecond, getLaterTimeout(testLeaderID))
	answerProbe(secondID, 1)
	require.Equal(t, timing.MinResponseTimeout, getLaterTimeout(thirdID))
	answerProbe(secondID, 2)
	require.Equal(t, 400*time.Millisecond, getLaterTimeout(thirdID))
}

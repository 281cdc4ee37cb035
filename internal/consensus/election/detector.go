package election

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// A follower probes its leader after probeGapFactor times the mean gap between the leader's messages, within
	// timing.MinProbeGap and idleProbeGap. The latter exceeds the heartbeat period, so an idle group sends no probe.
	probeGapFactor = 3
	idleProbeGap   = timing.RaftTick + timing.MinProbeGap
	// gapSmoothing is the inverse of one gap's weight in the mean.
	gapSmoothing = 4
	// The response timeout allows for responseFactor times the leader's mean round trip, or times the slowest recent
	// response, which loses half of its weight in responseHalfLife.
	responseFactor   = 2
	responseHalfLife = 3 * time.Second
	// A response that has exceeded that timeout counts falseAlarmWeight times, for falseAlarmRetention. It counts only
	// for the replica that gave it, until a second one shows that the cause follows the leadership, or is this follower.
	falseAlarmWeight    = 2
	falseAlarmRetention = time.Minute
	// A response timeout elapses in at least minStepCount steps. A follower that stalls itself thus reads the
	// messages that arrived meanwhile before it judges its leader.
	minStepCount = 4
)

// Action is what the caller of [Detector.Check] must do.
type Action int

const (
	// Wait needs nothing.
	Wait Action = iota
	// Probe sends the leader a request that it answers without disk I/O.
	Probe
	// Suspect forgets the leader, which starts an election.
	Suspect
)

// Detector is a follower's failure detector. A gap in the leader's usual traffic causes a probe, and a probe without
// a response in the usual time causes a suspicion. The zero value watches no leader.
//
// The caller reports each change of leader and each message, and calls Check at [Detector.Deadline].
// See journal/design/failure-detection.md.
type Detector struct {
	leaderID    uint64
	contactTime time.Duration
	meanGap     time.Duration
	probe       probe
	// suspected is the unanswered probe of the last suspicion.
	suspected probe

	// roundTrip is the last one that a leader has reported.
	roundTrip time.Duration
	// slowestResponse was measured at slowestResponseTime.
	slowestResponse, slowestResponseTime time.Duration
	// falseAlarmResponse counts until falseAlarmEndTime, for the leader falseAlarmID, or for any if that is 0.
	falseAlarmResponse, falseAlarmEndTime time.Duration
	falseAlarmID                          uint64
}

// probe is an unanswered request. Its zero value is none.
type probe struct {
	targetID uint64
	// waitTime is its age at checkTime, without the stalls of this replica.
	waitTime, checkTime time.Duration
}

// SetLeader watches leaderID from now on, or no replica if that is 0.
func (d *Detector) SetLeader(now time.Duration, leaderID uint64) {
	if leaderID != d.leaderID {
		d.meanGap = timing.RaftTick
	}
	d.leaderID = leaderID
	d.contactTime = now
	d.probe = probe{}
}

// RecordMessage records a message that the leader has sent on its own initiative.
func (d *Detector) RecordMessage(now time.Duration) {
	d.meanGap += (min(now-d.contactTime, timing.RaftTick) - d.meanGap) / gapSmoothing
	d.recordContact(now)
}

// RecordReply records a reply in which the leader states that it still leads. If that ends a probe, the traffic
// has ended too.
func (d *Detector) RecordReply(now time.Duration) {
	if d.probe.targetID != 0 {
		d.meanGap = timing.RaftTick
		d.recordContact(now)
	}
}

func (d *Detector) recordContact(now time.Duration) {
	d.contactTime = now
	if d.probe.targetID != 0 {
		d.advanceProbe(now)
		d.recordResponseTime(now, d.probe.targetID, d.probe.waitTime)
		d.probe = probe{}
	}
}

// RecordLateReply records any reply from senderID. A suspected leader that answers soon was only slow.
func (d *Detector) RecordLateReply(now time.Duration, senderID uint64) {
	if senderID != d.suspected.targetID {
		return
	}
	if responseTime := d.suspected.waitTime + now - d.suspected.checkTime; responseTime < timing.MaxResponseTimeout {
		d.recordResponseTime(now, senderID, responseTime)
	}
	d.suspected = probe{}
}

// RecordRoundTrip records the leader's mean round trip to a quorum, including queueing. 0 means unknown.
func (d *Detector) RecordRoundTrip(roundTrip time.Duration) {
	if roundTrip > 0 {
		d.roundTrip = min(roundTrip, timing.MaxResponseTimeout)
	}
}

// ExpectTraffic shortens the wait for the next probe, because a caller is looking for the leader.
func (d *Detector) ExpectTraffic() { d.meanGap = 0 }

func (d *Detector) recordResponseTime(now time.Duration, senderID uint64, responseTime time.Duration) {
	slowest := d.getSlowestResponse(now)
	if now >= d.falseAlarmEndTime {
		d.falseAlarmResponse = 0
		d.falseAlarmID = senderID
	} else if senderID != d.falseAlarmID && responseTime >= d.scaleToTimeout(0) {
		d.falseAlarmID = 0
	}
	if responseTime >= d.scaleToTimeout(slowest) {
		d.falseAlarmResponse = max(d.falseAlarmResponse, falseAlarmWeight*responseTime)
		d.falseAlarmEndTime = now + falseAlarmRetention
	}
	d.slowestResponse = max(slowest, responseTime)
	d.slowestResponseTime = now
}

func (d *Detector) getSlowestResponse(now time.Duration) time.Duration {
	halfLifeCount := float64(now-d.slowestResponseTime) / float64(responseHalfLife)
	return time.Duration(float64(d.slowestResponse) * math.Exp2(-halfLifeCount))
}

func (d *Detector) getFalseAlarmResponse(now time.Duration) time.Duration {
	isOtherLeader := d.falseAlarmID != 0 && d.leaderID != 0 && d.leaderID != d.falseAlarmID
	if now >= d.falseAlarmEndTime || isOtherLeader {
		return 0
	}
	return d.falseAlarmResponse
}

func (d *Detector) scaleToTimeout(responseTime time.Duration) time.Duration {
	usualTimeout := timing.MinResponseTimeout + responseFactor*d.roundTrip
	return min(max(responseFactor*responseTime, usualTimeout), timing.MaxResponseTimeout)
}

// GetResponseTimeout returns how long a probe may now stay unanswered.
func (d *Detector) GetResponseTimeout(now time.Duration) time.Duration {
	return d.scaleToTimeout(max(d.getSlowestResponse(now), d.getFalseAlarmResponse(now)))
}

func (d *Detector) advanceProbe(now time.Duration) {
	d.probe.waitTime += min(now-d.probe.checkTime, d.GetResponseTimeout(now)/minStepCount)
	d.probe.checkTime = now
}

// Deadline returns the time of the next Check, or 0 if no leader is watched.
func (d *Detector) Deadline() time.Duration {
	switch {
	case d.leaderID == 0:
		return 0
	case d.probe.targetID == 0:
		return d.contactTime + min(max(probeGapFactor*d.meanGap, timing.MinProbeGap), idleProbeGap)
	default:
		timeout := d.GetResponseTimeout(d.probe.checkTime)
		return d.probe.checkTime + min(timeout/minStepCount, timeout-d.probe.waitTime)
	}
}

// Check returns the action that is due. It may be called early.
func (d *Detector) Check(now time.Duration) Action {
	if d.leaderID == 0 || now < d.Deadline() {
		return Wait
	}
	if d.probe.targetID == 0 {
		d.probe = probe{targetID: d.leaderID, checkTime: now}
		return Probe
	}
	d.advanceProbe(now)
	if d.probe.waitTime < d.GetResponseTimeout(now) {
		return Wait
	}
	d.suspected = d.probe
	d.SetLeader(now, 0)
	return Suspect
}

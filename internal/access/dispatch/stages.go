package dispatch

import (
	"bytes"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
)

// maxLatencyAge is how long after an operation its latency is still worth reporting.
const maxLatencyAge = time.Second

// latencyReport collects the value of [wire.Request.MaxLatency] for one group.
type latencyReport struct {
	// maxLatency is that of the operation that finished at finishTime.
	maxLatency, finishTime time.Duration
	nextSendTime           time.Duration
}

func (r *latencyReport) add(latency, now time.Duration) {
	if latency > r.maxLatency {
		r.maxLatency = latency
		r.finishTime = now
	}
}

// take returns the longest latency since its last result other than 0, at most once in reportInterval.
func (r *latencyReport) take(now time.Duration) (latency time.Duration) {
	if now < r.nextSendTime || r.maxLatency == 0 {
		return 0
	}
	if now-r.finishTime <= maxLatencyAge {
		latency = r.maxLatency
	}
	*r = latencyReport{nextSendTime: now + reportInterval}
	return latency
}

// ReportLatency adds latency, which includes a wait before any submission, to the reports for the group of key.
func (e *Engine) ReportLatency(key []byte, latency time.Duration) {
	key = bytes.Clone(key)
	e.executor.Submit(func() {
		if route := e.routes.find(key); route != nil && route.group != nil {
			route.group.latencyReport.add(latency, e.platform.Monotonic())
		}
	})
}

// GetOutcomeTimes returns the stages of the operation whose result a [Receiver] is handling. Only
// HandleOutcome may call it, and only for a result.
func (e *Engine) GetOutcomeTimes() stages.Times {
	c := e.answeredCall
	times := stages.NewNodeTimes(e.response.Stages)
	times.AddHop(e.stage, stages.Hop{
		SubmitTime: c.submitTime, SendTime: c.sendTime, ReceiveTime: e.receiveTime, FinishTime: e.platform.Monotonic(),
	})
	return times
}

// recordStages adds the stages of answeredCall to the engine's recorder.
func (e *Engine) recordStages() {
	times := e.GetOutcomeTimes()
	e.stageRecorder.RecordTimes(e.answeredCall.hasWrite(), &times)
}

// IsOutcomeOfWrite reports whether the result that a [Receiver] is handling is that of a write. Only
// HandleOutcome may call it, and only for a result.
func (e *Engine) IsOutcomeOfWrite() bool { return e.answeredCall.hasWrite() }

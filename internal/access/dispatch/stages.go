package dispatch

import "github.com/hollowbrook/hollowbrook/internal/protocol/stages"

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

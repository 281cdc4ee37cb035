package gateway

import (
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// pendingStep is an operation of a direct job, whose reply follows the commit.
type pendingStep struct {
	// delta is the only part of an operation that a reply uses.
	delta int64
	reply replyFunc
	// literalEnd is the end of the job's literal replies that precede the reply.
	literalEnd int
}

// pendingStepBytes is the memory of a pendingStep, with the spare capacity of its slice.
const pendingStepBytes = 2 * int(unsafe.Sizeof(pendingStep{}))

// markPlain says that the last job of b needs no view; see [combiner.PlainJob]. While memory is short it gets one,
// which reserves its reply before the commit.
func (b *batch) markPlain() {
	j := b.jobs[len(b.jobs)-1]
	j.isPlain = !b.connection.server.budget.IsShort()
	b.ownedBytes += len(j.keys) * pendingStepBytes
}

// IsPlain implements [combiner.PlainJob].
func (j *job) IsPlain() bool { return j.isPlain }

// SetResults implements [combiner.PlainJob]. The job's reply has only its literal parts until then.
func (j *job) SetResults(results []wire.Result, time int64) {
	literals := j.batch.operations[j.index].result.Value
	run := newJobRun(j, nil)
	defer run.recycle()
	run.output.IsRESP3 = j.isRESP3
	run.step.clusterTime = time
	literalStart := 0
	for index, step := range j.pendingSteps {
		run.output.Buffer = append(run.output.Buffer, literals[literalStart:step.literalEnd]...)
		literalStart = step.literalEnd
		run.step.request.Delta = step.delta
		run.step.result = results[index]
		step.reply(&run.output, &run.step)
	}
	j.SetReply(append(run.output.Buffer, literals[literalStart:]...))
}

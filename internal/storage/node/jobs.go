package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const (
	// maxJobCount bounds the memory of a table's jobs, of which each holds one part of a backup.
	maxJobCount = 3
	// jobReplyDelay is how long a call waits for its job. It is below the timeouts of the callers.
	jobReplyDelay = time.Second
	// jobRetention is how long a result waits for the repeat of its call.
	jobRetention = time.Minute
)

// jobTable runs work that may outlast a call. The caller repeats its call meanwhile, and so tells a slow node from a
// silent one. The executor owns all fields.
type jobTable[Response any] struct {
	executor platform.Executor
	// pendingResponse asks for a repeat.
	pendingResponse Response
	jobs            map[uint64]*job[Response]
	runningCount    int
}

type job[Response any] struct {
	// reply is that of the waiting call, or nil.
	reply      func(Response, error)
	isFinished bool
	response   Response
	err        error
}

func newJobTable[Response any](executor platform.Executor, pendingResponse Response) *jobTable[Response] {
	return &jobTable[Response]{executor: executor, pendingResponse: pendingResponse, jobs: map[uint64]*job[Response]{}}
}

func (t *jobTable[Response]) hasJob(id uint64) bool { return t.jobs[id] != nil }

// serve replies with the result of the job id. It calls start if that job is unknown, and if the table has room.
// start must call finish once, on any executor.
func (t *jobTable[Response]) serve(id uint64, reply func(Response, error), start func(finish func(Response, error))) {
	current := t.jobs[id]
	switch {
	case current == nil && t.runningCount == maxJobCount:
		t.executor.After(jobReplyDelay/10, func() { reply(t.pendingResponse, nil) })
		return
	case current == nil:
		current = &job[Response]{}
		t.jobs[id] = current
		t.runningCount++
		start(func(response Response, err error) { t.executor.Submit(func() { t.finish(id, response, err) }) })
	case current.isFinished:
		delete(t.jobs, id)
		reply(current.response, current.err)
		return
	}
	t.replyPending(current)
	current.reply = reply
	t.executor.After(jobReplyDelay, func() { t.replyPending(current) })
}

func (t *jobTable[Response]) replyPending(pending *job[Response]) {
	if pending.reply != nil {
		pending.reply(t.pendingResponse, nil)
		pending.reply = nil
	}
}

func (t *jobTable[Response]) finish(id uint64, response Response, err error) {
	finished := t.jobs[id]
	t.runningCount--
	if finished.reply != nil {
		delete(t.jobs, id)
		finished.reply(response, err)
		finished.reply = nil
		return
	}
	*finished = job[Response]{isFinished: true, response: response, err: err}
	t.executor.After(jobRetention, func() {
		if t.jobs[id] == finished {
			delete(t.jobs, id)
		}
	})
}

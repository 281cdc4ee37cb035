package combiner

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// expiredJob records whether a queue has taken it. It cannot run.
type expiredJob struct {
	Job
	isQueued bool
	result   chan error
}

func (j *expiredJob) ListKeys() [][]byte {
	j.isQueued = true
	return nil
}

func (j *expiredJob) Finish(err error) { j.result <- err }

// A gateway must refuse an expired backlog before its client's timeout, so it cannot start a queue for each command.
func TestExpiredRequestIsRefusedWithoutAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := &expiredJob{result: make(chan error, 1)}
		newFixture(t, &memoryStore{}).Submit(&Request{Jobs: []Job{job}})
		require.ErrorIs(t, <-job.result, errExpired)
		require.False(t, job.isQueued)
	})
}

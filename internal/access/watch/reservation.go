package watch

import (
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
)

var errNoMemory = fmt.Errorf("%w: the gateway has no memory for the records; see --memory-mib", dispatch.ErrOverloaded)

// smallAnswerSize is the size up to which an answer is kept whatever the budget says.
const smallAnswerSize = 16 << 10

// answerMemory is the [rpc.ResponseMemory] of a budget. The size of an answer is unknown until it arrives, and
// thousands of idle readers could not each reserve the largest.
type answerMemory struct{ budget *budget.Budget }

func (m answerMemory) Reserve(size int) error {
	if size <= smallAnswerSize {
		m.budget.Add(size)
	} else if !m.budget.Reserve(size, budget.Large) {
		return errNoMemory
	}
	return nil
}

func (m answerMemory) Release(size int) { m.budget.Add(-size) }

// reservation is the bytes that [Config.Budget] counts for one stream or snapshot.
type reservation int

// resize changes nothing, and returns an error, if size exceeds both r and the capacity of memory. memory may be nil.
func (r *reservation) resize(memory *budget.Budget, size int) error {
	switch growth := size - int(*r); {
	case memory == nil:
	case growth <= 0:
		memory.Add(growth)
	case !memory.Reserve(growth, budget.Large):
		return errNoMemory
	}
	*r = reservation(size)
	return nil
}

func (r *reservation) release(memory *budget.Budget) { _ = r.resize(memory, 0) } // Only growth can fail.

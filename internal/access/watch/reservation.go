package watch

import (
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
)

var errNoMemory = fmt.Errorf("%w: the gateway has no memory for the records; see --memory-mib", dispatch.ErrOverloaded)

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

package gateway

import (
	"github.com/hollowbrook/hollowbrook/internal/access/script"
)

// RunCounterCommand implements [script.CounterHost].
func (r *jobRun) RunCounterCommand(arguments [][]byte) (reply []byte, _ script.Counter, err error) {
	if len(arguments) < 2 {
		return nil, nil, nil
	}
	counter, isTracked := r.view.BeginCounterAccess(arguments[1])
	if !isTracked {
		return nil, nil, nil
	}
	defer r.view.EndCounterAccess()
	entry := findCommand(arguments[0])
	if entry == nil || entry.flags&returnsCounter == 0 {
		return nil, nil, nil
	}
	reply, err = r.runEntry(entry, arguments)
	return reply, counter, err
}

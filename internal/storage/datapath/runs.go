package datapath

import (
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

const (
	// maxRunCost keeps a run short enough that few have a sampled operation or cross an admission limit.
	maxRunCost = 8
	// maxRunCount bounds the memory of a runList. Later operations are dispatched one by one.
	maxRunCount = 4096
)

// run is consecutive units of a request. If segment is set, they have one class, segment serves all of
// them, and none is a chain or was counted before, so the intake may admit them without decoding them.
type run struct {
	segment     *ownership.Segment
	class       admission.Class
	size, count int
	// cost is the sum of the units' costs for admission, and sampledCost that for the sampler.
	cost, sampledCost admission.Cost
}

// runList divides the start of a request into runs. That is most of the intake's work and has no
// effect, so it happens before Server.mutex is taken, on all cores. See journal/cores.md.
type runList struct {
	// state is the one that the segments of runs belong to.
	state *ownership.State
	runs  []run
	unit  unit
}

var runListPool = sync.Pool{New: func() any { return &runList{} }}

// newRunList stops before an invalid operation, which the intake reports. The caller releases the result.
func newRunList(operations []byte, state *ownership.State) *runList {
	l, _ := runListPool.Get().(*runList)
	l.state = state
	var last *run
	for u := &l.unit; len(operations) > 0 && len(l.runs) < maxRunCount && u.decode(operations) == nil; {
		operations = operations[len(u.encoded):]
		first, class := &u.first, u.getClass()
		segment := state.Find(first.Key)
		if u.count > 1 || first.Flags&wire.FlagCounted != 0 || segment.CheckArrival(first.Key, first.Generation) != ownership.Serve {
			if last == nil || last.segment == nil {
				break // A request of retries or redirects would be decoded twice for no gain.
			}
			segment = nil
		}
		if last == nil || last.segment != segment || last.class != class || last.cost >= maxRunCost {
			l.runs = append(l.runs, run{segment: segment, class: class})
			last = &l.runs[len(l.runs)-1]
		}
		cost := sampler.EstimateOperationCost(first)
		last.size, last.count = last.size+len(u.encoded), last.count+1
		last.cost, last.sampledCost = last.cost+u.addMemoryCost(cost), last.sampledCost+cost
	}
	return l
}

func (l *runList) release() {
	clear(l.runs)
	l.state, l.runs, l.unit = nil, l.runs[:0], unit{}
	runListPool.Put(l)
}

// dispatchRuns dispatches the operations of list, which may be nil, and returns the remaining ones.
func (in *intake) dispatchRuns(list *runList, operations []byte) (remaining []byte) {
	if list == nil || list.state != in.state {
		return operations
	}
	for index := range list.runs {
		r := &list.runs[index]
		if encoded := operations[:r.size]; !in.admitRun(r, encoded) {
			_ = in.dispatchUnits(encoded) // newRunList has validated them.
		}
		operations = operations[r.size:]
	}
	return operations
}

// admitRun has the effect of admitting each unit of r. It returns false, and has no effect, if a unit
// might be sampled, held or refused.
func (in *intake) admitRun(r *run, encoded []byte) bool {
	if r.segment == nil || r.class == admission.Writes && (!in.canWrite || in.isDiskFull) {
		return false
	}
	controller, route := in.server.admission, in.getRoute(r.segment)
	if !controller.HasRoomAfter(route, r.class, r.cost) || !in.recorder.RecordUnlessSampled(r.sampledCost) {
		return false
	}
	controller.Admit(route, r.class, r.cost)
	in.enqueue(r, encoded)
	return true
}

package handoff

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/api"
	"github.com/hollowbrook/hollowbrook/internal/ownership"
	"github.com/hollowbrook/hollowbrook/internal/rpc"
	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

// maxFenceDirtyCount is the number of changed keys at or below which the source is fenced.
const maxFenceDirtyCount = 2000

// copyAttempt copies a span from one replica of the source, catches up, and then fences the source.
// Any failure starts a new attempt. See journal/handoff.md.
type copyAttempt struct {
	address      string
	id, sequence uint64
	// next waits for the previous chunk's commit.
	next                         *pb.CopyResponse
	isReading, isCommitting      bool
	firstPassBytes, catchUpBytes int
	isFencing, isComplete        bool
	releaseRecord                []byte
}

// advanceCopy takes the next steps of a prepared handoff.
func (t *transfer) advanceCopy(state *ownership.State, source *source) {
	if t.attempt == nil {
		replica := source.selectReplica()
		if replica == nil {
			t.service.scheduleRetry(retryDelay)
			return
		}
		t.attempt = &copyAttempt{address: replica.address}
	}
	a := t.attempt
	if a.next != nil && !a.isCommitting {
		t.commitCopy(a, state, source)
	}
	switch {
	case a.next != nil || a.isReading:
	case !a.isComplete:
		t.readCopy(a, state, source)
	case !a.isCommitting && a.releaseRecord != nil:
		t.attempt, t.isStepPending = nil, true
		acquire := &pb.AcquireCommand{Route: pb.NewRoute(t.route), ReleaseRecord: a.releaseRecord, CopyId: a.id}
		t.commitStep(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Acquire{Acquire: acquire}}, "handoff acquired", nil)
	}
}

func (t *transfer) readCopy(a *copyAttempt, state *ownership.State, source *source) {
	service, maxBytes := t.service, backlogSweepBytes
	isPaced := !a.isFencing && a.catchUpBytes == 0 && !slices.Contains(service.directive.Load().GetUrgentRouteIds(), uint64(t.route.ID))
	if isPaced {
		if now := service.config.Platform.Monotonic(); !service.budget.refill(now, service.load.isIdle(now)) {
			service.scheduleRetry(paceInterval)
			return
		}
		maxBytes = pacedSweepBytes
	}
	a.isReading = true
	request := &pb.CopyRequest{Route: pb.NewRoute(t.route), CopyId: a.id, Sequence: a.sequence, MaxBytes: uint32(maxBytes)}
	rpc.Call(service.sweepClient, a.address, api.CopySpan, request, leaderCallTimeout, func(response *pb.CopyResponse, err error) {
		if err != nil {
			t.abandonCopy(a, state, source)
			return
		}
		if a.id != 0 {
			a.sequence++
		}
		if isPaced {
			service.budget.charge(float64(len(response.GetData())))
		}
		a.isReading, a.id, a.next = false, response.GetCopyId(), response
		service.Notify()
	})
}

// abandonCopy starts again. It fences if attempts keep failing, which also finds a cancellation.
func (t *transfer) abandonCopy(a *copyAttempt, state *ownership.State, source *source) {
	const maxFailureCount = 20
	if t.attempt != a || t.isRemoved {
		return
	}
	t.attempt, t.isStepPending = nil, true
	if t.copyFailureCount++; t.copyFailureCount%maxFailureCount == 0 {
		t.fenceSource(&copyAttempt{}, state, source)
	}
	t.service.executor.After(retryDelay, func() { t.endStep(nil) })
}

func (t *transfer) commitCopy(a *copyAttempt, state *ownership.State, source *source) {
	response := a.next
	a.next, a.isCommitting, a.isComplete = nil, true, response.GetIsComplete()
	if response.GetIsSwept() {
		a.catchUpBytes += len(response.GetData())
	} else {
		a.firstPassBytes += len(response.GetData())
	}
	// Writes that outrun the copy would delay the fence forever.
	if response.GetIsSwept() && !a.isFencing && (response.GetDirtyCount() <= maxFenceDirtyCount || a.catchUpBytes > a.firstPassBytes) {
		t.fenceSource(a, state, source)
	}
	t.countImportedBytes(len(response.GetData()))
	command := &pb.CopyCommand{Route: pb.NewRoute(t.route), CopyId: a.id, Data: response.GetData()}
	t.service.propose(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Copy{Copy: command}}, func(err error) {
		if a.isCommitting = false; err != nil {
			t.abandonCopy(a, state, source)
		}
		t.service.Notify()
	})
}

func (t *transfer) fenceSource(a *copyAttempt, state *ownership.State, source *source) {
	a.isFencing = true
	route := pb.NewRoute(t.route)
	target := &pb.GroupAddresses{Group: uint32(t.route.Group), Addresses: state.GetAddresses(t.route.Group)}
	source.release(&pb.ReleaseRequest{Route: route, Target: target}, func(response *pb.ReleaseResponse, err error) {
		switch {
		case err != nil:
			t.abandonCopy(a, state, source)
		case response.GetReleased():
			t.service.config.Logger.Info("handoff released", "route", t.route.ID)
			a.releaseRecord = response.GetReleaseRecord()
			t.service.Notify()
		default:
			t.commitStep(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: route}}, "handoff aborted", nil)
		}
	})
}

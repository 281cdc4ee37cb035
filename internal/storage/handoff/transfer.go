package handoff

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// recentIssuerCount bounds the lineage in the first request for a Release. A source that has had no route from any of
// those issuers needs more, so a repeated request has all.
const recentIssuerCount = 32

// transfer is the target leader's work in progress for one handoff. Losing it loses only time.
type transfer struct {
	service *Service
	// route is the span's route, and origin the handoff. They differ once a later route has superseded that.
	route, origin keyspace.Route
	spanState     *ownership.SpanState
	startTime     time.Duration
	isRemoved     bool
	// isStepPending is set during Release with Acquire or Abort, and during Delete with Finish.
	isStepPending bool
	// isReleasing is set from the request of Release until its outcome has been committed, or has failed.
	isReleasing bool
	budgets     *sourceBudgets
	// offerTime is when Release was last requested. remainingBytes is the source's estimate of the span, less the
	// imports since. It is 0 if an earlier leader has acquired the span.
	offerTime      time.Duration
	remainingBytes int64
	sweepState
	tableState
	pullState
	fetchState
	spanFetchState
	resultState
	originProbe originProbe
}

// updateSpanState finds the transfer's span in state. It returns false if the group has nothing left
// to do for it.
func (t *transfer) updateSpanState(state *ownership.State) bool {
	t.spanState = state.Find(t.route.Start)
	return isIncoming(state, t.spanState) && t.spanState.Generation == t.route.Generation &&
		t.spanState.Equal(t.route.Span)
}

func (t *transfer) advance(state *ownership.State) {
	if (t.isStepPending || state.IsSealed()) && t.spanState.Phase != ownership.Importing {
		return
	}
	source := t.service.getSource(t.origin.SourceGroup, state.GetAddresses(t.origin.SourceGroup))
	switch t.spanState.Phase {
	case ownership.Importing:
		if t.service.config.Replica.IsDiskExhausted() { // The group's other keys need the rest for their log.
			t.dropExpiredFetches()
			t.service.scheduleRetry(retryDelay)
			return
		}
		t.startFetches(source)
		if state.IsSealed() { // It applies no other import.
			return
		}
		t.startPulls(source)
		if t.isFetchingSpan() || !t.startTableCopies(source) {
			t.startSweep(source)
		}
		t.startResultImport(source)
	case ownership.Prepared:
		t.requestRelease(state, source)
	default:
		t.requestDelete(source)
	}
}

func (t *transfer) requestRelease(state *ownership.State, source *source) {
	if !t.budgets.releases.hasCapacity() && !t.isUrgent() || t.awaitsOtherOffer() {
		return
	}
	if lead := t.service.getLogTimeLead(); lead > 0 && lead <= maxTimeLead { // The source decides about a longer one.
		t.service.scheduleRetry(lead)
		return
	}
	lineage := state.Lineage().SliceRecent(recentIssuerCount, uint64(t.route.Generation))
	if t.offerTime != 0 {
		lineage = state.Lineage().Slice(0, uint64(t.route.Generation))
	}
	t.service.lastOffered = t
	t.offerTime = t.service.config.Platform.Monotonic()
	t.budgets.releases.callCount++
	t.isReleasing = true
	t.isStepPending = true
	route := pb.NewRoute(t.route)
	target := &pb.GroupAddresses{Group: uint32(t.route.Group), Addresses: state.GetAddresses(t.route.Group)}
	request := &pb.ReleaseRequest{Route: route, Target: target, TargetTimeMs: t.service.config.Replica.Now()}
	request.TargetFreeBytes = t.getOfferedBytes()
	request.Lineage = lineage
	source.release(request, func(response *pb.ReleaseResponse, err error) {
		command := &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: route}}
		event := "handoff aborted"
		if response.GetReleased() {
			t.remainingBytes = int64(response.GetSpanBytes())
			if response.GetIsCold() {
				source.coldTime = t.service.config.Platform.Monotonic()
			}
			t.budgets.releases.recordAnswer(len(response.GetReleaseRecord()))
			command.Step = &pb.OwnershipCommand_Acquire{
				Acquire: &pb.AcquireCommand{Route: route, ReleaseRecord: response.GetReleaseRecord()},
			}
			event = "handoff acquired"
		}
		if t.service.config.Replica.OmitsTransactions(response.GetReleaseRecord()) {
			t.importTransactions(source, nil, func(err error) { t.commitStep(command, event, err) })
			return
		}
		t.commitStep(command, event, err)
	})
}

func (t *transfer) requestDelete(source *source) {
	t.isStepPending = true
	route := pb.NewRoute(t.route)
	source.deleteSpan(route, func(_ *pb.DeleteResponse, err error) {
		t.commitStep(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Finish{Finish: route}}, "handoff finished", err)
	})
}

// commitStep commits the source's answer, unless the call failed with callError.
func (t *transfer) commitStep(command *pb.OwnershipCommand, event string, callError error) {
	service := t.service
	if callError != nil || t.isRemoved {
		t.endStep(callError)
		return
	}
	service.propose(command, func(err error) {
		if err == nil {
			service.config.Logger.Info(event, "route", t.route.ID, "generation", t.route.Generation,
				"source_group", t.route.SourceGroup, "elapsed", service.config.Platform.Monotonic()-t.startTime)
		}
		t.endStep(err)
	})
}

func (t *transfer) endStep(err error) {
	wasReleasing := t.isReleasing
	t.isReleasing = false
	if err != nil {
		if wasReleasing {
			t.service.Notify() // Another handoff may have its turn meanwhile.
		}
		t.service.config.Logger.Debug("handoff step failed", "route", t.route.ID, "error", err)
		t.service.executor.After(retryDelay, func() { t.endStep(nil) })
		return
	}
	t.isStepPending = false
	t.service.Notify()
}

func (t *transfer) newExportRequest(interval keyspace.Span, maxBytes int) *pb.ExportRequest {
	return &pb.ExportRequest{Route: pb.NewRoute(t.origin), Interval: pb.NewSpan(interval), MaxBytes: uint32(maxBytes)}
}

func (t *transfer) proposeImport(command *pb.ImportCommand, done func(error)) {
	t.service.propose(t.prepareImport(command, 0), done)
}

// prepareImport returns the step of command, and counts it as imported with attachedBytes.
func (t *transfer) prepareImport(command *pb.ImportCommand, attachedBytes int64) *pb.OwnershipCommand {
	service := t.service
	command.Generation = uint64(t.route.Generation)
	command.HasUnconfirmedOrigin = command.GetHasUnconfirmedOrigin() && !t.confirmOrigins()
	size := int64(len(command.GetData())) + attachedBytes
	t.remainingBytes = max(t.remainingBytes-size, 0)
	service.mutex.Lock()
	service.importedBytes[t.origin.ID] += uint64(size)
	service.mutex.Unlock()
	return &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: command}}
}

// isUrgent reports whether the handoff relieves an overload.
func (t *transfer) isUrgent() bool {
	return slices.Contains(t.service.directive.Load().GetUrgentRouteIds(), uint64(t.origin.ID))
}

func (t *transfer) isSuperseded() bool { return t.route.Generation != t.origin.Generation }

func (t *transfer) isDraining() bool {
	return t.service.config.Platform.Monotonic()-t.startTime < drainTime
}

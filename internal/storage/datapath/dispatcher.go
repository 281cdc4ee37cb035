package datapath

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/runs"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// resolverRetryDelay is the retry delay of the resolves of other nodes. There may be hundreds, and each sends a frame
// for each attempt, which costs as much as several commits.
const resolverRetryDelay = timing.ResolveDelay / 5

// dispatchContext is the request whose operations are being dispatched, and their history on this node.
type dispatchContext struct {
	origin
	// isRepeated operations were counted and have waited in a bounded queue, so they are not shed.
	isRepeated bool
	// wasHeld is set if a [runGuard] has just released the operations.
	wasHeld bool
	// completedFetch is set if the operations have waited for it.
	completedFetch *fetch
	// credit is set if the request has just arrived from the read role.
	credit *reportCredit
	// run is set if the request is the commit of that proposal, until an entry has taken it.
	run *runs.Proposal
}

// dispatcher admits, parks or refuses operations. Its caller holds Server.mutex, and brackets the requests
// of a frame, or the batches that resume together, with begin and finish.
type dispatcher struct {
	server *Server

	// These hold from begin to finish.
	now        time.Duration
	state      *ownership.State
	recorder   sampler.Recorder
	isDiskFull bool
	// stamp is one that the store has applied.
	stamp wire.Stamp
	// isForced is true from a forced term until the group has installed a plan.
	isForced bool
	// span is the last one used, and route is its admission state.
	span  *ownership.SpanState
	route *admission.Route

	// These hold for one request.
	context dispatchContext
	login   *users.Login
	// importBatch is the open batch of operations that wait for a handoff in importSpan, or nil.
	importBatch *parkedBatch
	importSpan  *ownership.SpanState
	// importBuffer is the memory in which importBatch grows until it is closed.
	importBuffer []byte
	refusals     []byte
	// hasShedResolver is set if refusals has a resolve of another node.
	hasShedResolver bool

	// redirects holds for consecutive requests of one connection and channel, within one critical section.
	redirects     ownership.RedirectSet
	sentNeighbors neighborHistory

	chain operationChain
}

func (d *dispatcher) begin(now time.Duration) {
	s := d.server
	d.now = now
	d.state = s.config.Store.Ownership()
	d.stamp = s.config.Store.Stamp()
	d.recorder = s.config.Sampler.StartFrame()
	d.isDiskFull = s.config.Store.IsDiskFull() || s.log.Status().LogError != nil
	d.isForced = d.state.IsForced(s.leadership.Term)
	d.span = nil
	s.advanceAdmission(now)
	s.runs.removeEndedGuards(now)
	d.sentNeighbors.expire(now)
}

// finish passes the admitted operations to the log. They share its next entry and its next quorum round.
func (d *dispatcher) finish() {
	d.recorder.Finish()
	d.server.startRounds(d.now)
}

// dispatchFrame dispatches all requests of frame, up to an invalid one.
func (d *dispatcher) dispatchFrame(frame *decodedFrame, now time.Duration) error {
	s := d.server
	if s.isServing() {
		d.begin(now)
		defer d.finish()
		d.recorder.SetSender(frame.requests[0].session.Random)
	}
	for index := range frame.requests {
		var err error
		switch request := &frame.requests[index]; {
		case request.group != s.config.Group:
			err = s.refuseAll(&request.origin, request.operations, wire.StatusWrongGroup)
		case !s.isServing():
			s.log.CheckLeader()
			err = s.refuseAll(&request.origin, request.operations, wire.StatusNotLeader)
		case request.hasOutdatedUsers && d.hasClusterVersion(uint32(version.StatedUsers)):
			err = d.refuseOutdatedUsers(request)
		case !d.limitStamp(&request.origin):
			err = s.refuseAll(&request.origin, request.operations, wire.StatusRetry)
		default:
			err = d.dispatchRequest(request, frame.state == d.state)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *dispatcher) dispatchRequest(request *decodedRequest, areRunsCurrent bool) error {
	d.beginRequest(dispatchContext{origin: request.origin})
	defer d.finishRequest()
	if !d.login.CanWrite() && !d.login.HasRate() {
		d.context.credit = d.server.getReportCredit(request.conn, d.now)
	}
	if request.clientLatency > 0 {
		d.server.config.ObserveClientLatency(request.clientLatency)
	}
	if err := d.countHeldBack(request.heldBack); err != nil {
		return err
	}
	operations := request.operations
	for index := 0; areRunsCurrent && index < len(request.runs); index++ {
		run := &request.runs[index]
		if !d.admitRun(run, operations[:run.size]) {
			_ = d.dispatchChains(operations[:run.size]) // appendRuns has validated them.
		}
		operations = operations[run.size:]
	}
	return d.dispatchChains(operations)
}

// redispatch treats validated operations that did not run as if they arrived now. completedFetch may be
// nil. The caller holds the mutex, and has no dispatch in progress.
func (s *Server) redispatch(from *origin, operations []byte, completedFetch *fetch) {
	s.dispatchAgain(dispatchContext{origin: *from, isRepeated: true, completedFetch: completedFetch}, operations)
}

// dispatchAgain is redispatch with any context that has isRepeated.
func (s *Server) dispatchAgain(context dispatchContext, operations []byte) {
	d := &s.dispatcher
	from := &context.origin
	switch now := s.config.Platform.Monotonic(); {
	case !s.isServing():
		_ = s.refuseAll(from, operations, wire.StatusNotLeader)
	case now > from.deadline:
		_ = s.refuseAll(from, operations, wire.StatusRetry)
	default:
		d.begin(now)
		d.beginRequest(context)
		_ = d.dispatchChains(operations)
		d.finishRequest()
		d.finish()
	}
}

func (d *dispatcher) beginRequest(context dispatchContext) {
	if context.conn != d.context.conn || context.channel != d.context.channel {
		d.redirects.Reset()
	}
	if context.conn != d.context.conn {
		d.login = users.GetLogin(context.conn.Peer())
	}
	d.context = context
	d.server.admission.SetRequest(context.conn, context.deadline-d.now)
}

func (d *dispatcher) finishRequest() {
	d.server.closeWriteBatch(d.now)
	d.server.closeReadBatch(d.now)
	d.closeImportBatch()
	d.sendRefusals(&d.context.origin)
}

func (d *dispatcher) getRoute(span *ownership.SpanState) *admission.Route {
	if span != d.span {
		d.span = span
		d.route = d.server.admission.GetRoute(span.ID)
	}
	return d.route
}

// admitRun has the effect of admitting each chain of run. It returns false, and has no effect, if one
// might be sampled, parked or refused.
func (d *dispatcher) admitRun(run *operationRun, encoded []byte) bool {
	mayRefuseWrites := !d.login.CanWrite() || d.isDiskFull || !d.hasClusterVersion(run.minClusterVersion) ||
		len(d.server.runs.guards) > 0 || d.server.pause.isActive(d.now) || d.server.output.IsWriteMemoryShort()
	if run.span == nil || run.class == admission.Writes && mayRefuseWrites || d.isForced || d.mayExceedRate(run) {
		return false
	}
	controller := d.server.admission
	route := d.getRoute(run.span)
	if !controller.HasCapacityAfter(route, run.class, run.cost) {
		return false
	}
	isRecorded := d.recorder.RecordUnlessSampled(run.sampledCost, run.class == admission.Reads)
	if isRecorded {
		d.login.Charge(run.count, d.now)
		d.context.credit.addCredit(run.sampledCost)
		controller.Admit(route, run.class, run.cost)
		d.enqueueRun(run, encoded)
	}
	return isRecorded
}

// hasClusterVersion reports whether every replica supports minVersion, which is 0 for most operations.
func (d *dispatcher) hasClusterVersion(minVersion uint32) bool {
	return minVersion == 0 || d.server.config.Store.Settings().ClusterVersion >= minVersion
}

func (d *dispatcher) dispatchChains(operations []byte) error {
	for len(operations) > 0 {
		if err := d.chain.decode(operations); err != nil {
			return err
		}
		operations = operations[len(d.chain.encoded):]
		d.dispatchChain(&d.chain)
	}
	return nil
}

func (d *dispatcher) dispatchChain(chain *operationChain) {
	if !d.authorizeChain(chain) {
		return
	}
	first := &chain.first
	if d.isForced || !d.hasClusterVersion(chain.minClusterVersion) {
		d.refuseChain(chain, wire.StatusRetry)
		return
	}
	if d.refuseWithoutStamp(chain) {
		return
	}
	if !d.login.CanWrite() && first.NeedsReadRoleMark() {
		first.MarkReadRole()
		chain.encoded = first.Append(nil)
	}
	span := d.state.Find(first.Key)
	access := checkArrival(first, span)
	if (access == ownership.Serve || access == ownership.Wait) && !d.admitByRate(chain) {
		return
	}
	if first.ListsWrites && !d.context.isRepeated {
		d.updatePause(first)
	}
	if access == ownership.Serve && d.parkDuringPause(chain) {
		return
	}
	if first.Opcode == wire.OpRun && (access == ownership.Serve || access == ownership.Wait && span.IsAcquired()) {
		d.queueRun(chain, span) // Its commit waits for what the span has yet to import.
		return
	}
	switch access {
	case ownership.Serve:
		d.admitChain(chain, span)
	case ownership.Wait:
		d.dispatchMovingChain(chain, span)
	case ownership.Redirect:
		d.redirects.Prefixes = d.login.Prefixes
		d.redirects.Add(d.state, first.Key, first.Generation, d.needsNeighbors)
		d.refuseChain(chain, wire.StatusRedirect)
	case ownership.Retry:
		d.refuseChain(chain, wire.StatusRetry)
	}
}

// countOffered samples chain and sets its cost, which also bounds its memory.
func (d *dispatcher) countOffered(chain *operationChain) {
	if chain.count == 1 {
		chain.cost = d.countOperation(&chain.first)
	} else {
		chain.cost = 0
		chain.visitOperations(func(operation *wire.Operation) { chain.cost += d.countOperation(operation) })
	}
	chain.cost = chain.addMemoryCost(chain.cost) + sampler.GetScanReserve(&chain.first)
}

func (d *dispatcher) countOperation(operation *wire.Operation) admission.Cost {
	if d.context.isRepeated {
		operation.Flags |= wire.FlagCounted
	} else if d.login.HasRate() {
		return d.countAttempt(operation)
	}
	if d.context.credit != nil {
		return d.countReaderOperation(operation)
	}
	return d.recorder.Record(operation)
}

func (d *dispatcher) admitChain(chain *operationChain, span *ownership.SpanState) {
	controller := d.server.admission
	class := chain.getClass()
	d.countOffered(chain)
	if chain.first.Opcode == wire.OpPrepare && d.queuePrepare(chain) {
		return
	}
	if chain.first.Opcode == wire.OpFinish {
		d.server.recordDiscard(&chain.first)
	}
	guard := d.findGuard(chain)
	if guard != nil && d.holdWrite(chain, guard) {
		return
	}
	isCleanup := chain.first.Opcode.IsCleanup() && chain.first.Opcode != wire.OpResolve
	switch {
	case d.isDiskFull && chain.needsDiskSpace(), d.lacksBulkDiskSpace(chain):
		d.refuseChain(chain, d.server.getDiskRefusal())
		return
	case d.isDiskFull && chain.usesDeleteReserve() && d.server.config.Store.DelaysDeletes():
		d.refuseChain(chain, wire.StatusOverloaded) // The client repeats it. No split would help, so it is not sampled.
		return
	case d.server.output.IsWriteMemoryShort() && chain.returnsPreviousValue():
		d.refuseChain(chain, wire.StatusRetry)
		return
	case d.context.isRepeated, isCleanup && d.server.canAdmitCleanup():
		controller.Readmit(class, chain.cost)
	case !d.admitCost(chain, d.getRoute(span)):
		if isParked := d.parkLargeWrite(chain); !isParked {
			d.shedChain(chain)
		}
		return
	}
	if chain.first.Opcode == wire.OpDeleteSpan {
		users.LogSpanDeletion(d.server.config.Logger, d.context.conn.Peer(), &chain.first)
	}
	run := operationRun{span: span, class: class, count: chain.count, cost: chain.cost}
	run.hasScan = chain.first.Opcode == wire.OpScan
	run.isUrgent = d.context.isRepeated || isUrgent(&chain.first)
	run.scanReserve = sampler.GetScanReserve(&chain.first)
	d.enqueueRun(&run, chain.encoded)
	if guard != nil {
		guard.writeNumber = d.server.writes.lastNumber
	}
	queue := d.server.parked.claimQueues[string(chain.first.Key)]
	if queue != nil && chain.first.Opcode == wire.OpPrepare {
		queue.prepareEntry = d.server.writes.lastNumber
	}
}

// admitCost asks admission for the cost of chain. The later rounds of transactions and large reads go first.
// A resolve goes last: each intent of a commit that waits causes one, so resolves could otherwise displace all commits.
func (d *dispatcher) admitCost(chain *operationChain, route *admission.Route) bool {
	if chain.first.Opcode == wire.OpResolve {
		return d.server.admission.AdmitRecovery(route, chain.getClass(), chain.cost)
	}
	holdsLocks := chain.first.Opcode == wire.OpCommit && wire.IsTwoPhase(chain.encoded)
	if holdsLocks || chain.first.ListsWrites || wire.ChecksRevisions(chain.encoded) {
		return d.server.admission.AdmitContinuation(route, chain.getClass(), chain.cost)
	}
	return d.server.admission.Admit(route, chain.getClass(), chain.cost)
}

// lacksBulkDiskSpace reports whether chain is a prepare of a bulk transaction that might not fit on the disk, alone or
// with the intents of the others. Their commits and finishes cannot be refused.
func (d *dispatcher) lacksBulkDiskSpace(chain *operationChain) bool {
	// An intent counts its key twice. The log has it five times, and a checkpoint three times.
	const diskBytesPerIntentByte = 4
	size := chain.first.BulkSize
	if size == 0 {
		return false
	}
	store := d.server.config.Store
	requiredBytes := diskBytesPerIntentByte * int64(store.EstimateBulkBytes(chain.first.GetTransaction().ID, size))
	return requiredBytes > store.GetBulkDiskBytes() && (size > wire.MaxSmallReadSize || chain.needsWriteRole())
}

// enqueueRun copies the admitted operations of run into the open entry or read task.
func (d *dispatcher) enqueueRun(run *operationRun, encoded []byte) {
	s := d.server
	s.stats.Admitted[run.class] += uint64(run.count)
	if run.span.Phase == ownership.Importing {
		s.stats.ImportingCount += uint64(run.count)
		s.stats.ImportingRoute = run.span.ID
	}
	s.pacer.addRun(run, len(s.writes.entries)+len(s.reads.tasks) == 0, d.now)
	if run.class == admission.Writes {
		s.appendWrites(&d.context, encoded, run.cost, d.now)
	} else {
		s.appendReads(&d.context.origin, encoded, run, d.now)
	}
}

// shedChain refuses a chain that countOffered has counted, and reports the overload to the sampler.
func (d *dispatcher) shedChain(chain *operationChain) {
	d.recorder.RecordShed(chain.cost - sampler.GetScanReserve(&chain.first))
	d.refuseChain(chain, wire.StatusOverloaded)
	if chain.first.Opcode == wire.OpResolve && d.context.conn.Peer().Role == transport.RoleNode {
		d.hasShedResolver = true
	}
}

func (d *dispatcher) refuseChain(chain *operationChain, status wire.Status) {
	d.server.stats.Refused[status] += uint64(chain.count)
	d.appendRefusals(chain, status)
}

func (d *dispatcher) appendRefusals(chain *operationChain, status wire.Status) {
	chain.visitOperations(func(operation *wire.Operation) {
		result := wire.Result{Sequence: operation.Sequence, Status: status}
		d.refusals = result.Append(d.refusals)
	})
}

// sendRefusals queues the refusals of one request. They leave when the mutex is released.
func (d *dispatcher) sendRefusals(to *origin) {
	if len(d.refusals) == 0 {
		return
	}
	s := d.server
	response := wire.Response{RetryAfter: s.admission.GetRetryDelay(), Routes: d.redirects.Encode(), Results: d.refusals}
	if d.hasShedResolver {
		response.RetryAfter = max(response.RetryAfter, resolverRetryDelay)
		d.hasShedResolver = false
	}
	response.Stages.Admission = s.config.Platform.Monotonic() - to.arrivalTime
	if !s.leadership.IsLeader && to.group == s.config.Group {
		response.Leader = []byte(s.leadership.LeaderAddress)
	}
	if s.refusals == nil {
		s.refusals = s.newOutbox()
	}
	s.refusals.addResponse(to, &response)
	d.refusals = d.refusals[:0]
}

// refuseAll answers each of operations with status. The caller holds the mutex, and has no request in progress.
func (s *Server) refuseAll(to *origin, operations []byte, status wire.Status) error {
	d := &s.dispatcher
	defer d.sendRefusals(to)
	for len(operations) > 0 {
		if err := d.chain.decode(operations); err != nil {
			return err
		}
		operations = operations[len(d.chain.encoded):]
		d.refuseChain(&d.chain, status)
	}
	return nil
}

package datapath

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

var (
	errInvalidChain = errors.New("a chained operation must follow one with the same key, and neither may be a scan")
	errLongChain    = fmt.Errorf("a chain has more than %d operations", wire.MaxChainLength)
)

// arrival says whether operations reach the intake for the first time.
type arrival bool

const (
	firstArrival arrival = true
	// repeatedArrival operations were counted and have waited in a bounded queue, so they are not shed.
	repeatedArrival arrival = false
)

// unit is one operation or one chain, which is admitted or refused as a whole.
type unit struct {
	first    wire.Operation
	encoded  []byte
	count    int
	hasWrite bool
	cost     admission.Cost
}

// decode overwrites u, except for its cost, with the first unit of operations.
func (u *unit) decode(operations []byte) error {
	size, err := u.first.Decode(operations)
	if err != nil {
		return err
	}
	if u.first.Flags&wire.FlagChained != 0 {
		return errInvalidChain
	}
	u.count, u.hasWrite = 1, u.first.Opcode.IsWrite()
	for wire.IsChained(operations[size:]) {
		var next wire.Operation
		nextSize, err := next.Decode(operations[size:])
		if err != nil {
			return err
		}
		if !bytes.Equal(next.Key, u.first.Key) || next.Opcode == wire.OpScan || u.first.Opcode == wire.OpScan {
			return errInvalidChain
		}
		if u.count == wire.MaxChainLength {
			return errLongChain
		}
		size, u.count, u.hasWrite = size+nextSize, u.count+1, u.hasWrite || next.Opcode.IsWrite()
	}
	u.encoded = operations[:size]
	return nil
}

// needsLog reports whether the unit runs in the log, as every chain does.
func (u *unit) needsLog() bool { return u.hasWrite || u.count > 1 }

func (u *unit) getClass() admission.Class {
	if u.needsLog() {
		return admission.Writes
	}
	return admission.Reads
}

// addMemoryCost raises cost until it bounds the unit's memory.
func (u *unit) addMemoryCost(cost admission.Cost) admission.Cost {
	if memoryCost := float64(len(u.encoded)) * (1.0 / bytesPerCost); memoryCost > cost {
		return memoryCost
	}
	return cost
}

// visitOperations calls visit for each operation of the unit.
func (u *unit) visitOperations(visit func(*wire.Operation)) {
	if u.count == 1 {
		visit(&u.first)
		return
	}
	var operation wire.Operation
	for rest := u.encoded; len(rest) > 0; {
		size, _ := operation.Decode(rest) // decode has validated it.
		rest = rest[size:]
		visit(&operation)
	}
}

// intake is the state of the request that is being dispatched. Server.mutex guards it.
type intake struct {
	server               *Server
	from                 origin
	arrival              arrival
	now                  time.Duration
	state                *ownership.State
	recorder             sampler.Recorder
	unit                 unit
	canWrite, isDiskFull bool
	// segment is the last one used, and route is its admission state.
	segment *ownership.Segment
	route   *admission.Route

	refusals  []byte
	redirects ownership.RedirectSet
	frame     []byte
}

// dispatch admits, holds or refuses each operation. The server must be serving. runs may be nil.
func (in *intake) dispatch(from *origin, operations, heldBack []byte, runs *runList, now time.Duration, kind arrival) error {
	s := in.server
	in.from, in.arrival, in.now, in.state, in.segment = *from, kind, now, s.config.Store.Ownership(), nil
	in.canWrite, in.isDiskFull = from.conn.PeerRole() >= transport.RoleWrite, s.config.Store.IsDiskFull() || s.log.Status().LogError != nil
	in.recorder = s.config.Sampler.StartFrame()
	in.recorder.SetSender(from.session.Random)
	s.advanceAdmission(now, from.deadline)
	err := in.countHeldBack(heldBack)
	if err == nil {
		err = in.dispatchUnits(in.dispatchRuns(runs, operations))
	}
	in.recorder.Finish()
	s.finishWriteBatch(now)
	s.finishReadBatch(now)
	s.closeHeldBatch()
	in.sendRefusals(from)
	return err
}

func (in *intake) countHeldBack(encoded []byte) error {
	var held wire.HeldBack
	for len(encoded) > 0 {
		size, err := held.Decode(encoded)
		if err != nil {
			return err
		}
		encoded = encoded[size:]
		if segment := in.state.Find(held.Key); segment.IsAcquired() {
			in.recorder.RecordHeldBack(&held)
			in.getRoute(segment).Offer(sampler.EstimateCost(held.Opcode, len(held.Key), int(held.Size)) * float64(held.Count))
		}
	}
	return nil
}

func (in *intake) getRoute(segment *ownership.Segment) *admission.Route {
	if segment != in.segment {
		in.segment, in.route = segment, in.server.admission.GetRoute(segment.ID)
	}
	return in.route
}

func (in *intake) dispatchUnits(operations []byte) error {
	for len(operations) > 0 {
		if err := in.unit.decode(operations); err != nil {
			return err
		}
		operations = operations[len(in.unit.encoded):]
		in.dispatchUnit(&in.unit)
	}
	return nil
}

func (in *intake) dispatchUnit(u *unit) {
	if u.needsLog() && !in.canWrite {
		in.refuse(u, wire.StatusPermissionDenied)
		return
	}
	segment := in.state.Find(u.first.Key)
	switch segment.CheckArrival(u.first.Key, u.first.Generation) {
	case ownership.Serve:
		in.admit(u, segment)
	case ownership.Wait:
		if segment.Phase == ownership.Importing && in.canPrecedeImport(u) {
			in.admit(u, segment)
		} else {
			in.hold(u, segment)
		}
	case ownership.Redirect:
		in.redirect(u, u.first.Generation)
	case ownership.Retry:
		in.refuse(u, wire.StatusRetry)
	}
}

// countOffered samples the unit and sets its cost, which also bounds its memory.
func (in *intake) countOffered(u *unit) {
	if u.count == 1 {
		u.cost = in.countOperation(&u.first)
	} else {
		u.cost = 0
		u.visitOperations(func(operation *wire.Operation) { u.cost += in.countOperation(operation) })
	}
	u.cost = u.addMemoryCost(u.cost)
}

func (in *intake) countOperation(operation *wire.Operation) admission.Cost {
	if in.arrival == repeatedArrival {
		operation.Flags |= wire.FlagCounted
	}
	return in.recorder.Record(operation)
}

func (in *intake) admit(u *unit, segment *ownership.Segment) {
	s, class := in.server, u.getClass()
	in.countOffered(u)
	switch {
	case class == admission.Writes && in.isDiskFull && (u.count > 1 || u.first.Opcode != wire.OpDelete):
		in.refuse(u, wire.StatusDiskFull) // A delete is admitted, because it is how users free space.
		return
	case in.arrival == repeatedArrival:
		s.admission.Readmit(class, u.cost)
	case !s.admission.Admit(in.getRoute(segment), class, u.cost):
		if !in.addWaitingWrite(u) {
			in.recorder.RecordShed(u.cost)
			in.refuse(u, wire.StatusOverloaded)
		}
		return
	}
	in.enqueue(&run{segment: segment, class: class, count: u.count, cost: u.cost}, u.encoded)
}

// enqueue copies the admitted operations of r into the open entry or read task.
func (in *intake) enqueue(r *run, encoded []byte) {
	s := in.server
	s.stats.Admitted[r.class] += uint64(r.count)
	if r.segment.Phase == ownership.Importing {
		s.stats.ImportingCount += uint64(r.count)
		s.stats.ImportingRoute = r.segment.ID
	}
	if r.class == admission.Writes {
		s.appendWrites(&in.from, encoded, r.cost, in.now)
	} else {
		s.appendReads(&in.from, encoded, r.cost, in.now)
	}
}

func (in *intake) redirect(u *unit, generation keyspace.Generation) {
	in.redirects.Add(in.state, u.first.Key, generation)
	in.refuse(u, wire.StatusRedirect)
}

func (in *intake) refuse(u *unit, status wire.Status) {
	in.server.stats.Refused[status] += uint64(u.count)
	u.visitOperations(func(operation *wire.Operation) {
		result := wire.Result{Sequence: operation.Sequence, Status: status}
		in.refusals = result.Append(in.refusals)
	})
}

func (in *intake) sendRefusals(to *origin) {
	if len(in.refusals) == 0 {
		return
	}
	response := wire.Response{RetryAfter: admission.RetryAfter, Routes: in.redirects.Encode(), Results: in.refusals}
	if leadership := &in.server.leadership; !leadership.IsLeader && to.group == in.server.config.Group {
		response.Leader = []byte(leadership.LeaderAddress)
	}
	in.frame = in.server.sendResults(to, response, in.frame)
	in.refusals = in.refusals[:0]
	in.redirects.Reset()
}

// refuseAll answers each of operations with status. The caller holds the mutex.
func (s *Server) refuseAll(to *origin, operations []byte, status wire.Status) (err error) {
	in := &s.intake
	for err == nil && len(operations) > 0 {
		if err = in.unit.decode(operations); err == nil {
			operations = operations[len(in.unit.encoded):]
			in.refuse(&in.unit, status)
		}
	}
	in.sendRefusals(to)
	return err
}

// redispatch treats validated operations that did not run as if they arrived now. The caller holds
// the mutex.
func (s *Server) redispatch(from *origin, operations []byte) {
	switch now := s.config.Platform.Monotonic(); {
	case !s.isServing():
		_ = s.refuseAll(from, operations, wire.StatusNotLeader)
	case now > from.deadline:
		_ = s.refuseAll(from, operations, wire.StatusRetry)
	default:
		_ = s.intake.dispatch(from, operations, nil, nil, now, repeatedArrival)
	}
}

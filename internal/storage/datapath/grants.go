package datapath

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A user with a rate cannot make a group look busier than that rate: its refused operations and its reports of
// held-back ones count for nothing, and each attempt that passes counts once.

// authorizeChain refuses chain unless the grant of its connection covers it.
func (d *dispatcher) authorizeChain(chain *operationChain) (isPermitted bool) {
	// All operations of a chain have one key, and run in the log.
	isPermitted = d.login.Permits(&chain.first) && (chain.count == 1 || d.login.CanWrite())
	if !isPermitted {
		d.login.CountDenied()
		d.server.denials.Record(d.server.config.Logger, d.login, d.context.conn)
		d.refuseChain(chain, wire.StatusPermissionDenied)
	}
	return isPermitted
}

// checkUsersVersions sets the fields of request that depend on the versions which it states.
func (f *decodedFrame) checkUsersVersions(request *decodedRequest, versions *wire.UsersVersions) {
	isCurrent, newerTable := f.login.CheckUsersVersions(versions)
	request.hasOutdatedUsers = !isCurrent
	if newerTable != nil && len(request.operations) > 0 && !f.hasNewerUsers {
		f.hasNewerUsers = true
		request.newerUsers, _ = proto.Marshal(newerTable) // It was decoded from this encoding.
	}
}

// refuseOutdatedUsers refuses all operations of request. The first result has request.newerUsers.
func (d *dispatcher) refuseOutdatedUsers(request *decodedRequest) error {
	defer d.sendRefusals(&request.origin)
	result := wire.Result{Status: wire.StatusOutdatedUsers, Value: request.newerUsers}
	for operations := request.operations; len(operations) > 0; operations = operations[len(d.chain.encoded):] {
		if err := d.chain.decode(operations); err != nil {
			return err
		}
		d.server.stats.Refused[result.Status] += uint64(d.chain.count)
		d.chain.visitOperations(func(operation *wire.Operation) {
			result.Sequence = operation.Sequence
			d.refusals = result.Append(d.refusals)
			result.Value = nil
		})
	}
	return nil
}

// admitByRate refuses chain if its user has exceeded its rate. That is no overload of the group, so nothing counts it.
func (d *dispatcher) admitByRate(chain *operationChain) (isAdmitted bool) {
	switch {
	case d.context.isRepeated:
		return true
	case chain.count == 1:
		var overdraft time.Duration
		overdraft, isAdmitted = d.login.Admit(&chain.first, d.now)
		d.reportOverdraft(overdraft)
	default:
		_, isAdmitted = d.login.Reserve(chain.count, d.now, 0)
	}
	if !isAdmitted {
		d.appendRefusals(chain, wire.StatusOverloaded)
	}
	return isAdmitted
}

// reportOverdraft makes the sender of the current request start fewer transactions, unless overdraft is 0.
func (d *dispatcher) reportOverdraft(overdraft time.Duration) {
	if overdraft < time.Microsecond {
		return
	}
	s := d.server
	if s.refusals == nil {
		s.refusals = s.newOutbox()
	}
	s.refusals.addResponse(&d.context.origin, &wire.Response{RetryAfter: overdraft})
}

// mayExceedRate reports whether admitByRate must decide on each operation of run.
func (d *dispatcher) mayExceedRate(run *operationRun) bool {
	if !d.login.HasRate() {
		return false
	}
	_, hasCredit := d.login.Reserve(0, d.now, 0)
	return run.hasScan || !hasCredit
}

// countAttempt is [sampler.Recorder.Record] for an operation that has just passed its user's rate.
func (d *dispatcher) countAttempt(operation *wire.Operation) float64 {
	attempt := *operation
	attempt.Flags &^= wire.FlagCounted
	attempt.SetLoadWeight(1)
	return d.recorder.Record(&attempt)
}

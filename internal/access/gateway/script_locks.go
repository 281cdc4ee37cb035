package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// scriptLocks implements [combiner.Locks]. Below version.ExclusiveLocks they are shared: readers pass them, and several
// gateways can hold them at once. Each write then has the condition that its key is unchanged since its lock.
type scriptLocks struct {
	clusterStore
	request coordinator.LockRequest
	// guards has the record that each shared lock has read, without its value. An absent key has a watch's revision.
	guards map[string]wire.Result
}

func (s clusterStore) Lock(
	gets []wire.Operation, holdTime, deadline time.Duration,
) (combiner.Locks, combiner.Outcome, error) {
	isExclusive := version.ExclusiveLocks.IsEnabled(s.connection.engine.GetClusterVersion())
	locks := scriptLocks{clusterStore: s, request: coordinator.LockRequest{IsExclusive: isExclusive, HoldTime: holdTime}}
	return locks.AddKeys(gets, deadline)
}

func (l scriptLocks) AddKeys(gets []wire.Operation, deadline time.Duration) (combiner.Locks, combiner.Outcome, error) {
	transaction := coordinator.Transaction{Operations: gets, Lock: &l.request, Reservation: l.reservation}
	outcome, err := l.runWithMemory(&transaction, deadline)
	if err != nil || outcome.Status != wire.StatusOK {
		return nil, outcome.Outcome, err
	}
	l.reservation = outcome.reservation
	if l.request.IsExclusive {
		return l, outcome.Outcome, nil
	}
	guards, watchTime, err := l.createGuards(gets, outcome.Results, deadline)
	if err != nil {
		l.Release()
		return nil, outcome.Outcome, err
	}
	maps.Copy(guards, l.guards)
	l.guards = guards
	outcome.Time = max(outcome.Time, watchTime)
	return l, outcome.Outcome, nil
}

// createGuards takes the records that gets have read. It watches each absent key, which could otherwise be created and
// deleted unnoticed. watchTime follows those watches.
func (l scriptLocks) createGuards(
	gets []wire.Operation, records []wire.Result, deadline time.Duration,
) (guards map[string]wire.Result, watchTime int64, err error) {
	revisions := make([]uint64, len(gets))
	watchTimes := make([]int64, len(gets))
	errs := make([]error, len(gets))
	var pending sync.WaitGroup
	storeRevision := func(index uint64, result *wire.Result, err error) {
		errs[index] = err
		watchTimes[index] = l.connection.engine.GetClusterTime()
		if err == nil && !result.Found {
			revisions[index] = result.Revision
		}
		pending.Done()
	}
	for index := range gets {
		revisions[index] = records[index].Revision
		if revisions[index] != 0 {
			continue
		}
		watch := wire.NewWatch(gets[index].Key)
		watch.Flags |= wire.FlagGuard
		pending.Add(1)
		if refusal := l.submitOperation(&watch, deadline, storeRevision, uint64(index)); refusal != nil {
			storeRevision(uint64(index), nil, refusal)
			break
		}
	}
	pending.Wait()
	guards = map[string]wire.Result{}
	for index := range gets {
		guards[string(gets[index].Key)] = wire.Result{Found: records[index].Found, Revision: revisions[index]}
	}
	return guards, slices.Max(watchTimes), cmp.Or(errs...)
}

func (l scriptLocks) Transact(
	operations []wire.Operation, bounds wire.TimeBounds, deadline time.Duration,
) (combiner.Outcome, error) {
	for index := range operations {
		operation := &operations[index]
		guard, isGuarded := l.guards[string(operation.Key)]
		hasWeakerCondition := operation.Condition == wire.ConditionNone || operation.ExpectedRevision == 0 && !guard.Found
		if isGuarded && operation.Opcode.IsWrite() && hasWeakerCondition {
			operation.Condition = wire.ConditionRevision
			operation.ExpectedRevision = guard.Revision
		}
	}
	return l.clusterStore.Transact(operations, bounds, deadline)
}

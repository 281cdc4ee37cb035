package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	// statusTimeout is how long a fault waits for a fresh status before it uses the previous one.
	statusTimeout      = 250 * time.Millisecond
	targetPollInterval = 5 * time.Millisecond
	// wipeReportDelay is how long the status may still show a wiped replica as a voter.
	wipeReportDelay = 3 * time.Second
	// portGracePeriod is how long a port may be in use without a note: an exiting process still closes its sockets.
	portGracePeriod = time.Second
)

// injector fires a scenario's faults. A process has one fault at a time, and a group never loses a
// second disk before it has recovered the first: an occurrence waits until that holds.
type injector struct {
	run     *run
	working sync.WaitGroup

	mutex   sync.Mutex
	fired   []result.Fault
	notes   []string
	faulted map[string]bool
	// restartErrors holds the outcome of each process's latest restart. All of them must be running at the end.
	restartErrors map[string]error
	// wipedUntil holds, in run time, until when each group counts as having a wiped replica.
	wipedUntil map[keyspace.GroupID]time.Duration
}

// affectedProcess is the process that a fault affects.
type affectedProcess struct {
	name  string
	group keyspace.GroupID
}

// injectFaults returns the fired faults, and notes on processes that stayed down, once ctx has ended and all
// faults are undone.
func injectFaults(ctx context.Context, r *run) (faults []result.Fault, notes []string) {
	in := &injector{
		run: r, fired: []result.Fault{}, faulted: map[string]bool{}, wipedUntil: map[keyspace.GroupID]time.Duration{},
		restartErrors: map[string]error{},
	}
	for index, fault := range r.scenario.Faults {
		random := r.scenario.NewRandom(purposeFaults - uint64(index))
		in.working.Go(func() { r.repeat(ctx, fault.Period, func() { in.injectFault(ctx, fault, random) }) })
	}
	in.working.Wait()
	for _, name := range slices.Sorted(maps.Keys(in.restartErrors)) {
		switch isRunning, err := r.target.Local.IsRunning(name); {
		case err != nil || isRunning:
		case in.restartErrors[name] != nil:
			in.addNote(fmt.Sprintf("%s was not restarted and stays down: %v. Remove the cause, and run cluster start.", name,
				in.restartErrors[name]))
		default:
			in.addNote(name + " has exited since its last restart; see its log.")
		}
	}
	return in.fired, in.notes
}

func (in *injector) addNote(note string) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.notes = append(in.notes, note)
}

// restartProcess starts the named process once its ports are free. It would otherwise exit, and stay down.
func (in *injector) restartProcess(ctx context.Context, name string) error {
	local := in.run.target.Local
	dueAt := in.run.getElapsed()
	isLate := false
	for err := local.CheckPorts(name); errors.Is(err, syscall.EADDRINUSE); err = local.CheckPorts(name) {
		if !isLate && in.run.getElapsed() > dueAt+portGracePeriod {
			isLate = true
			note := fmt.Sprintf("The restart of %s at %.0f s had to wait for a port: %v.", name, dueAt.Seconds(), err)
			in.addNote(note)
			in.run.options.Progress(note)
		}
		if isLate && ctx.Err() != nil {
			return fmt.Errorf("restart %s: %w", name, err)
		}
		time.Sleep(targetPollInterval)
	}
	return local.Restart(name)
}

// repeat calls action at each time of period. It omits a time that action overran by a whole period.
func (r *run) repeat(ctx context.Context, period scenario.Period, action func()) {
	for _, at := range period.ListTimes() {
		if sleep(ctx, at-r.getElapsed()) != nil {
			return
		}
		if period.Every == 0 || r.getElapsed() < at+period.Every {
			action()
		}
	}
}

// injectFault waits until the fault has a process to affect, injects it, and undoes it in the background.
func (in *injector) injectFault(ctx context.Context, fault scenario.Fault, random *rand.Rand) {
	var processes []affectedProcess
	var status documents.Status
	for interval := targetPollInterval; ; interval = min(interval+time.Millisecond, 4*targetPollInterval) {
		processes, status = in.claimProcesses(ctx, fault, random)
		if len(processes) > 0 {
			break
		}
		if sleep(ctx, interval) != nil {
			return
		}
	}
	at := in.run.getElapsed()
	record := result.NewFault(fault, at, processes[0].name, processes[0].group)
	if fault.Target == scenario.AllNodes {
		record.Process = fmt.Sprintf("%d processes", len(processes))
		record.Group = 0
	}
	in.mutex.Lock()
	position := len(in.fired)
	in.fired = append(in.fired, record)
	in.mutex.Unlock()
	in.run.printEvent(at, record)
	in.working.Go(func() {
		if err := in.injectAndUndo(ctx, fault, status, processes, at+fault.Duration); err != nil {
			in.mutex.Lock()
			defer in.mutex.Unlock()
			in.fired[position].Error = err.Error()
			in.run.printEvent(at, in.fired[position])
		}
	})
}

func (in *injector) injectAndUndo(
	ctx context.Context, fault scenario.Fault, status documents.Status, processes []affectedProcess, undoAt time.Duration,
) error {
	defer func() {
		in.mutex.Lock()
		defer in.mutex.Unlock()
		for _, v := range processes {
			delete(in.faulted, getClaim(fault, v))
			if fault.Action.ErasesReplica() {
				in.wipedUntil[v.group] = in.run.getElapsed() + wipeReportDelay
			}
		}
	}()
	if fault.Action.IsOperatorCommand() {
		if err := in.runOperatorCommand(ctx, fault.Action, processes[0]); ctx.Err() == nil {
			return err
		}
		return nil
	}
	local := in.run.target.Local
	restart := func(name string) error {
		err := in.restartProcess(ctx, name)
		in.mutex.Lock()
		defer in.mutex.Unlock()
		in.restartErrors[name] = err
		return err
	}
	steps := map[scenario.FaultAction][2]func(string) error{
		scenario.Kill: {local.Kill, restart}, scenario.Terminate: {local.Terminate, restart},
		scenario.Wipe:  {local.Wipe, restart},
		scenario.Pause: {local.Pause, local.Resume},
	}[fault.Action]
	if fault.Action.AffectsLinks() {
		link := newLinkFault(fault, status)
		steps[0] = func(name string) error { return local.AddLinkFault(name, link) }
		steps[1] = func(name string) error { return local.RemoveLinkFault(name, link) }
	}
	err := applyToAll(steps[0], processes)
	_ = sleep(ctx, undoAt-in.run.getElapsed()) // The end of the run undoes the fault early.
	return errors.Join(err, applyToAll(steps[1], processes))
}

func (in *injector) runOperatorCommand(ctx context.Context, action scenario.FaultAction, target affectedProcess) error {
	if action == scenario.Replace {
		return in.run.admin.ReplaceNode(ctx, target.name, "")
	}
	_, err := in.run.admin.TransferLeadership(ctx, target.group, "")
	return err
}

// applyToAll runs step on all processes at once.
func applyToAll(step func(name string) error, processes []affectedProcess) error {
	var group errgroup.Group
	for _, v := range processes {
		group.Go(func() error { return step(v.name) })
	}
	return group.Wait()
}

// claimProcesses returns the processes for fault and marks them, or returns none if it must wait.
func (in *injector) claimProcesses(
	ctx context.Context, fault scenario.Fault, random *rand.Rand,
) (processes []affectedProcess, status documents.Status) {
	callContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var handoffs documents.Handoffs
	if fault.Target.NeedsHandoff() {
		handoffs, _ = in.run.admin.ListHandoffs(callContext)
		if len(handoffs.Handoffs) == 0 {
			return nil, status
		}
	}
	status, err := in.run.admin.GetStatus(callContext)
	if err != nil {
		if ctx.Err() != nil || fault.Action.ErasesReplica() || fault.Target == scenario.CatalogLeader {
			return nil, status
		}
		status = *in.run.observer.status.Load()
	}
	processes = listCandidates(fault.Target, status, handoffs.Handoffs)
	in.mutex.Lock()
	defer in.mutex.Unlock()
	candidateCount := len(processes)
	processes = slices.DeleteFunc(processes, func(v affectedProcess) bool {
		isUnsafe := fault.Action.ErasesReplica() && !in.canWipe(status, v.group)
		lacksSpare := fault.Action == scenario.Replace && !hasSpare(status, v.group)
		return v.name == "" || in.faulted[getClaim(fault, v)] || isUnsafe || lacksSpare
	})
	switch {
	case len(processes) == 0 || fault.Target == scenario.AllNodes && len(processes) < candidateCount:
		return nil, status
	case fault.Target != scenario.AllNodes:
		processes = []affectedProcess{processes[random.IntN(len(processes))]}
	}
	for _, v := range processes {
		in.faulted[getClaim(fault, v)] = true
		if fault.Action.ErasesReplica() {
			in.wipedUntil[v.group] = scenario.Never
		}
	}
	return processes, status
}

func (in *injector) canWipe(status documents.Status, id keyspace.GroupID) bool {
	group, isFound := status.FindGroup(id)
	return isFound && in.run.getElapsed() >= in.wipedUntil[id] &&
		!slices.ContainsFunc(group.Replicas, func(replica documents.ReplicaStatus) bool {
			return replica.State != documents.ReplicaVoter
		})
}

func hasSpare(status documents.Status, id keyspace.GroupID) bool {
	return slices.ContainsFunc(status.Spares, func(spare documents.SpareStatus) bool {
		return spare.Up && spare.Catalog == (id == keyspace.CatalogGroup)
	})
}

// listCandidates returns the processes that target can mean. A name is empty for a missing leader.
func listCandidates(
	target scenario.FaultTarget, status documents.Status, handoffs []documents.Handoff,
) (processes []affectedProcess) {
	addLeader := func(id keyspace.GroupID) {
		group, _ := status.FindGroup(id)
		processes = append(processes, affectedProcess{group.Leader, id})
	}
	switch target {
	case scenario.CatalogLeader:
		processes = append(processes, affectedProcess{name: status.Catalog.Leader})
	case scenario.Gateway:
		processes = append(processes, affectedProcess{name: string(localcluster.RoleGateway)}) // The first.
	case scenario.HottestGroupLeader:
		if len(status.Groups) > 0 {
			addLeader(slices.MaxFunc(status.Groups, func(a, b documents.GroupStatus) int {
				return cmp.Compare(a.Load, b.Load)
			}).ID)
		}
	case scenario.RandomGroupLeader:
		for _, group := range status.Groups {
			addLeader(group.ID)
		}
	case scenario.HandoffSourceLeader:
		addLeader(handoffs[0].SourceGroup)
	case scenario.HandoffTargetLeader:
		addLeader(handoffs[0].Group)
	default:
		for _, group := range status.ListAllGroups() {
			for _, replica := range group.Replicas {
				processes = append(processes, affectedProcess{replica.Name, group.ID})
			}
		}
	}
	return processes
}

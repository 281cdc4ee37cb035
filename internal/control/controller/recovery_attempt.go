package controller

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// recoveryStepTimeout bounds a group's Seal or Install, including an election.
	recoveryStepTimeout = 10 * time.Second
	// maxStageBytes is the size from which a staged plan or an Install continues in another entry.
	maxStageBytes = 1 << 20
)

// recoveryAttempt is one incarnation, from the commit of its start. Each step runs only while it is current.
type recoveryAttempt struct {
	*recoverer
	begin *pb.BeginRecovery
	// surveyedGroups also has the groups that the plan omits.
	surveyedGroups []*surveyedGroup
	// callers has the plan's groups, by ID.
	callers     map[uint32]*rpc.Group
	inventories []*pb.GroupInventory
	plan        *recoveryplan.Plan
}

// isCurrent may be called on nil.
func (a *recoveryAttempt) isCurrent() bool {
	return a != nil && a.isLeading() &&
		a.view.GetRecoveryAttempt().GetIncarnation() == a.begin.Incarnation
}

// runAttempt takes the groups of inventories through begin, which has been committed.
func (r *recoverer) runAttempt(begin *pb.BeginRecovery, groups []*surveyedGroup, inventories []*pb.GroupInventory) {
	a := &recoveryAttempt{recoverer: r, begin: begin, surveyedGroups: groups, callers: map[uint32]*rpc.Group{}}
	for _, inventory := range inventories {
		// The surveyed addresses may include those of former members.
		var addresses []string
		for _, member := range inventory.Members {
			addresses = append(addresses, cmp.Or(r.view.GetNode(member.Name).GetAddress(), member.Address))
		}
		a.callers[inventory.Group] = r.dialGroup(addresses)
	}
	r.running = a
	r.config.Logger.Warn("a recovery begins", "incarnation", begin.Incarnation, "lost_groups", begin.Request.LostGroups)
	a.sealGroups()
}

// continueWith returns the callback of a step, which runs next unless the step has failed or the attempt is over.
func (a *recoveryAttempt) continueWith(next func()) func(error) {
	return func(err error) {
		switch {
		case !a.isCurrent():
		case err != nil:
			a.progress.WaitReason = err.Error()
			a.abandon()
		default:
			next()
		}
	}
}

// abandon lets [recoverer.resumeRecovery] start the next attempt.
func (a *recoveryAttempt) abandon() {
	a.config.Logger.Warn("an attempt of the recovery has failed", "incarnation", a.begin.Incarnation,
		"reason", cmp.Or(a.progress.Refusal, a.progress.WaitReason))
	a.running = nil
	a.resumeAt = a.now() + resumeInterval
}

func (a *recoveryAttempt) sealGroups() {
	ids := slices.Sorted(maps.Keys(a.callers))
	a.inventories = make([]*pb.GroupInventory, len(ids))
	var calls []func(done func(error))
	for index, id := range ids {
		calls = append(calls, func(done func(error)) {
			request := &pb.SealGroupRequest{Group: id, Incarnation: a.begin.Incarnation, Groups: ids}
			rpc.CallGroupHedged(a.callers[id], api.SealGroup, request, recoveryStepTimeout,
				func(inventory *pb.GroupInventory, err error) {
					a.inventories[index] = inventory
					if err != nil {
						done(describeStepError("sealing", id, err))
						return
					}
					readRemainingPages(a.callers[id], inventory, func(err error) { done(describeStepError("sealing", id, err)) })
				})
		})
	}
	runConcurrently(calls, a.continueWith(a.stagePlan))
}

func describeStepError(step string, group uint32, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s group %d: %w", step, group, err)
}

func (a *recoveryAttempt) stagePlan() {
	a.plan = a.buildPlan(a.begin.Request, a.begin.Incarnation, a.inventories, a.progress)
	if a.progress.Refusal != "" {
		a.abandon()
		return
	}
	a.progress.WaitReason = "installing the plan"
	a.commitStages(a.dividePlan())
}

// dividePlan returns the plan as log entries. Routes keep their pins and manual cuts.
func (a *recoveryAttempt) dividePlan() (stages []*pb.StagePlan) {
	stageBytes := 0
	getStage := func(item proto.Message) *pb.StagePlan {
		if len(stages) == 0 || stageBytes >= maxStageBytes {
			stages = append(stages, &pb.StagePlan{Incarnation: a.begin.Incarnation})
			stageBytes = 0
		}
		stageBytes += proto.Size(item)
		return stages[len(stages)-1]
	}
	first := getStage(nil)
	if a.view.IsForced() {
		first.ForcedGroups = append(first.ForcedGroups, uint32(keyspace.CatalogGroup))
	}
	for _, inventory := range a.inventories {
		if inventory.IsForced {
			first.ForcedGroups = append(first.ForcedGroups, inventory.Group)
		}
	}
	for _, lossy := range a.progress.LossySpans[len(a.view.ListStagedLosses()):] {
		stage := getStage(lossy)
		stage.LossySpans = append(stage.LossySpans, lossy)
	}
	for _, route := range a.plan.Routes {
		previous, _ := a.view.FindRoute(route.Start)
		record := &pb.RouteRecord{
			Route:         pb.NewRoute(route),
			PinnedUntilMs: previous.PinnedUntilMs,
			BusyAtMs:      previous.BusyAtMs,
			ManualStart:   previous.ManualStart && bytes.Equal(previous.Start, route.Start),
		}
		stage := getStage(record)
		stage.Routes = append(stage.Routes, record)
	}
	for _, oldCopy := range a.plan.OldCopies {
		handoff := pb.NewRoute(oldCopy.Route)
		if stage := getStage(handoff); oldCopy.IsRetained {
			stage.OldCopies = append(stage.OldCopies, handoff)
		} else {
			stage.SupersededHandoffs = append(stage.SupersededHandoffs, handoff)
		}
	}
	return stages
}

func (a *recoveryAttempt) commitStages(stages []*pb.StagePlan) {
	if len(stages) == 0 {
		a.installPlan()
		return
	}
	done := a.continueWith(func() { a.commitStages(stages[1:]) })
	a.proposer.propose(&pb.CatalogCommand{Action: &pb.CatalogCommand_StagePlan{StagePlan: stages[0]}},
		func(_ *pb.CommandResult, err error) { done(err) })
}

func (a *recoveryAttempt) installPlan() {
	var calls []func(done func(error))
	for _, request := range a.plan.Installs {
		calls = append(calls, func(done func(error)) {
			a.sendInstall(recoveryplan.DivideInstall(request, maxStageBytes), done)
		})
	}
	runConcurrently(calls, a.continueWith(a.commitPlan))
}

// sendInstall sends the requests of one group in order.
func (a *recoveryAttempt) sendInstall(requests []*pb.InstallPlanRequest, done func(error)) {
	request := requests[0]
	rpc.CallGroupHedged(a.callers[request.Group], api.InstallPlan, request, recoveryStepTimeout,
		func(_ *pb.InstallPlanResponse, err error) {
			if err == nil && request.HasMoreSpans {
				a.sendInstall(requests[1:], done)
				return
			}
			done(describeStepError("installing the plan in", request.Group, err))
		})
}

func (a *recoveryAttempt) commitPlan() {
	command := &pb.CommitPlan{
		Incarnation:      a.begin.Incarnation,
		Version:          a.plan.Version,
		FirstImportEpoch: a.plan.Record.FirstImportEpoch,
		LastRouteId:      uint64(a.plan.LastRouteID),
		DroppedGroups:    slices.Clone(a.begin.Request.LostGroups),
	}
	for _, group := range a.surveyedGroups {
		if !slices.Contains(a.plan.Record.Groups, group.id) {
			command.DroppedGroups = append(command.DroppedGroups, group.id)
		}
	}
	inventories := slices.DeleteFunc(slices.Clone(a.inventories), func(inventory *pb.GroupInventory) bool {
		return slices.Contains(command.DroppedGroups, inventory.Group)
	})
	command.Groups = a.planGroupRecords(inventories)
	var newestSettings *pb.GroupInventory
	for _, inventory := range inventories {
		for _, id := range slices.Concat(inventory.RemovedReplicaIds, membership.ListIDs(inventory.Members)) {
			command.LastReplicaId = max(command.LastReplicaId, id)
		}
		command.SettingsRevision = max(command.SettingsRevision, inventory.SettingsRevision)
		command.RestoreEpoch = max(command.RestoreEpoch, inventory.RestoreEpoch)
		if !inventory.IsForced && inventory.SettingsRevision > newestSettings.GetSettingsRevision() {
			newestSettings = inventory
		}
	}
	if a.view.IsForced() { // It has sent no settings since, so an intact group has the last ones that took effect.
		command.IdempotencyRetentionMs = newestSettings.GetIdempotencyRetentionMs()
	}
	a.proposer.propose(&pb.CatalogCommand{Action: &pb.CatalogCommand_CommitPlan{CommitPlan: command}},
		func(_ *pb.CommandResult, err error) {
			if err != nil {
				a.continueWith(nil)(err)
				return
			}
			a.running = nil
			a.needsVersionStep = false
			a.losses.recordRecovery()
			for _, inventory := range inventories {
				// The report may be from another forced log, which the operator has stopped.
				if group := a.groups.getGroup(keyspace.GroupID(inventory.Group)); group.report.GetGroupTerm() > inventory.Term {
					group.report = nil
				}
			}
			result := a.view.GetRecoveryResult()
			a.config.Logger.Warn("the recovery has ended", "incarnation", result.Incarnation, "version", result.Version,
				"lossy_span_count", len(result.LossySpans), "old_copy_count", len(a.view.ListOldCopies()))
		})
}

// planGroupRecords returns [pb.CommitPlan.Groups]. A catalog that is not forced has every member that a group may have.
func (a *recoveryAttempt) planGroupRecords(inventories []*pb.GroupInventory) (records []*pb.GroupRecord) {
	for _, inventory := range inventories {
		record := &pb.GroupRecord{Id: inventory.Group}
		if a.view.IsStagedAsForced(inventory.Group) && !a.view.IsForced() {
			record = retireAbandonedReplicas(a.view.GetGroup(keyspace.GroupID(inventory.Group)), inventory)
		}
		records = append(records, record)
	}
	if !a.view.IsForced() {
		return records
	}
	isAssigned := map[string]bool{}
	assignNode := func(name string) (isFree bool) {
		isFree = !isAssigned[name] && !a.view.GetNode(name).GetCatalog()
		isAssigned[name] = true
		return isFree
	}
	keptMembers := selectMemberOfEachNode(inventories, func(name string) uint64 {
		return a.nodes.states[name].heartbeat.GetReplicaId()
	})
	for index, record := range records {
		for _, member := range a.sortMembers(inventories[index].Members) {
			switch {
			case keptMembers[member.Name] != member || !assignNode(member.Name):
			case len(record.Members) < catalog.GroupSize:
				record.Members = append(record.Members, member)
			default:
				record.Departing = append(record.Departing, member)
			}
		}
	}
	// A forced group has removed its silent members. Their nodes join again, or are replaced.
	for _, record := range records {
		for _, former := range a.view.GetGroup(keyspace.GroupID(record.Id)).GetMembers() {
			if len(record.Members) < catalog.GroupSize && assignNode(former.Name) {
				record.Members = append(record.Members, &pb.Member{Name: former.Name, Learner: true})
			}
		}
	}
	return records
}

// selectMemberOfEachNode returns the members of inventories by name. Two groups can list a node, if one has been forced
// from a log before that node's replacement. It then keeps the replica that it has reported, or else a voter.
func selectMemberOfEachNode(
	inventories []*pb.GroupInventory, getReportedID func(name string) uint64,
) map[string]*pb.Member {
	selected := map[string]*pb.Member{}
	for _, inventory := range inventories {
		for _, member := range inventory.Members {
			other := selected[member.Name]
			reportedID := getReportedID(member.Name)
			if other == nil || member.ReplicaId == reportedID ||
				(other.ReplicaId != reportedID && other.Learner && !member.Learner) {
				selected[member.Name] = member
			}
		}
	}
	return selected
}

// retireAbandonedReplicas returns record without the replica IDs that the forced log of inventory lacks. If they had
// replaced its survivor, they could elect a leader of their own. The nodes of members join again with new IDs.
func retireAbandonedReplicas(record *pb.GroupRecord, inventory *pb.GroupInventory) *pb.GroupRecord {
	isAbandoned := func(member *pb.Member) bool { return findReplicaID(inventory.Members, member.ReplicaId) < 0 }
	record = proto.CloneOf(record)
	record.Departing = slices.DeleteFunc(record.Departing, isAbandoned)
	for index, member := range record.Members {
		if isAbandoned(member) {
			record.Members[index] = &pb.Member{Name: member.Name, Learner: true}
		}
	}
	return record
}

// sortMembers puts first the members that should stay if a replacement is in progress: voters, then running nodes, and
// then the newest.
func (a *recoveryAttempt) sortMembers(members []*pb.Member) []*pb.Member {
	getRank := func(member *pb.Member) (rank int) {
		if member.Learner {
			rank += 2
		}
		if !a.nodes.isNodeUp(member.Name) {
			rank++
		}
		return rank
	}
	return slices.SortedFunc(slices.Values(members), func(x, y *pb.Member) int {
		return cmp.Or(cmp.Compare(getRank(x), getRank(y)), cmp.Compare(y.ReplicaId, x.ReplicaId))
	})
}

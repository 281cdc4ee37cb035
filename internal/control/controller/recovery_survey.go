package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// describeTimeout bounds the wait for a replica that is silent.
	describeTimeout = time.Second
	// inventoryTransferTimeout replaces a timeout while an inventory or a plan is in transit.
	inventoryTransferTimeout = 2 * time.Minute
)

// surveyedGroup is what the replicas of one group have answered.
type surveyedGroup struct {
	id        uint32
	addresses []string
	// inventory is the leader's, or else the newest. It is nil if no replica has answered.
	inventory *pb.GroupInventory
	// source is the replica that inventory is from.
	source *rpc.Group
	// hasTwoLeaders is set if two leaders have answered, and neither can be the other's deposed predecessor: they
	// share no voter, one is its only voter, or the group has been forced between their terms.
	hasTwoLeaders bool
}

func hasOneVoter(inventory *pb.GroupInventory) bool {
	return len(slices.DeleteFunc(slices.Clone(inventory.Members), (*pb.Member).GetLearner)) == 1
}

func (g *surveyedGroup) addInventory(next *pb.GroupInventory, source *rpc.Group) {
	previous := g.inventory
	if previous.GetIsLeader() && next.IsLeader {
		isForcedBetween := precedesForce(min(previous.Term, next.Term), max(previous.Term, next.Term))
		sharesVoter := slices.ContainsFunc(next.Members, func(member *pb.Member) bool {
			other := findMember(previous.Members, member.Name)
			return other.GetReplicaId() == member.ReplicaId && !member.Learner && !other.Learner
		})
		g.hasTwoLeaders = g.hasTwoLeaders || isForcedBetween || !sharesVoter || hasOneVoter(previous) || hasOneVoter(next)
	}
	// A forced replica has the highest term before it leads, and its group's former leader may not know yet.
	order := cmp.Or(cmp.Compare(next.Term, previous.GetTerm()), cmp.Compare(next.AppliedIndex, previous.GetAppliedIndex()))
	if next.Term/wire.ForcedTermGap == previous.GetTerm()/wire.ForcedTermGap && next.IsLeader != previous.GetIsLeader() {
		order = -1
		if next.IsLeader {
			order = 1
		}
	}
	if previous == nil || order > 0 {
		g.inventory = next
		g.source = source
	}
}

// findUnlistedReplicas returns, by group, the addresses of the replicas that only their nodes name.
func (r *recoverer) findUnlistedReplicas() map[keyspace.GroupID][]string {
	addresses := map[keyspace.GroupID][]string{}
	for _, node := range r.view.ListNodes() {
		if id := keyspace.GroupID(node.UnlistedGroup); id != 0 && r.losses.isCatalogForced() {
			addresses[id] = append(addresses[id], node.Address)
		}
	}
	return addresses
}

// surveyGroups asks every replica that the catalog or a node names. It passes the groups to done in ID order.
func (r *recoverer) surveyGroups(done func([]*surveyedGroup)) {
	addresses := r.findUnlistedReplicas()
	for _, record := range r.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		addresses[id] = append(addresses[id], listAddresses(catalog.ListReplicas(record))...)
	}
	var groups []*surveyedGroup
	var calls []func(done func(error))
	for _, id := range slices.Sorted(maps.Keys(addresses)) {
		group := &surveyedGroup{id: uint32(id), addresses: slices.Compact(slices.Sorted(slices.Values(addresses[id])))}
		groups = append(groups, group)
		for _, address := range group.addresses {
			calls = append(calls, func(done func(error)) {
				request := &pb.DescribeGroupRequest{Group: group.id, WaivesConfirmation: r.losses.isCatalogForced()}
				replica := r.dialGroup([]string{address})
				rpc.CallGroupHedged(replica, api.DescribeGroup, request, describeTimeout,
					func(inventory *pb.GroupInventory, err error) {
						if err == nil {
							group.addInventory(inventory, replica)
						}
						done(nil)
					})
			})
		}
	}
	runConcurrently(calls, func(error) { completeInventories(groups, func() { done(groups) }) })
}

// runSurvey passes the groups and the results of [recoverer.evaluateSurvey] to done. Unsealed groups answer at
// different times, so both ends of one move can seem to serve its keys. A refusal is therefore final only if the next
// survey repeats it. previousRefusal is empty for the first survey.
func (r *recoverer) runSurvey(
	request *pb.RecoverClusterRequest, previousRefusal string,
	done func([]*surveyedGroup, *pb.RecoverClusterResponse, []*pb.GroupInventory),
) {
	endedIncarnation := r.view.GetRecoveryResult().GetIncarnation()
	r.surveyGroups(func(groups []*surveyedGroup) {
		if r.view.GetRecoveryResult().GetIncarnation() != endedIncarnation { // The inventories may precede its Install.
			r.runSurvey(request, "", done)
			return
		}
		response, sealable := r.evaluateSurvey(request, groups)
		switch {
		case response.Refusal == "" || response.Refusal == previousRefusal:
			done(groups, response, sealable)
		case previousRefusal == "":
			r.runSurvey(request, response.Refusal, done)
		default:
			done(groups, &pb.RecoverClusterResponse{WaitReason: "the groups have changed during the survey"}, nil)
		}
	})
}

// completeInventories reads all pages of each group's inventory. A group that fails to send them counts as silent.
func completeInventories(groups []*surveyedGroup, done func()) {
	var calls []func(done func(error))
	for _, group := range groups {
		calls = append(calls, func(done func(error)) {
			readRemainingPages(group.source, group.inventory, func(err error) {
				if err != nil {
					group.inventory = nil
				}
				done(nil)
			})
		})
	}
	runConcurrently(calls, func(error) { done() })
}

// readRemainingPages appends the spans that inventory lacks. Any replica may answer: all that are in the same Seal have
// the same spans.
func readRemainingPages(caller *rpc.Group, inventory *pb.GroupInventory, done func(error)) {
	if len(inventory.GetNextKey()) == 0 {
		done(nil)
		return
	}
	request := &pb.DescribeGroupRequest{Group: inventory.Group, StartKey: inventory.NextKey}
	rpc.CallGroupHedged(caller, api.DescribeGroup, request, describeTimeout, func(page *pb.GroupInventory, err error) {
		isSameSeal := page.GetSealedIncarnation() == inventory.SealedIncarnation &&
			page.GetInstalled().GetIncarnation() == inventory.Installed.GetIncarnation()
		switch {
		case err != nil:
			done(err)
		case !isSameSeal:
			done(fmt.Errorf("the inventory of incarnation %d continues in incarnation %d", inventory.SealedIncarnation,
				page.SealedIncarnation))
		default:
			inventory.Spans = append(inventory.Spans, page.Spans...)
			inventory.NextKey = page.NextKey
			readRemainingPages(caller, inventory, done)
		}
	})
}

func (r *recoverer) dialGroup(addresses []string) *rpc.Group {
	group := rpc.NewGroup(r.calls, addresses, describeTimeout)
	group.SetTransferTimeout(inventoryTransferTimeout)
	return group
}

// runConcurrently starts all calls, and passes their first error to done once they have ended on one executor.
func runConcurrently(calls []func(done func(error)), done func(error)) {
	pendingCount := len(calls) + 1
	var firstError error
	finish := func(err error) {
		firstError = cmp.Or(firstError, err)
		pendingCount--
		if pendingCount == 0 {
			done(firstError)
		}
	}
	for _, call := range calls {
		call(finish)
	}
	finish(nil)
}

// evaluateSurvey previews the plan of request. sealable is nil unless an attempt can succeed; it then has the
// inventories of the plan's groups, and may be empty.
func (r *recoverer) evaluateSurvey(
	request *pb.RecoverClusterRequest, groups []*surveyedGroup,
) (response *pb.RecoverClusterResponse, sealable []*pb.GroupInventory) {
	response = &pb.RecoverClusterResponse{Refusal: r.checkLostGroups(request, groups)}
	groups = slices.DeleteFunc(slices.Clone(groups), func(group *surveyedGroup) bool {
		return slices.Contains(request.LostGroups, group.id)
	})
	inventories := []*pb.GroupInventory{}
	isNeeded := len(request.LostGroups) > 0 && !r.losses.hasDroppedGroups(request.LostGroups)
	for _, group := range groups {
		inventory := group.inventory
		response.Groups = append(response.Groups,
			&pb.SurveyedGroup{Id: group.id, Addresses: group.addresses, HasLeader: inventory.GetIsLeader()})
		if group.hasTwoLeaders {
			response.Refusal = fmt.Sprintf("two sets of nodes run group %d; stop those that are not to continue", group.id)
		}
		if inventory == nil {
			isNeeded = true
			continue
		}
		// The checks after the loop use the result.
		_ = r.losses.observeValues(issuedValues{incarnation: inventory.SealedIncarnation, lineage: inventory.Lineage})
		inventory.IsForced = inventory.IsForced || !inventory.IsLeader
		isNeeded = isNeeded || inventory.IsForced || inventory.SealedIncarnation > inventory.Installed.GetIncarnation()
		inventories = append(inventories, inventory)
	}
	if request.RequestId == 0 && !request.DryRun && r.losses.isOutdated() {
		response.Refusal = "a group has had a later recovery than this one; repeat the command"
	}
	if response.Refusal != "" {
		return response, nil
	}
	if waiting := r.checkNodes(); waiting != nil { // The survey may have shown that the catalog is outdated.
		return waiting, nil
	}
	if !isNeeded && !r.losses.awaitsRecovery() {
		unneeded := r.describeLastRecovery()
		unneeded.IsUnneeded = true
		unneeded.Groups = response.Groups
		return unneeded, nil
	}
	plan := r.buildPlan(request, 1, inventories, response)
	var omitted []keyspace.GroupID
	if plan != nil {
		omitted = plan.OmittedGroups
	}
	for _, group := range groups {
		if !group.inventory.GetIsLeader() && !slices.Contains(omitted, keyspace.GroupID(group.id)) {
			response.AwaitedGroups = append(response.AwaitedGroups, group.id)
		}
	}
	if len(response.AwaitedGroups) > 0 {
		markUndecided(response.LossySpans[min(len(r.view.ListStagedLosses()), len(response.LossySpans)):])
		response.Refusal = "" // It may not hold once those groups have answered.
		response.WaitReason = fmt.Sprintf("waiting for a leader of the groups %v", response.AwaitedGroups)
	}
	if response.Refusal != "" || response.WaitReason != "" {
		return response, nil
	}
	return response, slices.DeleteFunc(inventories, func(inventory *pb.GroupInventory) bool {
		return slices.Contains(omitted, keyspace.GroupID(inventory.Group))
	})
}

// markUndecided keeps only the bounds of spans. A replica without a leader may not have applied its log, so its
// inventory shows which spans the other groups cannot prove, but not what will become of them.
func markUndecided(spans []*pb.LossySpan) {
	for index, lossy := range spans {
		spans[index] = &pb.LossySpan{Span: lossy.Span, Cause: "no_leader"}
	}
}

// checkLostGroups says why the groups of request cannot be lost, or returns "".
func (r *recoverer) checkLostGroups(request *pb.RecoverClusterRequest, groups []*surveyedGroup) string {
	for _, id := range request.LostGroups {
		index := slices.IndexFunc(groups, func(group *surveyedGroup) bool { return group.id == id })
		isUnknown := index < 0 && !r.losses.isCatalogForced() && !r.losses.hasDroppedGroups([]uint32{id})
		if keyspace.GroupID(id) == keyspace.CatalogGroup || isUnknown {
			return fmt.Sprintf("storage group %d does not exist; \"hollowbrook status\" lists the groups", id)
		}
		if index >= 0 && groups[index].inventory.GetIsLeader() {
			return fmt.Sprintf("group %d has a leader, so it is not lost; to give it up, stop its nodes first", id)
		}
	}
	return ""
}

// buildPlan sets the lossy spans of response, and its refusal unless request permits the plan. It returns nil if the
// inventories have no plan.
func (r *recoverer) buildPlan(
	request *pb.RecoverClusterRequest, incarnation uint64, inventories []*pb.GroupInventory,
	response *pb.RecoverClusterResponse,
) *recoveryplan.Plan {
	input := recoveryplan.Input{
		Incarnation:     incarnation,
		Inventories:     inventories,
		LastRouteID:     r.state.LastRouteID(),
		LastImportEpoch: r.view.GetFirstImportEpoch(r.term + 1),
		HasStagedLosses: len(r.view.ListStagedLosses()) > 0,
		CanAbortLoans:   version.AbortedLoans.IsEnabled(r.view.Settings().GetClusterVersion()),
	}
	for _, id := range request.PreferredGroups {
		input.PreferredGroups = append(input.PreferredGroups, keyspace.GroupID(id))
	}
	plan, err := recoveryplan.Build(input)
	if conflict, isConflict := errors.AsType[*recoveryplan.ConflictError](err); isConflict {
		response.Refusal = fmt.Sprintf("groups %d and %d both serve the keys %s; name the one that keeps them with "+
			"--prefer-group", conflict.Groups[0], conflict.Groups[1], conflict.Span)
		return nil
	} else if err != nil {
		response.Refusal = err.Error()
		return nil
	}
	response.LossySpans = joinLossySpans(r.view.ListStagedLosses(), plan.LossySpans)
	if len(plan.LossySpans) > 0 {
		response.Refusal = r.checkLossIsAccepted(request, plan.Record.Groups)
	}
	return plan
}

// checkLossIsAccepted says why request does not permit a lossy plan of groups, or returns "". Only the operator can
// know that no silent group has the missing copies, if the catalog may have lost that group's creation.
func (r *recoverer) checkLossIsAccepted(request *pb.RecoverClusterRequest, groups []uint32) string {
	lostGroups := slices.Compact(slices.Sorted(slices.Values(request.LostGroups)))
	switch {
	case !request.AcceptsDataLoss:
		return "the plan may lose acknowledged writes, so it needs --accept-data-loss"
	case !r.losses.isCatalogForced():
		return ""
	case request.GroupCount == nil:
		return fmt.Sprintf("the plan may lose acknowledged writes, and the forced catalog may not know every group; it has "+
			"found the groups %v. Start every node, and pass the number of storage groups, with the lost ones, as "+
			"--group-count", groups)
	case int(*request.GroupCount) != len(groups)+len(lostGroups):
		return fmt.Sprintf("--group-count is %d, but the catalog has found the groups %v, and %d are declared lost; start "+
			"the nodes of the others, or name them with --lost-group", *request.GroupCount, groups, len(lostGroups))
	}
	return ""
}

// joinLossySpans returns earlier, followed by those of planned that it lacks.
func joinLossySpans(earlier []*pb.LossySpan, planned []recoveryplan.LossySpan) []*pb.LossySpan {
	type bounds struct{ start, end string }
	isListed := map[bounds]bool{}
	for _, lossy := range earlier {
		span := lossy.Span.Decode()
		isListed[bounds{string(span.Start), string(span.End)}] = true
	}
	joined := earlier
	for _, lossy := range planned {
		if !isListed[bounds{string(lossy.Start), string(lossy.End)}] {
			joined = append(joined, &pb.LossySpan{
				Span: pb.NewSpan(lossy.Span), Owner: uint32(lossy.Owner), Cause: string(lossy.Cause), Group: uint32(lossy.Group),
			})
		}
	}
	return joined
}

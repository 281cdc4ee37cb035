package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// resumeInterval is the pause after a failed attempt, and upgradeRecoveryInterval that between the attempts of the
	// recovery that follows an upgrade.
	resumeInterval          = 500 * time.Millisecond
	upgradeRecoveryInterval = 5 * time.Second
)

// recoverer runs the recoveries of one term: it surveys the groups, commits the start, seals the groups, stages the
// plan, installs it in each group, and commits it. The log stores only the request, so after any interruption a new
// incarnation starts from the survey. [recoveryplan] has the reasons.
type recoverer struct {
	*catalogTerm
	losses   *lossMonitor
	proposer *proposer
	groups   *groupMonitor
	nodes    *nodeMonitor

	// needsVersionStep lets the cluster version rise without the nodes that are down.
	needsVersionStep bool
	// running is the attempt that this term drives, or nil.
	running    *recoveryAttempt
	isResuming bool
	resumeAt   time.Duration
	// progress says why the recovery has not ended. It is never nil.
	progress *pb.RecoverClusterResponse
}

// recoverCluster serves [api.RecoverCluster].
func (r *recoverer) recoverCluster(request *pb.RecoverClusterRequest, reply func(*pb.RecoverClusterResponse, error)) {
	finish := func(response *pb.RecoverClusterResponse) {
		response.ClusterId = r.view.ClusterID()
		reply(response, nil)
	}
	switch {
	case request.RequestId == 0 && !request.DryRun:
		reply(nil, catalog.Errorf(catalog.ErrInvalid, "a recovery needs a request ID"))
	case request.DryRun || r.view.GetRequestResult(request.RequestId) == nil:
		r.startAttempt(request, 0, finish)
	case r.view.GetRecoveryAttempt() != nil:
		finish(proto.CloneOf(r.progress))
	default:
		response := r.describeLastRecovery()
		response.IsDone = true
		finish(response)
	}
}

func (r *recoverer) describeLastRecovery() *pb.RecoverClusterResponse {
	result := r.view.GetRecoveryResult()
	return &pb.RecoverClusterResponse{
		LossySpans:        result.GetLossySpans(),
		EarlierLossySpans: result.GetEarlierLossySpans(),
		ForcedGroups:      result.GetForcedGroups(),
		DroppedGroups:     result.GetDroppedGroups(),
		OldCopyCount:      uint32(len(r.view.ListOldCopies())),
	}
}

// resumeRecovery continues the recovery that the log has in progress. It also starts the one that a catalog needs
// whose force precedes the upgrade, provided that it loses nothing.
func (r *recoverer) resumeRecovery() {
	attempt := r.view.GetRecoveryAttempt()
	isDue := attempt != nil || r.view.WasForcedBeforeUpgrade()
	if !isDue || r.running.isCurrent() || r.isResuming || r.now() < r.resumeAt {
		return
	}
	request := &pb.RecoverClusterRequest{}
	interval := upgradeRecoveryInterval
	if attempt != nil {
		request = proto.CloneOf(attempt.Request)
		request.RequestId = 0
		interval = resumeInterval
	}
	r.isResuming = true
	r.startAttempt(request, attempt.GetIncarnation(), func(response *pb.RecoverClusterResponse) {
		r.isResuming = false
		r.resumeAt = r.now() + interval
		if r.view.GetRecoveryAttempt() == attempt {
			r.progress = response
		}
	})
}

// startAttempt surveys the groups, and begins an attempt if that can succeed. A request without an ID is no operator's.
func (r *recoverer) startAttempt(
	request *pb.RecoverClusterRequest, resumedIncarnation uint64, done func(*pb.RecoverClusterResponse),
) {
	if response := r.checkNodes(); response != nil {
		done(response)
		return
	}
	listedGroups := r.listGroupIDs()
	r.runSurvey(request, "", func(
		groups []*surveyedGroup, response *pb.RecoverClusterResponse, inventories []*pb.GroupInventory,
	) {
		if request.DryRun || inventories == nil {
			done(response)
			return
		}
		if !version.PlannedRecovery.IsEnabled(r.view.Settings().GetClusterVersion()) {
			r.needsVersionStep = true
			response.WaitReason = "raising the cluster version"
			done(response)
			return
		}
		floor := max(r.view.Version(), r.view.GetLatestIncarnation(), r.losses.reported.incarnation, uint64(r.replica.Now()))
		// The end of the current attempt may precede this start in the log, which must then fail: its survey is outdated.
		begin := &pb.BeginRecovery{
			Incarnation:        recoveryplan.SelectIncarnation(inventories, floor, r.config.Platform.Random()),
			Request:            request,
			ResumedIncarnation: cmp.Or(resumedIncarnation, r.view.GetRecoveryAttempt().GetIncarnation()),
			IsCatalogOutdated:  r.losses.isOutdated(),
		}
		action := &pb.CatalogCommand_BeginRecovery{BeginRecovery: begin}
		command := &pb.CatalogCommand{RequestId: request.RequestId, Action: action}
		r.proposer.propose(command, func(_ *pb.CommandResult, err error) {
			response.WaitReason = "sealing the groups"
			if err != nil {
				response.WaitReason = fmt.Sprintf("committing the start of the recovery: %v", err)
			} else if r.view.GetRecoveryAttempt().GetIncarnation() == begin.Incarnation {
				r.progress = proto.CloneOf(response)
				// A group may have been created or removed during the survey. resumeRecovery then repeats that, and the
				// start has frozen the groups.
				if slices.Equal(listedGroups, r.listGroupIDs()) {
					r.runAttempt(begin, groups, inventories)
				}
			}
			done(response)
		})
	})
}

func (r *recoverer) listGroupIDs() (ids []uint32) {
	for _, record := range r.view.ListGroups() {
		ids = append(ids, record.Id)
	}
	return ids
}

// checkNodes returns nil once the catalog knows the running nodes, and all of them can take part.
func (r *recoverer) checkNodes() *pb.RecoverClusterResponse {
	var outdatedNames []string
	for _, node := range r.view.ListNodes() {
		supportedVersion := r.nodes.states[node.Name].heartbeat.GetMaxClusterVersion()
		if r.nodes.isNodeUp(node.Name) && !version.PlannedRecovery.IsEnabled(supportedVersion) {
			outdatedNames = append(outdatedNames, node.Name)
		}
	}
	if len(outdatedNames) > 0 {
		return &pb.RecoverClusterResponse{
			NeedsUpgrade: true,
			Refusal: fmt.Sprintf("a recovery needs cluster version %d; upgrade %s first", version.PlannedRecovery,
				strings.Join(outdatedNames, ", ")),
		}
	}
	if r.nodes.isAwaitingHeartbeats() || r.losses.isCatalogForced() && r.now() < r.losses.nodesKnownAt {
		return &pb.RecoverClusterResponse{WaitReason: "waiting for the nodes to register"}
	}
	return nil
}

// describeWait says what the cluster needs from a recovery, or returns "".
func (r *recoverer) describeWait() string {
	const command = "\"hollowbrook node force-recover catalog\""
	reason := cmp.Or(r.progress.Refusal, r.progress.WaitReason, "starting")
	switch {
	case r.losses.isOutdated():
		return "this catalog lacks changes that the cluster has; stop its nodes, or, if the cluster has no other, run " +
			command
	case r.view.GetRecoveryAttempt() != nil:
		return "a recovery is in progress: " + reason
	case r.view.IsForced() && !version.PlannedRecovery.IsEnabled(r.view.Settings().GetClusterVersion()):
		return "the catalog has been forced; finish the upgrade, or run " + command
	case r.view.IsForced():
		return "the catalog has been forced; run " + command
	}
	return ""
}

func (r *recoverer) planDiscard(*pb.DiscardOldCopies) (*pb.CatalogCommand, error) {
	if len(r.view.ListOldCopies()) == 0 {
		return nil, catalog.Errorf(catalog.ErrNotFound, "no group retains an old copy")
	}
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_DiscardOldCopies{DiscardOldCopies: &pb.DiscardOldCopies{}}}, nil
}

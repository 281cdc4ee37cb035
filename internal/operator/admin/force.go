package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// forceTimeout covers a replica's wait for the members that do not answer.
	forceTimeout = 10 * time.Second
	// surveyTimeout covers the catalog's wait for the replicas that do not answer.
	surveyTimeout = 10 * time.Second
	// discardOutageTimeout is how long a discard that has begun waits for an unavailable catalog.
	discardOutageTimeout = time.Minute
)

// RecoveryOptions is the operator's part of a forced recovery.
type RecoveryOptions struct {
	// AcceptsDataLoss applies the recovery. Without it nothing changes.
	AcceptsDataLoss bool
	// LostGroups are gone for good. Their spans continue from older copies, or empty.
	LostGroups []keyspace.GroupID
	// GroupCount is the number of storage groups, including LostGroups. A forced catalog needs it for a lossy plan.
	GroupCount *uint32
	// PreferredGroups decides which of two groups keeps a span that both serve.
	PreferredGroups []keyspace.GroupID
}

// Recovery is the document of the force-recover command.
type Recovery struct {
	ClusterID string           `json:"cluster_id"`
	Group     keyspace.GroupID `json:"group"`
	// Applied is true once the recovery has ended.
	Applied bool `json:"applied"`
	// Source is the address of the replica whose log, up to LastIndex, becomes the group's. It is empty if the group has
	// a leader.
	Source    string   `json:"source"`
	LastIndex uint64   `json:"last_index"`
	LastTerm  uint64   `json:"last_term"`
	Kept      []string `json:"kept"`
	Removed   []string `json:"removed"`
	// Warning states what the log may lose.
	Warning string `json:"warning"`
	// LossySpans may lose, or may have lost, acknowledged writes. It is nil until the catalog has surveyed the groups.
	LossySpans []LossySpan `json:"lossy_spans"`
	// EarlierLossySpans are those of the preceding recoveries, until the catalog's history expires.
	EarlierLossySpans []LossySpan `json:"earlier_lossy_spans,omitempty"`
	// AwaitedGroups are the other groups without a leader.
	AwaitedGroups []keyspace.GroupID `json:"awaited_groups,omitempty"`
	// OldCopyCount is the number of copies that stay until [Client.DiscardOldCopies].
	OldCopyCount uint32 `json:"old_copy_count,omitempty"`
}

// LossySpan is a span that may lack acknowledged writes after a recovery.
type LossySpan struct {
	documents.Span
	Owner keyspace.GroupID `json:"owner"`
	// Cause is forced, missing_copy, no_copy, conflict or omitted. It concerns CausingGroup, unless that is 0. While a
	// group has no leader it is no_leader, and Owner is 0.
	Cause        string           `json:"cause"`
	CausingGroup keyspace.GroupID `json:"causing_group,omitempty"`
}

// decodeLossySpans never returns nil.
func decodeLossySpans(encoded []*pb.LossySpan) []LossySpan {
	spans := []LossySpan{}
	for _, lossy := range encoded {
		spans = append(spans, LossySpan{
			Span:         documents.NewSpan(lossy.Span.Decode()),
			Owner:        keyspace.GroupID(lossy.Owner),
			Cause:        lossy.Cause,
			CausingGroup: keyspace.GroupID(lossy.Group),
		})
	}
	return spans
}

func (r *Recovery) setOutcome(response *pb.RecoverClusterResponse) {
	r.ClusterID = fmt.Sprintf("%016x", response.ClusterId)
	r.OldCopyCount = response.OldCopyCount
	r.LossySpans = decodeLossySpans(response.LossySpans)
	r.EarlierLossySpans = decodeLossySpans(response.EarlierLossySpans)
	r.AwaitedGroups = nil
	for _, id := range response.AwaitedGroups {
		if keyspace.GroupID(id) != r.Group {
			r.AwaitedGroups = append(r.AwaitedGroups, keyspace.GroupID(id))
		}
	}
}

// forcedRecovery is one call of [Client.ForceRecover].
type forcedRecovery struct {
	*Client
	options  RecoveryOptions
	document Recovery
}

// ForceRecover restarts the group from its newest reachable log, unless it has a leader, and removes the replicas that
// do not answer. The catalog then recomputes all routes from the groups' logs. Acknowledged writes may be lost. The
// call may be interrupted and repeated at any step. The document is valid after an error too.
//
// Forcing [keyspace.CatalogGroup] needs no catalog leader. It needs a network with a cluster ID, unless the endpoints
// identify the cluster.
func (c *Client) ForceRecover(ctx context.Context, id keyspace.GroupID, options RecoveryOptions) (Recovery, error) {
	r := &forcedRecovery{Client: c, options: options, document: Recovery{Group: id, Kept: []string{}, Removed: []string{}}}
	err := r.run(ctx)
	return r.document, err
}

// DiscardOldCopies lets the groups delete the copies that recoveries have retained. They delete a limited number at a
// time, so it returns once they have begun with the last ones. That can take minutes, so after the first batch it
// tolerates a short outage of the catalog.
func (c *Client) DiscardOldCopies(ctx context.Context) error {
	var lastAnswerTime time.Time
	return c.waitUntil(ctx, func() (pending string, _ error) {
		var status documents.Status
		_, err := callCatalog(ctx, c, api.DiscardOldCopies, &pb.DiscardOldCopies{RequestId: c.newRequestID()})
		if err == nil {
			lastAnswerTime = time.Now()
			status, err = c.GetStatus(ctx)
		}
		hasBegun := !lastAnswerTime.IsZero()
		switch {
		case hasBegun && rpc.GetCode(err) == rpc.CodeNotFound: // An unanswered request has discarded the last batch.
			return "", nil
		case hasBegun && isTemporary(err) && time.Since(lastAnswerTime) < discardOutageTimeout:
			return err.Error(), nil
		case err != nil || len(status.OldCopyGroups) == 0:
			return "", err
		}
		return fmt.Sprintf("the groups %v are deleting old copies, and have more", status.OldCopyGroups), nil
	})
}

func (r *forcedRecovery) run(ctx context.Context) error {
	id := r.document.Group
	if id == keyspace.CatalogGroup {
		hadLeader, err := r.forceCatalog(ctx)
		if err != nil || !hadLeader && !r.options.AcceptsDataLoss {
			return err
		}
		return r.recoverCluster(ctx)
	}
	preview, err := r.sendRequest(ctx, true)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(preview.Groups, func(group *pb.SurveyedGroup) bool { return group.Id == uint32(id) })
	switch {
	case slices.Contains(r.options.LostGroups, id):
	case index < 0:
		return fmt.Errorf("group %d does not exist; \"hollowbrook status\" lists the groups", id)
	case !preview.Groups[index].HasLeader:
		if err := r.forceLog(ctx, preview.Groups[index].Addresses); err != nil {
			return err
		}
	}
	if !r.options.AcceptsDataLoss {
		return r.checkIsNeeded(preview)
	}
	return r.recoverCluster(ctx)
}

func (r *forcedRecovery) forceCatalog(ctx context.Context) (hasLeader bool, err error) {
	isClusterNamed := r.config.Network.ClusterID() != 0
	descriptions, err := r.describeEndpoints(ctx, attemptTimeout)
	if err != nil {
		return false, err
	}
	for _, process := range descriptions {
		if process.GetLeaderReplicaId() != 0 {
			hasLeader = true
		}
		if err := checkSupportsRecovery(process); err != nil {
			return false, err
		}
	}
	if hasLeader && r.canReachCatalog(ctx) {
		return true, nil
	}
	clusterID := r.config.Network.ClusterID()
	if clusterID != 0 {
		r.document.ClusterID = fmt.Sprintf("%016x", clusterID)
	}
	if r.options.AcceptsDataLoss && !isClusterNamed {
		if reason := r.findAmbiguousEndpoint(descriptions); reason != "" {
			return false, fmt.Errorf("%s, so forcing the catalog needs --cluster-id; take the ID from earlier output of "+
				"\"hollowbrook status\", or from identity.json in the data directory of a storage node", reason)
		}
	}
	return false, r.forceLog(ctx, r.config.Endpoints)
}

// findAmbiguousEndpoint says why the endpoints may be meant for another cluster than the one that has answered with
// descriptions, or returns "". A node of that cluster could have an endpoint while the real survivor is silent.
func (r *forcedRecovery) findAmbiguousEndpoint(descriptions []*pb.ProcessDescription) string {
	var knownAddresses []string
	memberCount := 0
	for _, process := range descriptions {
		knownAddresses = append(knownAddresses, process.GetEndpoints()...)
		memberCount = max(memberCount, len(process.GetMembers()))
		for _, member := range process.GetMembers() {
			knownAddresses = append(knownAddresses, member.Address)
		}
	}
	if memberCount > 1 && len(r.config.Endpoints) == 1 {
		return "one endpoint does not identify a cluster"
	}
	for index, endpoint := range r.config.Endpoints {
		switch {
		case descriptions[index] != nil:
		case len(knownAddresses) > 0 && !slices.Contains(knownAddresses, endpoint):
			return fmt.Sprintf("the catalog that answers does not know %s", endpoint)
		case !r.isRefusing(endpoint):
			return fmt.Sprintf("a catalog node may run at %s without answering", endpoint)
		}
	}
	return ""
}

func (r *forcedRecovery) isRefusing(address string) bool {
	result := make(chan error, 1)
	rpc.Call(r.calls, address, api.DescribeProcess, &pb.DescribeProcessRequest{}, attemptTimeout,
		func(_ *pb.ProcessDescription, err error) { result <- err })
	return rpc.IsRefused(<-result)
}

// canReachCatalog tells a leader from a replica that has yet to notice the loss of its quorum.
func (r *forcedRecovery) canReachCatalog(ctx context.Context) bool {
	_, err := rpc.Invoke(ctx, r.catalog, api.GetStatus, &pb.AdminQuery{}, surveyTimeout)
	return err == nil
}

// forceLog forces the newest log at addresses, or only describes it unless the options accept the loss.
func (r *forcedRecovery) forceLog(ctx context.Context, addresses []string) error {
	replica, report, err := r.findNewestLog(ctx, addresses)
	if err != nil {
		return err
	}
	if r.options.AcceptsDataLoss {
		report, err = callReplica(ctx, r.Client, replica, api.ForceReplica, &pb.ForceReplicaRequest{}, forceTimeout)
		if err != nil {
			return fmt.Errorf("recover group %d from %s: %w", replica.group, replica.address, err)
		}
	}
	r.document.Source = replica.address
	r.document.LastIndex = report.LastIndex
	r.document.LastTerm = report.LastTerm
	r.document.Kept = listNames(report.Kept)
	r.document.Removed = listNames(report.Removed)
	r.document.Warning = report.Warning
	return nil
}

// findNewestLog returns the replica with the newest log among those that accept a force. A replica refuses if a member
// has a newer log, but it does not know the members that have joined after the end of its own.
func (r *forcedRecovery) findNewestLog(
	ctx context.Context, addresses []string,
) (newest replicaAddress, newestReport *pb.ForceReplicaResponse, _ error) {
	type preview struct {
		replica replicaAddress
		report  *pb.ForceReplicaResponse
		err     error
	}
	id := r.document.Group
	previews := mapConcurrently(addresses, func(address string) preview {
		replica := replicaAddress{address: address, clusterID: r.document.ClusterID, group: id}
		request := &pb.ForceReplicaRequest{DryRun: true}
		report, err := callReplica(ctx, r.Client, replica, api.ForceReplica, request, forceTimeout)
		return preview{replica, report, err}
	})
	var refusals []error
	for _, candidate := range previews {
		order := cmp.Or(cmp.Compare(candidate.report.GetLastTerm(), newestReport.GetLastTerm()),
			cmp.Compare(candidate.report.GetLastIndex(), newestReport.GetLastIndex()))
		if candidate.err != nil {
			refusals = append(refusals, fmt.Errorf("%s: %w", candidate.replica.address, candidate.err))
		} else if newestReport == nil || order > 0 {
			newest = candidate.replica
			newestReport = candidate.report
		}
	}
	if newestReport != nil {
		return newest, newestReport, nil
	}
	if id != keyspace.CatalogGroup {
		refusals = append(refusals, fmt.Errorf("if all its disks are gone for good, pass --lost-group %d", id))
	}
	return newest, nil, fmt.Errorf("no replica of group %d can be forced:\n%w", id, errors.Join(refusals...))
}

// recoverCluster returns once the catalog has committed a plan. Without AcceptsDataLoss, it only previews it.
func (r *forcedRecovery) recoverCluster(ctx context.Context) error {
	response, err := r.sendRequest(ctx, !r.options.AcceptsDataLoss)
	if err == nil {
		err = r.checkIsNeeded(response)
	}
	r.document.Applied = err == nil && r.options.AcceptsDataLoss
	return err
}

// checkIsNeeded fails if there is nothing to recover, unless the call repeats one whose report the catalog has.
func (r *forcedRecovery) checkIsNeeded(response *pb.RecoverClusterResponse) error {
	id := uint32(r.document.Group)
	isCause := func(lossy *pb.LossySpan) bool { return lossy.Group == id && id != uint32(keyspace.CatalogGroup) }
	isRepeat := slices.Contains(response.ForcedGroups, id) || len(r.options.LostGroups) > 0 ||
		slices.ContainsFunc(response.EarlierLossySpans, isCause)
	if !response.IsUnneeded || isRepeat && r.options.AcceptsDataLoss {
		return nil
	}
	r.document.LossySpans = nil
	return fmt.Errorf("group %d has a leader, and needs no recovery", r.document.Group)
}

// sendRequest repeats one request until its outcome is final. It fails once a group has had no leader for the call
// timeout. A recovery that has begun continues without the caller.
func (r *forcedRecovery) sendRequest(
	ctx context.Context, isDryRun bool,
) (response *pb.RecoverClusterResponse, _ error) {
	request := &pb.RecoverClusterRequest{
		RequestId:       r.newRequestID(),
		DryRun:          isDryRun,
		AcceptsDataLoss: true,
		LostGroups:      encodeGroups(r.options.LostGroups),
		GroupCount:      r.options.GroupCount,
		PreferredGroups: encodeGroups(r.options.PreferredGroups),
	}
	lastLeaderTime := time.Now()
	err := r.waitUntil(ctx, func() (pending string, err error) {
		response, err = r.callRecoverCluster(ctx, request)
		if err != nil {
			return "", err
		}
		isSurveyed := response.WaitReason == "" || len(response.AwaitedGroups) > 0
		if isSurveyed {
			r.document.setOutcome(response)
		}
		if len(response.AwaitedGroups) == 0 {
			lastLeaderTime = time.Now()
		}
		switch {
		case response.Refusal != "":
			return "", errors.New(response.Refusal)
		case response.IsDone, response.IsUnneeded, isDryRun && isSurveyed:
			return "", nil
		case time.Since(lastLeaderTime) > r.config.CallTimeout:
			return "", fmt.Errorf("the recovery needs a leader in each group, but the groups %v have none; for each, start "+
				"its nodes and repeat this command, run \"hollowbrook node force-recover\" on it, or pass --lost-group",
				response.AwaitedGroups)
		}
		return cmp.Or(response.WaitReason, "recovering"), nil
	})
	return response, err
}

// callRecoverCluster finds the leader with a quick call, because the survey outlasts the timeout of an attempt.
func (r *forcedRecovery) callRecoverCluster(
	ctx context.Context, request *pb.RecoverClusterRequest,
) (*pb.RecoverClusterResponse, error) {
	if _, err := r.GetStatus(ctx); err != nil {
		return nil, err
	}
	leaderAddress := r.catalog.Preferred()
	// A failure shows again in the next call.
	describe := &pb.DescribeProcessRequest{}
	process, _ := callProcess(ctx, r.Client, leaderAddress, api.DescribeProcess, describe, probeTimeout)
	if err := checkSupportsRecovery(process); err != nil {
		return nil, err
	}
	response, err := callProcess(ctx, r.Client, leaderAddress, api.RecoverCluster, request, surveyTimeout)
	if isTemporary(err) {
		return &pb.RecoverClusterResponse{WaitReason: err.Error()}, nil
	}
	return response, err
}

// checkSupportsRecovery accepts a nil process.
func checkSupportsRecovery(process *pb.ProcessDescription) error {
	if process == nil || version.PlannedRecovery.IsEnabled(process.MaxClusterVersion) {
		return nil
	}
	return fmt.Errorf("a recovery needs cluster version %d; upgrade %s and every other running node first",
		version.PlannedRecovery, process.GetNode().GetName())
}

func encodeGroups(ids []keyspace.GroupID) (encoded []uint32) {
	for _, id := range ids {
		encoded = append(encoded, uint32(id))
	}
	return encoded
}

func (c *Client) getGroupStatus(
	ctx context.Context, id keyspace.GroupID,
) (group documents.GroupStatus, clusterID string, err error) {
	status, err := c.GetStatus(ctx)
	group, found := status.FindGroup(id)
	if err == nil && !found {
		err = fmt.Errorf("group %d does not exist; \"hollowbrook status\" lists the groups", id)
	}
	return group, status.ClusterID, err
}

func listNames(members []*pb.Member) []string {
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = member.Name
	}
	return names
}

package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ErrAlreadyInitialized reports that a catalog node already belongs to a cluster.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized")

// InitOptions holds a new cluster's settings.
type InitOptions struct {
	SchedulerPaused bool
	// AllowSharedHosts permits replicas of one group on one host or in one zone. It lets a cluster run
	// on one machine. It is off by default because one failure can then stop a group; turn it on only
	// for development and tests. See journal/design/placement.md.
	AllowSharedHosts bool
	// ReplacementDelay is how long a replica stays down before a spare replaces it. Zero means
	// [documents.DefaultReplacementDelay], and a negative value disables automatic replacement.
	ReplacementDelay time.Duration
	// LeaderZones is as in [Client.SetLeaderZones].
	LeaderZones []string
}

// Init creates the catalog group from the nodes at all endpoints, and waits for its leader. It
// waits up to the call timeout for each node to listen. [Client.AddGroups] is the next step.
func (c *Client) Init(ctx context.Context, options InitOptions) error {
	options.ReplacementDelay = cmp.Or(options.ReplacementDelay, documents.DefaultReplacementDelay)
	bootstrap := &pb.CatalogBootstrap{Initialize: &pb.InitializeCatalog{ClusterId: c.newRequestID(),
		Settings: &pb.ClusterSettings{
			SchedulerPaused: options.SchedulerPaused, AllowSharedHosts: options.AllowSharedHosts,
			ReplacementDelayMs: max(options.ReplacementDelay.Milliseconds(), 0),
			LeaderZones:        slices.Compact(slices.Sorted(slices.Values(options.LeaderZones))),
		}}}
	processes, err := c.describeEmptyCatalogNodes(ctx)
	if err != nil {
		return err
	}
	// Concurrent commands use one order, so the first node decides between them.
	endpoints := slices.SortedFunc(slices.Values(c.config.Endpoints), func(a, b string) int {
		return cmp.Compare(processes[a].Node.Name, processes[b].Node.Name)
	})
	settings := bootstrap.Initialize.Settings
	settings.ClusterVersion = math.MaxUint32
	for _, endpoint := range endpoints {
		settings.ClusterVersion = min(settings.ClusterVersion, processes[endpoint].MaxClusterVersion)
		bootstrap.Initialize.Nodes = append(bootstrap.Initialize.Nodes, processes[endpoint].Node)
		bootstrap.Incarnations = append(bootstrap.Incarnations, processes[endpoint].Incarnation)
	}
	for _, endpoint := range endpoints {
		if _, err := callProcess(ctx, c, endpoint, api.BootstrapCatalog, bootstrap, c.config.CallTimeout); err != nil {
			_, cause := c.describeEmptyCatalogNodes(ctx)
			if endpoint == endpoints[0] && errors.Is(cause, ErrAlreadyInitialized) {
				return cause
			}
			return fmt.Errorf("create the catalog on %s: %w", endpoint, err)
		}
	}
	_, err = c.GetStatus(ctx)
	return err
}

// describeEmptyCatalogNodes returns the process at each endpoint, or an error unless they can form a new catalog.
func (c *Client) describeEmptyCatalogNodes(ctx context.Context) (map[string]*pb.ProcessDescription, error) {
	processes := map[string]*pb.ProcessDescription{}
	for _, endpoint := range c.config.Endpoints {
		process, err := callProcess(ctx, c, endpoint, api.DescribeProcess, &pb.DescribeProcessRequest{}, c.config.CallTimeout)
		switch {
		case err != nil:
			return nil, fmt.Errorf("every catalog node must run for init: %w", err)
		case process.ClusterId != 0:
			return nil, fmt.Errorf("%w: %s belongs to cluster %016x", ErrAlreadyInitialized, endpoint, process.ClusterId)
		case !process.Node.GetCatalog():
			return nil, fmt.Errorf("%s is a storage node; the endpoints must be catalog nodes", endpoint)
		case len(c.config.Endpoints) == 1 && len(process.Endpoints) > 1:
			return nil, fmt.Errorf("a catalog of %s alone would tolerate no fault, and cannot grow; "+
				"name every catalog node, as its configuration does: --endpoints %s",
				endpoint, strings.Join(process.Endpoints, ","))
		}
		processes[endpoint] = process
	}
	return processes, nil
}

// AddGroups creates count storage groups from spares that the catalog selects, and waits until
// they serve. A new cluster's first group gets the first route.
func (c *Client) AddGroups(ctx context.Context, count int) ([]keyspace.GroupID, error) {
	if count < 1 || count > math.MaxUint16 {
		return nil, fmt.Errorf("the group count is %d, but it must be at least 1 and at most %d", count, math.MaxUint16)
	}
	return c.addGroups(ctx, &pb.AddGroupsRequest{Count: uint32(count)})
}

// EnsureGroups adds as many groups as the cluster lacks to have total that are not draining.
func (c *Client) EnsureGroups(ctx context.Context, total int) ([]keyspace.GroupID, error) {
	if total < 1 || total > math.MaxUint16 {
		return nil, fmt.Errorf("the group total %d is outside [1, %d]", total, math.MaxUint16)
	}
	return c.addGroups(ctx, &pb.AddGroupsRequest{Count: uint32(total), IsTotal: true})
}

// AddGroupsOf creates one storage group for each list of node names, with consecutive IDs in that
// order. It waits until the nodes have registered, and then until the groups serve.
func (c *Client) AddGroupsOf(ctx context.Context, groups [][]string) ([]keyspace.GroupID, error) {
	request := &pb.AddGroupsRequest{}
	for _, names := range groups {
		request.Groups = append(request.Groups, &pb.NodeNames{Names: names})
	}
	registration, cancel := context.WithTimeoutCause(ctx, c.config.CallTimeout,
		errors.New("check its name, and that it runs with this catalog's endpoints"))
	defer cancel()
	err := c.waitForStatus(registration, func(status documents.Status) string {
		for _, name := range slices.Concat(groups...) {
			if !status.HasNode(name) {
				return fmt.Sprintf("node %q has not registered", name)
			}
		}
		return ""
	})
	if err != nil {
		return nil, err
	}
	return c.addGroups(ctx, request)
}

func (c *Client) addGroups(ctx context.Context, request *pb.AddGroupsRequest) ([]keyspace.GroupID, error) {
	request.RequestId = c.newRequestID()
	result, err := callCatalog(ctx, c, api.AddGroups, request)
	if err != nil {
		return nil, err
	}
	ids := []keyspace.GroupID{}
	for _, id := range result.Groups {
		ids = append(ids, keyspace.GroupID(id))
	}
	return ids, c.waitForStatus(ctx, func(status documents.Status) string {
		for _, id := range ids {
			if group, _ := status.FindGroup(id); group.State != documents.GroupActive {
				return fmt.Sprintf("group %d has not elected its first leader", id)
			}
		}
		return ""
	})
}

// DrainGroup moves a group's routes to other groups, and waits until the group is removed and its
// nodes are spares.
func (c *Client) DrainGroup(ctx context.Context, id keyspace.GroupID) error {
	if _, err := callCatalog(ctx, c, api.DrainGroup, &pb.DrainGroupRequest{
		RequestId: c.newRequestID(), Group: uint32(id),
	}); err != nil {
		return err
	}
	return c.waitUntil(ctx, func() (string, error) {
		status, err := c.GetStatus(ctx)
		group, found := status.FindGroup(id)
		if !found {
			return "", err
		}
		if group.State != documents.GroupDraining {
			return "", fmt.Errorf("the drain of group %d was cancelled", id)
		}
		const discard = "\"hollowbrook group discard-old-copies\""
		if group.RouteCount == 0 && slices.Contains(status.OldCopyGroups, id) {
			return "", fmt.Errorf("group %d has no routes, but keeps old copies; its drain ends after %s", id, discard)
		}
		if group.RouteCount == 0 && group.RetainsEvents {
			return fmt.Sprintf("group %d has no routes; it is removed once the retention of its feeds has passed", id), nil
		}
		pending := fmt.Sprintf("group %d is draining: %d routes remain, %d handoffs are in progress", id, group.RouteCount,
			status.PendingHandoffs)
		if len(status.OldCopyGroups) > 0 && status.PendingHandoffs == 0 {
			pending += "; it may wait for " + discard
		}
		return pending, nil
	})
}

// CancelDrain returns a draining group to service. Routes that have moved stay where they are.
func (c *Client) CancelDrain(ctx context.Context, id keyspace.GroupID) error {
	_, err := callCatalog(ctx, c, api.DrainGroup, &pb.DrainGroupRequest{
		RequestId: c.newRequestID(), Group: uint32(id), Cancel: true,
	})
	return err
}

// ReplaceNode replaces a storage or catalog node with spare, or with a spare that the catalog
// selects if it is empty. It waits until the node has left its group.
func (c *Client) ReplaceNode(ctx context.Context, name, spare string) error {
	if _, err := callCatalog(ctx, c, api.ReplaceNode, &pb.ReplaceNodeRequest{
		RequestId: c.newRequestID(), Name: name, Spare: spare,
	}); err != nil {
		return err
	}
	return c.waitForStatus(ctx, func(status documents.Status) string {
		if replica, id, found := status.FindReplica(name); found && replica.Departing {
			group, _ := status.FindGroup(id)
			return describeReplacement(name, group)
		}
		return ""
	})
}

// describeReplacement says what the replacement of name waits for. A voter leaves only once all learners
// are ready, so after a forced recovery its replacement also waits for every missing replica.
func describeReplacement(name string, group documents.GroupStatus) string {
	if group.WaitReason != "" {
		return fmt.Sprintf("the replacement of %s needs a leader of group %d: %s", name, group.ID, group.WaitReason)
	}
	text := fmt.Sprintf("the replacement of %s is catching up with group %d", name, group.ID)
	for _, replica := range group.Replicas {
		if replica.State == documents.ReplicaDown && !replica.Departing {
			text += fmt.Sprintf("; it may wait until %s, which is down, is started or replaced too", replica.Name)
		}
	}
	return text
}

// SetReplacementDelay sets how long a replica stays down before a spare replaces it. Zero disables
// automatic replacement.
func (c *Client) SetReplacementDelay(ctx context.Context, delay time.Duration) error {
	_, err := callCatalog(ctx, c, api.UpdateSettings, &pb.UpdateSettingsRequest{
		RequestId: c.newRequestID(), ReplacementDelayMs: new(delay.Milliseconds()),
	})
	return err
}

// CheckSafeToStop reports whether every group keeps a quorum if the named nodes stop together.
func (c *Client) CheckSafeToStop(ctx context.Context, names ...string) (documents.StopCheck, error) {
	return queryDocument[documents.StopCheck](ctx, c, api.CheckSafeToStop, &pb.AdminQuery{Names: names})
}

// WaitUntilSafeToStop waits until [Client.CheckSafeToStop] succeeds.
func (c *Client) WaitUntilSafeToStop(ctx context.Context, names ...string) error {
	return c.waitUntil(ctx, func() (string, error) {
		check, err := c.CheckSafeToStop(ctx, names...)
		return strings.Join(check.Reasons, "; "), err
	})
}

// TransferLeadership makes the named node, or any healthy follower if name is empty, the leader of
// a group, which may be [keyspace.CatalogGroup]. It waits for the change and returns the new leader.
func (c *Client) TransferLeadership(ctx context.Context, id keyspace.GroupID, name string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.CallTimeout)
	defer cancel()
	var requestedAt time.Time
	var successors []string
	noSuccessor := fmt.Sprintf("group %d has no leader, or no healthy voter to take over", id)
	err := c.waitUntil(ctx, func() (string, error) {
		if name == "" { // The request names its target, so that a resent one causes no second change.
			var err error
			successors, err = c.listSuccessors(ctx, id)
			if len(successors) == 0 {
				return noSuccessor, err
			}
			name = successors[0]
		}
		if time.Since(requestedAt) > attemptTimeout {
			response, err := callCatalog(ctx, c, api.TransferLeadership, &pb.TransferLeadershipRequest{
				Group: uint32(id), Name: name,
			})
			if err != nil {
				return "", err
			}
			if response.Name == "" {
				if len(successors) > 0 && requestedAt.IsZero() { // Only the catalog knows which voters keep up.
					name = successors[(slices.Index(successors, name)+1)%len(successors)]
				}
				return noSuccessor, nil
			}
			requestedAt = time.Now()
		}
		status, err := c.GetStatus(ctx)
		if group, _ := status.FindGroup(id); err == nil && group.Leader != name {
			return fmt.Sprintf("%s does not lead group %d yet", name, id), nil
		}
		return "", err
	})
	return name, err
}

// listSuccessors returns the voters after the leader, so that repeated transfers visit every member. Those with a
// low disk are last, because they may hand over again at once.
func (c *Client) listSuccessors(ctx context.Context, id keyspace.GroupID) ([]string, error) {
	group, _, err := c.getGroupStatus(ctx, id)
	index := slices.IndexFunc(group.Replicas, func(replica documents.ReplicaStatus) bool {
		return replica.Name == group.Leader
	})
	if index < 0 {
		return nil, err
	}
	var names, lowDiskNames []string
	for _, replica := range slices.Concat(group.Replicas[index+1:], group.Replicas[:index]) {
		switch {
		case replica.State != documents.ReplicaVoter || replica.Departing:
		case replica.IsDiskLow():
			lowDiskNames = append(lowDiskNames, replica.Name)
		default:
			names = append(names, replica.Name)
		}
	}
	return append(names, lowDiskNames...), nil
}

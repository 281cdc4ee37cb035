package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// forceTimeout covers a replica's wait for the members that do not answer.
const forceTimeout = 10 * time.Second

// Recovery is the document of the force-recover command.
type Recovery struct {
	Group keyspace.GroupID `json:"group"`
	// Applied is false for a dry run.
	Applied bool `json:"applied"`
	// Source is the address of the replica whose log, up to LastIndex, becomes the group's.
	Source    string   `json:"source"`
	LastIndex uint64   `json:"last_index"`
	LastTerm  uint64   `json:"last_term"`
	Kept      []string `json:"kept"`
	Removed   []string `json:"removed"`
	// Warning states what may be lost.
	Warning string `json:"warning"`
}

// ForceRecover restarts a group that has no leader from its newest reachable log, and removes the
// replicas that do not answer. Acknowledged writes may be lost. Unless apply is set, it only reports.
// For [keyspace.CatalogGroup] it needs no catalog leader.
func (c *Client) ForceRecover(ctx context.Context, id keyspace.GroupID, apply bool) (Recovery, error) {
	addresses, clusterID, err := c.listReplicaAddresses(ctx, id)
	if err != nil {
		return Recovery{}, err
	}
	// Each replica refuses unless its log is the newest, so at most the right one proceeds.
	var refusals []error
	for _, address := range addresses {
		replica := replicaAddress{address: address, clusterID: clusterID, group: id}
		report, err := callReplica(ctx, c, replica, api.ForceReplica, &pb.ForceReplicaRequest{DryRun: true}, forceTimeout)
		if err != nil {
			refusals = append(refusals, fmt.Errorf("%s: %w", address, err))
			continue
		}
		if apply {
			report, err = callReplica(ctx, c, replica, api.ForceReplica, &pb.ForceReplicaRequest{}, forceTimeout)
			if err != nil {
				return Recovery{}, fmt.Errorf("recover group %d from %s: %w", id, address, err)
			}
		}
		return Recovery{
			Group: id, Applied: apply, Source: address, LastIndex: report.LastIndex, LastTerm: report.LastTerm,
			Kept: listNames(report.Kept), Removed: listNames(report.Removed), Warning: report.Warning,
		}, nil
	}
	return Recovery{}, fmt.Errorf("no replica of group %d can be forced:\n%w", id, errors.Join(refusals...))
}

// listReplicaAddresses returns no clusterID for the catalog, whose endpoints must agree on the cluster.
func (c *Client) listReplicaAddresses(
	ctx context.Context, id keyspace.GroupID,
) (addresses []string, clusterID string, err error) {
	if id == keyspace.CatalogGroup {
		_, err = c.describeEndpoints(ctx, attemptTimeout)
		return c.config.Endpoints, "", err
	}
	group, clusterID, err := c.getGroupStatus(ctx, id)
	return group.ListAddresses(), clusterID, err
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

package admin

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// replicaAddress is where a replica of group is expected. Another process may have taken over address.
type replicaAddress struct {
	address string
	// nodeName is empty if any replica of group may answer.
	nodeName string
	// clusterID is empty if the catalog has not been asked.
	clusterID string
	group     keyspace.GroupID
}

// callReplica is callProcess for a method whose request names no group. It calls only a node that has just described
// itself as a replica of the expected group. Any other process counts as unavailable.
func callReplica[Request, Response proto.Message](
	ctx context.Context, c *Client, replica replicaAddress, method rpc.Method[Request, Response], request Request,
	timeout time.Duration,
) (none Response, _ error) {
	process, err := describeReplica(ctx, c, replica, timeout)
	if err != nil {
		return none, err
	}
	node := rpc.NewNodeGroup(c.calls, replica.address, process.GetNode().GetName(), timeout)
	return rpc.Invoke(ctx, node, method, request, timeout)
}

// describeEndpoints returns the description of each endpoint, or nil if it is a storage node or does not answer within
// timeout. It fails if the others belong to different clusters. clusterID is empty if none belongs to any.
func (c *Client) describeEndpoints(
	ctx context.Context, timeout time.Duration,
) (descriptions []*pb.ProcessDescription, clusterID string, err error) {
	descriptions = mapConcurrently(c.config.Endpoints, func(address string) *pb.ProcessDescription {
		process, _ := callProcess(ctx, c, address, api.DescribeProcess, &pb.DescribeProcessRequest{}, timeout)
		if keyspace.GroupID(process.GetGroup()) != keyspace.CatalogGroup {
			return nil
		}
		return process
	})
	var previousAddress string
	for index, process := range descriptions {
		if process.GetClusterId() == 0 || process.GetReplicaId() == 0 {
			continue
		}
		id := fmt.Sprintf("%016x", process.GetClusterId())
		if clusterID != "" && id != clusterID {
			return nil, "", fmt.Errorf("the endpoints belong to different clusters: %s to %s, and %s to %s; "+
				"pass only the intended cluster's to --endpoints", previousAddress, clusterID, c.config.Endpoints[index], id)
		}
		clusterID = id
		previousAddress = c.config.Endpoints[index]
	}
	return descriptions, clusterID, nil
}

// describeReplica fails with [rpc.CodeUnavailable] if another process has the address of replica.
func describeReplica(
	ctx context.Context, c *Client, replica replicaAddress, timeout time.Duration,
) (*pb.ProcessDescription, error) {
	process, err := callProcess(ctx, c, replica.address, api.DescribeProcess, &pb.DescribeProcessRequest{},
		min(timeout, attemptTimeout))
	name := process.GetNode().GetName()
	clusterID := fmt.Sprintf("%016x", process.GetClusterId())
	switch {
	case rpc.IsRejection(err):
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	case err != nil:
		return nil, err
	case process.ReplicaId == 0:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "node %s runs no replica", name)
	case keyspace.GroupID(process.Group) != replica.group || replica.clusterID != "" && clusterID != replica.clusterID:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "node %s belongs to group %d of cluster %s",
			name, process.Group, clusterID)
	case replica.nodeName != "" && name != replica.nodeName:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "node %s has the address of %s", name, replica.nodeName)
	}
	return process, nil
}

package admin

import (
	"context"
	"fmt"
	"sync/atomic"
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
// timeout. A network without a cluster ID takes that of the first endpoint that answers, so all must then agree.
func (c *Client) describeEndpoints(ctx context.Context, timeout time.Duration) ([]*pb.ProcessDescription, error) {
	hasClusterID := c.config.Network.ClusterID() != 0
	var mismatch atomic.Pointer[error]
	descriptions := mapConcurrently(c.config.Endpoints, func(address string) *pb.ProcessDescription {
		process, err := callProcess(ctx, c, address, api.DescribeProcess, &pb.DescribeProcessRequest{}, timeout)
		if rpc.IsOtherCluster(err) && !hasClusterID {
			mismatch.Store(&err)
		}
		if keyspace.GroupID(process.GetGroup()) != keyspace.CatalogGroup {
			return nil
		}
		return process
	})
	if err := mismatch.Load(); err != nil {
		return nil, fmt.Errorf("the endpoints belong to different clusters; pass only the intended one's to --endpoints: %w",
			*err)
	}
	return descriptions, nil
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

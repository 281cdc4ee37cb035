package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxPieceSize keeps a request below the frames that a node accepts, and its transfer within the timeout of a call.
const maxPieceSize = 1 << 20

// RefusalError reports a node that cannot read a part, or has found it or the records damaged.
type RefusalError struct{ Reason string }

func (e *RefusalError) Error() string { return e.Reason }

// FindRoute returns the current route of key, and the addresses of its group.
func (c *Client) FindRoute(ctx context.Context, key []byte) (route keyspace.Route, addresses []string, err error) {
	page, err := callCatalog(ctx, c, api.LookupRoutes, &pb.LookupRoutesRequest{Start: key, Limit: 1})
	if err != nil {
		return route, nil, err
	}
	route, _ = keyspace.Table{}.Replace(pb.DecodeRoutes(page.GetRoutes().GetRoutes())...).Find(key)
	for _, group := range page.GetRoutes().GetGroups() {
		if keyspace.GroupID(group.GetGroup()) == route.Group && len(group.GetAddresses()) > 0 {
			return route, slices.Sorted(slices.Values(group.GetAddresses())), nil
		}
	}
	return route, nil, fmt.Errorf("the catalog names no replica for key %.200q", key)
}

// NewGroupCaller returns the leader argument of the calls below.
func (c *Client) NewGroupCaller(addresses []string) *rpc.Group {
	return rpc.NewGroup(c.calls, addresses, jobCallTimeout)
}

// BuildTables makes the node at address build the tables of request, from records unless that names a location. It
// returns their attachments, or an error that may be a [RefusalError].
func (c *Client) BuildTables(
	ctx context.Context, address string, request *pb.BuildTablesRequest, records []byte,
) (attachments []byte, err error) {
	request.JobId = c.platform.Random()
	node := c.NewGroupCaller([]string{address})
	for {
		rest := records[min(request.PieceOffset, uint64(len(records))):]
		request.Piece = rest[:min(len(rest), maxPieceSize)]
		response, err := rpc.Invoke(ctx, node, api.BuildTables, request, jobCallTimeout)
		if response.GetRefusal() != "" {
			return nil, &RefusalError{response.GetRefusal()}
		}
		if !response.GetIsPending() {
			return response.GetAttachments(), err
		}
		request.PieceOffset = response.GetReceivedSize()
	}
}

// StageTables copies attachments from the node at address to the voters of group, and then frees them there.
func (c *Client) StageTables(
	ctx context.Context, leader *rpc.Group, group keyspace.GroupID, address string, attachments []byte,
) error {
	withdrawal := &pb.WithdrawLoadRequest{Group: uint32(group), Attachments: attachments}
	defer rpc.Call(c.calls, address, api.WithdrawLoad, withdrawal, jobCallTimeout,
		func(*pb.WithdrawLoadResponse, error) {}) // The node has a timeout too.
	request := &pb.StageTablesRequest{
		JobId: c.platform.Random(), Group: uint32(group), Attachments: attachments, Address: address,
	}
	for {
		response, err := rpc.Invoke(ctx, leader, api.StageTables, request, c.config.CallTimeout)
		if !response.GetIsPending() {
			return err
		}
	}
}

// CommitTables commits load with its staged attachments. After an error or another outcome than LOADED, an earlier
// attempt of the call may have applied, or still apply. A call without attachments after [Client.RaiseRevision] tells.
func (c *Client) CommitTables(
	ctx context.Context, leader *rpc.Group, group keyspace.GroupID, load *pb.TableLoad, attachments []byte,
) (*pb.TableLoadResult, error) {
	request := &pb.CommitTablesRequest{Group: uint32(group), Load: load, Attachments: attachments}
	return rpc.Invoke(ctx, leader, api.CommitTables, request, c.config.CallTimeout)
}

// RaiseRevision makes group refuse each load of up to revision from now on.
func (c *Client) RaiseRevision(ctx context.Context, leader *rpc.Group, group keyspace.GroupID, revision uint64) error {
	request := &pb.RaiseRevisionRequest{Group: uint32(group), Revision: revision}
	_, err := rpc.Invoke(ctx, leader, api.RaiseRevision, request, 2*c.config.CallTimeout)
	return err
}

package controller

import (
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// errorCodes gives the code of each error that has none of its own.
var errorCodes = []struct {
	kind error
	code rpc.Code
}{
	{catalog.ErrInvalid, rpc.CodeInvalidArgument},
	{catalog.ErrNotFound, rpc.CodeNotFound},
	{catalog.ErrConflict, rpc.CodeConflict},
	{catalog.ErrStaleTerm, rpc.CodeUnavailable},
	{replication.ErrDropped, rpc.CodeUnavailable},
	{replication.ErrUnknownOutcome, rpc.CodeUnavailable},
	{replication.ErrNotLeader, rpc.CodeUnavailable},
	{replication.ErrOverloaded, rpc.CodeUnavailable},
}

func convertError(err error) error {
	for _, mapping := range errorCodes {
		if errors.Is(err, mapping.kind) {
			return rpc.Errorf(mapping.code, "%v", err)
		}
	}
	return err
}

// partBinding directs the calls of server to one part of the current leader.
type partBinding[Part any] struct {
	controller *Controller
	server     *rpc.Server
	selectPart func(*leader) Part
}

func bindPart[Part any](c *Controller, server *rpc.Server, selectPart func(*leader) Part) partBinding[Part] {
	return partBinding[Part]{controller: c, server: server, selectPart: selectPart}
}

// handleWithLeader serves method on a node that believes that it leads.
func handleWithLeader[Part any, Request, Response proto.Message](
	binding partBinding[Part], method rpc.Method[Request, Response],
	handler func(*leader, Request, func(Response, error)),
) {
	c := binding.controller
	rpc.Handle(binding.server, method, c.executor, func(request Request, reply func(Response, error)) {
		if c.leader == nil || !c.leader.isInitialized() {
			var none Response
			reply(none, c.describeMissingLeader())
			return
		}
		handler(c.leader, request, func(response Response, err error) { reply(response, convertError(err)) })
	})
}

// handleUnconfirmed serves method without a confirmation of the term.
func handleUnconfirmed[Part any, Request, Response proto.Message](
	binding partBinding[Part], method rpc.Method[Request, Response], handler func(Part, Request, func(Response, error)),
) {
	handleWithLeader(binding, method, func(l *leader, request Request, reply func(Response, error)) {
		handler(binding.selectPart(l), request, reply)
	})
}

func (c *Controller) describeMissingLeader() error {
	replica := c.process.GetOpenedReplica()
	if replica == nil {
		return rpc.Errorf(rpc.CodeUnavailable, "%s is no member of a catalog; a new cluster needs \"hollowbrook init\"",
			c.config.Name)
	}
	status := replica.Status()
	if status.LeaderID == 0 && (status.Suspect || status.Wait.NeedsOperator()) {
		return rpc.Errorf(rpc.CodeUnavailable, "%s is recovering: %s", c.config.Name, status.Wait.Reason)
	}
	return rpc.NewNotLeaderError(status.LeaderAddress)
}

// handleConfirmed serves method once a quorum has confirmed the term, so the handler sees every
// earlier commit.
func handleConfirmed[Part any, Request, Response proto.Message](
	binding partBinding[Part], method rpc.Method[Request, Response],
	handler func(Part, Request, func(Response, error)),
) {
	handleWithLeader(binding, method, func(l *leader, request Request, reply func(Response, error)) {
		l.runAfterGroupReports(func() {
			l.confirmTerm(func(err error) {
				if err != nil {
					var none Response
					reply(none, err)
					return
				}
				handler(binding.selectPart(l), request, reply)
			})
		})
	})
}

func handleQuery[Part any, Request, Response proto.Message](
	binding partBinding[Part], method rpc.Method[Request, Response],
	query func(Part, Request) (Response, error),
) {
	handleConfirmed(binding, method, func(part Part, request Request, reply func(Response, error)) {
		reply(query(part, request))
	})
}

func handleDocument[Part, Document any](
	binding partBinding[Part], method api.DocumentMethod, query func(Part, *pb.AdminQuery) Document,
) {
	handleQuery(binding, method, func(part Part, request *pb.AdminQuery) (*pb.AdminDocument, error) {
		return encodeDocument(query(part, request))
	})
}

func encodeDocument(document any) (*pb.AdminDocument, error) {
	encoded, err := json.Marshal(document)
	return &pb.AdminDocument{Json: encoded}, err
}

type commandRequest interface {
	proto.Message
	GetRequestId() uint64
}

// handleCommand commits the command that plan returns, at most once per request ID.
func handleCommand[Part any, Request commandRequest](
	binding partBinding[Part], method rpc.Method[Request, *pb.CommandResult],
	plan func(Part, Request) (*pb.CatalogCommand, error),
) {
	leaders := bindPart(binding.controller, binding.server, func(l *leader) *leader { return l })
	handleConfirmed(leaders, method, func(l *leader, request Request, reply func(*pb.CommandResult, error)) {
		if result := l.view.GetRequestResult(request.GetRequestId()); result != nil {
			reply(result, nil)
			return
		}
		command, err := plan(binding.selectPart(l), request)
		if err != nil && l.nodes.isAwaitingHeartbeats() {
			err = rpc.Errorf(rpc.CodeUnavailable, "the new catalog leader has not heard from every node yet: %v", err)
		}
		if err != nil {
			reply(nil, err)
			return
		}
		command.RequestId = request.GetRequestId()
		lastReplicaID := l.view.LastReplicaID()
		l.proposer.propose(command, func(result *pb.CommandResult, err error) {
			if errors.Is(err, catalog.ErrConflict) && l.view.LastReplicaID() != lastReplicaID {
				// The caller's retry is planned from the new state.
				err = rpc.Errorf(rpc.CodeUnavailable, "a concurrent command has assigned spares: %v", err)
			}
			reply(result, err)
		})
	})
}

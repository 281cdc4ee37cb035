package controller

import (
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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

// handleOnLeader serves method on a node that believes that it leads.
func handleOnLeader[Request, Response proto.Message](
	c *Controller, server *rpc.Server, method rpc.Method[Request, Response],
	handler func(*leader, Request, func(Response, error)),
) {
	rpc.Handle(server, method, c.executor, func(request Request, reply func(Response, error)) {
		if c.leader == nil || !c.leader.isInitialized() {
			var none Response
			reply(none, c.describeMissingLeader())
			return
		}
		handler(c.leader, request, func(response Response, err error) { reply(response, convertError(err)) })
	})
}

func (l *leader) serveRegistration(request *pb.RegisterNodeRequest, reply func(*pb.NodeAssignment, error)) {
	l.registrar.registerNode(request, reply)
}

func (l *leader) serveReport(report *pb.GroupReport, reply func(*pb.GroupDirective, error)) {
	l.director.reportGroup(report, reply)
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

// operatorService answers the queries and commands of operators in one term.
type operatorService struct {
	*leader
	// listedRoutes caches the version that an operator is paging through.
	listedRoutes  keyspace.Table
	listedVersion uint64
}

// issueImportEpoch needs no log entry and no clock: a term has one leading process, later terms are higher, and a
// recovery starts above all that a lost term can have issued.
func (s *operatorService) issueImportEpoch(*pb.AdminQuery) (*pb.AdminDocument, error) {
	if s.recoverer.isAwaited() {
		return nil, catalog.ErrAwaitsRecovery
	}
	s.lastImportEpoch = max(s.lastImportEpoch+1, s.view.GetFirstImportEpoch(s.term))
	return encodeDocument(s.lastImportEpoch)
}

func (s *operatorService) recoverCluster(
	request *pb.RecoverClusterRequest, reply func(*pb.RecoverClusterResponse, error),
) {
	s.recoverer.recoverCluster(request, reply)
}

// handleConfirmed serves method once a quorum has confirmed the term, so the handler sees every
// earlier commit.
func handleConfirmed[Request, Response proto.Message](
	c *Controller, server *rpc.Server, method rpc.Method[Request, Response],
	handler func(*operatorService, Request, func(Response, error)),
) {
	handleOnLeader(c, server, method, func(l *leader, request Request, reply func(Response, error)) {
		l.runAfterGroupReports(func() {
			l.confirmTerm(func(err error) {
				if err != nil {
					var none Response
					reply(none, err)
					return
				}
				handler(l.operator, request, reply)
			})
		})
	})
}

func handleQuery[Request, Response proto.Message](
	c *Controller, server *rpc.Server, method rpc.Method[Request, Response],
	query func(*operatorService, Request) (Response, error),
) {
	handleConfirmed(c, server, method, func(s *operatorService, request Request, reply func(Response, error)) {
		reply(query(s, request))
	})
}

func handleDocument[Document any](
	c *Controller, server *rpc.Server, method api.DocumentMethod, query func(*operatorService, *pb.AdminQuery) Document,
) {
	handleQuery(c, server, method, func(s *operatorService, request *pb.AdminQuery) (*pb.AdminDocument, error) {
		return encodeDocument(query(s, request))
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
func handleCommand[Request commandRequest](
	c *Controller, server *rpc.Server, method rpc.Method[Request, *pb.CommandResult],
	plan func(*operatorService, Request) (*pb.CatalogCommand, error),
) {
	handleConfirmed(c, server, method, func(s *operatorService, request Request, reply func(*pb.CommandResult, error)) {
		if result := s.view.GetRequestResult(request.GetRequestId()); result != nil {
			reply(result, nil)
			return
		}
		command, err := plan(s, request)
		if err != nil && s.nodes.isAwaitingHeartbeats() {
			err = rpc.Errorf(rpc.CodeUnavailable, "the new catalog leader has not heard from every node yet: %v", err)
		}
		if err != nil {
			reply(nil, err)
			return
		}
		command.RequestId = request.GetRequestId()
		lastReplicaID := s.view.LastReplicaID()
		s.propose(command, func(result *pb.CommandResult, err error) {
			if errors.Is(err, catalog.ErrConflict) && s.view.LastReplicaID() != lastReplicaID {
				// The caller's retry is planned from the new state.
				err = rpc.Errorf(rpc.CodeUnavailable, "a concurrent command has assigned spares: %v", err)
			}
			reply(result, err)
		})
	})
}

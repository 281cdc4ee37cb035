package controller

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// userService changes and describes the users, and gives them to nodes and starting gateways.
type userService struct {
	*catalogTerm
	losses   *lossMonitor
	proposer *proposer
	nodes    *nodeMonitor
	users    *userMonitor
	gateways *gatewayDirectory
}

// exchangeUsers answers the users' part of a node's heartbeat. A node that is ahead of the catalog restores the changes
// that a forced recovery has lost, so that no removed user returns.
func (s *userService) exchangeUsers(request *pb.RegisterNodeRequest) *pb.UserDirective {
	table := s.view.Users()
	reported := request.GetUsers().GetTable()
	canAdopt := request.ClusterId == s.view.ClusterID() &&
		version.NamedUsers.IsEnabled(s.view.Settings().GetClusterVersion())
	if canAdopt && reported.GetVersion() > table.GetVersion() {
		command := &pb.CatalogCommand{Action: &pb.CatalogCommand_AdoptUsers{AdoptUsers: reported}}
		s.proposer.proposeOnce(proposalKey{purpose: "restore the users from a node"}, command)
	}
	return s.users.exchangeReport(serverName{name: request.GetNode().GetName()}, request.GetUsers(), table, s.now())
}

// readUsers serves [api.ReadUsers]. After a forced recovery, only the nodes may have the latest table.
func (s *userService) readUsers(request *pb.ReadUsersRequest, reply func(*pb.UserDirective, error)) {
	s.confirmTerm(func(err error) {
		// An outdated catalog takes no users from the nodes.
		mayLackUsers := s.losses.isOutdated() || (s.view.IsForced() && s.now() < s.losses.nodesKnownAt)
		if err == nil && mayLackUsers {
			err = rpc.Errorf(rpc.CodeUnavailable, "the forced catalog may lack users that a node has")
		}
		if err == nil {
			err = s.checkNoNodeHasNewerUsers(s.users.listReports(s.now()))
		}
		reply(usertable.NewDirective(s.view.Users(), request.KnownVersion), err)
	})
}

func (s *userService) checkNoNodeHasNewerUsers(reports map[serverName]serverReport) error {
	for server, report := range reports {
		if report.GetVersion() > s.view.Users().GetVersion() && !server.isGateway {
			return rpc.Errorf(rpc.CodeUnavailable, "node %s has newer users than the catalog", server.name)
		}
	}
	return nil
}

func (s *userService) planUserChange(change *pb.UserChange) (*pb.CatalogCommand, error) {
	if !version.RevokedIssuers.IsEnabled(s.view.Settings().GetClusterVersion()) {
		change.Serial = usertable.RemoveIssuer(change.Serial)
	}
	if _, err := s.view.PreviewUserChange(change); err != nil {
		return nil, err
	}
	if s.nodes.isAwaitingHeartbeats() { // The checks below need every node's report.
		return nil, rpc.Errorf(rpc.CodeUnavailable, "its certificate or its users are unknown")
	}
	var holders []string
	reports := s.users.listReports(s.now())
	if getSerial := s.config.GetCertificateSerial; getSerial != nil { // After a stall, no report is recent.
		reports[serverName{name: s.config.Name}] = serverReport{UserReport: &pb.UserReport{
			Version: s.config.Users.GetTable().GetVersion(), Serial: getSerial(),
		}}
	}
	if err := s.checkNoNodeHasNewerUsers(reports); err != nil {
		return nil, err
	}
	for server, report := range reports {
		if change.Action == pb.UserChange_REVOKE_CERTIFICATE && usertable.MatchesSerial(change.Serial, report.GetSerial()) {
			holders = append(holders, server.name)
		}
	}
	if len(holders) > 0 {
		return nil, catalog.Errorf(catalog.ErrConflict, "certificate %s is in use by %s (%d servers in all); renew it "+
			"with \"hollowbrook cert\", and copy the new file to them first", change.Serial, slices.Min(holders), len(holders))
	}
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeUser{ChangeUser: change}}, nil
}

func (s *userService) describeUsers() documents.UserList {
	table := s.view.Users()
	described := documents.UserList{UsersVersion: table.GetVersion(), RevokedSerials: table.GetRevokedSerials()}
	indexes := map[string]int{}
	for index, user := range usertable.ListUsers(table) {
		indexes[user.Name] = index
		described.Users = append(described.Users, describeUser(user))
	}
	reports := s.users.listReports(s.now())
	compareNames := func(a, b serverName) int {
		return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.instanceID, b.instanceID))
	}
	hasIssuers := slices.ContainsFunc(table.GetRevokedSerials(), usertable.HasIssuer)
	reportingGateways := map[string]bool{}
	for _, server := range slices.SortedFunc(maps.Keys(reports), compareNames) {
		if server.isGateway {
			reportingGateways[server.name] = true
		}
		if server.isGateway && server.instanceID == 0 && hasIssuers { // Release 0.3.0 ignores such a revocation.
			described.SilentServers = append(described.SilentServers, server.name)
		}
		if reports[server].GetVersion() < table.GetVersion() {
			described.OutdatedServers = append(described.OutdatedServers, server.name)
		}
		for _, load := range reports[server].GetLoads() {
			if index, exists := indexes[load.Name]; exists {
				user := &described.Users[index]
				user.Load += load.AdmittedRate
				user.ThrottledLoad += load.ThrottledRate
				user.DeniedLoad += load.DeniedRate
				user.ConnectionCount += int(load.ConnectionCount)
			}
		}
	}
	if table == nil {
		return described
	}
	// A gateway that has never reached this leader may still have a confirmation from the former one.
	if s.now()-s.startedAt < timing.MaxHeartbeatAge {
		described.OutdatedServers = append(described.OutdatedServers, s.config.Name)
	}
	for _, address := range s.gateways.listAddresses(s.now()) {
		if !reportingGateways[address] {
			described.SilentServers = append(described.SilentServers, address)
		}
	}
	for _, node := range s.view.ListNodes() {
		if _, hasReported := reports[serverName{name: node.Name}]; hasReported {
			continue
		}
		if s.nodes.isNodeUnresponsive(node.Name) {
			described.SilentServers = append(described.SilentServers, node.Name)
		} else {
			described.OutdatedServers = append(described.OutdatedServers, node.Name)
		}
	}
	return described
}

func describeUser(user *pb.User) documents.UserStatus {
	described := documents.UserStatus{
		Name:           user.Name,
		Role:           usertable.FormatRole(user.Role),
		Rate:           user.Rate,
		MaxConnections: user.MaxConnections,
		IsBuiltIn:      usertable.IsBuiltIn(user.Name),
	}
	for _, prefix := range user.Prefixes {
		described.Prefixes = append(described.Prefixes, keyspace.FormatKey(prefix))
	}
	return described
}

package controller

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
)

// registerLeaderMethods names the part of the leader that serves each call.
func (c *Controller) registerLeaderMethods(server *rpc.Server) {
	nodes := bindPart(c, server, func(l *leader) *registrar { return l.registrar })
	handleUnconfirmed(nodes, api.RegisterNode, (*registrar).registerNode)

	groups := bindPart(c, server, func(l *leader) *director { return l.director })
	handleUnconfirmed(groups, api.ReportGroup, (*director).reportGroup)
	handleUnconfirmed(groups, api.FetchDirective, (*director).fetchDirective)

	status := bindPart(c, server, func(l *leader) *statusService { return l.status })
	handleConfirmed(status, api.GetStatus, (*statusService).serveStatus)
	handleDocument(status, api.ExplainKey, (*statusService).explainKey)
	handleDocument(status, api.ListHandoffs, (*statusService).listHandoffs)
	handleQuery(status, api.GetChangeProgress, (*statusService).getChangeProgress)

	loads := bindPart(c, server, func(l *leader) *loadTimeline { return l.timeline })
	handleQuery(loads, api.ListLoadSamples, (*loadTimeline).listLoadSamples)

	history := bindPart(c, server, func(l *leader) *historyService { return l.history })
	handleQuery(history, api.ListRoutes, (*historyService).listRoutes)
	handleQuery(history, api.ListVersions, (*historyService).listVersions)
	handleQuery(history, api.ListDecisions, (*historyService).listDecisions)

	routes := bindPart(c, server, func(l *leader) *routeService { return l.routeService })
	handleQuery(routes, api.PlacePieces, (*routeService).placePieces)
	handleConfirmed(routes, api.ChangeManually, (*routeService).changeManually)
	handleCommand(routes, api.DrainGroup, (*routeService).planDrain)

	members := bindPart(c, server, func(l *leader) *membershipService { return l.members })
	handleConfirmed(members, api.CheckSafeToStop, (*membershipService).checkSafeToStop)
	handleConfirmed(members, api.TransferLeadership, (*membershipService).transferLeadership)
	handleCommand(members, api.AddGroups, (*membershipService).planGroups)
	handleCommand(members, api.ReplaceNode, (*membershipService).planReplacement)
	handleCommand(members, api.RemoveNode, (*membershipService).planRemoval)
	handleCommand(members, api.DrainHost, (*membershipService).planHostDrain)

	settings := bindPart(c, server, func(l *leader) *settingsService { return l.settings })
	handleCommand(settings, api.UpdateSettings, (*settingsService).planSettings)
	handleCommand(settings, api.ReportProgress, (*settingsService).planProgress)

	users := bindPart(c, server, func(l *leader) *userService { return l.userService })
	handleUnconfirmed(users, api.ReadUsers, (*userService).readUsers)
	handleCommand(users, api.ChangeUser, (*userService).planUserChange)

	recovery := bindPart(c, server, func(l *leader) *recoverer { return l.recoverer })
	handleConfirmed(recovery, api.RecoverCluster, (*recoverer).recoverCluster)
	handleCommand(recovery, api.DiscardOldCopies, (*recoverer).planDiscard)

	imports := bindPart(c, server, func(l *leader) *leader { return l })
	handleQuery(imports, api.IssueImportEpoch, (*leader).issueImportEpoch)
}

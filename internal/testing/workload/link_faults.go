package workload

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// newLinkFault resolves the peers of fault once, so it stays on its links when leaders change.
func newLinkFault(fault scenario.Fault, status documents.Status) *transport.LinkFault {
	if fault.Action == scenario.Isolate {
		fault.Peers = scenario.PeersNodes
		fault.Direction = scenario.Both
	}
	link := &transport.LinkFault{
		AffectsNodes:   fault.Peers == scenario.PeersNodes || fault.Peers == scenario.PeersAll,
		AffectsClients: fault.Peers == scenario.PeersClients || fault.Peers == scenario.PeersAll,
		BlocksInbound:  fault.Direction == scenario.Both || fault.Direction == scenario.Inbound,
		BlocksOutbound: fault.Direction == scenario.Both || fault.Direction == scenario.Outbound,
		Delay:          fault.Delay,
	}
	if fault.Peers == scenario.PeersCatalogLeader {
		link.NodeNames = []string{status.Catalog.Leader}
	}
	if fault.Peers == scenario.PeersGroupLeaders {
		for _, group := range status.Groups {
			link.NodeNames = append(link.NodeNames, group.Leader)
		}
	}
	return link
}

// getClaim returns the key under which a process has one fault at a time. A delay may accompany any other fault.
func getClaim(fault scenario.Fault, process affectedProcess) string {
	if fault.Action == scenario.Delay {
		return process.name + "/delay"
	}
	return process.name
}

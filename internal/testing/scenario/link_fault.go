package scenario

import "time"

// maxLinkDelay bounds the frames that a process holds for a [Delay].
const maxLinkDelay = 5 * time.Second

// Peers selects the other ends of the links that a fault affects.
type Peers string

// The peers. Gateways count as clients.
const (
	PeersNodes         Peers = "nodes"
	PeersClients       Peers = "clients"
	PeersAll           Peers = "all"
	PeersCatalogLeader Peers = "catalog_leader"
	PeersGroupLeaders  Peers = "group_leaders"
)

// Direction selects the frames that a [Partition] blocks, as its target sees them.
type Direction string

// The directions.
const (
	Both     Direction = "both"
	Inbound  Direction = "inbound"
	Outbound Direction = "outbound"
)

// AffectsLinks reports whether the action is a fault of the network.
func (a FaultAction) AffectsLinks() bool { return a == Isolate || a == Partition || a == Delay }

func (f *Fault) parseLinks(fields map[string]field) {
	if f.Action == Partition || f.Action == Delay {
		f.Peers = PeersNodes
	}
	if f.Action == Partition {
		f.Direction = Both
	}
	if peers := fields["peers"]; peers.isSet() {
		if f.Action != Partition && f.Action != Delay {
			peers.fail("only the actions partition and delay have peers, not %s", f.Action)
		}
		f.Peers = readChoice(peers, PeersNodes, PeersClients, PeersAll, PeersCatalogLeader, PeersGroupLeaders)
	}
	if direction := fields["direction"]; direction.isSet() {
		if f.Action != Partition {
			direction.fail("only the action partition has a direction, not %s", f.Action)
		}
		f.Direction = readChoice(direction, Both, Inbound, Outbound)
	}
	if f.Action == Delay {
		f.Delay = fields["delay"].readDuration(time.Millisecond, maxLinkDelay)
	} else if fields["delay"].isSet() {
		fields["delay"].fail("only the action delay has a delay, not %s", f.Action)
	}
}

package controller

import (
	"maps"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// hostAvoidancePeriod is how long balancing moves no leader to a host on which a running process has lost its role.
const hostAvoidancePeriod = 10 * time.Minute

// leaderProcess is a node's process that has led its group in term.
type leaderProcess struct {
	name          string
	startID, term uint64
}

// lostLeaders has the leaders that their groups have replaced without a request. Their hosts have stalled or were slow,
// and then lead the fewest groups, so balancing would choose them first. A restart excuses a process.
type lostLeaders struct {
	current map[keyspace.GroupID]leaderProcess
	// avoidedUntil has no term in its keys.
	avoidedUntil map[leaderProcess]time.Duration
}

// observeLeaders notes the changes of leader since the last call.
func (b *leaderBalancer) observeLeaders() {
	l := &b.lost
	if l.current == nil {
		*l = lostLeaders{current: map[keyspace.GroupID]leaderProcess{}, avoidedUntil: map[leaderProcess]time.Duration{}}
	}
	for _, record := range b.view.ListGroups() {
		leader := b.groups.findLeader(record)
		if leader == nil {
			continue
		}
		id := keyspace.GroupID(record.Id)
		group := b.groups.getGroup(id)
		previous := l.current[id]
		if previous.term == group.report.GroupTerm && previous.startID != 0 {
			continue // A later heartbeat may be from the next process.
		}
		wasRequested := group.preferredTerm == previous.term && group.preferredLeader == leader.ReplicaId
		if id != keyspace.CatalogGroup && previous.startID != 0 && previous.name != leader.Name && !wasRequested {
			l.avoidedUntil[leaderProcess{name: previous.name, startID: previous.startID}] = b.now() + hostAvoidancePeriod
		}
		l.current[id] = leaderProcess{name: leader.Name, startID: b.getStartID(leader.Name), term: group.report.GroupTerm}
	}
	maps.DeleteFunc(l.avoidedUntil, func(process leaderProcess, endTime time.Duration) bool {
		member, _ := b.view.FindReplica(process.name)
		return b.now() >= endTime || member == nil || b.getStartID(process.name) != process.startID
	})
}

func (b *leaderBalancer) getStartID(name string) uint64 {
	return b.nodes.states[name].heartbeat.GetStartId()
}

// findAvoidedHosts returns a set of hosts.
func (b *leaderBalancer) findAvoidedHosts() map[string]bool {
	hosts := map[string]bool{}
	for process := range b.lost.avoidedUntil {
		hosts[b.view.GetNode(process.name).GetHost()] = true
	}
	return hosts
}

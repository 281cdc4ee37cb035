//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const modelSpareCount = 5

type replicaKey struct {
	group keyspace.GroupID
	id    uint64
}

// observedReplica is the last state of a storage machine's directory.
type observedReplica struct {
	replicaKey
	// firstEntryAt is when the replica got its first entry, or 0.
	firstEntryAt time.Duration
}

// observedGroup is the last state of a group's newest leader.
type observedGroup struct {
	status    replication.Status
	ownership *ownership.State
}

// membershipModel draws replacements, new groups and drains, and rolls back the logs of groups and of the catalog at
// any step of them. Storage machines change their groups, so only the catalog's element of [cluster.groups] is valid.
type membershipModel struct {
	*cluster
	storageMachines []*machine
	replicas        map[*machine]observedReplica
	leaders         map[keyspace.GroupID]observedGroup
	isRemoved       map[replicaKey]bool
	forcedAt        map[keyspace.GroupID]time.Duration
	// holders has the machine that each replica ID was given to.
	holders map[uint64]*machine
	counts  map[string]int
}

func newMembershipModel(c *cluster) *membershipModel {
	for index := range modelSpareCount {
		c.addMachine(fmt.Sprintf("spare-%d", index), sourceGroup).start()
	}
	model := &membershipModel{
		cluster:         c,
		storageMachines: slices.Concat(c.groups[1:]...),
		replicas:        map[*machine]observedReplica{},
		leaders:         map[keyspace.GroupID]observedGroup{},
		isRemoved:       map[replicaKey]bool{},
		forcedAt:        map[keyspace.GroupID]time.Duration{},
		holders:         map[uint64]*machine{},
		counts:          map[string]int{"erased after a removal": 0, "erased after a drain": 0},
	}
	c.afterEvent = model.observeReplicas
	return model
}

func (o *membershipModel) observeReplicas() {
	for _, m := range o.storageMachines {
		storage, isRunning := m.server.(*node.Node)
		if !isRunning {
			continue
		}
		stored := storage.Identity()
		current := observedReplica{replicaKey: replicaKey{stored.Group, stored.ReplicaID}}
		if previous := o.replicas[m]; previous.replicaKey == current.replicaKey {
			current = previous
		} else {
			o.checkErasure(m, previous)
			o.checkNewID(m, current.id)
		}
		status := storage.GetLogStatus()
		if current.firstEntryAt == 0 && status.LastIndex > 0 {
			current.firstEntryAt = o.world.Now()
		}
		o.replicas[m] = current
		if current.id == 0 {
			continue
		}
		m.group = current.group
		for _, id := range status.RemovedIDs {
			o.isRemoved[replicaKey{current.group, id}] = true
		}
		leader := o.leaders[current.group]
		isAbandoned := current.firstEntryAt < o.forcedAt[current.group] && !leader.hasMember(current.id)
		if status.IsLeader && !isAbandoned && status.Term >= leader.status.Term && storage.Ownership() != nil {
			o.leaders[current.group] = observedGroup{status, storage.Ownership()}
		}
	}
}

func (o *membershipModel) checkNewID(m *machine, id uint64) {
	if holder := o.holders[id]; id != 0 && holder != nil {
		require.Equal(o.t, holder.name, m.name, "seed %d: the holder of replica %d", o.seed, id)
	}
	o.holders[id] = m
}

func (g observedGroup) hasMember(id uint64) bool {
	return slices.ContainsFunc(g.status.Members, func(member replication.MemberStatus) bool {
		return member.Member.GetReplicaId() == id
	})
}

// checkErasure requires that the group has removed erased, or has been drained of all its records. A force also
// removes the members that its log has never had.
func (o *membershipModel) checkErasure(m *machine, erased observedReplica) {
	if erased.firstEntryAt == 0 {
		return
	}
	leader := o.leaders[erased.group]
	isMember := leader.hasMember(erased.id)
	isRemoved := o.isRemoved[erased.replicaKey] || erased.firstEntryAt < o.forcedAt[erased.group]
	if isRemoved && !isMember {
		o.counts["erased after a removal"]++
		return
	}
	storesRecords := leader.ownership != nil &&
		slices.ContainsFunc(leader.ownership.SpanStates(), (*ownership.SpanState).IsCopy)
	require.False(o.t, storesRecords, "seed %d: %s has erased replica %d of group %d; was removed: %t, is a member: %t",
		o.seed, m.name, erased.id, erased.group, isRemoved, isMember)
	o.counts["erased after a drain"]++
}

func (o *membershipModel) listReplicas(group keyspace.GroupID) []*machine {
	if group == keyspace.CatalogGroup {
		return o.groups[group]
	}
	return slices.DeleteFunc(slices.Clone(o.storageMachines), func(m *machine) bool {
		return o.replicas[m].group != group
	})
}

func sendRequest[Request, Response proto.Message](c *cluster, method rpc.Method[Request, Response], request Request) {
	rpc.CallGroup(c.operator.catalog, method, request, time.Second, func(_ Response, err error) {
		c.trace("%s %v: error %v", method.Name, request, err)
	})
}

// requestChanges sends random requests, any of which the catalog may refuse.
func (o *membershipModel) requestChanges() {
	for range 1 + o.random.IntN(5) {
		o.waitForLeader(keyspace.CatalogGroup)
		record := drawElement(o.cluster, o.findView().ListGroups())
		requestID := o.random.Uint64()
		switch choice := o.random.IntN(10); {
		case choice < 4:
			name := drawElement(o.cluster, record.GetMembers()).GetName()
			sendRequest(o.cluster, api.ReplaceNode, &pb.ReplaceNodeRequest{RequestId: requestID, Name: name})
		case choice < 5:
			sendRequest(o.cluster, api.AddGroups, &pb.AddGroupsRequest{RequestId: requestID, Count: 1})
		case choice < 7:
			sendRequest(o.cluster, api.DrainGroup, &pb.DrainGroupRequest{
				RequestId: requestID,
				Group:     record.GetId(),
				Cancel:    record.GetState() == pb.GroupRecord_DRAINING,
			})
		default:
			key := formatKey(o.random.IntN(randomKeyCount))
			o.operator.requestChange(newSplit(newCut(key, keyspace.GroupID(record.GetId()))), time.Second)
		}
		o.runFor(o.drawDuration(2 * time.Millisecond << o.random.IntN(12)))
	}
}

// rollBackLogs leaves up to two logs with only an old replica, or the catalog with only old disks.
func (o *membershipModel) rollBackLogs() {
	o.waitForLeader(keyspace.CatalogGroup)
	records := o.findView().ListAllGroups()
	var oldDisks []*vfs.MemFS
	survivors := map[keyspace.GroupID]*machine{}
	var groups []keyspace.GroupID
	for _, index := range o.random.Perm(len(records))[:1+o.random.IntN(2)] {
		group := keyspace.GroupID(records[index].GetId())
		candidates := slices.DeleteFunc(slices.Clone(o.listReplicas(group)), func(m *machine) bool { return !m.isReady() })
		switch {
		case len(candidates) < catalog.GroupSize:
			continue
		case group == keyspace.CatalogGroup && o.random.IntN(3) == 0:
			for _, m := range candidates {
				oldDisks = append(oldDisks, m.copyDisk(true))
			}
			o.counts["restored catalogs"]++
		default:
			survivors[group] = drawElement(o.cluster, candidates)
			survivors[group].kill()
			groups = append(groups, group)
		}
		o.requestChanges()
	}
	for index, disk := range oldDisks {
		o.groups[keyspace.CatalogGroup][index].replaceDisk(disk)
	}
	if len(oldDisks) > 0 {
		// The catalog notices the loss only if a running node has a later ID. Otherwise it issues IDs again.
		clear(o.holders)
		forEach(o.groups[keyspace.CatalogGroup], (*machine).start)
		o.runFor(3 * time.Second)
	}
	for _, group := range groups {
		forEach(o.listReplicas(group), (*machine).kill)
		survivors[group].start()
	}
	o.runFor(4 * time.Second)
	if survivor := survivors[keyspace.CatalogGroup]; survivor != nil {
		survivor.forceLog()
		o.counts["forced catalogs"]++
	}
}

// forceGroup forces the first replica at addresses that accepts, as the command does.
func (o *membershipModel) forceGroup(group *pb.SurveyedGroup) (isForced bool) {
	for _, m := range o.listReplicas(keyspace.GroupID(group.GetId())) {
		if m.server == nil || !slices.Contains(group.GetAddresses(), m.name) {
			continue
		}
		isDone := false
		rpc.Call(o.operator.calls, m.name, api.ForceReplica, &pb.ForceReplicaRequest{}, 5*time.Second,
			func(_ *pb.ForceReplicaResponse, err error) {
				o.trace("force the log of %s: error %v", m.name, err)
				isDone = true
				isForced = err == nil
			})
		o.waitUntil("the force of "+m.name, func() bool { return isDone })
		if isForced {
			o.counts["forced groups"]++
			o.forcedAt[m.group] = o.world.Now()
			// A log from before an earlier force continues in a lower term.
			survivor := replication.MemberStatus{Member: &pb.Member{ReplicaId: o.replicas[m].id}}
			status := replication.Status{Members: []replication.MemberStatus{survivor}}
			o.leaders[m.group] = observedGroup{status, m.getOwnership()}
			return true
		}
	}
	return false
}

// emptyFormerMembers keeps only the replicas of the group's forced log. The others have a leader without it if they had
// replaced its survivor.
func (o *membershipModel) emptyFormerMembers(group keyspace.GroupID) {
	for _, m := range o.listReplicas(group) {
		if !o.leaders[group].hasMember(o.replicas[m].id) {
			o.emptyDirectory(m)
		}
	}
}

func (o *membershipModel) emptyDirectory(m *machine) {
	m.replaceDisk(vfs.NewCrashableMem())
	delete(o.replicas, m)
	m.start()
	o.counts["emptied directories"]++
}

// followManual ends the recovery as an operator does. A group without a replica to force gets its other machines back,
// and is lost if there are none. It returns the lossy spans of all recoveries that this has taken.
func (o *membershipModel) followManual() (losses *pb.RecoverClusterResponse) {
	losses = &pb.RecoverClusterResponse{}
	var lostGroups []uint32
	o.pollUntil(func() string {
		request := &pb.RecoverClusterRequest{DryRun: true, AcceptsDataLoss: true, LostGroups: lostGroups}
		preview := o.requestRecovery(request)
		if preview.GetIsUnneeded() {
			return ""
		}
		listed := slices.Clone(lostGroups)
		for _, group := range preview.GetGroups() {
			listed = append(listed, group.GetId())
			replicas := o.listReplicas(keyspace.GroupID(group.GetId()))
			mayAnswer := func(m *machine) bool { return m.server == nil || slices.Contains(group.GetAddresses(), m.name) }
			switch {
			case strings.Contains(preview.GetRefusal(), fmt.Sprintf("two sets of nodes run group %d;", group.GetId())):
				o.emptyFormerMembers(keyspace.GroupID(group.GetId()))
			case !slices.Contains(preview.GetAwaitedGroups(), group.GetId()) || o.forceGroup(group):
			case !slices.ContainsFunc(replicas, mayAnswer):
				lostGroups = append(lostGroups, group.GetId())
				o.counts["lost groups"]++
			default:
				forEach(replicas, (*machine).start)
			}
		}
		o.runFor(o.drawDuration(time.Second))
		if preview.GetWaitReason() != "" {
			return preview.String()
		}
		if o.random.IntN(2) == 0 {
			o.endFaults()
			o.runFor(o.drawDuration(2 * time.Millisecond << o.random.IntN(12)))
		}
		request.DryRun = false
		request.RequestId = o.random.Uint64()
		request.GroupCount = new(uint32(len(listed)))
		response := o.requestRecovery(request)
		for deadline := o.world.Now() + 10*time.Second; !response.GetIsDone() && o.world.Now() < deadline; {
			o.runFor(100 * time.Millisecond)
			response = o.requestRecovery(request)
		}
		losses.LossySpans = append(losses.LossySpans, response.GetLossySpans()...)
		return response.String()
	})
	return losses
}

// describeMismatch returns "" if each group of the catalog has three ready voters, on which its leader agrees, and no
// other replica runs.
func (o *membershipModel) describeMismatch() string {
	view := o.findView()
	if view == nil || view.AwaitsRecovery() || len(view.ListHandoffs()) > 0 {
		return "the catalog has no leader, awaits a recovery, or has handoffs"
	}
	for _, m := range o.machines {
		member, record := view.FindReplica(m.name)
		storage, isStorage := m.server.(*node.Node)
		switch {
		case member == nil && m.getOwnership() != nil:
			return fmt.Sprintf("%s runs the unlisted replica %v", m.name, o.replicas[m])
		case member == nil:
		case !m.isReady() || member.GetLearner() || len(catalog.ListReplicas(record)) != catalog.GroupSize:
			return fmt.Sprintf("%s is no ready voter of %v", m.name, record)
		case isStorage && (o.replicas[m].id != member.GetReplicaId() || storage.GetLogStatus().VoterCount != 3):
			return fmt.Sprintf("%s has replica %v and the members %v, but the catalog has %v", m.name, o.replicas[m],
				storage.GetLogStatus().Members, record)
		}
	}
	return ""
}

// emptyStoppedNodes empties the directories of the replicas that a recovery has left out.
func (o *membershipModel) emptyStoppedNodes() {
	for _, m := range o.storageMachines {
		if storage, isRunning := m.server.(*node.Node); isRunning && storage.Identity().IsStopped {
			o.emptyDirectory(m)
		}
	}
}

// A node erases only a replica that its own group has removed, or whose group stores nothing. No replica ID is issued
// twice, no increment is lost outside the named spans, and each group ends with the catalog's three voters.
func TestRandomForcedRecoveriesOfMembers(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed})
		c.loadBulkData(randomKeyCount, 4<<10)
		model := newMembershipModel(c)
		c.runFor(time.Second)
		var bounds counterBounds
		for range 3 {
			writer := c.newClient()
			c.startCounters(writer, &bounds)
			model.requestChanges()
			model.rollBackLogs()
			losses := model.followManual()
			c.endFaults()
			c.runFor(10 * time.Second)
			losses.LossySpans = append(losses.LossySpans, model.followManual().GetLossySpans()...)
			c.pollUntil(func() string {
				model.emptyStoppedNodes()
				return model.describeMismatch()
			})
			writer.stopWorkers()
			c.checkCounters(&bounds, losses)
			if len(c.findView().ListOldCopies()) > 0 && c.random.IntN(2) == 0 {
				invoke(c, c.operator.catalog, api.DiscardOldCopies, &pb.DiscardOldCopies{})
			}
		}
		return model.counts
	})
}

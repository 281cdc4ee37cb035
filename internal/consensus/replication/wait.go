package replication

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// A replica logs a wait that needs an operator once it has lasted firstWaitLogTicks, and then repeatedly.
const (
	firstWaitLogTicks = 20
	waitLogTicks      = 300
)

// DeclareLostCommand is the start of a [Wait.Command] that loses no write.
const DeclareLostCommand = "hollowbrook node declare-lost"

// Wait says why a replica does not serve. It is the zero value for one that has caught up with a leader.
type Wait struct {
	// Reason is for operators. It includes Names and Command.
	Reason string
	// Names holds the members that the replica waits for.
	Names []string
	// Command ends the wait if no member returns. It is empty if the wait ends by itself.
	Command string
}

// NeedsOperator reports whether the wait lasts until a member returns or an operator acts.
func (w Wait) NeedsOperator() bool { return w.Command != "" }

// waitReporter describes what a replica waits for.
type waitReporter struct {
	*core
	peers *peerSet
	clock groupClock
	// blockedTickCount is the number of consecutive ticks at which the wait needed an operator.
	blockedTickCount int64
}

func (w *waitReporter) tick() {
	wait := w.describeWait()
	if !wait.NeedsOperator() {
		w.blockedTickCount = 0
		return
	}
	w.blockedTickCount++
	if w.blockedTickCount%waitLogTicks == firstWaitLogTicks {
		w.logger.Warn("the group has no leader", "reason", wait.Reason)
	}
}

func (w *waitReporter) describeWait() Wait {
	newest := w.newestMembership
	isSuspect := w.recovery.IsSuspect()
	switch {
	case w.isRemoved(w.id):
		return Wait{Reason: "the group has removed this replica"}
	case w.peers.isSuperseded():
		return Wait{Reason: "another data directory runs this replica at another address; stop this process"}
	case w.raft.LeaderID != 0 && w.isCatchingUp():
		return Wait{Reason: "catching up with the leader"}
	case w.raft.LeaderID != 0 && membership.AwaitsVote(newest, w.id):
		return Wait{Reason: "waiting to become a voter"}
	case w.raft.LeaderID != 0:
		return Wait{}
	case newest.Index == 0:
		return w.requireForce("no reachable member has the group's data; start one that has")
	case isSuspect && w.recovery.HasLostQuorum(newest):
		return w.requireForce("a majority of the replicas have lost their data; restore their disks")
	case isSuspect && recovery.LacksWitness(newest):
		return w.requireForce("the only member after a forced recovery has restarted; connect it to any later members")
	}
	if missingIDs := w.listMissingIDs(); len(missingIDs) > 0 {
		return w.describeMissing(missingIDs)
	}
	awaitsCatalog := w.recovery.AwaitsCatalog(newest)
	if w.recovery.AwaitsDemotedMember(newest) && !awaitsCatalog {
		return w.describeDemotedMember()
	}
	if retiredIDs := w.recovery.ListRetiredVoters(newest); isSuspect && len(retiredIDs) > 0 {
		names := w.listMemberNames(retiredIDs)
		return w.requireForce(fmt.Sprintf("the reachable logs precede the replacement of %s; start the other members",
			strings.Join(names, " and ")))
	}
	if w.clock.awaitsAcceptance() {
		return w.clock.describeUnconfirmedStep()
	}
	if w.clock.awaitsSource() {
		return Wait{Reason: "waiting for the cluster time from the catalog or a running node"}
	}
	if awaitsCatalog {
		return Wait{Reason: "most members have restarted or are down, " +
			"so the voters wait for the catalog's leader to confirm that they are members"}
	}
	if successorIDs := w.recovery.ListAwaitedSuccessors(newest); len(successorIDs) > 0 {
		return w.describeSuccessors(successorIDs)
	}
	if absentIDs := w.listIDsToDeclareAgain(); len(absentIDs) > 0 {
		return w.describeMissing(absentIDs)
	}
	if absentIDs := w.listAbsentIDs(); len(absentIDs) > 0 && w.isDisqualified && w.doVotersNeedSnapshots() {
		names := w.listMemberNames(absentIDs)
		wait := w.requireForce(fmt.Sprintf("only %s has the newest writes, and the scrub has outvoted its data; start %s",
			membership.FindMember(newest.Members, w.id).GetName(), strings.Join(names, " and ")))
		wait.Names = names
		return wait
	}
	return Wait{Reason: "waiting for a leader"}
}

func (w *waitReporter) describeDemotedMember() Wait {
	return describeWitnesses("both voters have restarted, and wait for %s to confirm that neither has been replaced",
		w.listMemberNames([]uint64{w.newestMembership.DemotedId}))
}

func (w *waitReporter) describeSuccessors(ids []uint64) Wait {
	var names []string
	for _, id := range ids {
		if peer := w.peers.find(id); peer != nil {
			names = append(names, peer.hintedName)
		}
	}
	return describeWitnesses("after a restart during a replacement, the voters wait for the new member %s", names)
}

// describeWitnesses returns the wait for the replicas called names, which have no vote. format has one verb, for names.
func describeWitnesses(format string, names []string) Wait {
	command := DeclareLostCommand + " " + strings.Join(names, " ")
	reason := fmt.Sprintf(`%s; start it, or if the data there is gone for good, run "%s"`,
		fmt.Sprintf(format, strings.Join(names, " and ")), command)
	return Wait{Reason: reason, Names: names, Command: command}
}

// doVotersNeedSnapshots reports whether this replica's log can bring no other reachable voter up to date.
func (w *waitReporter) doVotersNeedSnapshots() bool {
	return !slices.ContainsFunc(w.peers.all, func(peer *peer) bool {
		isCandidate := w.peers.isReachable(peer.id) && membership.IsVoter(w.newestMembership, peer.id)
		return isCandidate && !w.peers.isBeyondLog(peer)
	})
}

// listIDsToDeclareAgain returns the unreachable voters if this replica has a declaration, and an election may need
// other replicas with the same one. A command that names all of those voters makes the declarations equal.
func (w *waitReporter) listIDsToDeclareAgain() []uint64 {
	if !w.recovery.HasDeclaration() || !w.comparesDeclarations() {
		return nil
	}
	return w.listAbsentIDs()
}

func (w *waitReporter) listAbsentIDs() []uint64 {
	return slices.DeleteFunc(membership.ListVoters(w.newestMembership), func(id uint64) bool {
		return id == w.id || w.peers.isReachable(id)
	})
}

func (c *core) formatForceCommand() string {
	group := "catalog"
	if c.config.Group != 0 {
		group = fmt.Sprint(c.config.Group)
	}
	return "hollowbrook node force-recover " + group
}

func (c *core) listMemberNames(ids []uint64) (names []string) {
	for _, id := range ids {
		names = append(names, membership.FindMember(c.newestMembership.Members, id).GetName())
	}
	return names
}

// findNewestReachableLog returns the best log that a candidate could have.
func (w *waitReporter) findNewestReachableLog() statemachine.EntryID {
	newest := w.raft.Last
	for _, peer := range w.peers.all {
		isCandidate := w.peers.isReachable(peer.id) && membership.IsVoter(w.newestMembership, peer.id)
		if log := getReportedLog(peer.lastReply); isCandidate && newest.IsBefore(log) {
			newest = log
		}
	}
	return newest
}

func (w *waitReporter) requireForce(reason string) Wait {
	command := w.formatForceCommand()
	reason = fmt.Sprintf(`%s, or force a recovery, which may lose writes: "%s"`, reason, command)
	return Wait{Reason: reason, Command: command}
}

// listMissingIDs returns the members whose absence keeps this replica from electing a leader.
func (w *waitReporter) listMissingIDs() []uint64 {
	acting := w.recovery.GetActingMembership(w.newestMembership)
	isPresent := func(id uint64) bool { return id == w.id || w.peers.isReachable(id) }
	var ids []uint64
	if !membership.IsQuorum(acting, isPresent) {
		ids = slices.DeleteFunc(membership.ListVoters(acting), isPresent)
	}
	if w.recovery.IsSuspect() {
		ids = append(ids, w.recovery.ListUnanswered(w.newestMembership)...)
		aheadIDs := w.recovery.ListAhead(w.newestMembership, w.findNewestReachableLog())
		ids = append(ids, slices.DeleteFunc(aheadIDs, isPresent)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (w *waitReporter) describeMissing(ids []uint64) Wait {
	newest := w.newestMembership
	names := w.listMemberNames(ids)
	reason := fmt.Sprintf("waiting for %s, which may hold acknowledged writes; start it", strings.Join(names, " and "))
	if len(names) > 1 {
		reason = strings.TrimSuffix(reason, "it") + "them"
	}
	// A declaration needs a majority of the members, or a quorum, to be present with their data.
	isIntact := func(id uint64) bool {
		if id == w.id {
			return !w.recovery.IsIncomplete()
		}
		return w.peers.isReachable(id) && !w.peers.find(id).lastReply.GetIncomplete()
	}
	wait := w.requireForce(reason)
	hasSurvivors := membership.IsMajority(membership.ListFullMembers(newest), isIntact) ||
		membership.IsQuorum(newest, isIntact) && w.recovery.CanDeclareLost(newest, ids)
	if !newest.Forced && hasSurvivors {
		wait.Command = DeclareLostCommand + " " + strings.Join(names, " ")
		wait.Reason = fmt.Sprintf(`%s, or if the data there is gone for good, run "%s"`, reason, wait.Command)
	}
	wait.Names = names
	return wait
}

# What a forced catalog may do

[The recovery's design](forced-recovery.md) has the plan and the groups' side. This entry has the catalog, the nodes and the command.

## Problem

A forced catalog kept its authority, and about 400 lines tried to find out case by case what it had lost. The expected-failure tests showed
what they missed: a second first route, erased voters, and moves that no backup could get past.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| When is the catalog forced? | A term of at least 65,536 above the last plan's; or a recorded gap between two consecutive commands | The gap. Elections alone reach that term after some months of churn, and would freeze a healthy cluster |
| Where is the freeze enforced? | At the proposal; at apply | Both. A command can be proposed between the proposal of the start and its apply. A force can precede version 4, at which apply must not change |
| How is a large plan committed? | One entry; staged entries and one that activates them | Stages of 1 MiB. The routes of a cluster can exceed the 32 MiB of an entry |
| Where are retained copies listed? | Among the superseded handoffs, with a flag; in their own list | Their own. Otherwise they count towards the scheduler's limit of handoffs, and `pending_handoffs` never reaches 0 |
| Who are a group's members? | Always those of the group's log; those only if the catalog is forced | The second. An intact catalog lists every replica that a group may have, and also the replacement that the operator wants |
| What if a forced group has one member, and the catalog knows no other? | Placeholder members for the existing replacement; a command that adds a spare | The command. The leader would have dialed the placeholders |
| Which replicas are erased? | Only those that their group's log has removed; also those that the catalog has retired since it last knew all members | The second. With the first, a replica that the survivor never knew would not rejoin, which the manual promises. All others are stopped |

## Wrong guesses

- **The preview named the wrong cause.** On real processes a restarted survivor had applied nothing of its log, because it has no leader. The
  preview said that no group stores its range, which would continue empty; the recovery then kept every key. The *set* of spans was right, since
  it is what the intact groups cannot prove. While a group has no leader, the preview now gives only the bounds.
- **Always requiring `--cluster-id` broke working procedures,** among them three reproductions of earlier bugs. The danger is a foreign node at one
  endpoint beside a silent survivor. The ID is now needed unless there are several endpoints, the survivor knows each, and each answers or refuses
  connections. Those endpoints then name that cluster and no other that runs.
- **Deleting the old repairs also deleted a guard.** A group that was ahead of the catalog had paused the scheduler, which covered a catalog whose
  disks were *all* restored from copies, without any force. Such a catalog now counts as forced as soon as a node or report shows a higher
  incarnation, route version or replica ID. Registrations alone were not enough: a report arrived first, the catalog renewed two members that the
  group had removed, and so issued the very IDs that would have shown it to be old (`TestCatalogWhoseDisksAreAllOldCopiesCountsAsForced`).
  This is detection, not proof: while the groups that are ahead stay silent, that catalog still acts.
- **An old copy first counted as an origin of an import.** Its range then could not be moved, merged or drained until the discard, and the commands
  waited without saying why. For operators it now only keeps the range from returning to that group. The scheduler still leaves such a range
  alone unless it is overloaded.

## Cost

Nothing on the data path. Each report and registration compares three integers, and a report also visits its replicas. A forced catalog waits 3 s for
registrations, and each survey waits 1 s if a replica is silent.

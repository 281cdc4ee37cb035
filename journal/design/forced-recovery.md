# Forced recovery: seal, plan, install

## Problem

Release 0.2.0 repaired a forced group from the catalog's routes, and a forced catalog from its groups' reports. Each repair trusted the other log, and each lost step of a
handoff needed a rule. The [bug entries](../bugs/forced-recovery) of that release are mostly such rules and the bugs that they caused. Eight issues stayed open, and all had one cause:
both logs can be rolled back, so neither can correct the other. In the worst, the source of a lost move served its old copy beside the target, or a drain erased the only copy.

## Options

| Option | Result |
| --- | --- |
| More repairs | Rejected. Without a proof of the move they deleted the only copy of a range, and the catalog's history [did not always have one](../bugs/forced-recovery/unproven-move-stays-unrepaired.md) |
| Quarantine the doubtful spans, and settle each when its groups report | Rejected on paper. It needs routes without an owner, marks on spans, and a protocol for a group that returns late, all of which run during ordinary operation |
| Back up, and restore into a new cluster | It was the documented way out, but the backup failed in exactly the states that needed it |
| Freeze all groups, compute everything from their logs, and commit it whole (chosen) | One procedure for any set of forced logs. The cost: a group that is down must return, be forced or be declared lost before a forced group serves |

[The internals](../../docs/internals/forced-recovery.md) describe the result.

## Decisions within it

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who runs it | The catalog's leader | The command. It lacks the addresses of unlisted groups, does not run in the seeded simulation, and would leave sealed groups behind when it is killed |
| Order of Install and the catalog's commit | Install first | The commit first. The catalog must then store and redeliver each group's part, and can issue routes while some group has not installed |
| After an interruption | A new incarnation from the start | Resuming the same plan. A forced log can interrupt it too, so the general path is needed anyway, and would rarely run |
| The verdict | For each interval | One for the plan. It called every span lossy once any group was forced, which tells an operator nothing |
| Whether a sealed group serves | Yes | Stopping it is simpler, but turns one group's outage into the cluster's |
| Size of an Install | Relative to the frozen spans, with only the new bounds, in several entries | One entry. 500,000 routes in one group take under 16 MiB of its 32, but an old copy with [many owners](../bugs/forced-recovery/install-exceeds-log-entry.md) takes more |
| Which old copies stay | Those that are neither imported nor left by an ordinary Release of a lossless span | All copies of a lossy plan. An import that was merely in progress would then block merges and drains until the operator acts |
| The mark of a forced log | The gap of 65,536 terms, from a term that the log advances by itself | The term of the last recovery. Ordinary elections would add up to the gap, and stop a healthy group for good |

## What the models found

The first model had one key, three groups and an abstract planner. It is now [a test](../../internal/control/recoveryplan/search) that calls the real one. All figures are simulated.

| Draft | Counterexample | Correction |
| --- | --- | --- |
| A sealed group finishes its imports | An unsealed source deletes the copy that the inventory names | Only sparse fetches continue |
| Rank by phase | A rolled-back source is owned at the generation at which its target imports | Rank by the route's group |
| Old copies lose their origins | A second recovery takes an incomplete copy for a complete one | Each incomplete copy reads through to the next |
| Any group may join a later recovery | Plan 1 omits group 2, and makes group 3 import from the older group 1. Plan 2 readmits group 2, whose copy ranks between them. Group 3 serves group 1's value meanwhile, and a fetch would store it for good | Each group stores the plan's groups, and a later plan ignores the others |
| The same, with only that list | Plan 1 omits the owner and gives the key to an empty group, and is interrupted. Plan 2 readmits the owner, and calls its copy current, although the other group may have installed plan 1 and taken writes | Each Seal lists its groups too. A copy in a group that one has omitted proves nothing |
| A target that has installed an interrupted plan has not served the span | It had passed the span on before that plan, to a group that the next recovery misses. Two groups served the key | Undone. After an interruption between two Installs, a span between Release and Acquire is called lossy although it is not |

The fourth was open when the work began, and the design had only assumed that no omitted group returns. The sixth was an attempt to remove a false alarm.

| Route changes | Forced logs | Recoveries | Writes | States, all correct |
| --- | --- | --- | --- | --- |
| 1 | 2 | 1 | 1 | 1.6 million |
| 3 | 0 | 1 | 1 | 2.6 million |
| 2 | 0 | 2 | 1 | 7.4 million |
| 1 | 1 | 2 | 1 | 10.0 million |
| 2 | 1 | 1 | 2 | 12.4 million |

Omitting any of 15 guards and assumptions fails. One assumption cannot be removed: if every group that knows of an omission is forced back before it, and the catalog too,
the omitted group looks as if that recovery had never run.

A second model draws histories of four keys in four groups, on the real transitions, with cuts, merges, partial imports, uncommitted last entries and up to three recoveries.
45,000 histories passed. Of ten bugs that were planted in the planner and in Install, it found eight, each within 262 histories. The other two join old copies wrongly, and got an example test.

Members are in neither of these. A third model runs whole clusters of the real code, because erasure depends on the catalog, the consensus layer and the nodes together. It draws replacements,
new groups and drains, forces up to two logs or restores all of the catalog's disks, and follows the manual, three times in a row. It checks each erasure, the uniqueness of replica IDs,
the counters outside the named spans, and that each group ends with the catalog's three voters. Its first 130 seeds found that a [replaced survivor](../bugs/forced-recovery/abandoned-log-takes-members.md)
breaks two things, and led to the [choice of an older log](../bugs/forced-recovery/force-selects-older-log.md). Later ones found a [race of the survey](../bugs/forced-recovery/survey-misses-new-group.md).
Two of its first checks were too strict:

- A forced log cannot list a member that joined in its lost entries as removed. That replica is erased like the other missing ones.
- A catalog whose disks are all old copies issues an ID again if every node that knows a later one is down. Nothing can tell it so.

## What the fault tests found

A forced group first ignored every directive. While it waited for another group, it kept its single voter, although the catalog had renewed the other two. A restart of that voter then
needed a second force. It now takes changes of members until its Seal.

With that, 300 seeds of three random recoveries under load passed. They named 2,980 spans and retained 1,171 old copies, and no key outside those spans lost an increment (simulated).
So did 60 seeds in which each group is forced from a complete log under bank transfers, with the whole history checked.

On real processes, release 0.2.0 was made to lose a move in both the catalog and the source, and served the old value. After the upgrade, the recovery named the two serving groups,
and with `--prefer-group` the key had its new value again.

## What stays impossible

The catalog and a move's source both lose the move and the creation of its target, whose nodes are all down. Every running process then has the state that it has if nothing was lost.
The first history needs a refusal, the second an answer. So a lossy plan under a forced catalog needs the number of groups from the operator. With a wrong number the source serves its old copy,
in a span that the plan has named as lossy.

## Cost

The data path reads one flag for each batch, as before, and no longer checks a mark on each span. Each entry compares its term with the confirmed one.
With 26,000 routes, of which 6,000 had bounds of 4 KB, a recovery took 1.2 s from its begin to its commit after a forced group, and 0.9 s after a forced catalog
(measured once each, on real processes of one busy machine). After a recovery, generations take 6 bytes in an operation instead of 1 or 2, and every client is redirected once for each route that it uses.
The groups' repairs had 395 lines, of which 145 remain to replay old entries. The planner has about 600, and the groups' side about 430.

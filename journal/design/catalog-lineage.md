# The lineage of the catalog's versions

## Problem

A catalog whose disks are all restored from copies [issued route versions again](../bugs/forced-recovery/restored-catalog-reissues-route-version.md).
Its log then has two continuations, and each group may have followed either. Every guard of a handoff compares generations, which are versions, so
a range could get a second owner. The catalog cannot know of the restore while the groups that saw the first continuation are down.

## Options

All but the last were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Versions that follow the log time | Operators expect consecutive ones, it depends on clocks, and a group still takes the routes of both continuations |
| After a start of all catalog nodes, no change until every group has reported | One group that is down would stop all relief |
| A repeated Release must name the same target | Two groups can have one ID, and the catalog still takes the report of one move for the other |
| A group stores only the issuer of its route version | The first plan. A source releases before it has the route, so its span states can be ahead of that version |
| **A group stores the issuers of all versions that it knows, and Release carries them** | Chosen |

## The rule

Each term that changes routes is an **issuer** with a random ID. A **lineage** lists the issuers with their first versions. An issuer continues exactly one log,
so two lineages agree if they have the same issuer at the lower of their last versions.

- A route update, a Cancel and a Release apply only if their lineage agrees with the group's, and they extend it. The check is part of the transition, because an entry of one continuation may still be in flight.
- A source answers a target of another lineage with an error, not with a refusal, on which the target would abort.
- A report names the issuer of the group's last version. If the catalog has another, it counts as forced. No later version or election hides that.
- A recovery starts a new lineage.

## The model

[The search](../../internal/control/recoveryplan/lineagesearch) runs the real transitions and the real planner on one key in three groups, with one restore (simulated, exhaustive).
In each state, only the latest owner may serve, and a recovery must continue from it without a loss.

| Search | States | Result |
| --- | --- | --- |
| Two changes | 30,813 | No violation |
| Three changes (`-changes 3`) | 1,004,355 | No violation |
| Without the source's check | 13,765 | A stale owner: the repeated Release |
| Without the catalog's check | 17,719 | An empty owner: the catalog ends its move on the source's report of the other one |

It was written together with the transitions, not before them. It has no superseded copy's deletion and no two groups with one ID; `TestSourceReleasesNothingToSecondGroupWithItsTargetsID` covers the latter.

## Cost

No message, round trip or log entry is added, so relief and a handoff without the catalog take the same steps. A report has one issuer, of about 13 bytes, and a directive those since the group's version.
A Release has the last 32, and all of them when it is repeated, for a source that has had no route for longer. The catalog and each group store 13 bytes for each term that has changed routes.

## Not covered

- The ranges that the restored catalog has changed can fail until the recovery.
- Versions below cluster version 4 have no issuer, so two continuations that both precede the upgrade look alike.
- A rollback of the memory of all catalog processes, as by snapshots of virtual machines, continues a term with its ID.

## On real processes

All three catalog disks were restored from copies that preceded a move and a write. The catalog then moved the same range to a third group, once with three further splits and a restart.
In both runs no read had the old value, and `node force-recover catalog` named no range at risk and ended with the written value.

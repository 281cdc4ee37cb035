# Old copies of a replaced member

## Problem

Two voters beside a demoted third need only each other. If both start from copies, and one has since been replaced, they
[elect a leader without the later writes](../bugs/replication/rolled-back-former-member.md). Only one current member's disk is faulty then, which
the fault model permits. Their inputs equal those of a power loss of both, so the only fix is to wait in that case too.

## The rule

Two suspect voters vote only once the demoted member has answered, or a catalog leader has listed both as staying, or an operator has declared
that member lost. The rule only adds a condition to a vote, so the [searches of the demotion](demotion.md) still cover every behaviour.

[The model](../../internal/consensus/recovery/former_member_model_test.go) runs the production rule on four replicas, with one replacement, a
catalog that answers late or never, one restored member, and a restored former member. It commits an entry in one step, and has no terms.
With four entries (simulated, exhaustive):

| What the catalog confirms | States | Losses by a part of a configuration | By all its members |
| --- | --- | --- | --- |
| Each voter's own ID, to that voter | 1,578,798 | 324 | 47,736 |
| Both IDs, also one that it is replacing | 4,603,947 | 22,032 | 222,768 |
| **Both IDs, unless it has begun to replace one** | 2,953,782 | 0 | 127,296 |

The first row was the original design. A confirmation ages: one voter gets it, is then replaced, and the other is restored. The voter that
starts last has a fresh one, so it must check both. That also covers a former member whose registration is refused. In the second row the
group has finished the swap before the catalog knows. The catalog confirms its term before it answers, so that a deposed leader confirms nothing.

## The limit

In each remaining loss, all three members of an old configuration run, and two of its voters are copies. The third may be intact, if it has been
down since. Those are the inputs of a power loss at that time, after which a group must serve without the catalog. Such replicas still wait a
second for a catalog that they reach.

## What the model omits

It has no joint configuration and no declaration, and at first it did not record which replicas the catalog had answered. Tests on real replicas cover those (simulated).

| History | Result |
| --- | --- |
| Three of the four members of a swap return with disks from one of its steps, 48 seeds | No leader in the 18 in which they know the joint configuration, because a suspect needs all four voters. 7 elect one in a plain configuration whose voters all run, so the limit now says voters, not members |
| All three voters run, two from copies, and the catalog answers all but the replaced one | **A leader without the later writes,** although the limit required a silent catalog. Fixed if all three have restarted |
| One of two voters is cut off, declared lost and replaced, and never stops. The other starts from a copy | A leader without the later writes. The inputs equal those of a restart of one voter, which must not wait for the catalog, so it is a second limit. It was [fixed later](../bugs/replication/declared-voter-elects-old-copy.md) |

The confirmation only ended a wait, whatever it listed. The first fix: while all replicas that answer are suspect, none votes in a configuration with a voter that the catalog has retired.
That voter stops as soon as it reaches the catalog, and the others would then wait for it too, so the rule adds no new kind of outage. An ID above all listed ones is not retired: the list may be older than it.
Withholding replies from a retired peer was rejected, because they can precede the catalog's answer. So a majority of the old voters that reaches no catalog still elects a leader.

## The retired voter in the model

Each replica now also keeps the catalog's list. Without the rule, the search finds a loss in which a majority knows of the retirement and all have restarted, after 1,180,958 states.
With it (simulated, exhaustive, 4,603,947 states), it never blocks replicas that have every entry, even if the catalog retires the voter as soon as the swap is committed.
No part of a configuration loses a write. Whole ones do:

| Losses | Condition | Verdict |
| --- | --- | --- |
| 175,092 | A majority lacks the catalog's current list | The limit |
| 28,620 | The catalog answers, but still lists the replaced voter as departing | The inputs of a power loss at the start of a replacement whose spare has died. The limit had omitted it |
| 0 | A majority knows of the retirement, and all have restarted | The rule |
| 2,112 | A majority knows of it, but one member has never stopped | Fixed by the [next rule](#any-member-that-knows-is-enough) |

Real replicas reproduce the second and fourth rows (simulated). In the fourth, the isolated member is not suspect, which disables the rule for all. Applying it to every suspect is not
enough, because that member and the replaced one are a majority.

## Any member that knows is enough

| Option | Verdict |
| --- | --- |
| Members that are not suspect refuse too | The first plan, rejected by reasoning. Every election of a healthy group would depend on a list from the catalog. It also leaves a race: an isolated member that returns last votes before its next registration |
| **Replies carry the list, and only suspects refuse** | Two of the voters are copies, so every quorum has a suspect, and a suspect needs a reply from every voter. One informed member therefore stops the election, and the condition that all have restarted is gone |

A reply can precede the catalog's answer, so it says whether its sender still expects one, and then does not count. The first version instead blocked while such a
peer was reachable. That lost the write when the catalog answered only the replaced member: it erased its replica, became unreachable, and its last reply completed the election (simulated).

A replica queries its peers when the answer arrives, and they query it again, so the wait adds no tick.

A list has no effect if it names a replica that the configuration has removed, or if the configuration is forced. Otherwise a restored catalog that repeats a replacement
under another ID would seem to have retired the real successor.

In the model any listed member now learns of the retirement, restarted or not (simulated, exhaustive, 6,325,284 states). No part of a configuration loses a write, and replicas with every entry are never blocked.

| Losses | Condition | Verdict |
| --- | --- | --- |
| 118,014 | No member has the catalog's current list | The limit, which needed only a majority without it before |
| 51,714 | The catalog still lists the replaced voter as departing | The limit |
| 0 | One member knows of the retirement | The rule |

The model's replies are current; `TestIsolatedMemberCompletesNoOldConfiguration` covers the order of replies and answers in six histories.
The cost: any restarted storage replica now votes only after its registration, or a second after it has the cluster time if the catalog is down. Before, it waited only if all had restarted.
Replicas that have not restarted never wait.

The catalog's disks never fail in the model. A restored catalog lists no ID above a voter that it does not know, unless it has issued IDs again, and a forced one confirms no storage
member. `TestGroupServesAfterAPowerLossBesideAnOutdatedCatalog` covers both.

## The list survives a restart

The list was kept only in memory, and the model forgot it at each restart too. On real processes, the catalog answered the kept member, the catalog went down, and that member restarted.
The three then elected a leader, and an acknowledged write was lost. That was no limit, because `identity.json` already held the list, for its addresses. A replica now starts with it.
A stored list is one that the replica could equally have kept in memory, so it blocks no other elections. `TestRestartedMemberStillKnowsOfARetirement` fails without that.
With lists that a restart keeps or loses, the model has 10,124,307 states (simulated, exhaustive). None loses a write while a member knows of the retirement, or blocks replicas that have every entry.

## What failed

`node declare-lost` ignored a member without a vote, so it did not end the new wait. An ordinary declaration counts as an empty disk, so with one
empty voter it would have demanded a forced recovery. For the demoted member it only waives this wait.

## Cost

A storage group waits if both voters restart while the third and the catalog are down. The catalog has no other witness, so after a power loss
beside a dead member it needs `node declare-lost`, as it already did if that member died in the power loss. `TestTwoVotersSurviveAPowerLoss` now
supplies the confirmation. Each registration of a recovering replica takes a quorum round of the catalog. Requests are unaffected.

## The limit is gone for storage groups

Most voters that have restarted now [wait for the catalog without a timeout](../bugs/replication/restarted-quorum-waits-only-a-second.md), and for the successor of a departing voter.

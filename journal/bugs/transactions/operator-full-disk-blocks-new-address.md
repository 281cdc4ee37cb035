# operator-full-disk-blocks-new-address

A model that tested the operator's tools found it. With one voter's disk full, another that restarted at a new address, or empty,
never joined, and the group accepted no write. The fix of [the empty node at a former address](../replication/consensus-empty-node-at-former-address.md) had caused it.

**Cause.** A voter admitted a new holder of a replica ID only once it had stored it, and a starting replica needs every other voter.

**Fix.** After a second, a voter whose disk is full, failing or stuck answers that it admits the process but cannot store that. The process
counts this answer if the voters that have stored it are a quorum with it, and were in at least that voter's term.

**Failed attempt.** My first rule had no condition on the term. The exhaustive model, extended by a voter that forgets each holder at a restart,
found two holders: a restarted voter with an old term defers to its peer on an earlier directory's claim, and that peer was the one that had forgotten.
With the condition it finds none in 486,888 states. The unwritable disk is the only faulty voter's disk in that search.

**Tests.** `TestReplicaMovesBesideAVoterThatCannotStoreItsAddress`, which fails without the fix, and `TestNoTwoDirectoriesJoinUnderOneID`. The original reproduction passes.

**Cost.** Such a join takes a second longer. If that voter later restarts and the third voter's disk is also rolled back, an empty node at the former address is admitted.

**Open as `unwritable-voter-forgets-holder`.** The model shows that case (`TestNoTwoDirectoriesJoinBesideAnUnwritableAndARolledBackVoter`, expected to fail). Both voters then have the disks that they had before the move, so no rule
of theirs can refuse the empty node and admit an emptied one. Not counting the unstored admission restores the outage above. A preallocated file would cover a full disk, but no failing or stuck one; it was not built.

**Narrowed by the catalog.** A third party must remember the move. The catalog gives a replica's ID only to an empty node at its recorded address, so a storage replica now counts an unstored
admission only once the catalog has recorded its own. `TestMoveBesideAnUnwritableVoterSurvivesARollbackOfTheOther` has two holders without that. Such a join now takes up to 3 s, and waits while the catalog is down.

That is no complete fix. A model with one ideal catalog, which assigns the ID and records addresses, gave these results for a storage group (not kept):

| Rules, each with those above it | States | Result |
| --- | --- | --- |
| None | 49,605 | Two holders |
| A moved process joins only once the catalog lists it (built) | 68,417 | Two holders: the empty node got the ID before the catalog learnt of the move, and still runs |
| A new directory asks the catalog again after the voters have admitted it | 113,447 | Two holders: it registers at the former address again |
| A directory that has never joined cannot change the recorded address | 2,149,272 | Two holders, if a directory returns after another has replaced it |
| No replaced directory returns, which would be a second old copy | 1,175,318 | None |

The other two rules were not built. The third would lock out a replica whose address changes before it has first joined, and none helps the catalog's own group, which has nobody to ask.

**Not built: a mark that a voter may have forgotten.** A voter could store it at each start, clear it at a clean stop, and refuse new directories while it is set. After a power failure of all three and one
empty disk, which the fault model tolerates, the group would then wait for an operator.

**No fix among the voters keeps both promises.** If the group commits after the move while one voter is unwritable, only the moved replica and the third voter store anything about it. Roll the third back, and cut the moved one off.
The three processes that remain then have the disks and messages of a group in which nothing moved, and one replica restarted empty at its address. That group must recover, so this one admits the empty node too.
The choice is thus between this loss, which needs an unwritable disk, a rolled-back one and an empty node, and an outage from one full disk and one move.

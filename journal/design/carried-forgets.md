# Forgets that ride on commits

## Problem

Each two-phase commit cost its anchor's group two operations. With thousands of clients, each is a request of its own, with a session, a batch in the entry and a response.

## Options

| Option | Outcome |
| --- | --- |
| One Forget with many IDs | Not built. A client of the sale commits 19 times a second, so a batch of 125 ms has two |
| The gateway merges the checkouts of its clients into one commit | Rejected on paper. A client could no longer resend through another gateway and get the same answer |
| Records expire | Rejected on paper. An intent that outlasts its record would be discarded |
| Every coordinator defers every forget | Rejected on paper. Two records make an anchor refuse prepares, and a client would have to know the cluster version |
| **A hot anchor invites its coordinators to put the ID into their next commit** | Chosen |

The invitation is the `Found` bit of a commit's result, from 64 records of that anchor on and below half of the table. Without a commit in 125 ms, or after an error of that commit, the forget is sent as before.
`TestModelOfBulkTransaction` already lets a forget apply at any time after the last finish, any number of times, or never, which covers a carried one.

## Figures

Measured on a shared machine, in three alternating runs of `BenchmarkCheckoutsOfManyClients`: µs of one replica's store for a checkout. A leader also saves the request and the response of the forget.

| | Separate forgets | Carried forgets |
| --- | --- | --- |
| As before | 5.6; 5.2; 5.1 | 4.5; 4.2; 4.3 |
| The prefetch of a batch no longer decodes its operation, and a short record's keys are not counted | 4.7; 4.6; 4.7 | 4.1; 3.5; 3.8 |

The stock's leader admits 1.1 writes for a checkout instead of 2.0 to 2.1, with 400 clients (measured).

**Tests.** `TestCommitsOfAHotStockCarryTheirForgets`, `TestHotAnchorInvitesForgetsAndAppliesThemAlsoWithAFailedCommit` and `forgets_test.go`.

**Cost.** A record of a hot anchor lasts up to 125 ms longer. A client behind a gateway of release 0.3.0 repeats one attempt a minute.

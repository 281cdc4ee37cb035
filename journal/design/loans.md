# Loans: transactions that share hot keys

## Problem

A locked key admits one transaction in two log rounds. Two kinds of checkout locked a hot key, and ran 420 to 630 times a second (measured): one with two hot counters on different groups,
and one with an idempotency key whose first key is the seat, because the record fixed the anchor. With the stock as the anchor, the same checkout ran 51,000 times a second.

## Options

| Option | Result |
| --- | --- |
| Merge the waiting transactions of each coordinator | A prototype without failed conditions or idempotency keys: 8,400/s with 16 clients and 1,350/s with 128, with a p99 of 0.6 and 2.1 s (measured, 1,024 callers, one run). Coordinators take turns at the lock, and one with few callers has nothing to merge |
| Forward them to the anchor's leader, and merge there | Not built. The leader would coordinate, with its own deduplication of forwarded calls, and each merged member needs its own outcome |
| Intents that commute, as in escrow | Not built. Each counter's result would follow the order of its own finishes, so two counters would show no common order |
| Let a prepare read the intent before it | Not built. One slow or failed transaction aborts all later ones |
| Lend the key for a fixed time | Not built. A commit that misses the time is wasted, and under load all do |
| **Lend the key while intents with one anchor overlap** | Chosen. It needs no timer, costs what any prepared key costs, and the existing queue of a lock ends it for a reader |

| The idempotency record | Result |
| --- | --- |
| A pointer under the first key, and the record under the hot key | Not built. It doubles the records and puts them on the busiest group. The pointer is older than the record, so it expires first |
| **The finish of the first key stores it** | Chosen. The record is where it always was, so repeats, moves and old clients need no change |

`TestModelOfLoansAndPendingRecords` has 1,063 states without a violation, and finds one without any of five rules. The trap is the anchor's copy. It must outlive the commit records, because a
transaction can have borrowed the old value before them. So it is a commit record of its own, and forgetting it aborts the loan's ID.

## Agreeing on the anchor

That was the harder part. Simulated checkouts in each 50 ms after 128 buyers on 32 new clients begin, with two counters; about 850 is the steady rate:

| Rule | Checkouts |
| --- | --- |
| A key is hot after 31 conflicts, or once it is lent or a busy anchor | 35 in the first 500 ms |
| Also after a conflict with a holder that has the same anchor, or a call's second conflict | 24, 82, 124, 3, 16, 59, 261, 479, 654 |
| Also a hot key whose group is unknown may be the anchor | 2, 389, 298, 585, 617, 683, 844 |
| Also a finish says that its lock has blocked others | No gain with 128 clients, in six runs. Removed |

The third row was a wrong guess at first. A dip after 450 ms looked like lockers that had not learnt. They had, but the group's refusal names no group for the stock, and such keys were never anchors.

A key refuses a prepare once it is the anchor of two commit records. One lock on it would otherwise fail every commit of two rounds, for each new client.

### Three or more hot keys

A key that was lent to another anchor used to advise itself. With three counters, each became the anchor in turn, and the coordinators could disagree for seconds. The conflict now has a hash of the loan's anchor, and a
transaction that has that key adopts it. Simulated checkouts a second, about a second after 32 buyers on four clients begin; four seeds unless there is one figure:

| Hot counters | Locks | The lent key | **The loan's anchor** | The lower of both anchors |
| --- | --- | --- | --- | --- |
| Two | 112 | 3,960 | 3,900 to 3,970 | 3,910 to 3,980 |
| Three | 84 | 96 | 2,950 to 3,660 | 2,950 to 3,660 |
| Two, and one of three others | | 140 to 2,740 | 3,520 to 3,630 | 2,860 to 3,540 |
| Two, and a third in half of the checkouts | | 330 to 3,820 | 3,250 to 3,690; one seed 380 | 320 to 3,750; two seeds below 400 |
| Five, of which two pairs share a group | | | 1,040 to 1,440; one seed 88 | 1,210 to 1,600 |

The lower anchor breaks ties faster, but the other transactions may lack that key. Taking it only on a call's first advice was no better. With three counters, the mean time to 2,000 a second fell from 0.9 to 0.5 s (32 seeds).
The seeds that stay slow are not traced; the conflict of a commit has no advice, which may matter. With an idempotency key and 20 KB of results the rate was 50, against 90 with locks alone (one seed).

## Results

Measured on a shared machine with TLS and files in memory: three groups, the stock, the seats and the buyers' counters each on one, and the total with the buyers. The loop is closed, and each run of 2 s
checked that no unit was sold twice. "Before" is release 0.2.0 with 256 callers.

| Checkouts a second | Before | One core a node, 4 clients | Two cores a group, 4 clients | 128 clients | Through 20 gateways |
| --- | --- | --- | --- | --- | --- |
| An idempotency key, the seat first | 425 | 57,500; 61,400; 43,500 | 47,600; 35,500; 51,300 | | 42,300 |
| Two hot counters | 291 | 53,400; 38,900; 31,900 | 40,900; 32,900; 38,700 | 27,700; 20,200; 25,700 | 36,100 |

The lowest runs are mostly those in which the host took 7 to 29% of the processors' time. The last two columns also have two cores a group, and the gateways shared three.

With an idempotency key, the seats' leader is the limit: 15 µs a checkout, and 0.9 cores. The stock's leader takes 8 µs, so one stock carries about 125,000 a second if the seats and buyers have more groups (extrapolated).
80,000 a second through gateways was not run. A checkout costs 85 µs of storage CPU in all, against 26 on one group, so colocation still pays.

Simulated, for 128 callers that increment random keys on two groups:

| Transactions a second | Locks | Loans |
| --- | --- | --- |
| Two keys of 16 | 1,369 | 3,846 |
| Three of 16 | 542 | 326 |
| Two of 100 | 8,102 | 8,120 |
| Three of 1,000 | 16,028 | 15,629 |

With three of 16, every key is an anchor and lent in turn. Borrowing in parallel whenever there are two loans gave 440 there. It was left out, because three hot counters would then fail at each read.

## Limits

- A lent key has one step. With two, a failed one could report a revision of the anchor's group that the key's own group later assigns.
  The opposite direction [was a bug](../bugs/transactions/loan-reuses-reported-revision.md).
- The first loan is taken before all other locks, which costs a round. In parallel, a transaction holds locks and may not wait, so each read of the key would fail all that arrive meanwhile.
- A reader of the lent key in a closed loop lowers the rate to 0.6 (simulated).
- A dead client's intent does not stop the other borrowers, but a reader then waits for it, and they wait for the reader.

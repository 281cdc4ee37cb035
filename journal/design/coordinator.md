# The transaction coordinator

All figures are measured on a shared machine whose disk others used: two groups, one core a node, no TLS, one Go client
on six cores with callers in a closed loop, runs of 2 to 5 s. Each is one run unless it lists several. The same
configuration varied by up to a factor of two between minutes, so only large differences count.

## Where it runs

A Go client behind a gateway has no routes, and a coordinator must group keys by route.

| Option | Problem |
| --- | --- |
| The gateway coordinates | After its death the client resends to another gateway, which must find out what the first one did. That needs a transaction ID that the client owns, a query by that ID, and stored results of every prepare |
| The client keeps a route cache | It gives up what gateways are for, and adds a second cache |
| **The client coordinates, and the engine says what needs two phases** | One more round trip to the gateway, for transactions on several groups only |

The coordinator submits the whole transaction as one operation. An engine whose cache shows several groups answers
`not_owned` itself, with the groups. Every later message is an ordinary operation, so the client's sessions make each exactly
once through any gateway, and the gateway's memory budget needs no new rule. One implementation serves the direct path,
the relayed path, the Redis gateway and the simulation.

The engine's answer is final, but says nothing about an attempt that went through a gateway which has died. So a
client marks such a resend, and only the group answers it.

The starting design used the commit's session and sequence as the transaction's ID, and sent Resolve before it regrouped after
a cut. Engines number operations when they send them and renumber them after refusals, so both would have reached
deep into two senders. The ID is now independent, and a cut is a deduplicated result in the log. The coordinator never
sends Resolve.

The first plan refused repeated keys. The store runs steps in order anyway, which Redis's `MULTI` needs, so they are allowed.

## Overload

Leaders abort an attempt after 500 ms. A queue of commits that is longer than that serves only aborted ones, and their
retries keep it full. Four seats on one group and an order on the other:

| Load | Before | Change | After |
| --- | --- | --- | --- |
| 2,000 callers | 37,600/s | | 33,600/s |
| 100,000 callers | 3,700/s | A gate for each anchor group, in front of the prepares | 27,800/s; 28,500/s through a gateway |
| 200 callers, beside 80,000 that hold seats | 68/s | Two-phase operations are a flow of their own in a route's backlog | 2,970/s |
| 200 beside 150,000, through a gateway | 32/s, p50 3.2 s | They also pass the client's queue for the gateway | 102/s, p50 1.0 s, which is the first operation's wait |

The gate halves its limit when a commit takes over 125 ms. A plain limit on attempts would have let one dead participant
fill it for a whole timeout, so a slot also ends after at most 250 ms. A longer lease for slow attempts was not built: it
would keep the locks of a dead client for as long.

The backlog at a gate was at first not reported as load; see [the fix](../bugs/transactions/sale-transaction-backlog-unreported.md).

## Contention

256 callers increment three random keys of 16 on two groups, or two fixed keys, one on each group. One caller alone reaches
220 to 370/s on the two keys, which is the limit of a locked key here.

| Variant | Three of 16 | Two fixed keys |
| --- | --- | --- |
| First version: a transaction's only prepare queues for the lock; backoff of 1 to 32 ms | 102/s, with timeouts | 66/s, with timeouts |
| A finish or commit lingers for at most 1 ms | 22/s, with timeouts | 293/s, slowest 4.0 s |
| With that, and intents discarded at the first conflict, before the other votes | 30/s | |
| With that linger, and backoff up to 512 ms | 135/s | |
| With that linger, and no queueing: the younger transaction always starts again | 210/s | |
| Both of the last two | 584/s | |
| Both, and early discards | 631/s | 297/s |
| Queueing on the first attempt only, backoff of 4 to 512 ms | 434/s | 252/s, slowest 3.9 s |
| **No queueing, backoff of 4 to 512 ms** | 607 and 454/s | 272, 214, 215 and 148/s, slowest 2.3 to 3.5 s |
| The same with the usual linger | 552/s | 197/s |

The 66/s looked like a thundering herd at the leader, and was the client: 255 waiting prepares raised the group's
latency, so the finish that they waited for lingered for 15 ms. Queueing looked fairer than retrying. But a commit that
holds locks then waits behind prepares that hold none, each of which takes the key and needs another. Early discards gained
nothing beyond noise, and were left out.

### The anchor

The rule "the group with most keys" failed on the checkout example: an admission has one stock key, and an order and a buyer's
count on another group, so the stock was locked. "Always the first key" would leave that to each caller, and to Redis
clients that cannot know. The coordinator now remembers keys whose prepares had a conflict, and prefers their group.

| 256 callers: one stock, two fresh keys on another group | Rate, two alternating runs |
| --- | --- |
| Most keys | 184 and 259/s |
| Contended keys first | 16,100 and 20,200/s |

With an idempotency key the anchor must not depend on routes or history. The median key would usually be among the seats,
but the first key is a rule that a caller can use.

## Reads of several groups

| 1,000 callers, eight keys on two groups | Rate |
| --- | --- |
| Shared locks: two log entries for each prepared key | 23,200 and 23,700/s |
| **Read, then check the revisions** | 36,400 and 34,100/s |
| The same with absent keys on both groups: one wasted round, then locks | 18,500/s |

The second also needs no log entry and no disk space. An absent key has no revision, and may be created and deleted between
two reads, so only one group may have such keys. That makes a cache's misses the slow case. A token of absence from the
store, such as a count of deletions for each hash bucket, would remove it, at a cost on every write. It was not built.

## Cost

| | One group, four seats | Two groups, with an order |
| --- | --- | --- |
| Idle p50, two runs; a conditional put takes 2.2 ms | 2.4 and 2.3 ms | 4.1 and 3.9 ms; 4.6 ms through a gateway |
| `BenchmarkTransaction`, the coordinator alone | 0.4 µs, no allocation | 6.4 µs, 19 allocations |
| The whole client's CPU, with a goroutine for each caller; a put takes 11 to 14 µs | 21 to 24 µs | 51 to 56 µs |

Most of the whole is the callers' goroutines, their keys and options, and the collector. Keeping pointers to operations
instead of copies took a hold from 2,680 to 2,000 allocated bytes; the change in CPU time was within the noise.

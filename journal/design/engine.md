# The client engine under overload, and with many routes

## The collapse

**Problem.** On 200 groups, gateways began to fail nearly everything at 215,000 operations/s each, while the storage
machines were no busier than before. The engine took its whole inbox as one task, and sent nothing until the task ended.
Beyond its capacity each task was longer than the last, so every operation ran but was answered too late. One gateway
with mock groups showed 274,000 operations and 0.7 s in a task, and 1.5 GB of memory.

A prototype on that set-up gave these goodputs, in thousands a second on one core of a shared machine (measured, three runs):

| Design | Offered 1.2 million/s | Offered 2.5 million/s | Other effect |
| --- | --- | --- | --- |
| The whole inbox as one task | 0 to 58 | 0 | |
| Two engines, or a faster engine, without a bound | the same collapse | | 2 GB and more |
| At most 8,192 waiting operations, refused one by one | 177 to 198 | 0 to 2 | The refusals themselves overloaded it, and the queue moved into the sockets |
| The same, with whole requests refused undecoded | 192 to 285 | 187 to 231 | A burst of 100 ms failed 19,000 operations that used to succeed |

**Choice.** Whole requests are refused, and the bound is a time instead of a count, because a count fits only one
machine, one value size and one timeout.

- The engine measures the elapsed time per unit of work while it has a backlog, so responses and everything else on its
  core are included. Work is operations plus KiB.
- It refuses what would wait for over a quarter of its timeout, and for 100 ms after a refusal over a fiftieth. The first
  lets bursts and stalls pass. The second keeps the queue short in a lasting overload.
- A task takes at most 2,048 units, from each caller in turn. A caller's wait is predicted from its own backlog, so a light
  caller is not refused beside a heavy one.

**Not built:** refusing by the age of the oldest submission. At five times the capacity, the inbox already holds over a
second of work when its oldest entry is 250 ms old.

**Limit.** The estimate starts at 1 µs and grows by at most 44% a task, so that a stall of the process does not cause
refusals. An engine 20 times slower than that needs about eight tasks to learn it, and admits too much meanwhile (simulated).

## Callers on one route

**Problem.** A batch job with 20,000 pending gets on an overloaded route left a checkout on the same gateway a tenth of its
operations, at a p99 of 980 ms. The route had one queue.

**Choice.** One queue for each caller of a route, served in turn. In the simulation, a caller beside a backlog of half a
second now waits under 50 ms. A route has these queues and a window only while calls wait, which also took the state of an
idle route from 256 to 104 bytes.

## Forwarded sessions

A gateway sends a Go client's operations under that client's session and sequences. So the client can resend them through
any other gateway. The price is one request header of about 25 bytes for nearly each operation, and 2,000 sessions in each group.

A resend may reach the gateway that still has the first copy, and a group's refusal does not say which copy it answers.
The engine attributes it to either. That is safe because the client calls a write not applied only when *all* its sends
are, and each refusal closes exactly one attempt.

## Cost of an operation

All figures are measured on a shared machine, and vary by a factor of two with its load.

| Change | Benchmark | Before | After | Runs |
| --- | --- | --- | --- | --- |
| A trie of flat arrays of 7-byte heads, instead of a binary search over pointers | `FindRoute`, 50,000 routes | 560 ns | 110 to 160 ns | 1; 2 |
| The same, for keys with ten prefixes of 200 bytes | | 2,130 ns | 140 to 250 ns | 1; 2 |
| Reading a task's calls and routes in separate loops first | `Forward` | 3.0 to 3.2 µs | 1.4 to 2.6 µs | 4 each, alternating |

The first two rows ran at different times, and their "before" on a busier machine. An array of the first 16 bytes of each
boundary was not built: it gains nothing for keys with a longer common prefix. The trie is immutable. After a route change,
searches use the old method until they have cost as much as a new trie.

**Wrong guess:** that the handoff from a connection's goroutine to the engine's was a large cost. A variant ran the task on
the goroutine that had read the frame, unless the engine was over 30% busy. On 200 groups the gateways used 40.8 cores with it and
40.7 without, and p50 was no lower (one run each). It was dropped: it also moves the queue into the sockets, where nothing refuses it.

**What remains.** At 100,000 operations/s a fleet's gateway spent 20 µs on an operation. Replies to its 100 clients took 4.9 µs,
reading from sockets about 4, and routing 2.8, because little stays in the CPU's caches between two frames.

## Finding the cluster again

Five outages had one kind of cause: an address that was stale, reused or refusing.

| Fault | Fix |
| --- | --- |
| A former member's hint led to another group's leader | Requests name their group. A wrong node causes a lookup |
| One catalog node with a foreign certificate failed a third of new clients | A rejection is final only from every address |
| A gateway with a warm cache made no lookup, and lost a catalog whose nodes were all replaced | A lookup every 10 s. After a failed one, storage nodes refer the engine to the catalog's leader |
| 250 routes of a drained group were refreshed at four a second | When a group without a leader has lost one route, all its routes are refreshed at once |
| A connection that a stale name had misdirected was kept for ever | A connection to a wrong node, or without a successful call for 2 s, is dialed again |

Refreshing all routes of *any* group without a leader was not built: in a zone's outage, every client would read the whole table.
Writing the tests found one more fault. Each call started its rotation at the same address, so calls with a short timeout never reached two of
five catalog nodes. The first version of the referral asked one random storage node, and failed whenever that was in the drained group.

**Limit.** A client is lost if every catalog node and every storage node that it knows is gone within 10 s, and its endpoints'
names do not follow.

# One I/O path, tuned with TLS

**Problem.** The epoll poller of [client-connections.md](client-connections.md) and its entry linger served only plaintext, which no
deployment uses. With TLS, each write started a goroutine, and each read was followed by one that returned `EAGAIN`. On a fleet of 200
groups a node handled six operations a frame, and half of its profile was system calls and futexes: 114 µs an operation, against 5 µs
with large batches. On these virtual machines, waking a thread costs more than anything that the thread then does.

**Method.** One group, three processes with fsync, TLS unless stated, an open-loop `workload run`. Throwaway environment variables
switched one change at a time. "Quiet" figures are three alternating runs of 3 to 4 s on an otherwise idle VM; "shared" ones come from
reserved cores of a busy one, where CPU time varied by a factor of two and only counts are comparable. All are measured. The host's speed
also drifted between the quiet runs, so compare the first run with the first, and so on. "Before" is commit `b9eba9f`.

## The changes

| Change | Mechanism |
| --- | --- |
| Direct writes | The sender encrypts and makes one non-blocking call. Only a remainder starts a goroutine |
| One read a wake-up | `recvmsg` with `TCP_INQ` says whether the socket is empty. It also reports an unread close, which is why this had been rejected before. `crypto/tls` survives a temporary error in the middle of a record |
| Borrowed buffers | A connection holds none between frames |
| `Executor.Run` | A Raft frame, a finished sync and a finished apply run their Raft step on their own goroutine, if the executor is idle |
| The log sync releases its processor | During an ordinary system call, Go's monitor thread polls about every 70 µs. The sync uses the runtime's own transition for blocking calls, by `linkname` |
| Read slots | A listener reads one client fewer at a time than it has processors |
| Withheld entry | While two entries are unanswered, the open one keeps filling. It replaces the timer of the entry linger |
| One processor at a light load | Below 0.4 cores `GOMAXPROCS` is 1; one sample of 10 ms above 0.7 restores it |

## A light load

200 operations/s, half of them gets, two cores a node; quiet, cumulative.

| | Leader: switches/s | Its cores | Follower: switches/s | Its cores |
| --- | --- | --- | --- | --- |
| Before | 3,130; 3,246; 2,979 | 0.163; 0.149; 0.122 | 1,876; 1,846; 1,672 | 0.085; 0.086; 0.066 |
| The transport's changes | 2,952; 2,891; 2,926 | 0.129; 0.125; 0.125 | 1,910; 1,979; 1,849 | 0.077; 0.082; 0.068 |
| `Executor.Run` | 2,651; 2,619; 2,630 | 0.115; 0.118; 0.110 | 1,454; 1,435; 1,431 | 0.060; 0.067; 0.059 |
| The sync releases its processor | 2,290; 2,398; 2,380 | 0.110; 0.118; 0.108 | 1,089; 1,178; 1,163 | 0.049; 0.065; 0.048 |
| One processor, fixed | 1,484; 1,549; 1,540 | 0.083; 0.096; 0.090 | 923; 1,004; 896 | 0.045; 0.055; 0.040 |

The median latency stayed at 1.4 to 1.6 ms. A sync takes 0.3 ms here and 1 to 4 ms on the fleet, where its row should gain more (not measured).

With only puts, each its own round, on three cores a node (shared, one run), a round took 53 system calls on the leader and 26 on a
follower before, 33 and 15 with the first three rows, and 24 and 13 on one processor. The scaling of processors by itself took the leader from
3,089 to 3,245 switches/s to 2,251 to 2,357 (shared, three runs each), and an idle leader from 196 to 82 (one run). Its first rule returned to
one processor only after 250 ms without a single busy sample, which at 0.3 cores never happened; it now uses the mean.

## 2,000 direct clients

45,000 puts/s offered to a leader on one core, which is about its limit; quiet.

| | Failed, thousands | p99, ms | Peak MiB |
| --- | --- | --- | --- |
| Before, TLS | 81; 42; 0 | 1,000; 1,000; 74 | 348 to 374 |
| Before, plaintext with the poller | 0; 0.2; 0 | 39; 774; 25 | 164 to 185 |
| **Now, TLS** | 2; 0; 0 | 1,000; 50; 25 | 241 to 259 |
| Without read slots | 76; 45; 0 | 1,000; 1,000; 39 | 245 to 262 |
| Without the withheld entry | 36; 0; 34 | 1,000; 528; 1,000 | 249 to 273 |
| On one processor, fixed | 0; 0; 0 | 37; 76; 65 | 237 to 241 |

**Wrong guess:** that direct writes and single reads would be enough. The first version collapsed as the old one did. Each Raft step waited
behind 2,000 runnable readers, the latency lowered the admission limit, and a refusal costs as much as an answer when a frame has one
operation. The poller had avoided that by being one goroutine. Read slots have the same effect in a few lines: the excess waits in the sockets.

Running TLS records through the poller was the other option. It would have kept two paths, and its nested epoll instance adds two system
calls to each wake-up of a lightly loaded node, which is the fleet's case. Commit `e529e4e` removed it, with its delayed acknowledgements and prefetching.

One fixed processor is as good here. It was not chosen for a busy node, for the reason in [client-connections.md](client-connections.md): a compaction keeps it for 10 ms.

## Batching clients

500,000 operations/s, half of them gets, on one core; quiet. The p99 went from 10.9, 14.6 and 9.3 ms to 6.1, 11.3 and 7.4, and the leader from
0.97 cores to 0.82 to 0.87. Gets of 32 KiB and of 1 MiB saturated at about twice their earlier rate (shared, one run each).

## Reads and responses

A frame with puts and gets had cost a quorum round, a worker's wake-up and two response frames. The switch `--reads-share-writes` saved
the round, but was off because a read then waits for a sync. A leader now shares while it has proposed within 30 ms, and its fastest recent rounds
take at least 1 ms and half a sync. One round a second keeps that measurement current. Gets that are expected to take under 200 µs run on the apply
executor, so their results leave in the entry's frame. `TestReadsShareEntriesOnlyOnABusyLogAndASlowNetwork` counts the rounds and frames (simulated);
neither change was timed by itself, because loopback never shares.

## Requests of one operation

Gateways forward their clients' sessions, so on a fleet most requests have one operation, and any cost for each request counts in full. In a sale on
200 groups, three leaders fell from 45,000 to under 3,500 operations/s right after a cut, and stayed there for 45 s. That was not reproduced, and repeated
Releases may have contributed. Reading the code found three such costs:

| Cost for each request | Now |
| --- | --- |
| A redirect encoded up to 129 routes, under the leader's mutex | Each route is encoded once for an ownership state, and sent once for a channel and frame. A frame of 300 stale requests after a cut into 60 took 10.9 ms, and takes 0.5 ms (measured, one run each of `BenchmarkStaleFrame` on a busy machine) |
| A request that was admitted before a Release took the mutex and made its own system call | An entry's or task's unserved requests are requeued together |
| Admitting a fetch searched the parked queue | A table has each route's oldest fetch |

## Not built

- Running the sync or the apply on the goroutine that read the frame would save two more wake-ups a round. That connection would not be read
  meanwhile, so its next messages would no longer share a sync.
- Touching 64 MiB of heap at the start, with a ballast, had taken a target's first answer from 46 to 27 ms in an earlier trial. Twelve alternating pairs
  of a step on three groups did not settle it: in ten the range was almost never split, and two, in which it failed fewer operations, stayed overloaded. It would cost every idle node that memory.
- A timer that holds entries on a fleet. With two hops, the sender's period already sets the rate of entries.

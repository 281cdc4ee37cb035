# Handoff: ownership first, data on demand

## Problem

A hot span must move to another group while its source is saturated. The pause must not depend on the span's size, and
every message may arrive late or twice, also after the span has moved back.

## State

`ownership.State` is a sorted list of segments that cover the key space. A lookup among 257 segments takes 29 ns
(measured, on a busy machine): a binary search on 16-byte prefixes.

| Question | Options | Choice |
| --- | --- | --- |
| Where is the highest handoff ID? | A history per span, or the segment's route generation | The generation. It is the ID, and a merge or give-back only raises it |
| How does the catalog learn that a handoff has ended? | Outcomes stored until acknowledged, or derived on request | Derived. Each directive lists the unfinished handoffs, and the report answers from the applied state. Nothing is acknowledged or garbage-collected |
| Is the release record stored? | Stored at the fence, or encoded for each Release | Encoded each time. The target merges by union and maximum, so a later record is as valid |
| Is completion an entry? | Its own, or implied by the last import | Implied; it saves a commit |
| What bounds growth? | Keep every forwarding route, or forget the oldest | At most 1,024. Routes at or below the route version are ignored, so forgetting removes no guard |

A refusal of Release must be final, because the target aborts on it. "The guard failed" is not final for the first
group, which may not have applied its first route yet; hence `HasRefused`.

Prepare to Finish takes about 10 ms for a small, idle span, and 4 ms of that is Prepare to Acquire (measured).

## Method

The figures below are measured with `benchmarks/handoff.sh` or an instrumented copy: six groups, one core a node, one
shared disk. Each is one run. The host had other tenants, and a p99 of 6 ms without a handoff was 10 ms in a bad hour.
[docs/performance.md](../docs/performance.md) has the current figures. "Local" marks two groups that shared six cores
with the generator.

## What an operation waits for

| Design | 20 MiB, 6-way split, 450,000/s, half gets: highest latency | Why |
| --- | --- | --- |
| Pull 64 KiB from each waiting key; sweep the gaps | 578 ms | Pulls fragment the span, so the sweep's chunks shrink until round trips bound it |
| Pull 16 KiB; one sweep reads across pulled intervals | 165, 197, 522, 729 ms | Uniform reads touch every interval at once, so a read waits for most of the import |
| **Fetch the awaited records**, from followers (fc2ba6a) | 69, 169 ms | The wait is one exchange and one commit, whatever the span's size |
| The same, with one chunk of the sweep in flight | 30 ms | Three chunks took the target's core from the fetches |
| **Three chunks only while a chunk takes under 5 ms** (24ee837) | 39, 63 ms | An idle target still imports at full speed |

A local move of the whole 20 MiB under 100,000/s shows the fetch by itself: 498 and 590 ms before, 54 and 59 ms after.

No faster sweep could meet 100 ms. An imported record costs the target about as much as a put, so 140,000 records are
350 ms of one group.

**Why a fetch is an import.** The target could answer a get from the source's copy without its log. That needs a second
proof of linearizability, does nothing for increments and conditional writes, and fetches a hot key every time; it was not
built. Instead the records go through the log, and cover no interval. The rule that blind puts had introduced became
general: outside the imported intervals, a key with a record at the target, even an expired one, is served from that
record, and imports skip it. An absent or deleted key is stored as an expired record, so the disk format is unchanged.
One trap: caching "absent" after reading an expired record would make replicas disagree about which keys have one.

Operations on a fetched key still pass through the hold queue, because the data path cannot look into the store. So a key
that is used again also pulls its interval (831fa85). Local, Zipf 2 on 130 MiB: the second after Acquire had a p99 of 3
and 4 ms instead of 7 and 9. At Zipf 0.99 the runs were too noisy to tell.

## A step on 256 MiB

Blind puts need no import, so the guess was that the sweep took their capacity. Slowing it to 2 MiB/s did not relieve a
step to 2 C. The profile showed that checkpoints and compactions took two thirds of each core of the source, and that
pieces of 64 MiB do not fit in a cache segment, which doubles the cost of a put. With the same code a cut into six pieces was
relieved after 1.1 s and a cut into four was not. The scheduler now cuts one piece per 40 MiB, and background work is paced.

A sweep that yields to clients has a failure mode. The scheduler once moved 128 MiB with 1 C to a single group. That group
shed, so the sweep crawled, and a moving route cannot be cut: no relief in 8 s. An overload that importing spans cause for a
second now switches to chunks of 1 MiB. Only a unit test covers that; the scheduler no longer makes such a move.

With half gets, the limit is the source. Its followers spend over half of their cores on fetches that miss the cache and on
the sweep, and its leader reads its own piece from the disk.

**Not built:** importing chunks as tables. The disk holds the state at one log index, so such a table could be ingested only by
a checkpoint. The cache was a sixth of the target leader's time in a local paced move; rounds and copies were most of the rest.

## The pace of a cold move

256 MiB, 300,000 operations/s on the other keys of all groups. The figure is the median of their p99 per second.

| Pace; chunk | Before | During |
| --- | --- | --- |
| 16 MiB/s; 128 KiB | 5.7 ms | 12 ms |
| 16 MiB/s; 32 KiB, busy host | 9.3 ms | 20 ms |
| 6 MiB/s; 32 KiB | 6.4 ms | 8.2 ms |
| 4 MiB/s | 6.9 ms; 7.3 ms on a busy host | 9.4 ms; 13.2 ms |
| **2 MiB/s** | 6.0 ms; 10.6 ms on a busy host | 6.8 ms; 10.4 ms |

The guess was that large chunks and bursts caused the rise. It is the average cost: at 16 MiB/s the import took over a third of the
target leader's core. Each chunk also had a round of its own, for which the next client entry waited. Imports now share that entry's
messages and sync (38ebd04). Locally, at 4 MiB/s, the rise fell from 37 and 50% to 29 and 38%, which is within the noise.

The price of 2 MiB/s is two minutes for a full route. So a target without clients keeps 16 MiB/s, and operations on the span earn
a faster sweep: otherwise a sale that began during a cold move could not be cut for those two minutes.

## Ownership first against copy-then-fence

ed92518 has a working copy-then-fence handoff, selected by `COPY_BEFORE_FENCE=1`. It passed 100 seeds of both random fault tests.
A follower of the source sends the span in chunks of 1 MiB (paced for an operator's move) and tracks the keys that change behind
the copy. The target requests the fence when at most 2,000 remain, or when catching up has cost as much as the first pass. The
cancellation of slow urgent handoffs was off for copying. Ownership first also ran on neighbouring commits.

| Case | Ownership first | Copy-then-fence |
| --- | --- | --- |
| 20 MiB, step to 2 C of puts: highest latency; time to relief | 283, 350 ms; 0.7 s | 618, 717 ms; 1.1 s |
| 20 MiB, step to 1,200,000/s, half gets | 184 ms; 0.7 s | 209 ms; 1.0 s |
| 256 MiB, step to 2 C of puts: failed operations; time to relief | 0; 0.7 to 0.8 s | 5.2 million; none in 10 s, fence after 7.2 s |
| 256 MiB, step to 792,000/s, half gets | 22,000, 36,000; 2.0 to 2.3 s | 1.2 million; 3 to 4 s |
| 20 MiB under 200,000/s, half gets, operator's move: highest latency | 68 ms | 55 ms |
| 256 MiB, cold, 4 MiB/s, busy host: median p99 of other keys, before and during | 7.3, 13.2 ms | 8.7, 8.1 ms |
| The same, for 500 gets/s on the span | 4.9, 26 ms | 8.4, 6.8 ms |

Under overload, copying relieves nothing until it ends, and at 2 C the source changes keys about as fast as they are copied.
Copying is better for the few reads of a cold span, which never wait for a fetch. The two runs with neighbours import the same
bytes at the same pace, and the first had over twice the stolen CPU time, so that row decides nothing. **Choice:** ownership first.
The variant was removed: its gain is milliseconds for reads of cold keys, and it costs a second protocol that restarts from
zero whenever one follower or the target's leader fails.

## Bulk moves

4,000 empty routes between two local groups took 19 to 20 s. The suspect was the scan for new transfers, which was 4% of the target's
profile. A third of the source's was the cache's list of deleted spans, which each deletion sorted again. Next came a report that
was built after each step only to compare it, and a copy of the ownership state for each route of an update. Without the first
two the moves took 3.4 s, and without all three 2.8 to 2.9 s (24ee837). Each step still copies one pointer per segment.

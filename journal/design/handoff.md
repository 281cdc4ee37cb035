# Handoff: ownership first, data on demand

## Problem

A hot span must move to another group while its source is saturated. The pause must not depend on the span's size, and
every message may arrive late or twice, also after the span has moved back.

The sections from "What an operation waits for" to "The pace of a cold move" led to the first rules for fetches and the sweep.
[relief.md](relief.md) has today's, and [cold-sale.md](../measurements/cold-sale.md) those for data that no cache holds.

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
[first-figures.md](../measurements/first-figures.md#handoff) has the later figures. "Local" marks two groups that shared six cores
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

**Not built:** importing chunks as tables. The disk holds the state at one log index, so such a table could be ingested only by
a checkpoint. The cache was a sixth of the target leader's time in a local paced move; rounds and copies were most of the rest.

## The same step with half gets

At afe528d, relief took 2.0 s or more and 19,000 to 708,000 operations failed (three runs). CPU use by node showed the
source's followers saturated from Acquire on, and no import had ended 2.5 s later. A local profile of one target's share
(300,000 records, 132,000 operations/s, on a busy machine) gave the costs:

| Work | Before | After | Change |
| --- | --- | --- | --- |
| Export of a record | 1.6 µs | 0.7 µs | Tables are read through the lookup index (6a5f210). The copy of the cache's changes ends near the chunk's end, not ten chunks later (3d1d296) |
| Import of a record | 1.1 µs | 0.5 µs | Its cache lookup waited for memory alone; 32 now wait together (3d1d296) |
| Fetch of a record, at the source | about 4.5 µs | about 4 µs | The same prefetch. Half of the rest is the read of a 4 KiB block from the page cache |
| Held operations | dispatched again after every chunk | only after their fetch or the last chunk (d36974e) | Not measured by itself |

**Roofline.** The split comes after 0.5 to 0.65 s, when about 300,000 operations wait. The five targets then need 330,000 records a
second, which is 1.3 of the followers' two cores, and the followers also apply the source's own piece. Demand falls as puts, fetches and the sweep
cover the keys. The remaining third of the cores drains the backlog in about 0.6 s, so relief cannot come much before 1.2 s.

**The wrong guess** was that a faster sweep would win, because a swept record costs the source a sixth of a fetched one. It costs the
target's leader 2 to 3 µs with its copies and page faults, it saves only a third of a fetch within the next second, and fetches commit behind it.
Locally, three chunks of 2 MiB in flight with one fetch at a time ended the import in 1.2 s instead of 4, and operations timed out.

| Chunk while fetches are queued; otherwise | First 100 ms with a p99 under 50 ms | Failed | Import ended after |
| --- | --- | --- | --- |
| 128 KiB; the same | 1.3, 2.0 s | 0; 3,910 | over 3.2 s |
| Two of 1 MiB; 8 times the fetched bytes | 1.3, 1.9 s | 0; 7,205 | 2.8, 3.2 s |
| **512 KiB; 4 times the fetched bytes** (f248949) | 1.2, 1.2, 1.2, 1.3 s; 2.7 s as the first run of a new machine | 0; 84,320 in that first run | 2.8 s or more |

The policies differ less than the runs do, so most of the gain is the lower costs. The chosen one lies between the other
two. Alternating on a host that withheld 3 to 56% of the CPU time:

| Commit | Relief | Failed |
| --- | --- | --- |
| afe528d | none in 6 s (56% withheld), 2.2, 2.4 s | 609,263; 24,810; 45,445 |
| b12421f | 2.7 (19% withheld), 1.6, 1.6 s | 0; 611; 631 |

The operations that still fail were sent before the split, and had used over half of their timeout by then (inferred: both runs
had the later split, at 0.63 s).

A test of chunks that end at an estimate found that their end key aliased a pooled buffer, before that code was committed.

## Followers that wait for the disk

Gets fill only the leader's cache, so on a large group the followers read each awaited record from the device, at 0.15 ms or more.
Two workers served fetches and sweeps, and a cold move stayed paced because few requests were queued. Local: 30 MB of a 4.4 GB group
move under 30,000 gets/s, after the tables have been dropped from the page cache.

| Design | Dropped on | Highest p99 of 100 ms | The move |
| --- | --- | --- | --- |
| f248949 | all replicas | 360, 733 ms | 2.1, 5.1 s |
| Separate workers; a fetch returns what it has after 50 ms | all | 770 ms; timeouts | 3.4, 3.5 s |
| The same, with the next row's rule | all | 848 ms; timeouts | 1.0, 1.9 s |
| f248949 | followers | 766, 803 ms | 3.7, 4.0 s |
| **Separate workers; a slow fetch sends later ones to the leader and ends the pacing** (b12421f) | followers | 257, 299 ms | 1.3, 2.1 s |

Partial fetches failed because keys are read in order: the low keys of new operations displaced the high keys of old ones. The chosen
design was not measured with all replicas cold.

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

With the cheaper import, one move changed its pace every second, so that each pace saw the same host. The median of seven seconds' p99 was
7.3 ms without a sweep, and 9.4, 8.4, 18.7 and 12.4 ms at 2, 4, 8 and 16 MiB/s; single seconds had 5 to 43 ms. That excludes 8 MiB/s, and
cannot show that 4 MiB/s stays within 20%, so the pace stays.

**Not built:** a pace that follows the target's headroom. These groups carry 50,000 operations/s, under a tenth of their capacity, so such a
pace would be near its maximum exactly where the table shows the p99 doubling. The bound is relative, and a lightly loaded
group has the lowest p99. A drain gains more from its eight targets: together 16 MiB/s, or about an hour for 60 GB (extrapolated).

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

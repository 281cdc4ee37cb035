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

## Import

The first version pulled 64 KiB from each waiting key, and swept the gaps between pulled intervals, three at a time,
in chunks of 512 KiB. The guess was that pulls would give the sweep parallelism for free. But under uniform reads they
fragment the span, so the gaps, and with them the chunks, become small. On a cold span, 500 reads/s pulled so much that
a move paced to 16 s ended in 8.6 s.

Now a pull is 16 KiB. One sweep reads across pulled intervals while earlier chunks commit, in chunks of 128 KiB, or of
1 MiB while 256 keys wait. The data path checks a long queue of held operations less often. These changes were measured
only together.

Measured with `benchmarks/handoff.sh`: six groups, one core a node, one shared disk, 300,000 operations/s on other keys.
Each figure is one run, and the host was not always quiet: some runs had a p99 above 100 ms before any handoff.

| Case | Figure | First version | Now | Target |
| --- | --- | --- | --- | --- |
| 20 MiB, 6-way split, 350,000 puts/s | highest latency | 72 ms | 98 ms | 100 ms |
| The same, 450,000/s, half gets | highest latency | 578 ms | 165, 197, 522 ms | 100 ms: **missed** |
| | Prepare to Finish | 275 to 413 ms | 88 to 453 ms | |
| 20 MiB, step to 1,200,000/s, half gets | disturbed time; failures | 3.7 s; 94 | 1.6 s; 0 | |
| 256 MiB, step to 250,000/s, half gets | first commit to a second without timeouts | not run | 2.2 s | 1 s: **missed** |
| 256 MiB, step to 500,000 puts/s | | not run | not relieved in 7 s | 1 s: **missed** |
| 256 MiB, step to 600,000/s (half gets) or 900,000 puts/s | | not relieved in 7 s | not run | 1 s: **missed** |
| 256 MiB, paced move | duration | 8.6 s | 16.3 s | |
| | other keys' p99 per second: before; during | 37 to 55 ms; 22 to 68 ms | 22 to 49 ms; 29 to 93 ms | unaffected: **not shown** |

The split runs include the scan with which `prepare` finds its cuts, on the loaded source.

## Open

The 256 MiB cases have not been profiled. One group does not carry 150,000 operations/s on that span even without a
handoff, single handoffs took up to 3 s, and the scheduler went on moving pieces, each of which is copied again. The
likely limit is write-back to the shared disk, with imports competing for it. Untried: importing sorted chunks as
tables instead of through the cache, and exporting from followers only.

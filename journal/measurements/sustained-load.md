# The store under sustained load

## Problem

Holds of new keys with a TTL of 30 s failed from the 40th second on at 192,500/s, when the first ones had expired. The leader's profile had 34% for applying, 26% for the reclaimer and 21% for checkpoints.
Puts over 10 million keys on four cores had become slower than at 20e7920, and puts had single slow seconds. Every figure here is measured. Unless it says otherwise, it is from one run on a shared
machine, whose load average was 20 to 130. Memory was slow there even on cores without other work, so compare only figures that ran side by side.

## The reclaimer

| Change | Reclaimer's part of the leader's time |
| --- | --- |
| Before | 26 to 29% |
| Tables of new keys weigh less in level 0, and the share grows later | 27% |
| The oldest runs are not read once all their records have expired | 24.5%; reading fell from 13 to 7% |
| The share grows linearly with the garbage; **its urgency no longer squares a negative number** | 15% (at 157,500/s; the others at 192,500/s) |

**Wrong guess.** I tuned the share twice, and it stayed at a third. A log of each plan then showed why: the urgency was `((depth - 20) / 28)²`, which is 0.29 at a depth of 5. So whenever much was
garbage the reclaimer hurried, and copied holds shortly before they expired.

A table stores the time at which its last record expires. Only a suffix of the runs is skipped, because an expired record may hide an older one that never expires. So permanent keys between the holds switch the gain off.

## A deeper level 0 for new keys

Merging level 0 removes old versions and spares probes. Tables of new keys have no old versions, and summaries answer for them. A checkpoint sees for free whether a table's keys were in the summary, so
five such tables now count as one, while the cache fills within 10 s. Beside them, the reclaimer merges a smaller set of often rewritten keys itself, because Pebble would choose the deepest keys first.

CPU time for a write, on one core with files in memory, side by side. The second column also has the new [filters](../design/filters.md), and sorts of the cache by radix.

| `go test ./internal/storage/store -run '^$' -cpu 2 -bench` | 2bab3cf | 17a2b5e |
| --- | --- | --- |
| `HoldsOfNewKeys/ttl=30s -benchtime 30000000x` | 4.3 µs; 305 bytes ingested | 3.1 µs; 237 |
| `HoldsOfNewKeys/ttl=10m -benchtime 40000000x` | 5.8 µs; 402 bytes compacted | 3.0 µs; 39 |

The last figure flatters: its run ends with more compaction postponed.

**This caused an outage.** The weights are in memory. After 18 million random puts and a restart, level 0 had a depth of 54, and the leader refused all 499,428 writes of the next 25 s. A cluster of separate machines
had the same symptom after a bulk load. Now only growth beyond the depth at the start sheds writes: with the same steps none failed, at a p99 of 31 ms during the compaction. An idle group also compacts after a burst.

## Puts over 10 million keys on four cores

The loss was real. These ran on an otherwise idle machine, alternating, in thousands of puts/s (`bench -workloads cold-put -duration 2s -in-flight 20000 -cores 4`). The first run on a new machine is always slow.

| Code | Runs | Median | 20e7920 in turn | Median |
| --- | --- | --- | --- | --- |
| Early form of e8fb6ef | 924, 1,013, 958, 993, 927, 933, 952 | 952 | 772, 1,176, 1,261, 1,211, 1,200, 1,074, 1,234 | 1,200 |
| 17a2b5e | 1,127, 1,253, 1,186, 1,159 | 1,173 | 815, 1,271, 1,351, 1,341, 1,262, 1,297 | 1,284 |
| That, with a worker that sends large entries' results | 1,143, 1,124, 1,181, 1,219, 1,111 | 1,143 | the same | |
| That worker, and no summaries | 1,183, 1,262, 1,169 | 1,183 | the same | |

The gap fell from 21% to 9%. Between the first two rows came huge pages for the heap, the radix sorts and the deeper level 0, which were not separated. **The remaining 9% is not explained.** The leader uses 69% of its cores
instead of 78%, with about the same CPU time for a put, so a serial stage limits it.

**Wrong guess.** The transport now writes on its caller's goroutine, which is a third of the apply executor's time. A first trial of a worker for that gained 9%, but so did every other variant, because the baseline always ran
first. In a rotating order it gained nothing, and it was dropped.

## Slow seconds

At 350,000 puts/s over 200,000 keys for 100 s, I aligned the p99 of each 100 ms with the store's events on all three replicas. Its median was 17.5 ms.

| Event | Events a replica | Median p99 in its 100 ms; in the next 0.9 s |
| --- | --- | --- |
| A checkpoint begins | 21 | 30 to 31 ms; 18 to 32 |
| Its ingestion | 20 | 19 to 26; 13 to 21 |
| A table is deleted | 21 to 22 | 17 to 28; 14 to 20 |
| A garbage collection ends | 42 to 47 | 18 to 35; 14 to 20 |

So a checkpoint adds about 13 ms, and nothing else adds much. After a freeze every put is an insertion, while the frozen layer is written. The 13% of intervals above 50 ms are not explained by these medians, and no compaction ran.
The timer started a checkpoint every 10 s however recent the last was, and on all replicas at once. It now counts from the previous one, with a random advance; that gain was not measured.
At 400,000 puts/s, applying took 26% of the leader's time, and replication, TLS and the kernel most of the rest.

## On real processes

One group with TLS, one core a node and default settings. The product's code is that of 99011d9. The nodes had their CPUs to themselves, but the machine's load average was 20 to 140, and
three calibrations held for 10 s gave a C of 269,000, 250,000 and 284,000 puts/s, where a quiet host gives 600,000. No run used `--check`. The counter had no other stream and no
move, and its files were in memory, so its syncs cost nothing.

| Load | Failed | Clean seconds | Largest node |
| --- | --- | --- | --- |
| Holds of new keys, 105,000/s for 5 minutes | 0 of 31.5 million | 291 of 300; worst p99 77 ms | 427 MiB; a store of 1.5 GiB |
| 175,000/s for 4 minutes, at e41179b | 0 of 42.0 million | 142 of 240 | 442 MiB; 2.4 GiB |
| 192,500/s for 5 minutes | 5.1 of 57.7 million | 62 of 300 | 445 MiB; 2.7 GiB |
| Counter, 120,000/s for 12 minutes | 672,838 of 86.4 million, all after second 656 | By minute: 59, 60, 60, 57, 58, 58, 59, 59, 57, 47, 27, 11 | 438 MiB; 5.2 GiB |
| 180,000/s | 17.1 of 129.6 million | 55, 46, 29, 55, 42, 28, 9, 4, 6, 11, 2, 0 | 447 MiB; 6.8 GiB |
| Scans, 30,000/s for 40 s | 0 and 0 | 37 and 36 | |
| 40,000/s | 37, 34,307 and 46,069 of 1.6 million | 15, 8 and 10 | |
| 50,000/s | 85,043 and 37,322 of 2.0 million | 4 and 5 | |
| 60,000/s | 24 and 43% | 0 | |

**None of the three targets is shown**: holds clean at 0.35 C, the counter at 0.4 C, and 60,000 scans/s. Relative to this machine's C, the holds were nearly clean at 0.37 to 0.42, and the counter at 0.42 to 0.48 for nine minutes.
But a calibration on a noisy machine understates its capacity, so those shares flatter.

**Open:** both counters were worst from the eleventh minute on, with 76 and 110 million records, so probably not for lack of memory. At 120,000/s the group reported a steady 50% of its capacity until then, and 100 to 180% in
episodes after it. The first bucket expires at about that time; but other measurements also began on the machine during that run. It was not traced.

## What did not work

- **Huge pages by periodic advice** gave no gain in four benchmarks of the store, two runs each; they covered at most 100 MB.
- **Batches of 1,024 nodes in a checkpoint.** It pauses every 200 µs, so most nodes seemed to leave the CPU's cache before their turn. With 256 the waits left the profile.
- **Prefetching the nodes of older layers** was within the noise for transactions (7.5 to 8.5 against 7.9 to 9.6 µs), and gets were slower (200 to 270 against 161 to 211 ns), three runs each.
- Not built: our own writer of tables. Pebble's takes about 12% of the leader under new keys, of which perhaps 8 would go.

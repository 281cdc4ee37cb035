# Removal of expired keys

The index and the sweeps of this entry were removed in commit 76a605a; [reclamation.md](reclamation.md) has their successor.

## Problem

A sweep ran twice a second and handled 2 MiB of index keys. Above that rate the disk filled without bound, under default settings, and ten
million holds were not removed within 110 s. A removal also cost 7.7 µs, more than the write of a hold, so lifting the cap alone could
not keep up. All figures are measured, on a shared machine unless they come from [first-figures.md](../measurements/first-figures.md#other-operations).

## Cost of a removal

A sweep must read each record, because the key may have been written again. Its keys are sorted, and mostly come from one checkpoint, but
each cost a system call and a checksum. A reader now keeps the last block of each run: `BenchmarkRemoveExpired` takes 2.1 µs a key (one run of 3 million).
With random keys the next cost was the bloom filters ([cold-reads.md](cold-reads.md)).

Not built: dropping records during compaction, for which Pebble has no hook; and range deletions over adjacent expired keys, which
would send the lookups in those spans to Pebble.

## Pace

| Option | Result |
| --- | --- |
| A share that grows with the age of the backlog (before) | It reached the whole core after five minutes, which is gigabytes of backlog. A burst would also take half of a busy core although nothing leaks |
| Shed writes above a backlog size | Not built: holds that expire together after a sale would stop all writes |
| **Spare time, plus a share by debt** | Chosen |

- Sweeps follow each other while entries are due. They get a tenth of the time, or what keeps the process at 85% utilization if that is more.
- The **debt** is the index entries that checkpoints add during a backlog, less those swept. It is zero for a burst, however large, and grows
  only if removal is slower than writing. The share reaches the whole time at half of the debt's limit.
- Above the limit, 2.5 million entries by default, the leader sheds writes. An unpaced sweep gets only half of a saturated core, or
  less beside compaction, so nothing else bounds the backlog at every rate.

`BenchmarkExpiringHolds` writes random keys at saturation, with a million live. Before the change to the filters, one run of ten million reached the
limit after six million; from there the disk held 0.9 to 1.4 GB and the backlog about 2.5 million.

**Wrong guess.** I took the sweeps for the only cost. At 150,000 sequential holds/s on a quiet machine the backlog stayed at the live keys, but 11% of all
operations failed, in the last third of the run. The search for the route's midpoint passed all deletions (13% of the core), and each lookup searched the tables of
every run again (21%). With both fixed, 130,000 holds/s on a shared machine went from 245,000 failures in 65 s to none, and the store stayed under 490 MiB.

**Wrong guess.** I took a bounded backlog for bounded disk use. Deletions of sequential keys do not deepen level 0, so their compaction kept its minimum share:
in five minutes at 100,000 holds/s the store grew steadily to 2,274 MiB. The share now also follows Pebble's estimate of the deleted bytes, and the same
run ended at 771 MiB (one run each; 6,384 operations of the second failed while tests used the same cores). It was still growing by 1.7 MiB/s. The share grows with
that size. A run of 560 s on an idle machine (313a5b2, measured) had 317, 441, 528, 612, 719, 796, 860, 921, 922 and 925 MiB at its tenths, so the
growth stopped for its last two minutes. Pebble's estimate is low, and large values were not tried.

With the cap (afe528d), one run of 90 s at 150,000 holds/s left 9.0 million holds stored, in 1.6 GiB, and 1.5% of its operations failed.

Planted defects, each found: removal without the expiry check (six tests), one sweep per interval (`TestSweepsFollowEachOtherUntilNothingIsDue`), and
debt without a backlog (`TestRecordsThatExpireTogetherShedNoWrites`).

## Limits

- A record is removed only once a checkpoint is later than its expiry, because a replay must see it. That takes up to 30 s, after the rounding of the
  index by up to a quarter of the lifetime.
- A follower cannot shed. If it is slower than its leader, its sweeps get the whole time, and its backlog can still grow.
- The space returns when Pebble compacts the deletions. Until then a scan must pass them.

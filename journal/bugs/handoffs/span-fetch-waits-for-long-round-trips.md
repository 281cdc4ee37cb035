# A span fetch failed a sale's operations on a cluster across regions

**Found by** a model tester of handoffs, on real processes. No release has the bug.

**Symptom.** Four groups had 60 ms between their zones, and an artificial capacity of 6,000/s. Each of four sales sent 10,000 conditional puts/s for 4 s to 90,000 cold keys (37 MB), with a timeout of 1 s.

| Build | Failed of 160,000 (measured, three cores of a shared machine) | p99 of each sale, ms |
| --- | --- | --- |
| With [span fetches](../../design/span-fetches.md), two runs | 2,413; 71,160 | 908 to 1,009; 1,052 to 2,550 |
| Without any | 0 | 347 to 508 |
| With the fix | 0 | 374 to 566 |

**Cause.** A span fetch suspends the fetches of keys, and its chunks of 1 MiB take about a round trip each. A piece of 10 MB thus kept its last keys waiting for ten round trips, where a fetch takes two.
Long round trips also make more keys wait, which starts a span fetch sooner. The backlog then caused further cuts.

**Fix.** The rest of the span may have only as many chunks as the target's round trips to its quorum fit in 300 ms: 5 MiB at 60 ms. Below 10 ms nothing changes.

**Cost.** Across regions, the targets of a wide cut fetch larger pieces by key again, which can overload their source. More chunks in flight would avoid both, but each chunk starts where the previous answer ends. That was not built.

**Test.** `TestKeysAreFetchedIfTheChunksWouldTakeManyLongRoundTrips`.

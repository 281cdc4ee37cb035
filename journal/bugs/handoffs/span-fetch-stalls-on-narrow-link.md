# A span fetch failed a sale's operations on a narrow link

Open: `span-fetch-stalls-on-narrow-link`. **Found by** a model tester of the core, on real processes. No release has the bug.

**Symptom.** Four groups had an artificial capacity of 10,000/s, and each node of the source could send its replies at 40 Mbit/s. A sale sent 20,000 conditional puts/s for 5 s to a range of 35 MB, with a timeout of 1 s.
The source stalled once for 60 ms after the split. Without that stall, most runs began no span fetch.

| Build | Failed of 100,000 (measured, five cores of a shared machine) |
| --- | --- |
| With [span fetches](../../design/span-fetches.md) | 8,821; 7,074; and 0 in a run that began none |
| The same without a limit on the link | 0 |
| Release 0.3.0 | 0; 0; 0 |

**Cause.** A span fetch suspends the fetches of keys for up to 6 s. Its size follows the [round trip](span-fetch-waits-for-long-round-trips.md), but not the link's rate, and here the awaited keys were a quarter of the span's bytes.

**Why it stays open.** A target here got about 4 MB/s. So did each of the 100 targets of one source in the design's measurements, which fail far more operations with fetches of keys. A target cannot tell the two apart.

| Option, on paper | Why not |
| --- | --- |
| End a span fetch whose chunks are slow | It also ends those of a wide cut |
| Fetch keys beside the chunks | That was [tried](../../design/span-fetches.md#tried-without-success-fetching-the-keys-of-holds-meanwhile), and doubled the failures of 100 targets |
| The source reports that it is idle, or that it has few targets | The most promising. It changes the protocol, and a wrong report during a wide cut costs more than this bug, so it needs measurements on many machines |

**Test.** `TestKeysAreFetchedIfTheLinkIsTooNarrowForTheSpan`.

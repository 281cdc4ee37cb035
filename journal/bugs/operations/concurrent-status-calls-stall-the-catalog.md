# Two hundred concurrent commands stall the catalog

- **Found by** the benchmark on 200 groups, whose 200 `workload setup` commands failed with "no catalog leader answered" while the catalog's term rose.
- **Cause.** Each command reads the status four times. That of 600 nodes has 208 KB, and takes the leader's only executor 1 to 2 ms. Once the queue exceeded the attempt timeout of 1 s,
  each retry added a document that nobody awaited. The leader also handed over because its reads were slow.
- **Fix.** All calls that are confirmed by then share one document, which is compressed once for callers that accept that. No call gets a document that precedes it.
- **Tests.** `TestConcurrentStatusCallsShareOneDocument`, `TestLargeStatusIsCompressedOnlyIfTheCallerAcceptsIt`.
- **Cost.** Two optional fields, which earlier releases ignore. Compression takes 0.4 ms a document. The two parts were not measured separately.

Measured alternately on three catalog processes with 200 scripted groups, on three shared cores and a loopback of 400 Mbit/s. 200 clients each read the status four times.

| | Failed clients | Took | New terms | A reply |
| --- | --- | --- | --- | --- |
| Before | 86; 186; 97 | 15.9; 17.3; 17.7 s | 1 each | 208 KB |
| After | 0 | 0.44; 0.47; 0.39 s | 0 | 16 KB |

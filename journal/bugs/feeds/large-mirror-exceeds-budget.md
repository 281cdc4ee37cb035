# A large mirror took a gateway to twice its memory, and stopped its other subscribers

- **Found by** a model tester of feeds. Reviews added the memory of an empty mirror, and the sort for each new subscriber.
- **Symptom.** `SUBSCRIBE __mirror__:seat/` of 2 million keys delayed the messages of all channels by tens of seconds, and never succeeded.
- **Cause.** One task of the executor of feeds built four uncounted copies of the prefix, and only then asked the budget. The expiries, the pending changes and the mirror itself were never counted.
- **Fix.** A snapshot stays in the encoded pages of its scan, also for `FEED.SNAPSHOT`. A goroutine measures each update, reserves its memory, and then builds it in a sorted tree, so a later snapshot needs no sort.
  A mirror beyond half of `--memory-mib` is refused before anything is built, with an error that the repeat of a timed-out `SUBSCRIBE` also gets. Expiries are recorded page by page, counted, and reported 32,768 at a time.
  Each mirror reserves 8 KiB.
- **Options.** Entries in shared chunks would fit 2 million such keys by default, but each change would copy a chunk.
- **Cost.** Each change is encoded twice, and each update passes through a goroutine. A gateway reports about 330,000 expiries of one mirror a second. A mirror of large values could take 55% of `--memory-mib` before.
- **Later.** The cut for a new subscriber still [removed all due expiries in one task](join-during-mass-expiry.md).
- **Tests.** `TestMirrorStateReservesBeforeItBuilds`, `TestMirrorBeyondTheLimitIsRefusedAndOthersAreCounted`, `TestMirrorCountsTheExpiriesOfItsSnapshot`, `TestMirrorReportsManyExpiriesOverSeveralTicks`, `TestChangesReplaceThePagesOfAPackedSnapshot`.

Eight subscribers and 512 MiB, measured once each on three cores of a busy machine:

| Keys | Peak before | Peak after | Longest delay of another channel before | After | Subscriptions after |
| --- | --- | --- | --- | --- | --- |
| 1 million | 570 MiB | 422 MiB | 4.4 s | Under 0.05 s | All succeed |
| 2 million | 1,303 MiB | 143 MiB | 19.9 s | Under 0.05 s | One times out during the scan, and seven get an error |

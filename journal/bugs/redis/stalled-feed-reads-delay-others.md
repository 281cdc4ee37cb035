# `FEED.READ`s that wait for a group make those of healthy prefixes fail

- **Found by** a model tester of the fixes of the memory budget, on real processes.
- **Symptom.** One of three groups was down, and 120 clients repeated a `FEED.READ` that needs it, with a backlog of 0.9 MB. Of another client's reads of a healthy prefix,
  8 of 139 failed as overloaded, at a peak of about 290 of 512 MiB. None of 135 did without those clients, and none of 66 before reads [took turns](feed-read-exceeds-budget.md#the-fix).
- **Cause.** Stalled reads keep their events in the share of first attempts, and each stalled retry keeps one of four slots for a quarter of the timeout. So 16 retries start in one timeout, whatever memory is free.
- **A failed attempt.** A retry gave up its slot after 50 ms while under half of the budget was in use. None of 128 healthy reads then failed. But of eight runs of the benchmark with 500 backlog readers,
  three peaked at 257 to 271 of 256 MiB, and two ended with a read that timed out. Seven runs without the change peaked at 248 to 251 MiB. All were on three cores of a busy machine.
- **Fix.** A read is stalled once it has events, and no group that those wait for has advanced for 50 ms. Unlike a slow read, it has its answers, so it can drop
  all but 64 KiB, read no further and release its slot. Its [checkpoint](../feeds/quiet-prefix-never-catches-up.md) lets the next call wait without reading the events again.
- **Result.** With 300 stalled readers, 7 of 8 healthy reads failed before and 0 of 203 after, the slowest in 0.5 s (measured).
- **Test.** `TestReadOfAStalledGroupLeavesItsSlotToOthers`.

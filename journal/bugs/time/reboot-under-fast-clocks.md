# reboot-under-fast-clocks

What remained of [restart-under-fast-clocks](restart-under-fast-clocks.md), a lead from a model that tested the operator's tools. Most machines reboot with
clocks that are ahead. Log time then steps forward, and expired keys and idempotency records, so a repeat applied twice.

## Idempotency records: fixed

**Cause.** A record aged by log time, including steps during which no process of the group ran.

**Fix.** An idle leader appends an entry every 10 to 12 s. From cluster version 3 on, a step of over 15 s therefore counts as unobserved and ages no record. The
store notes an *extension*: the buckets that were live, and the length of the step. No record is rewritten. Lookups, compactions, imports, fetches and backups
add the extension to the stored expiry. The time up to which records are forgotten moves by the step too, or a repeat after a raised retention would count as new.

| Option | Result |
| --- | --- |
| Refuse a repeat that may have lost its record | Not built. Without `WithFirstAttempt`, which `IDEMPOTENT` lacks, every new write looks like one, for a whole retention |
| Count only a step between two terms | Not built. A running group also steps when it meets the catalog's new timeline |
| One lagging time for the whole group | Not built. A move must lower it to keep the source's records, which revives records of the target that only some replicas have removed |
| **Extensions, limited to the moved span by a move** | Chosen |

**Tests.** `TestRepeatAppliesOnceAfterARebootUnderFastClocks`, `TestStepOfLogTimeAgesNoIdempotencyRecord`, `TestStepOfLogTimeHidesNoForgottenRecord`,
`TestBackupHoldsExtendedIdempotencyRecords` and `TestRecordsSurviveStepsOfLogTimeDuringMoves` (2,000 random sequences) fail without the fix.
Real processes were stopped for 60 s under a retention of 5 s, which is the same step to the store. Release 0.1.0 applied the repeat again, and this build did not.

**Cost.** After a real outage, records live longer by its length, so an idempotency key that is reused after the retention may still get its first result. A step of up
to 15 s still ages records, which outlive the retention by 30 s. The first form of the extensions
[revived and lost records in moves](../idempotency/move-revives-expired-record.md). A restore still ages records by the difference between the two clusters' times.

## Keys with a TTL: first judged unfixable

Take two histories in which all machines lose power at time T, while a key has an hour left. In the first they return after a day. In the second they return after a
minute, with clocks that are a day less a minute ahead. Every disk, boot clock and wall clock reads the same, so every rule gives one answer to the first `GET`.
The key must be absent in the first history and present in the second. `TestOutageOfADayExpiresKeys` and the expected failure
`TestRebootOfEverythingUnderFastClocksExpiresNothingEarly` run the same inputs, and require those opposite answers.

An idempotency record has only a least lifetime, so keeping it is right in both histories. A TTL has both bounds: keeping the key revives expired leases and sessions after
every real outage. Refusing to answer is never wrong, but then no cluster would recover from a power loss without an operator.

**Fixed since.** The catalog [refuses only steps of over 15 minutes](../../design/clock-after-reboot.md), and both tests pass. The argument remains
for shorter steps, and is a limit in the guarantees.

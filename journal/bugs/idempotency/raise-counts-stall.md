# A retention that was raised after a stalled move counted the stall

- **Found by** a model that tested idempotency records.
- **Symptom.** A move stalled for 70 s, and the retention was then raised from 10 s to 80 s. A repeat applied again after 55 s of uptime.
- **Cause.** The stall was added to a bucket's `endTime`, but not to its `lastWriteTime`, from which a raised retention counts.
- **Fix.** It is added to both, like a step of the log time.
- **Test.** None remains: a raised retention [no longer extends](raised-retention-refuses-early.md) existing records.
- **Cost.** None is known.

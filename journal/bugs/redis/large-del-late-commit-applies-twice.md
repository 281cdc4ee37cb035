# A large DEL applies twice if its commit applies long after its record

**Fixed in 0.3.0.** The commit has a bound in log time; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that tested [the previous fix](../idempotency/large-del-record-expires-first.md), in 2 of 2 runs on real processes.
- **Symptom.** With a retention of 1 minute, an `IDEMPOTENT` `DEL` has 6,001 keys and a first key of 4,000 bytes. The anchor's group pauses after the prepares until second 52.
  The call gets `UNKNOWN`, and its retry at second 55 gets 6001. The first key's group is down from second 102 to 158. A repeat then deletes a later write, after 50 s of the retention.
- **Cause** (read from the code, not traced). `prepareCommit` checks the age of the record under the first key only when it builds the commit, and not in a first call.
  The commit has no bound in log time, and waits in the paused leader's socket. The record dates from second 1, and expires before the second outage can extend it.
- **Not fixed.** No fix was tried. A bound on the commit's log time, of the record's time plus `maxRecordAge`, might suffice. A check in the gateway alone does not.
- **Test.** `TestLargeDelete/late-commit` is expected to fail. It backdates the record's time in the reply by 52 s, and shows that the commit applies.
  It covers neither the pause nor the second application, so a fix also needs a test that delays a commit after the gateway has sent it.

# `routes --version` showed a version after the history retention

- **Found by** a model that tested the operator's tools.
- **Symptom.** A version that had been listed before was still shown, with a user's key as a bound, after its history had expired.
- **Cause.** The leader answered from the table that it caches for paging, without checking that the version was still retained.
- **Fix.** Every page checks that. A listing that has begun may continue with the version before the oldest delta, whose bounds that delta holds.
- **Test.** `TestCutKeysLeaveTheHistoryAfterItsRetention` now lists the version first.
- **Cost.** A listing of many pages fails if a later version expires before it ends, which takes a retention of seconds.

# One stalled lookup used up the extra time of all later repeats

**Fixed in 0.3.0.** A repeat that times out renews its record, and nothing waits for that; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that tested the fix of [a repeat behind a stalled command](repeat-behind-stalled-command.md).
- **Symptom.** The group of `z` was down for 62 s, with a retention of 20 s. A client pipelined `EVAL` on `z` and `IDEMPOTENT n INCR z` twice, and then three repeats on `a`.
  The repeats were refused for 35 rounds, and then applied again. Two `IDEMPOTENT` `DEL`s of 200 keys ahead did the same.
- **Cause.** The extra 188 ms extended the pipeline's shared deadline once. A lookup on the stalled group took all of it, and the next script waited for that lookup.
- **Attempt, undone.** Each lookup got a minimum timeout of 47 ms from its own start, which answered those repeats. A model that tested the gateway then
  alternated scripts with `IDEMPOTENT` writes on a paused group. The lookups ran serially, so replies took up to 22.6 s, and go-redis 8 applied a write four times.
  That takes an outage of seconds, whereas this bug takes one beyond the retention.
- **Open. Not tried:** a minimum timeout only for groups on which no lookup of the connection has just timed out.
  Also, below cluster version 3 the expired repeat of a `DEL` of over 128 keys is refused, because `refuseUnlessRecorded` does not read the records of `deleteEachKey`.
- **Test.** The case "expired behind lookups" of `TestRefusedRepeatIsAnsweredFromItsRecord` is expected to fail.

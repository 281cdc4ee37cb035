# One stalled lookup used up the extra time of all later repeats

- **Found by** a model that tested the fix of [a repeat behind a stalled command](bug-repeat-behind-stalled-command.md).
- **Symptom.** The group of `z` was down for 62 s, with a retention of 20 s. A client pipelined `EVAL` on `z` and `IDEMPOTENT n INCR z` twice, and then three repeats on `a`.
  The repeats were refused for 35 rounds, and then applied again. Two `IDEMPOTENT` `DEL`s of 200 keys ahead did the same.
- **Cause.** The extra 188 ms extended the pipeline's shared deadline once. A lookup on the stalled group took all of it, and the next script waited for that lookup.
- **Fix.** The lookup of an expired command also has a minimum timeout from its own start: 1/32 of the timeout, at most 47 ms.
  The whole 188 ms for each was rejected, because it would delay a stalled pipeline's replies four times as much.
- **Cost.** Each stalled lookup that the connection waits for delays the later replies by up to 47 ms more, so 100 of them take 4.7 s beyond `--timeout` (computed).
  The limits of a go-redis pipeline and of a shutdown still end all lookups.
- **Test.** `TestRefusedRepeatIsAnsweredFromItsRecord`, case "expired behind lookups".
- **Limits.** Behind such a lookup, a group that always needs over 47 ms for a log entry still answers no repeat. Below cluster version 3, the expired repeat of a `DEL`
  of over 128 keys is refused, because `refuseUnlessRecorded` does not read the records of `deleteEachKey`.

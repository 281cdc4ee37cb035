# The repeat of a large DEL with a long first key needs two groups

**Fixed in 0.3.0.** The first key gets a copy of the result; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** a model that read the [fix for an outage of the first key's group](clients-large-del-repeat-after-outage.md). It is open.
- **Symptom.** On real processes, an `IDEMPOTENT` `DEL` had a first key of 4,000 bytes and 6,000 keys on another group. One group was then down for 105 s, with a
  retention of 1 minute. Nothing applied twice.

  | The group that was down | A repeat at the start of the outage | A repeat after it |
  | --- | --- | --- |
  | That of the shortest key | `ERR not applied`, where other commands get the first reply | The first reply |
  | That of the first key | The first reply | `UNKNOWN`, where other commands get the first reply |

- **Cause.** Each intent holds the anchor, and all must fit in 20 MiB. So the shortest key is the anchor, and its group has the result. The record under the first key is
  a separate write, which also causes [refused-large-del-keeps-its-record](refused-large-del-keeps-its-record.md).
- **Related.** That record counts from the first call that has reached its commit, even a refused one. So a repeat [could apply again](large-del-record-expires-first.md), which is fixed.
- **Attempt, not kept.** The first key was always the anchor, with room for that. 6,000 keys took 0.66 s instead of 0.09 s. 60,000 keys failed after 6.7 s instead of succeeding
  in 0.8 s, and a node's peak memory was 557 MiB instead of 85 MiB. Those are single runs on four busy cores.
- **Rejected on paper.** Refusing the command breaks programs that release 0.1.0 served. A short prefix of the first key as the anchor fails at a split between the two.
  A primary intent that names the first key as its own anchor would work, but adds a level to the commit protocol.
- **Test.** `TestLargeDelete/long-repeat` is the expected failure.

# Behind a stall, the GET of a large value failed a later SET

- **Found by** a model that tested the Redis protocol.
- **Symptom.** After a `GET` on a paused group and `GET`s of 60 KB values on a healthy one, a `SET` of one of those keys failed.
- **Cause.** A value above its batch's limit is fetched again when its reply is next. Until then its key stayed busy. An `MGET`
  above its limit did the same.
- **Fix.** A later command on the key makes the gateway fetch the value at once, within the connection's 32 MiB of queued replies.
- **Test.** `TestHealthyCommandsApplyBehindAStall`.
- **Cost.** Such values stay in memory until the stall ends. Beyond 32 MiB, the later command still fails.

# Bursts of writes, and a follower's backlog, passed the throttle

- **Symptom.** Bursts of 4 MiB passed at 20 MiB/s where the rate was 256 KiB/s (simulated). A follower with slower compactions than its leader grew its backlog until its disk was low.
- **Cause.** The bucket is charged when an entry applies, and forgave all debt beyond 200 ms. Only a leader sheds, and it knew only its own backlog.
- **Fix.** A throttled leader admits at most 200 ms of bytes in flight, and no entry's own cost is forgiven. The debt of earlier entries is still capped, because a follower applies
  whatever it gets and must be able to lead at once. A throttled follower sends its rate to the leader at each tick, in a field that earlier builds ignore. The leader takes the lowest.
- **Limit.** A follower that no commit needs lowers the rate only to 4 MiB/s, about 25,000 small puts a second. One sick machine could otherwise stop its group, as with [a full disk](followers-fill-their-disks.md).
- **Rejected.** Delaying a follower's entries. It would bound that follower's tables, but not slow the leader: the log would fill the disk instead, and the follower would need minutes to lead.
- **Tests.** `TestThrottleLimitsTheRateOfBursts`, `TestFollowerInheritsLittleDebtWhenItLeads`, `TestLeaderFollowsTheWriteRatesOfItsFollowers`, `TestRateOfTheFollowersThrottlesALeaderWithoutBacklog`.
- **Cost.** Three atomic operations for each request while nothing is throttled.

# A user whose load rose and fell exceeded its rate

- **Found by** a model that ran `TestThrottledUserHoldsNoHotKey` with other seeds, because unrelated changes had made it fail.
- **Symptom.** In 3 of 112 runs, checkouts with a rate of 600 used 755 to 891 for 8 s (simulated). On real processes, a user with `--rate 300` that wrote through six gateways
  for one second in four kept 423 a second.
- **Cause.** The catalog gave each server whatever the others left of the rate. After a dip, all of them took that at once: three leaders each had 491 of 600.
  A server without a connection of the user returned to the whole rate after one report.
- **Fix.** For 10 s after a user has [exceeded its rate](rate-refuses-user-after-gateway-failures.md), a server that does not throttle gets an equal part, or 1.25 times the lower of its last two loads if that is more.
  So does a server without a connection of the user.
- **Tests.** `TestRepeatedBurstsOnManyServersStayWithinTheRate`, which admitted 2.5 times the rate before. `TestThrottledUserHoldsNoHotKey` is unchanged.
- **Cost.** If such a user's load moves to one server, that has only an equal part until its next report shows that it throttles, for about a second. The user on six gateways now gets 231 a second, because
  a server saves up only two seconds of its share.

| Simulated, with a rate of 600 on one client | Runs | Used rate |
| --- | --- | --- |
| Before | 32 | 596 to 891 |
| 1.25 times the last load | 60 | 562 to 713. A division is reused for 250 ms, so a server's rise gave it a share that the others still had |
| **1.25 times the lower of two loads** | 80 | 548 to 674 |

| Option, on paper | Why not |
| --- | --- |
| The same bound for all users | One within its rate would be throttled whenever a leader changes |
| The catalog counts the excess, and takes it back later | The mean is right, but the bursts stay, and the dips get deeper |
| A server's demand is its recent peak | A server that the load has left keeps its share |

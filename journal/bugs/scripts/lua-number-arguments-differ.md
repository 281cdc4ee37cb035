# A number passed to `redis.call` got other digits than in Valkey

- **Found by** a model that tested the clients.
- **Symptom.** `redis.call('SET', key, 5.59e21)` stored `5.59e+21`, and Valkey 9.1 `5590000000000001000000`. Both texts denote the same double.
- **Cause.** Go prints the shortest digits. Valkey uses Grisu2, which works on a rounded interval, so it sometimes prints more digits or another last one.
- **Fix.** `computeDigits` searches the same rounded interval. The choice of its power of ten was read from Redis's `fpconv`.
  Of 568,566 doubles, 4,540 differed from Valkey 9.1 before, and none does now.
- **Tests.** `TestNumberArgumentsHaveValkeysDigits`, `TestNumberArgumentsRoundTripAtEveryExponent`.
- **Cost.** For those doubles, a script stores other digits than on an earlier gateway.

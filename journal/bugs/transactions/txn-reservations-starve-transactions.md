# Bug: txn-reservations-starve-transactions

- **Found by:** a model that wrote a seeded test of the locks, after another had seen scripts take 1.2 s beside `EXEC`s on several groups.
- **Symptom:** Beside four or more gateways with contended scripts, a transaction on several groups waited for as long as the scripts ran.
- **Cause:** A reservation was a minute older than every transaction, so a transaction that met one always yielded, whatever its age.
- **Fix:** A reservation is 50 ms older than the first conflict of its script, and obeys the same rule as one. Its later keys, and its holder's reads
  and commit, wait only for younger transactions; on meeting an older one the holder releases it. For that, a multi-get with an ID gets
  `conflict` from an older lock. Exclusive reservations were considered and not built: plain writes would wait for a whole queue of them.
- **A first version** gave each round's reservation a new birth. With the test's load for 20 s and 9 ms round trips, the slowest
  script of 24 seeds then took 15 s, and the slowest transaction 2 s. With the age kept, they took 7 s and 5.5 s.
- **Test:** `TestContendedLocksCauseNoDeadlockOrStarvation`. In 300 seeds of 4 s the slowest transaction took 1.1 s of simulated time.
  `TestReservationWithALockWaitsOnlyForYoungerTransactions` and `TestMultiGetWithAnIDWaitsOnlyForYoungerHolders` have the rules,
  and `TestReservationIsAsOldAsTheFirstConflict` the age.
- **Cost:** A script repeats its round when it yields. Reservations of several gateways still share a key, and all but one of their commits
  then fail: the slowest script of those seeds took 1.5 s. A node of release 0.1.0 lets the read wait, so a cycle there lasts up to 500 ms.
- **On real processes** the gain is small. Six gateways looped on one script of two keys on two groups, beside `INCR`s and one `EXEC` loop, for
  20 s on four shared cores. In two runs before the fix, the slowest `EXEC` took 1.5 and 1.4 s, and 1 and 2 scripts timed out. In two runs
  after it, the slowest took 0.8 and 1.1 s, and no command failed. The slowest script still took 1.1 and 1.4 s, close to the timeout of 1.5 s.

# Bug: txn-claim-waits-for-shared-lock

- **Found by:** a model that wrote a seeded test of the locks, in 10 of 200 seeds. No release had it.
- **Symptom:** Without any fault, all operations on some keys stopped for 400 ms.
- **Cause:** A parked read waited until its key had no lock at all, also for a shared lock that a reserved prepare had taken meanwhile.
  Its claim counted no shared lock as a blocker. So a younger prepare waited behind the claim, and the holder of the shared lock for that
  prepare's transaction.
- **Fix:** A waiter and its claim use one rule: a shared lock blocks a read only once its key is due.
- **Test:** `TestClaimWaitsForNoSharedLockOnAKeyThatItReads`, and `TestContendedLocksCauseNoDeadlockOrStarvation`, which then passed 400 seeds.
- **Cost:** None.

# A declared voter counted as a voter before it had the survivors' configuration

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** B, one of two voters, was paused or cut off, and declared lost. A and C changed the voters and took writes. B returned without a restart, and
  answered heartbeats before any append arrived, so `status` showed `voter`. A then lost its disk, and A and B elected a leader without those writes.
- **Cause.** Only a restart made a replica suspect. B's configuration had no vote for C, so A did not ask C.
- **Fix.** A leader reports a member as recovering until it has acknowledged or applied the newest configuration.
- **Not possible.** No voting rule helps before then. A and B have the states that they would have without the declaration, and in those they must serve.
- **Test.** `TestDiskFaultAfterADeclaredVoterReturnsWithoutARestartLosesNoWrite`, a seeded search that includes swaps, rollbacks and a power loss of B.
  Without the fix 7 of 48 seeds lost writes, and with it none of 800 (simulated).
- **Cost.** A voter that lags behind a change of the members is shown as `recovering` for that long.

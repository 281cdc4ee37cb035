# A test killed its standby too early for a slow host

Found by a model that repeated the tests of real processes with `-race`, under freezes of up to 2 s on busy cores.
`TestPromotedStandbyHasWholeTransfersAfterKillsOfAllProcesses` waited 2 minutes in vain for the standby's first applied stamp.

**Cause.** A follower that is killed before its first stamp writes the base again, and its backlog grows meanwhile. The test killed it after a random time whose limit
grew by 300 ms a run, so in 2 minutes no run got more than about 10 s. Its output shows runs that reached `Following` and were killed. That was a requirement on the host's speed.

**Fix.** The first 15 runs of each command are as before. After them, each run is longer than the last, by about a half.
